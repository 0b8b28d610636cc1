package dev.convoy.storage;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** An empty table, the definitions of a full and a partial index, and sessions on two nodes. */
abstract class IndexedEventsFixture {
  static final String CREATE_INDEXES =
      """
      CREATE INDEX events_by_kind ON indexed_events (kind, at) INCLUDE (id, amount);
      CREATE INDEX events_by_label ON indexed_events (label) INCLUDE (amount) WHERE amount % 3 = 0""";

  static final String COUNT_DIFFERENCES =
      """
      SELECT count(*) FROM (
        SELECT FROM (SELECT kind, at, id, amount, 1 AS sign FROM indexed_events UNION ALL SELECT *, -1 FROM convoy_index.events_by_kind) t
          GROUP BY kind, at, id, amount HAVING sum(sign) <> 0
        UNION ALL
        SELECT FROM (SELECT label, amount, 1 AS sign FROM indexed_events WHERE amount % 3 = 0 UNION ALL SELECT *, -1 FROM convoy_index.events_by_label) t
          GROUP BY label, amount HAVING sum(sign) <> 0) differences""";

  final TestCluster cluster = TestCluster.getShared();
  SqlClient client;
  SqlClient other;

  @BeforeEach
  void createTable() throws SQLException {
    client = connect(1);
    other = connect(2);
    client.execute(
        "CREATE TABLE indexed_events (id bigint PRIMARY KEY, kind integer, at timestamp, label text, amount bigint)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    client.close();
    other.execute("DROP TABLE indexed_events");
    other.close();
  }

  /** Returns a session that reads the table itself. */
  SqlClient connect(int nodeId) throws SQLException {
    SqlClient session = new SqlClient(cluster.connect(nodeId));

    session.execute("SET convoy.enable_indexes = off");
    return session;
  }

  /** The kinds 0 and NULL and the label 'common' are frequent. */
  static String createInsert(int firstId, int lastId) {
    return """
        INSERT INTO indexed_events SELECT id, CASE WHEN id %% 5 < 2 THEN 0 WHEN id %% 5 > 2 THEN id %% 997 END,
          timestamp '2026-01-01' + nullif(id %% 4001, 7) * interval '3 minutes', CASE WHEN id %% 2 = 0 THEN 'common' ELSE 'label ' || id %% 1009 END, id %% 100
        FROM generate_series(%d, %d) id"""
        .formatted(firstId, lastId);
  }
}
