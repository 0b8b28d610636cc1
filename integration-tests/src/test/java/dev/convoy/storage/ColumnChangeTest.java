package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Adds and drops columns beside writes. PostgreSQL runs the committed statements one after another.
 */
final class ColumnChangeTest {
  private Connection reference;
  private Connection first;
  private Connection second;

  @BeforeEach
  void createTable() throws IOException, SQLException {
    reference = ReferenceServer.getShared().connect();
    first = TestCluster.getShared().connect(1);
    second = TestCluster.getShared().connect(2);
    executeOnBoth(
        "CREATE TABLE altered (note text, id bigint PRIMARY KEY, kind integer, amount integer)");
    executeOnBoth(
        "INSERT INTO altered SELECT 'n' || g % 7, g, g % 20, g FROM generate_series(1, 9000) g");
    executeOnBoth("INSERT INTO altered VALUES ('recent', -1, 1, 1)");
    executeOnBoth("ANALYZE altered");
  }

  @AfterEach
  void dropTable() throws SQLException {
    second.close();
    executeOnBoth("DROP TABLE altered");
    first.close();
    reference.close();
  }

  @Test
  void keepsRowsAndIndexesThroughChanges() throws SQLException {
    for (String sql :
        List.of(
            "CREATE INDEX altered_by_kind ON altered (kind) INCLUDE (amount)",
            "CREATE INDEX altered_by_amount ON altered (amount) WHERE note = 'n1'",
            "ALTER TABLE altered ADD price numeric(8, 2) DEFAULT 1.5, ADD label text NOT NULL DEFAULT 'old', ADD due date",
            "ALTER TABLE altered ALTER price SET DEFAULT 2, DROP note",
            "INSERT INTO altered (id, kind) VALUES (-2, 3)",
            "UPDATE altered SET label = 'new', due = '2026-01-01', amount = 0 WHERE id % 3 = 0",
            "ALTER TABLE altered DROP price, ADD price integer[] DEFAULT '{1,NULL}', ADD weight float8 DEFAULT 'NaN'",
            "ALTER TABLE altered DROP due, ADD due date DEFAULT '2027-01-01'",
            "ANALYZE altered",
            "DELETE FROM altered WHERE id % 5 = 0 AND label = 'old'",
            "CREATE INDEX altered_by_amount ON altered (due) INCLUDE (label)",
            "ALTER TABLE altered ALTER due SET NOT NULL")) {
      executeOnBoth(sql);
      assertSameAnswer("SELECT * FROM altered");
      assertSameAnswer("SELECT kind, sum(amount) FROM altered WHERE kind < 5 GROUP BY kind");
      assertSameAnswer(
          "SELECT count(*), max(due) FROM altered WHERE due > '2026-06-01' AND label = 'old'");
      assertSameAnswer("SELECT count(*) FROM altered WHERE due IS NULL");
      assertSameAnswer("INSERT INTO altered (id) VALUES (7) RETURNING id");
    }
  }

  @Test
  void rewritesTableForWideDefault() throws SQLException {
    alterBesideWrites(
        "INSERT INTO altered VALUES ('open', -2, 2, 2)",
        "ALTER TABLE altered ADD terms text DEFAULT repeat('x', 5000)");
    assertSameAnswer("SELECT sum(length(terms)) FROM altered");
    // Only a rewrite fails for a row that its snapshot lacks.
    SqlClient rewriter = new SqlClient(second);
    rewriter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    executeOnBoth("DELETE FROM altered WHERE id = 1");
    rewriter.assertFails(
        "40001", "ALTER TABLE altered ADD notice text DEFAULT repeat('x', 5000); COMMIT");
  }

  @Test
  void commitsWritesThatBeganBeforeChange() throws SQLException {
    alterBesideWrites(
        "INSERT INTO altered VALUES ('open', -2, 2, 2); UPDATE altered SET amount = 0 WHERE id > 1000",
        "ALTER TABLE altered ADD flag boolean NOT NULL DEFAULT true, DROP note");
    executeOnBoth("ALTER TABLE altered RENAME kind TO category");
    executeOnBoth("UPDATE altered SET flag = false WHERE id BETWEEN 1 AND 50");
    assertSameAnswer("SELECT * FROM altered");
  }

