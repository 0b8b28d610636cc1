package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a column or an index, and rewrites, beside an insert. */
@Timeout(300)
final class ColumnReplacementTest {
  private static final String INSERT = "INSERT INTO widened (id, amount) VALUES (2, 20);";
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
  @CsvSource(
      delimiter = '|',
      value = {
        COPY + "|" + SWAP,
        COPY + SWAP + "| ''",
        COPY + "| ''",
        COPY + "|" + SWAP + "ALTER TABLE widened ADD sample float8 DEFAULT random();",
        COPY + "| ALTER TABLE widened ALTER amount SET NOT NULL;" + SWAP,
        COPY
            + "| ALTER TABLE widened RENAME amount TO old; ALTER TABLE widened RENAME wide TO amount;",
        ADD + "TABLE widened | UPDATE widened SET wide = 10 WHERE id = 1;" + SWAP,
        ADD
            + "MERGE INTO widened USING (SELECT 1) one ON true WHEN MATCHED THEN UPDATE SET wide = amount |"
            + SWAP,
        "TABLE widened;" + ADD + SWAP + "| UPDATE widened SET amount = 10 WHERE id = 1;",
        COPY + "SAVEPOINT copied;" + DROP + "| ROLLBACK TO copied;",
        "ALTER TABLE widened ADD sample float8 DEFAULT random() | ''",
        "ALTER TABLE widened ALTER amount SET NOT NULL | TABLE widened;"
      })
  void delaysAnInsertUntilTheColumnIsReplaced(String firstSql, String lastSql) throws SQLException {
    replacer.execute("BEGIN;" + firstSql);
    assertThat(PendingStatement.runAfterWait(writer, INSERT, replacer, lastSql + "COMMIT"))
        .isEqualTo("00000");
    assertThat(writer.queryRows(AMOUNTS)).containsExactlyInAnyOrder("10", "20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE widened_copy AS TABLE widened",
        "TABLE widened; CREATE TABLE widened_copy AS SELECT 10",
        "UPDATE widened SET id = amount WHERE id > 1"
      })
  void failsTheDropOfAColumnWhoseCopyLacksAValue(String copy) throws SQLException {
    assertFailsAfterInsert(copy, DROP);
    replacer.execute("ROLLBACK; BEGIN;" + copy + ";" + DROP + "COMMIT");
  }

  @Test
  void copiesAnInsertThatWasOpenDuringTheReplacement() throws SQLException {
    writer.execute("BEGIN;" + INSERT);
    assertThat(PendingStatement.runAfterWait(replacer, COPY + SWAP, writer, "COMMIT"))
        .isEqualTo("00000");
    assertThat(writer.queryRows(AMOUNTS)).containsExactlyInAnyOrder("10", "20");
  }

  @Test
  void delaysAnInsertDuringACopyOfNoRows() throws SQLException {
    replacer.execute("BEGIN;" + ADD + "UPDATE widened SET wide = amount WHERE id > 1");
    assertThat(PendingStatement.runAfterWait(writer, INSERT, replacer, SWAP + "COMMIT"))
        .isEqualTo("00000");
    assertThat(writer.queryRows("TABLE widened")).containsExactlyInAnyOrder("1|null", "2|20");
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE widened;" + DROP + "CREATE TABLE widened_copy AS SELECT 10, 1",
    "TABLE widened; DELETE FROM widened WHERE id = 3;"
        + DROP
        + "CREATE TABLE widened_copy AS SELECT 1, 1",
    "SAVEPOINT start;" + COPY + "ROLLBACK TO start;" + DROP + ", 1",
    DROP + ADD + "UPDATE widened SET wide = id, 1|1",
    ADD + "UPDATE widened SET wide = id; ALTER TABLE widened DROP id, 10|1"
  })
  void refusesAWaitingValueForADroppedColumn(String statements, String expectedRow)
      throws SQLException {
    replacer.execute("BEGIN;" + statements);
    assertThat(PendingStatement.runAfterWait(writer, INSERT, replacer, "COMMIT"))
        .isEqualTo("42703");
    assertThat(writer.queryRows("TABLE widened")).containsExactly(expectedRow);
  }

  @Test
  void failsARewriteThatLacksACommittedRow() throws SQLException {
    assertFailsAfterInsert(
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1",
        "ALTER TABLE widened ALTER amount SET NOT NULL; COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE widened_copy AS SELECT id, amount FROM convoy_index.widened_amounts",
        "TABLE convoy_index.widened_amounts; CREATE TABLE widened_copy AS SELECT 1 AS id, 10 AS amount"
      })
  void failsAReplacementByAStaleCopyOfAnIndex(String copy) throws SQLException {
    writer.execute("CREATE INDEX widened_amounts ON widened (amount) INCLUDE (id)");
    assertFailsAfterInsert(
        copy, "DROP TABLE widened; ALTER TABLE widened_copy RENAME TO widened; COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {ADD, DROP, DROP + "ALTER TABLE widened ADD amount integer"})
  void failsASwapThatWouldUndoAColumnChange(String change) throws SQLException {
    replacer.execute("BEGIN; TABLE widened");
    writer.execute(change);
    replacer.assertFails("40001", "DROP TABLE widened");
  }

  @Test
  void delaysAnAddedColumnUntilTheSwapCommits() throws SQLException {
    replacer.execute("BEGIN; CREATE TABLE widened_copy AS TABLE widened");
    assertThat(
            PendingStatement.runAfterWait(
                writer,
                ADD,
                replacer,
                DROP + "DROP TABLE widened; ALTER TABLE widened_copy RENAME TO widened; COMMIT"))
        .isEqualTo("00000");
    assertThat(writer.queryRows("SELECT amount, wide FROM widened")).containsExactly("10|null");
  }

  private void assertFailsAfterInsert(String firstSql, String failingSql) throws SQLException {
    replacer.execute("BEGIN;" + firstSql);
    writer.execute(INSERT);
    replacer.assertFails("40001", failingSql);
    assertThat(writer.queryRows(AMOUNTS)).containsExactlyInAnyOrder("10", "20");
  }
}
