package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Deletes of a range of times, which log no row ids. */
class RangeDeleteTest extends IndexedEventsFixture {
  private static final String OLD_DAYS = "at < '2026-01-05'";
  private static final String DELETE = "DELETE FROM indexed_events WHERE ";
  private static final String COUNT = "SELECT count(*) FROM indexed_events WHERE ";

  private static final String COUNT_INDEX_DIFFERENCES =
      COUNT_DIFFERENCES.replace(
          "*, -1 FROM convoy_index.events_by_label",
          "label, amount, -1 FROM convoy_index.events_by_label");

  @BeforeEach
  void loadRows() throws SQLException {
    client.execute(CREATE_INDEXES.replace("INCLUDE (amount)", "INCLUDE (amount, at)"));
    client.execute(createInsert(1, 40_000));
    client.execute("UPDATE indexed_events SET label = 'changed' WHERE id % 200 = 0");
    client.execute(createInsert(40_001, 40_200));
  }

  private long countRows(String condition) throws SQLException {
    return Long.parseLong(client.queryValue(COUNT + condition));
  }

  private void deleteAndCheck(String condition) throws SQLException {
    long expected = countRows(condition);
    long totalCount = countRows("true");
    assertThat(client.execute(DELETE + condition)).as(condition).isEqualTo(expected);
    assertThat(countRows("true")).isEqualTo(totalCount - expected);
    assertThat(countRows(condition)).isZero();
    assertThat(client.queryValue(COUNT_INDEX_DIFFERENCES)).isEqualTo("0");
  }

  @Test
  void sendsFewerBytesThanTheRowIdsTake() throws Exception {
    client.execute(createInsert(50_000, 400_000));
    double initialBytes = cluster.readMetric(1, "convoy_network_bytes_total");
    long rowCount = client.execute(DELETE + "at < date '2026-03-01' - interval '30 days'");
    assertThat(cluster.readMetric(1, "convoy_network_bytes_total") - initialBytes)
        .isLessThan(4.0 * rowCount);
    assertThat(countRows("at IS NOT NULL")).isZero();
  }

  @Test
  void deletesExactlyTheMatchingRowsFromTheTableAndItsIndexes() throws SQLException {
    client.execute("BEGIN; SAVEPOINT before_delete");
    deleteAndCheck("at >= '2026-01-02'");
    client.execute("ROLLBACK TO before_delete");
    deleteAndCheck("at BETWEEN '2026-01-02 03:00' AND '2026-01-03'");
    client.execute(createInsert(40_201, 41_000));
    deleteAndCheck("at < '2026-01-02 12:00'");
    client.execute("COMMIT");
    for (String condition :
        List.of(
            "at < '2020-01-01'",
            "at::date = '2026-01-07'",
            "at = '2026-01-08'",
            OLD_DAYS,
            "NOT at <= '2026-01-09' OR at IS NULL",
            "at IS NOT NULL")) {
      deleteAndCheck(condition);
    }
    assertThat(client.execute(createInsert(1, 100))).isEqualTo(100);
  }

  @Test
  void conflictsWithChangesAfterItsSnapshot() throws SQLException {
    other.execute("BEGIN; UPDATE indexed_events SET at = '2026-02-01' WHERE id = 1");
    client.execute("SET lock_timeout = '200ms'");
    client.assertFails("55P03", DELETE + OLD_DAYS);
    client.execute("RESET lock_timeout");
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    long rowCount = countRows(OLD_DAYS);
    other.execute("COMMIT");
    client.assertFails("40001", DELETE + OLD_DAYS);
    client.execute("ROLLBACK");

    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    assertThat(countRows(OLD_DAYS)).isEqualTo(rowCount - 1);
    other.execute("INSERT INTO indexed_events VALUES (0, 1, '2026-01-01', 'late', 3)");
    assertThat(client.execute(DELETE + OLD_DAYS)).isEqualTo(rowCount - 1);
    other.execute("CREATE INDEX events_by_amount ON indexed_events (amount, at)");
    client.execute("COMMIT");
    assertThat(countRows(OLD_DAYS)).isOne();
    assertThat(
            client.queryValue(
                "SELECT count(*) FROM convoy_index.events_by_amount WHERE " + OLD_DAYS))
        .isEqualTo("1");
    assertThat(client.queryValue(COUNT_INDEX_DIFFERENCES)).isEqualTo("0");
  }

  @Test
  void commitsBesideAStreamOfUpdates() throws Exception {
    AtomicBoolean isUpdating = new AtomicBoolean(true);
    CountDownLatch firstUpdates = new CountDownLatch(100);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Object>> updaters =
          IntStream.range(0, 8)
              .mapToObj(
                  first ->
                      executor.submit(
                          () -> {
                            try (SqlClient session = connect(2)) {
                              for (int id = first; isUpdating.get(); id = (id + 8) % 1600) {
                                session.execute(
                                    "UPDATE indexed_events SET amount = amount + 1 WHERE id = "
                                        + id);
                                firstUpdates.countDown();
                              }
                            }
                            return null;
                          }))
              .toList();
      try {
        assertThat(firstUpdates.await(1, TimeUnit.MINUTES)).isTrue();
        deleteAndCheck(OLD_DAYS);
      } finally {
        isUpdating.set(false);
      }
      for (Future<Object> updater : updaters) {
        updater.get();
      }
    }
  }
}
