package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A write and the replacement of its table wait for each other, or the replacement fails. */
@Timeout(300)
final class TableReplacementTest {
  private static final String COPY = "CREATE TABLE replaced_copy AS TABLE replaced;";
  private static final String RENAME_OLD = "ALTER TABLE replaced RENAME TO replaced_old;";
  private static final String RENAME_COPY = "ALTER TABLE replaced_copy RENAME TO replaced;";
  private static final String CREATE = "CREATE TABLE replaced (id integer);";
  private static final String INSERT = "INSERT INTO replaced VALUES (2);";
  private static final String CREATE_COPY = "CREATE TABLE replaced_copy (id integer);";
  private static final String LOAD_COPY = CREATE_COPY + "INSERT INTO replaced_copy VALUES (1);";
  private static final String SWAP = "DROP TABLE replaced;" + RENAME_COPY;
  private static final String REWRITE = "ALTER TABLE replaced ALTER id SET NOT NULL;";
  static final List<String> MOVES =
      List.of(
          REWRITE
              + "DROP TABLE replaced_moved; ALTER TABLE replaced RENAME TO replaced_moved;"
              + CREATE,
          "INSERT INTO replaced_moved TABLE replaced; DROP TABLE replaced");

  private SqlClient replacer;
  private SqlClient writer;

  @BeforeEach
  void createTable() throws SQLException {
    replacer = new SqlClient(TestCluster.getShared().connect(1));
    writer = new SqlClient(TestCluster.getShared().connect(2));
    writer.execute("CREATE TABLE replaced (id integer); INSERT INTO replaced VALUES (1)");
  }