  @Test
  void discardsColumnOfTransactionThatLosesToAnotherChange() throws SQLException {
    SqlClient loser = new SqlClient(second);
    loser.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    executeOnBoth("ALTER TABLE altered ADD extra integer DEFAULT 4");
    executeOnBoth("UPDATE altered SET extra = 5 WHERE id BETWEEN 100 AND 150");
    loser.assertFails(
        "40001",
        "ALTER TABLE altered ADD extra text DEFAULT 'lost'; UPDATE altered SET extra = 'x' WHERE id < 50; COMMIT");
    assertSameAnswer("SELECT * FROM altered");
  }

  @Test
  void discardsColumnOfTransactionThatRollsBack() throws SQLException {
    SqlClient holder = new SqlClient(second);
    holder.execute(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE altered ADD extra text DEFAULT 'lost'; UPDATE altered SET extra = 'x' WHERE id < 50");
    holder.execute("INSERT INTO altered (id, extra) SELECT -g, 'y' FROM generate_series(2, 50) g");
    assertSameAnswer("SELECT * FROM altered");
    executeAfterWait("ALTER TABLE altered ADD extra integer DEFAULT 4", "ROLLBACK");
    executeOnBoth("UPDATE altered SET extra = 5 WHERE id BETWEEN 100 AND 150");
    executeOnBoth("ANALYZE altered");
    assertSameAnswer("SELECT * FROM altered");
  }

  /** A write may use an old definition only if the new one would give it the same rows. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ADD extra text | true",
        "ADD extra integer NOT NULL DEFAULT 7 | true",
        "DROP kind | true",
        "DROP amount | false",
        "DROP note | false",
        "ADD extra timestamptz DEFAULT now() | false",
        "ADD extra integer DEFAULT 1; ALTER TABLE altered ALTER extra DROP DEFAULT | false",
        "ADD extra integer, ALTER extra SET DEFAULT 1 | false",
        "ALTER kind SET DEFAULT 1 | false",
        "DROP amount, ADD amount integer | false"
      })
  void writesInASnapshotThatPrecedesAChange(String change, boolean isAccepted) throws SQLException {
    String writes =
        "INSERT INTO altered (id, amount) VALUES (-2, 2); INSERT INTO altered VALUES ('n', -3); UPDATE altered SET amount = 0 WHERE id > 1000; COMMIT";
    SqlClient writer = new SqlClient(second);
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    executeOnBoth("ALTER TABLE altered " + change);
    if (isAccepted) {
      writer.execute(writes);
      new SqlClient(reference).execute(writes);
    } else {
      writer.assertFails("40001", writes);
    }
    assertSameAnswer(isAccepted ? "SELECT * FROM altered" : "SELECT id FROM altered");
  }

  private void alterBesideWrites(String writes, String change) throws SQLException {
    new SqlClient(second).execute("BEGIN; " + writes);
    new SqlClient(reference).execute(writes);
    executeAfterWait(change, "COMMIT");
  }

  private void executeAfterWait(String sql, String releaseSql) throws SQLException {
    assertThat(
            PendingStatement.runAfterWait(
                new SqlClient(first), sql, new SqlClient(second), releaseSql))
        .isEqualTo("00000");
    new SqlClient(reference).execute(sql);
  }

  private void executeOnBoth(String sql) throws SQLException {
    new SqlClient(reference).execute(sql);
    new SqlClient(first).execute(sql);
  }

  private void assertSameAnswer(String sql) {
    QueryOutcome expected = QueryOutcome.execute(reference, sql).sortRows();
    QueryOutcome actual = QueryOutcome.execute(first, sql).sortRows();
    assertThat(actual.isEquivalent(expected))
        .as(() -> sql + "\n" + actual.describeDifference(expected))
        .isTrue();
  }
}
