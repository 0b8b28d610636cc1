package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that is run again ends, and stores its rows once. */
class WriteRetryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static Future<Long> startStatement(SqlClient client, String sql) {
    FutureTask<Long> statement = new FutureTask<>(() -> client.execute(sql));
    Thread.startVirtualThread(statement);
    return statement;
  }

  /** Either key's shard can be the first to report the concurrently inserted row. */
  @ParameterizedTest
  @ValueSource(strings = {"id", "code"})
  void upsertsAConcurrentlyInsertedRowWithTwoEqualKeys(String arbiter) throws Exception {
    TestCluster cluster = TestCluster.getShared();
    try (SqlClient first = new SqlClient(cluster.connect(1));
        SqlClient second = new SqlClient(cluster.connect(2))) {
      String table = "upserts_by_" + arbiter;
      first.execute("CREATE TABLE " + table + " (id int PRIMARY KEY, code int UNIQUE, total int)");
      String upsert =
          "INSERT INTO "
              + table
              + " AS t VALUES (%d, %d, 1) ON CONFLICT ("
              + arbiter
              + ") DO UPDATE SET total = t.total + 1";
      for (int id = 1; id <= 16; id++) {
        first.execute("BEGIN; " + upsert.formatted(id, -id));
        Future<Long> blocked = startStatement(second, upsert.formatted(id, -id));
        Thread.sleep(50);
        first.execute("COMMIT");
        assertThat(blocked).succeedsWithin(TIMEOUT).isEqualTo(1L);
      }
      assertThat(first.queryValue("SELECT sum(total) FROM " + table)).isEqualTo("32");

      first.execute("BEGIN; " + upsert.formatted(0, 0));
      Future<Long> duplicate =
          startStatement(
              second, arbiter.equals("id") ? upsert.formatted(99, 0) : upsert.formatted(0, 99));
      Thread.sleep(200);
      first.execute("COMMIT");
      assertThat(duplicate)
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("duplicate key");
      first.execute("DROP TABLE " + table);
    }
  }

  /** The second attempt locks its rows first, and then selects few. */
  @Test
  void doesNotWaitForTheLocksOfItsPreviousAttempt() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    try (SqlClient first = new SqlClient(cluster.connect(1));
        SqlClient second = new SqlClient(cluster.connect(1));
        SqlClient large = new SqlClient(cluster.connect(1))) {
      first.execute(
          "CREATE TABLE retried_jobs AS SELECT id, 0 AS state, 0 AS total FROM generate_series(1, 3000) id");
      first.execute("BEGIN; UPDATE retried_jobs SET state = 1 WHERE id > 10");
      second.execute("BEGIN; UPDATE retried_jobs SET total = 5 WHERE id = 1");
      large.execute("SET statement_timeout = '40s'");
      Future<Long> update =
          startStatement(large, "UPDATE retried_jobs SET total = total + 1 WHERE state = 0");
      Thread.sleep(1000);
      first.execute("COMMIT");
      Thread.sleep(1500);
      second.execute("COMMIT");
      assertThat(update).succeedsWithin(TIMEOUT).isEqualTo(10L);
      assertThat(first.queryValue("SELECT sum(total) FROM retried_jobs")).isEqualTo("15");
      first.execute("DROP TABLE retried_jobs");
    }
  }

  /** Each small transaction has already written to the table when it meets the locked rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE busy_jobs SET total = total + 1 WHERE day < '2026-01-02'",
        "DELETE FROM busy_jobs WHERE day < '2026-01-02'"
      })
  void commitsLargeWriteBesideSmallTransactions(String sql) throws Exception {
    TestCluster cluster = TestCluster.getShared();
    int rowCount = 300_000;
    try (SqlClient large = new SqlClient(cluster.connect(1));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      large.execute(
          "CREATE TABLE busy_jobs (id int PRIMARY KEY, day date, total int) WITH (sort_key = 'day')");
      large.execute(
          "INSERT INTO busy_jobs SELECT id, DATE '2026-01-01' + (id <= 0)::int, 0 FROM generate_series(-3, "
              + rowCount
              + ") id");
      AtomicBoolean isDone = new AtomicBoolean();
      CountDownLatch commits = new CountDownLatch(50);
      List<Future<Boolean>> writers =
          IntStream.range(0, 4)
              .mapToObj(
                  index ->
                      executor.submit(
                          () -> {
                            try (SqlClient small = new SqlClient(cluster.connect(2))) {
                              for (int id = index + 1; !isDone.get(); id += 4) {
                                small.execute(
                                    "BEGIN; UPDATE busy_jobs SET total = 1 WHERE id = %d; UPDATE busy_jobs SET total = total + 2 WHERE id = %d; COMMIT"
                                        .formatted(-index, id));
                                commits.countDown();
                              }
                            }
                            return true;
                          }))
              .toList();
      try {
        assertThat(commits.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(large.execute(sql)).isEqualTo(rowCount);
      } finally {
        isDone.set(true);
      }
      writers.forEach(writer -> assertThat(writer).succeedsWithin(TIMEOUT));
      assertThat(large.queryValue("SELECT count(*) FROM busy_jobs WHERE id > 0 AND total % 2 = 0"))
          .isEqualTo("0");
      large.execute("DROP TABLE busy_jobs");
    }
  }

  @Test
  void repeatsLargeInsertWhoseSourceNodeStops() throws Exception {
    try (TestCluster cluster = new TestCluster(3, 6);
        SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute(
          "CREATE TABLE notes AS SELECT id, md5(id::text) AS note FROM generate_series(1, 1500000) id");
      client.execute("CREATE TABLE archive (id int, note text)");
      Future<Long> insert =
          startStatement(client, "INSERT INTO archive SELECT id, md5(note) || note FROM notes");
      // The transaction begins when the query, which is then no longer retried, returns rows.
      while (!insert.isDone() && cluster.readMetric(1, "convoy_open_write_transactions") != 1) {
        Thread.sleep(5);
      }
      cluster.getProcess(3).destroyForcibly();
      assertThat(insert).succeedsWithin(TIMEOUT).isEqualTo(1_500_000L);
      assertThat(client.queryValue("SELECT count(*) FROM archive")).isEqualTo("1500000");
    }
  }
}
