package dev.convoy.history;

import static dev.convoy.history.BulkWriter.GROUP_COUNT;
import static dev.convoy.history.BulkWriter.GROUP_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Concurrent bulk writes of wide rows on 64 shards, with conflicts, savepoints and index builds.
 * Every acknowledged increment must be stored once, and each index must equal its table at every
 * snapshot. {@code -Dhistory.roundCount} runs more rounds.
 */
final class BulkWriteHistoryTest {
  private static final int ROUND_COUNT = Integer.getInteger("history.roundCount", 1);
  private static final int MAX_ATTEMPT_COUNT = 20;

  private record Index(String name, String keys, String includedColumns, String predicate) {
    void create(SqlClient client) throws SQLException {
      client.execute(
          "CREATE INDEX %s ON loads (%s) INCLUDE (%s)%s"
              .formatted(name, keys, includedColumns, predicate));
    }

    void assertEqualsTable(SqlClient client) throws SQLException {
      String columns = keys + ", " + includedColumns;
      String sql =
          """
          SELECT count(*) FROM (
            SELECT FROM (SELECT %1$s, 1 AS sign FROM loads%2$s UNION ALL SELECT %1$s, -1 FROM convoy_index.%3$s) t
            GROUP BY %1$s HAVING sum(sign) <> 0) differences"""
              .formatted(columns, predicate, name);
      assertThat(client.queryValue(sql)).as("rows in which " + name + " differs").isEqualTo("0");
    }
  }

  private static final List<Index> INDEXES =
      List.of(
          new Index("by_owner", "owner", "id, amount, body", ""),
          new Index("by_lane", "lane, day", "id, amount", ""),
          new Index("by_day", "day", "id", " WHERE amount % 2 = 0"));
  private static final Index REBUILT_INDEX = new Index("by_amount", "amount", "id, lane", "");

  private final AtomicIntegerArray expectedAmounts =
      new AtomicIntegerArray(GROUP_COUNT * GROUP_SIZE);

  @Test
  @Timeout(900)
  void storesEachAcknowledgedWriteInTheTableAndItsIndexes() throws Exception {
    try (TestCluster cluster = new TestCluster(1, 64);
        SqlClient client = connect(cluster);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      createTable(client);
      List<Future<Boolean>> writers =
          IntStream.range(0, GROUP_COUNT)
              .mapToObj(group -> executor.submit(() -> runWriter(cluster, group)))
              .toList();
      while (!writers.stream().allMatch(Future::isDone)) {
        REBUILT_INDEX.create(client);
        compareIndexes(client);
        REBUILT_INDEX.assertEqualsTable(client);
        client.execute("DROP INDEX " + REBUILT_INDEX.name());
      }
      for (Future<Boolean> writer : writers) {
        writer.get();
      }

      compareIndexes(client);
      assertThat(client.queryRows("SELECT id, amount FROM loads ORDER BY id"))
          .isEqualTo(
              IntStream.range(0, expectedAmounts.length())
                  .mapToObj(id -> id + "|" + expectedAmounts.get(id))
                  .toList());
    }
  }

  private static SqlClient connect(TestCluster cluster) throws SQLException {
    SqlClient client = new SqlClient(cluster.connect(1));
    client.execute("SET convoy.enable_indexes = off");
    return client;
  }

  private static void createTable(SqlClient client) throws SQLException {
    client.execute(
        "CREATE TABLE loads (id bigint PRIMARY KEY, owner int, lane int, day date, amount int, body text)");
    for (Index index : INDEXES) {
      index.create(client);
    }
    client.execute(
        "INSERT INTO loads SELECT id, id / %d, mod(id, 7), date '2026-01-01' + mod(id, 30), 0, repeat('w', 40000) FROM generate_series(0, %d) id"
            .formatted(GROUP_SIZE, GROUP_COUNT * GROUP_SIZE - 1));
  }

  private static void compareIndexes(SqlClient client) throws SQLException {
    for (Index index : INDEXES) {
      index.assertEqualsTable(client);
    }
  }

  /** Commits each kind of write once in each round. */
  private boolean runWriter(TestCluster cluster, int group) throws Exception {
    try (SqlClient client = connect(cluster);
        SqlClient holder = connect(cluster)) {
      BulkWriter writer = new BulkWriter(client, holder, group, expectedAmounts);
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (BulkWriter.Kind kind : BulkWriter.Kind.values()) {
          for (int attemptCount = 1; !writer.runTransaction(kind); attemptCount++) {
            assertThat(attemptCount).as("attempts of " + kind).isLessThan(MAX_ATTEMPT_COUNT);
          }
        }
      }
    }
    return true;
  }
}
