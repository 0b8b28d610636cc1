package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upserts, merges and inserts of keys that another transaction changes. */
final class ConcurrentKeyTest {
  private final TestCluster cluster = TestCluster.getShared();
  private SqlClient client;
  private SqlClient other;

  @BeforeEach
  void createTable() throws SQLException {
    client = new SqlClient(cluster.connect(1));
    other = new SqlClient(cluster.connect(2));
    client.execute(
        """
        CREATE TABLE key_counts (id bigint PRIMARY KEY, n integer NOT NULL CHECK (n >= 0));
        INSERT INTO key_counts VALUES (1, 0)""");
  }

  @AfterEach
  void dropTable() throws SQLException {
    client.close();
    other.execute("ROLLBACK; DROP TABLE key_counts");
    other.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      UPDATE key_counts SET n = 8; t.n - 3;       COMMIT;   00000; 5
      UPDATE key_counts SET n = 8; nullif(t.n, 0); COMMIT;   00000; 8
      DELETE FROM key_counts;      1 / t.n;        COMMIT;   00000; 7
      UPDATE key_counts SET n = 2; t.n - 3;       COMMIT;   23514; 2
      UPDATE key_counts SET n = 8; 1 / t.n;        ROLLBACK; 22012; 0
      """)
  void computesTheActionOfAnUpsertAfterItsWait(
      String change, String value, String end, String expectedState, String expectedValue)
      throws SQLException {
    other.execute("BEGIN; " + change);
    String upsert =
        "INSERT INTO key_counts AS t VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET n = " + value;

    assertThat(PendingStatement.runAfterWait(client, upsert, other, end)).isEqualTo(expectedState);
    assertThat(client.queryValue("SELECT n FROM key_counts")).isEqualTo(expectedValue);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      INSERT INTO key_counts VALUES (3, 3); INSERT INTO key_counts VALUES (3, 0) ON CONFLICT (id) DO NOTHING; COMMIT;   00000
      INSERT INTO key_counts VALUES (3, 3); INSERT INTO key_counts VALUES (3, 0) ON CONFLICT (id) DO NOTHING; ROLLBACK; 23505
      DELETE FROM key_counts WHERE id = 2;  UPDATE key_counts SET id = 1 WHERE id = 2;                        COMMIT;   00000
      DELETE FROM key_counts WHERE id = 2;  UPDATE key_counts SET id = 1 WHERE id = 2;                        ROLLBACK; 23505
      """)
  void waitsBeforeItReportsADuplicate(String change, String sql, String end, String expectedState)
      throws SQLException {
    client.execute("ALTER TABLE key_counts ADD UNIQUE (n); INSERT INTO key_counts VALUES (2, 2)");
    other.execute("BEGIN; " + change);

    assertThat(PendingStatement.runAfterWait(client, sql, other, end)).isEqualTo(expectedState);
  }

  @Test
  void mergesInOneSnapshotIfItInsertsOtherKeys() throws SQLException {
    other.execute(
        "BEGIN; UPDATE key_counts SET n = 1; INSERT INTO key_counts SELECT generate_series(2, 60), 1");
    String merge =
        """
        MERGE INTO key_counts t USING generate_series(1, 60) s (id) ON t.id = s.id
        WHEN MATCHED THEN UPDATE SET n = t.n + 1 WHEN NOT MATCHED THEN INSERT VALUES (-s.id, 0)""";

    assertThat(PendingStatement.runAfterWait(client, merge, other, "COMMIT")).isEqualTo("00000");
    assertThat(client.queryValue("SELECT count(*), sum(n) FROM key_counts")).isEqualTo("60|120");
  }

  @Test
  void waitsForTheDeleteOfASkippedRowAfterSeveralConflicts() throws SQLException {
    client.execute("INSERT INTO key_counts VALUES (2, 0), (3, 0)");
    try (SqlClient third = new SqlClient(cluster.connect(3))) {
      other.execute("BEGIN; UPDATE key_counts SET n = 1 WHERE id = 1");
      PendingStatement insert =
          PendingStatement.assertWaits(
              client,
              "INSERT INTO key_counts VALUES (1, 9), (2, 9), (3, 9) ON CONFLICT DO NOTHING",
              other);
      third.execute("BEGIN; UPDATE key_counts SET n = 1 WHERE id = 2");
      other.execute("COMMIT");
      awaitBlocker(insert, third);
      other.execute("BEGIN; DELETE FROM key_counts WHERE id = 3");
      third.execute("COMMIT");
      awaitBlocker(insert, other);
      other.execute("COMMIT");
      insert.awaitSuccess();
    }
    assertThat(client.queryRows("SELECT n FROM key_counts ORDER BY id"))
        .containsExactly("1", "1", "9");
  }

  private static void awaitBlocker(PendingStatement statement, SqlClient blocker)
      throws SQLException {
    String sql =
        "SELECT pg_backend_pid() = ANY (pg_blocking_pids(%s))".formatted(statement.processId());
    Instant deadline = Instant.now().plus(Duration.ofSeconds(30));
    while (!blocker.queryValue(sql).equals("t")) {
      assertThat(statement.result()).isNotDone();
      assertThat(Instant.now()).isBefore(deadline);
    }
  }

  @Test
  void reliesOnNoKeyThatTheSnapshotHasTwice() throws SQLException {
    String distinct = "SELECT DISTINCT id FROM key_counts";
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    assertThat(client.queryRows(distinct)).containsExactly("1");
    other.execute("DELETE FROM key_counts");
    client.execute("INSERT INTO key_counts VALUES (1, 5)");

    assertThat(client.queryRows("SELECT n FROM key_counts WHERE id = 1 ORDER BY n"))
        .containsExactly("0", "5");
    for (String sql :
        List.of(
            distinct,
            "SELECT count(DISTINCT id) FROM key_counts",
            "SELECT count(*) - 1 FROM key_counts GROUP BY id",
            "SELECT count(*) - 1 FROM (VALUES (1)) v (id) LEFT JOIN key_counts USING (id)",
            "SELECT id FROM (VALUES (1::bigint)) v (id) WHERE id IN (SELECT id FROM key_counts)",
            "SELECT id FROM key_counts WHERE id = 1 LIMIT 1")) {
      assertThat(client.queryRows(sql)).as(sql).containsExactly("1");
    }
    client.execute("SAVEPOINT s");
    client.assertFails("21000", "SELECT (SELECT n FROM key_counts WHERE id = 1)");
    client.execute("ROLLBACK TO s");
    client.assertFails("40001", "DELETE FROM key_counts WHERE id = 1");
  }
}