  @AfterEach
  void dropTables() throws SQLException {
    replacer.close();
    writer.execute("ROLLBACK");
    writer.execute(
        "DROP TABLE IF EXISTS replaced_copy CASCADE; DROP TABLE IF EXISTS replaced, replaced_old, replaced_moved");
    writer.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + RENAME_OLD + RENAME_COPY,
        COPY + "ALTER TABLE replaced_copy ADD PRIMARY KEY (id); DROP TABLE replaced;" + RENAME_COPY,
        COPY + "TRUNCATE replaced; INSERT INTO replaced TABLE replaced_copy",
        RENAME_OLD + "CREATE TABLE replaced AS TABLE replaced_old; DROP TABLE replaced_old",
        RENAME_OLD
            + "CREATE TABLE replaced AS SELECT unnest((SELECT array_agg(id) FROM replaced_old)) AS id",
        RENAME_OLD
            + "CREATE TABLE replaced (id integer); MERGE INTO replaced USING replaced_old AS source ON source.id = replaced.id WHEN NOT MATCHED THEN INSERT VALUES (source.id)"
      })
  void delaysAWriteUntilTheReplacementCommits(String replacement) throws SQLException {
    replacer.execute("BEGIN;" + replacement);
    commitBesideWaiter(INSERT, "");
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void failsAReplacementAfterADeleteBetweenCopyAndRename(String isolation) throws SQLException {
    replacer.execute("BEGIN ISOLATION LEVEL " + isolation + ";" + COPY);
    writer.execute("DELETE FROM replaced");
    replacer.assertFails("40001", RENAME_OLD + RENAME_COPY);
    assertThat(writer.queryRows("TABLE replaced")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"'', 40001", "LOCK replaced;, 00000"})
  void keepsAWriteThatWasOpenDuringTheReplacement(String lock, String expectedState)
      throws SQLException {
    writer.execute("BEGIN;" + INSERT);
    PendingStatement replacement =
        PendingStatement.assertWaits(replacer, lock + COPY + RENAME_OLD + RENAME_COPY, writer);
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
    writer.execute("COMMIT");
    assertThat(replacement.awaitSqlState()).isEqualTo(expectedState);
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE replaced;" + RENAME_OLD + CREATE,
        RENAME_OLD + "TABLE replaced_old;" + CREATE + "DROP TABLE replaced_old",
        "SELECT id FROM replaced JOIN replaced AS other USING (id); TRUNCATE replaced",
        "DECLARE source CURSOR FOR TABLE replaced; FETCH ALL source; CLOSE source; TRUNCATE replaced",
        "SAVEPOINT start; TABLE replaced; ROLLBACK TO start; TRUNCATE replaced",
        "DELETE FROM replaced RETURNING id; DROP TABLE replaced;" + CREATE
      })
  void delaysAWriteWhileRowsPassThroughTheClient(String statements) throws SQLException {
    replacer.execute("BEGIN;" + statements);
    commitBesideWaiter(INSERT, "INSERT INTO replaced VALUES (1);");
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void delaysAWriteDuringAReplacementByCopyToAndCopyFrom() throws SQLException, IOException {
    CopyManager copies = replacer.connection().unwrap(PGConnection.class).getCopyAPI();
    StringWriter rows = new StringWriter();
    replacer.execute("BEGIN; LOCK replaced");
    copies.copyOut("COPY replaced TO STDOUT", rows);
    PendingStatement insert = PendingStatement.assertWaits(writer, INSERT, replacer);
    replacer.execute("TRUNCATE replaced");
    copies.copyIn("COPY replaced FROM STDIN", new StringReader(rows.toString()));
    replacer.execute("COMMIT");
    insert.awaitSuccess();
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void failsATruncateAfterAStaleCopyTo() throws SQLException, IOException {
    CopyManager copies = replacer.connection().unwrap(PGConnection.class).getCopyAPI();
    StringWriter rows = new StringWriter();
    replacer.execute("BEGIN");
    copies.copyOut("COPY replaced TO STDOUT", rows);
    writer.execute(INSERT);
    replacer.assertFails("40001", "TRUNCATE replaced");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REWRITE,
        COPY + SWAP,
        COPY + RENAME_OLD + RENAME_COPY,
        "TRUNCATE replaced",
        "TRUNCATE replaced;" + INSERT
      })
  void failsAClientCopyWhoseSourceAnotherSessionReplaced(String change) throws SQLException {
    replacer.execute("BEGIN; TABLE replaced");
    writer.execute(INSERT);
    writer.execute(change);
    replacer.assertFails("40001", LOAD_COPY + SWAP);
  }

  @ParameterizedTest
  @ValueSource(strings = {INSERT, INSERT + REWRITE})
  void failsACopyWhoseSourceAnotherSessionRenamed(String change) throws SQLException {
    replacer.execute("BEGIN; TABLE replaced;" + LOAD_COPY);
    writer.execute(change + "ALTER TABLE replaced RENAME TO replaced_moved");
    replacer.assertFails(
        "40001",
        "ALTER TABLE replaced_moved RENAME TO replaced_old; ALTER TABLE replaced_copy RENAME TO replaced_moved");
  }

  @ParameterizedTest
  @ValueSource(strings = {SWAP, RENAME_OLD + RENAME_COPY, "TRUNCATE replaced"})
  void failsAReplacementByAnEmptyCopyFrom(String replacement) throws SQLException, IOException {
    CopyManager copies = replacer.connection().unwrap(PGConnection.class).getCopyAPI();
    writer.execute("DELETE FROM replaced;" + CREATE_COPY);
    replacer.execute("BEGIN; TABLE replaced");
    writer.execute(INSERT);
    copies.copyIn("COPY replaced_copy FROM STDIN", new StringReader(""));
    replacer.assertFails("40001", replacement);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CREATE_COPY + SWAP,
        CREATE_COPY + "TRUNCATE replaced, replaced_copy;" + SWAP,
        REWRITE + LOAD_COPY + SWAP,
        REWRITE + LOAD_COPY + RENAME_OLD + RENAME_COPY,
        LOAD_COPY + RENAME_OLD + RENAME_COPY + REWRITE,
        LOAD_COPY + RENAME_OLD + "CREATE VIEW replaced AS TABLE replaced_copy",
        REWRITE + "TRUNCATE replaced; INSERT INTO replaced VALUES (1)",
        RENAME_OLD + "CREATE TABLE replaced AS SELECT 1 AS id"
      })
  void failsAReplacementAfterAStaleQuery(String replacement) throws SQLException {
    replacer.execute("BEGIN; TABLE replaced");
    writer.execute(INSERT);
    replacer.assertFails("40001", replacement);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT count(*) FROM replaced", "EXPLAIN TABLE replaced", COPY})
  void commitsARewriteAfterAStaleRead(String read) throws SQLException {
    replacer.execute("BEGIN;" + read);
    writer.execute(INSERT);
    replacer.execute(REWRITE + "ALTER TABLE replaced ADD PRIMARY KEY (id)");
    replacer.execute(
        "INSERT INTO replaced VALUES (3); CREATE TABLE replaced_old AS SELECT 1 AS id");
    replacer.execute("COMMIT");
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM replaced_copy WHERE id NOT IN (TABLE replaced);" + SWAP,
        "DELETE FROM replaced_copy WHERE NOT EXISTS (TABLE replaced);" + RENAME_OLD + RENAME_COPY,
        "DELETE FROM replaced_copy USING replaced WHERE replaced.id = replaced_copy.id; TRUNCATE replaced",
        "TABLE replaced; DELETE FROM replaced_copy WHERE id <> 1;" + RENAME_OLD + RENAME_COPY
      })
  void failsAReplacementThatADeletePrepared(String replacement) throws SQLException {
    writer.execute(LOAD_COPY + "INSERT INTO replaced_copy VALUES (2), (3)");
    int index = replacement.indexOf(';');
    replacer.execute("BEGIN;" + replacement.substring(0, index));
    writer.execute(INSERT);
    replacer.assertFails("40001", replacement.substring(index + 1));
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
    replacer.execute("ROLLBACK; BEGIN;" + replacement + "; COMMIT");
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM replaced, TRUNCATE replaced",
    "TRUNCATE replaced, TRUNCATE replaced",
    "DELETE FROM replaced," + RENAME_OLD + CREATE,
    "TRUNCATE replaced," + CREATE_COPY + RENAME_OLD + RENAME_COPY
  })
  void failsAReplacementAfterAQueryOfAnEmptyTable(String deletion, String replacement)
      throws SQLException {
    writer.execute("ANALYZE replaced");
    writer.execute(deletion);
    replacer.execute("BEGIN; TABLE replaced");
    writer.execute(INSERT);
    replacer.assertFails("40001", replacement);
    assertThat(writer.queryRows("TABLE replaced")).containsExactly("2");

    replacer.execute("ROLLBACK; BEGIN; TABLE replaced;" + replacement);
    commitBesideWaiter("INSERT INTO replaced VALUES (3)", "");
    assertThat(writer.queryRows("TABLE replaced")).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"TRUNCATE replaced_moved", "ALTER TABLE replaced_moved ALTER id SET NOT NULL"})
  void commitsASwapAfterTheReplacementOfAnotherTable(String change) throws SQLException {
    writer.execute("CREATE TABLE replaced_moved (id integer)");
    replacer.execute("BEGIN; TABLE replaced_moved");
    writer.execute(INSERT + change);
    replacer.execute(COPY + SWAP + "COMMIT");
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");

    replacer.execute("BEGIN; TABLE replaced_moved;" + COPY);
    writer.execute(INSERT + "TRUNCATE replaced_moved");
    replacer.assertFails("40001", SWAP);
  }

  @ParameterizedTest
  @FieldSource("MOVES")
  void delaysTheMoveOfASourceToAnExistingName(String change) throws SQLException {
    writer.execute("CREATE TABLE replaced_moved (id integer)");
    replacer.execute("BEGIN;" + COPY);
    commitBesideWaiter(INSERT + change, "");
    assertThat(writer.queryRows("TABLE replaced_moved")).containsExactlyInAnyOrder("1", "2");
  }

  @ParameterizedTest
  @FieldSource("MOVES")
  void serializesAMoveAndACopyToTheSameName(String change) throws SQLException {
    writer.execute("CREATE TABLE replaced_moved (id integer)");
    replacer.execute("BEGIN;" + COPY);
    PendingStatement move = PendingStatement.assertWaits(writer, INSERT + change, replacer);
    try (SqlClient observer = new SqlClient(TestCluster.getShared().connect(3))) {
      PendingStatement swap =
          PendingStatement.start(
              replacer,
              "DROP TABLE replaced_moved; ALTER TABLE replaced_copy RENAME TO replaced_moved; COMMIT",
              observer);
      // Only a move that has locked replaced_moved before its wait is in a deadlock.
      assertThat(List.of(move.awaitSqlState(), swap.awaitSqlState()))
          .containsExactlyInAnyOrder("00000", change.startsWith(REWRITE) ? "00000" : "40001");
      assertThat(observer.queryRows("TABLE replaced_moved ORDER BY id"))
          .isEqualTo(move.awaitSqlState().equals("00000") ? List.of("1", "2") : List.of("1"));
    }
  }

  @Test
  void failsARotationAfterAStaleQuery() throws SQLException {
    replacer.execute("BEGIN; SELECT count(*) FROM replaced");
    writer.execute(INSERT);
    replacer.assertFails("40001", RENAME_OLD + CREATE + LOAD_COPY + "COMMIT");
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void delaysARenameUntilAnOpenWriteCommits() throws SQLException {
    writer.execute("BEGIN;" + INSERT);
    assertThat(PendingStatement.runAfterWait(replacer, RENAME_OLD, writer, "COMMIT"))
        .isEqualTo("00000");
    assertThat(writer.queryRows("TABLE replaced_old")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void commitsARotationAfterALockedQuery() throws SQLException {
    replacer.execute("BEGIN; LOCK replaced; SELECT count(*) FROM replaced");
    commitBesideWaiter(INSERT, RENAME_OLD + CREATE);
    assertThat(writer.queryRows("TABLE replaced_old")).containsExactly("1");
    assertThat(writer.queryRows("TABLE replaced")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {REWRITE, "TRUNCATE replaced", RENAME_OLD + CREATE})
  void commitsACopyWithoutASchemaChange(String concurrentChange) throws SQLException {
    writer.execute(CREATE_COPY);
    replacer.execute("BEGIN; TABLE replaced; INSERT INTO replaced_copy TABLE replaced");
    writer.execute(INSERT);
    commitBesideWaiter(concurrentChange, "TABLE replaced;");
    assertThat(writer.queryRows("TABLE replaced_copy")).containsExactly("1");
  }

  @Test
  void copiesAnOpenWriteAfterARename() throws SQLException {
    writer.execute("BEGIN;" + INSERT);
    PendingStatement replacement =
        PendingStatement.assertWaits(
            replacer, RENAME_OLD + "CREATE TABLE replaced AS TABLE replaced_old", writer);
    writer.execute("COMMIT");
    replacement.awaitSuccess();
    assertThat(writer.queryRows("TABLE replaced_old")).containsExactlyInAnyOrder("1", "2");
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM replaced WHERE id > 1",
        "CREATE TABLE replaced_copy AS SELECT 1 AS id; TABLE replaced",
        "SELECT id FROM replaced JOIN replaced AS other USING (id)",
        "DECLARE source CURSOR FOR TABLE replaced; FETCH ALL source; CLOSE source",
        "SAVEPOINT start; TABLE replaced; ROLLBACK TO start",
        "DELETE FROM replaced RETURNING id"
      })
  void failsATruncateAfterAStaleRead(String read) throws SQLException {
    replacer.execute("BEGIN;" + read);
    writer.execute(INSERT);
    replacer.assertFails("40001", "TRUNCATE replaced");
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void keepsAColumnThatIsAddedAfterLike() throws SQLException {
    replacer.execute("BEGIN; CREATE TABLE replaced_copy (LIKE replaced)");
    commitBesideWaiter(
        "ALTER TABLE replaced ADD cost integer",
        "INSERT INTO replaced_copy TABLE replaced;" + SWAP);
    assertThat(writer.queryRows("SELECT id, cost FROM replaced")).containsExactly("1|null");
  }

  @Test
  void failsAReplacementByAViewThatLacksAnOpenWrite() throws SQLException {
    String replacement = COPY + RENAME_OLD + "CREATE VIEW replaced AS TABLE replaced_copy";
    writer.execute("BEGIN;" + INSERT);
    assertThat(PendingStatement.runAfterWait(replacer, replacement, writer, "COMMIT"))
        .isEqualTo("40001");
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void treatsAViewThatTakesTheNameAsAReplacement() throws SQLException {
    replacer.execute("BEGIN;" + COPY + RENAME_OLD + "CREATE VIEW replaced AS TABLE replaced_copy");
    PendingStatement insert = PendingStatement.assertWaits(writer, INSERT, replacer);
    replacer.execute("COMMIT");
    assertThat(insert.awaitSqlState()).isEqualTo("0A000");
    assertThat(writer.queryRows("TABLE replaced_old")).containsExactly("1");
  }

  @Test
  void failsAWriteWhoseSnapshotPrecedesTheReplacement() throws SQLException {
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE replaced");
    replacer.execute(COPY + RENAME_OLD + RENAME_COPY);
    writer.assertFails("40001", INSERT + "COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + RENAME_OLD,
        RENAME_OLD + "CREATE TABLE replaced (LIKE replaced_old)",
        "SAVEPOINT start;"
            + COPY
            + "ROLLBACK TO start;"
            + RENAME_OLD
            + "CREATE TABLE replaced (id integer)",
        "UPDATE replaced SET id = 1;" + RENAME_OLD + "CREATE TABLE replaced (id integer)"
      })
  void passesAWaitingWriteToTheTableThatTakesTheName(String statements) throws SQLException {
    replacer.execute("BEGIN;" + statements);
    commitBesideWaiter(INSERT, "CREATE TABLE IF NOT EXISTS replaced (id integer);");
    assertThat(writer.queryRows("TABLE replaced_old")).containsExactly("1");
    assertThat(writer.queryRows("TABLE replaced")).containsExactly("2");
  }

  @Test
  void ignoresAWriteThatWasRolledBack() throws SQLException {
    writer.execute("BEGIN; SAVEPOINT start;" + INSERT + "ROLLBACK TO start");
    replacer.execute(COPY + RENAME_OLD + RENAME_COPY);
    writer.execute(INSERT + "INSERT INTO replaced_old VALUES (3); COMMIT");
    assertThat(writer.queryRows("TABLE replaced")).containsExactlyInAnyOrder("1", "2");
  }

  /** Asserts that {@code waitingSql} waits, and succeeds after {@code lastSql} and the commit. */
  private void commitBesideWaiter(String waitingSql, String lastSql) throws SQLException {
    assertThat(PendingStatement.runAfterWait(writer, waitingSql, replacer, lastSql + "COMMIT"))
        .isEqualTo("00000");
  }
}
