package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a column or an index, and rewrites, beside an insert. */
@Timeout(300)
final class ColumnReplacementTest {
  private static final String INSERT = "INSERT INTO widened VALUES (2, 20);";
  private static final String ADD = "ALTER TABLE widened ADD wide bigint;";
  private static final String COPY = ADD + "UPDATE widened SET wide = amount;";
  private static final String DROP = "ALTER TABLE widened DROP amount;";
  private static final String SWAP = DROP + "ALTER TABLE widened RENAME wide TO amount;";
  private static final String AMOUNTS = "SELECT amount FROM widened";

  private SqlClient replacer;
  private SqlClient writer;

  @BeforeEach
  void createTable() throws SQLException {
    replacer = new SqlClient(TestCluster.getShared().connect(1));
    writer = new SqlClient(TestCluster.getShared().connect(2));
    writer.execute(
        "CREATE TABLE widened (id integer PRIMARY KEY, amount integer); INSERT INTO widened VALUES (1, 10)");
  }

  @AfterEach
  void dropTables() throws SQLException {
    replacer.close();
    writer.execute("ROLLBACK");
    writer.execute("DROP TABLE IF EXISTS widened, widened_copy");
    writer.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + "|" + SWAP,
        COPY + SWAP + "|",
        COPY + "|" + SWAP + "ALTER TABLE widened ADD sample float8 DEFAULT random();",
        COPY + "| ALTER TABLE widened ALTER amount SET NOT NULL;" + SWAP,
        ADD + "UPDATE widened SET wide = id | ALTER TABLE widened DROP id;",
        ADD + "UPDATE widened SET wide = amount WHERE id > 1 |" + SWAP,
        ADD + "TABLE widened | UPDATE widened SET wide = 10 WHERE id = 1;" + SWAP,
        ADD
            + "MERGE INTO widened USING (SELECT 1) one ON true WHEN MATCHED THEN UPDATE SET wide = amount |"
            + SWAP,
        "CREATE TABLE widened_copy AS TABLE widened |" + DROP,
        "TABLE widened; CREATE TABLE widened_copy AS SELECT 10 |" + DROP,
        "TABLE widened;" + DROP + ADD + "| UPDATE widened SET wide = 10 WHERE id = 1;"
      })
  void failsTheDropOfAColumnWhoseCopyLacksAValue(String statements) throws SQLException {
    assertCommitFails(statements);
    assertThat(writer.queryRows(AMOUNTS)).containsExactlyInAnyOrder("10", "20");
    replacer.execute("BEGIN;" + statements.replace('|', ';') + "COMMIT");
  }

  @Test
  void failsAnInsertThatWasOpenDuringTheReplacement() throws SQLException {
    writer.execute("BEGIN;" + INSERT);
    replacer.execute(COPY + SWAP);
    writer.assertFails("40001", "COMMIT");
    writer.execute(INSERT);
    assertThat(writer.queryRows(AMOUNTS)).containsExactlyInAnyOrder("10", "20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY,
        DROP + ADD + "UPDATE widened SET wide = id",
        COPY + "SAVEPOINT copied;" + DROP + "ROLLBACK TO copied",
        "SAVEPOINT start;" + COPY + "ROLLBACK TO start;" + DROP,
        "TABLE widened; DELETE FROM widened WHERE id = 3;"
            + DROP
            + "CREATE TABLE widened_copy AS SELECT 1"
      })
  void commitsUnlessADropFollowsACopy(String statements) throws SQLException {
    replacer.execute("BEGIN;" + statements);
    writer.execute(INSERT);
    replacer.execute("COMMIT");
    assertThat(writer.queryRows("SELECT id FROM widened")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void failsAQueryOfARewriteThatLacksACommittedRow() throws SQLException {
    replacer.execute("BEGIN; SAVEPOINT start; ALTER TABLE widened ALTER amount SET NOT NULL");
    assertThat(replacer.queryRows(AMOUNTS)).containsExactly("10");
    writer.execute(INSERT);
    replacer.assertFails("40001", AMOUNTS);
    replacer.execute("ROLLBACK TO start");
    assertThat(replacer.queryRows(AMOUNTS)).containsExactlyInAnyOrder("10", "20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE widened_copy AS SELECT id, amount FROM convoy_index.widened_amounts",
        "TABLE convoy_index.widened_amounts; CREATE TABLE widened_copy AS SELECT 1 AS id, 10 AS amount"
      })
  void failsAReplacementByAStaleCopyOfAnIndex(String copy) throws SQLException {
    writer.execute("CREATE INDEX widened_amounts ON widened (amount) INCLUDE (id)");
    assertCommitFails(copy + "| DROP TABLE widened; ALTER TABLE widened_copy RENAME TO widened;");
    assertThat(writer.queryRows(AMOUNTS)).containsExactlyInAnyOrder("10", "20");
  }

  @ParameterizedTest
  @ValueSource(strings = {ADD, DROP, DROP + "ALTER TABLE widened ADD amount integer"})
  void failsASwapThatWouldUndoAColumnChange(String change) throws SQLException {
    replacer.execute("BEGIN; CREATE TABLE widened_copy AS TABLE widened");
    writer.execute(change);
    replacer.execute("DROP TABLE widened; ALTER TABLE widened_copy RENAME TO widened");
    replacer.assertFails("40001", "COMMIT");
  }

  @Test
  void failsASwapAfterAColumnDropThatWouldUndoAnAddedColumn() throws SQLException {
    replacer.execute("BEGIN; CREATE TABLE widened_copy AS TABLE widened");
    writer.execute(ADD);
    replacer.execute(DROP + "DROP TABLE widened; ALTER TABLE widened_copy RENAME TO widened");
    replacer.assertFails("40001", "COMMIT");
  }

  /** Runs {@code statements} in a transaction, with a concurrent insert at its {@code |}. */
  private void assertCommitFails(String statements) throws SQLException {
    int index = statements.indexOf('|');
    replacer.execute("BEGIN;" + statements.substring(0, index));
    writer.execute(INSERT);
    replacer.execute(statements.substring(index + 1));
    replacer.assertFails("40001", "COMMIT");
  }
}
