package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** INSERT ON CONFLICT beside other transactions, and its checks of the rows that it skips. */
class UpsertTest {
  private static final String SKIPPING_UPDATE =
      "(id) DO UPDATE SET label = 'updated' WHERE upsert_tags.label = 'other'";

  private SqlClient client;
  private SqlClient other;

  @BeforeEach
  void createTable() throws SQLException {
    client = new SqlClient(TestCluster.getShared().connect(1));
    other = new SqlClient(TestCluster.getShared().connect(2));
    client.execute(
        "CREATE TABLE upsert_tags (id integer PRIMARY KEY, label text NOT NULL, weight integer)");
    client.execute("INSERT INTO upsert_tags VALUES (1, 'old', 0)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    client.close();
    other.execute("ROLLBACK; DROP TABLE upsert_tags");
    other.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO NOTHING", SKIPPING_UPDATE})
  void conflictsWithDeleteAfterSnapshot(String action) throws SQLException {
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM upsert_tags");
    other.execute("DELETE FROM upsert_tags");
    client.assertFails("40001", "INSERT INTO upsert_tags VALUES (1, 'new') ON CONFLICT " + action);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DO NOTHING",
        SKIPPING_UPDATE,
        "(id) DO UPDATE SET id = excluded.id",
        "(id) DO UPDATE SET id = excluded.id + 10"
      })
  void conflictsWithInsertAfterSnapshot(String action) throws SQLException {
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM upsert_tags");
    other.execute("INSERT INTO upsert_tags VALUES (2, 'other')");
    client.assertFails("40001", "INSERT INTO upsert_tags VALUES (2, 'new') ON CONFLICT " + action);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO NOTHING", SKIPPING_UPDATE})
  void waitsForOpenDelete(String action) throws Exception {
    String sql = "INSERT INTO upsert_tags VALUES (1, 'new') ON CONFLICT " + action;
    other.execute("BEGIN; DELETE FROM upsert_tags");
    client.execute("SET statement_timeout = '1s'");
    client.assertFails("57014", sql);
    client.execute("RESET statement_timeout");
    FutureTask<Long> upsert = new FutureTask<>(() -> client.execute(sql));
    Thread.startVirtualThread(upsert);
    other.execute("COMMIT");
    assertThat(upsert.get()).isEqualTo(1);
    assertThat(other.queryRows("SELECT label FROM upsert_tags")).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 40_000})
  void assignsOtherKeysBesideInsertedRows(int rowCount) throws SQLException {
    String insert = "INSERT INTO upsert_tags SELECT id, 'new', 1 FROM generate_series(2, %d) AS id";
    client.execute("CREATE INDEX upsert_tags_weight ON upsert_tags (weight) INCLUDE (id)");
    client.execute(insert.formatted(rowCount / 2));
    String upsert = insert.formatted(rowCount) + " ON CONFLICT (id) DO UPDATE SET id = ";
    client.assertFails("23505", upsert + "3 - excluded.id");
    assertThat(client.queryRows(upsert + "-excluded.id RETURNING id")).hasSize(rowCount - 1);
    for (String relation : new String[] {"upsert_tags", "convoy_index.upsert_tags_weight"}) {
      assertThat(client.queryValue("SELECT count(*), min(id), max(id) FROM " + relation))
          .isEqualTo("%d|%d|%d", rowCount, -rowCount / 2, rowCount);
    }
  }

  @Test
  void locksNoSkippedRow() throws SQLException {
    String sql = "INSERT INTO upsert_tags VALUES (1, 'new') ON CONFLICT DO NOTHING";
    assertThat(client.execute("BEGIN; " + sql)).isZero();
    assertThat(other.execute(sql)).isZero();
    assertThat(other.execute("DELETE FROM upsert_tags")).isOne();
    client.execute("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO NOTHING", SKIPPING_UPDATE, "(id) DO UPDATE SET weight = 1"})
  void checksNotNullOfProposedRows(String action) {
    client.assertFails("23502", "INSERT INTO upsert_tags VALUES (1, NULL) ON CONFLICT " + action);
    client.assertFails(
        "23502", "INSERT INTO upsert_tags VALUES (2, 'new'), (2, NULL) ON CONFLICT " + action);
  }

  @Test
  void evaluatesNothingForSkippedRows() throws SQLException {
    assertThat(
            client.queryRows(
                """
                INSERT INTO upsert_tags VALUES (1, 'new', 0), (2, 'new', 5)
                ON CONFLICT (id) DO UPDATE SET weight = 1 / upsert_tags.weight WHERE upsert_tags.weight > 0
                RETURNING id, 10 / weight, (SELECT 10 / weight), 'text'"""))
        .containsExactly("2|2|2|text");
  }

  @Test
  void reportsDuplicateOfAssignedKey() throws SQLException {
    client.execute("INSERT INTO upsert_tags VALUES (2, 'other')");
    client.assertFails(
        "23505", "INSERT INTO upsert_tags VALUES (1, 'new') ON CONFLICT (id) DO UPDATE SET id = 2");
  }
}
