package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks when cached subplan results are used, and that they never change an answer. */
class SubplanCacheTest {
  private static final int ROW_COUNT = 240_000;
  private static final int ROWS_PER_DAY = 30_000;
  private static final String WINDOW_QUERY =
      "SELECT count(*), sum(o.amount) FROM orders o WHERE o.day = 3 AND o.amount > %s * (SELECT avg(p.amount) FROM orders p WHERE p.route = o.route AND p.day BETWEEN 0 AND 2)";
  // The first argument is a day, and the second another small number.
  private static final List<String> TEMPLATES =
      List.of(
          "SELECT o.id, count(*) OVER () FROM orders o WHERE o.day = %1$d AND o.amount > 1.%2$d * (SELECT avg(p.amount) FROM orders p WHERE p.route = o.route AND p.day BETWEEN o.day - 3 AND o.day - 1) ORDER BY o.amount DESC, o.id LIMIT 20",
          "SELECT o.label, count(*) FROM orders o WHERE o.day = %1$d AND o.amount > 1.%2$d * (SELECT avg(p.amount) FROM orders p WHERE p.route = o.route AND p.day = %1$d AND p.id < o.id) GROUP BY 1 ORDER BY 1",
          "SELECT r.route, (SELECT count(*) FROM orders o WHERE o.route = r.route AND o.day <= %1$d), (SELECT max(label) FROM orders o WHERE o.route = r.route AND o.day <= %1$d) FROM routes r WHERE r.region = %2$d ORDER BY 1",
          "SELECT count(*), sum(o.id) FROM orders o WHERE o.day = %1$d AND o.customer NOT IN (SELECT p.customer FROM orders p WHERE p.route = o.route AND p.day = %1$d - 1 AND p.label <> 'label %2$d')",
          "SELECT r.route, top.id FROM routes r LEFT JOIN LATERAL (SELECT o.id FROM orders o WHERE o.route = r.route AND o.day = %1$d ORDER BY o.amount DESC, o.id LIMIT 2) top ON true WHERE r.region = %2$d ORDER BY 1, 2",
          "SELECT k.name, sum(o.amount), sum(o.ratio) FROM orders o JOIN kinds k ON k.kind = o.route %% 4 WHERE o.day >= %1$d AND o.route > %2$d GROUP BY 1 ORDER BY 1",
          "SELECT o.customer, o.label, count(*), sum(o.amount) FROM orders o WHERE o.day <= %1$d AND o.customer IN (SELECT customer FROM members WHERE tier = %2$d) GROUP BY 1, 2 ORDER BY 1, 2",
          "WITH totals AS MATERIALIZED (SELECT customer, sum(amount) AS total FROM orders WHERE day = %1$d GROUP BY 1) SELECT count(*) FROM totals WHERE total > (SELECT avg(total) * 1.%2$d FROM totals)",
          "SELECT count(DISTINCT customer * 100 + route), count(*) FROM orders WHERE day = %1$d AND 100 / (route - 99) < %2$d");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(3, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void loadTables() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute("DROP TABLE IF EXISTS orders, routes, kinds, members");
      client.execute(
          "CREATE TABLE orders (id bigint PRIMARY KEY, day integer, route integer, customer integer, amount numeric(9, 2), ratio numeric, label text, note text) WITH (sort_key = 'day')");
      client.execute("CREATE TABLE routes (route integer PRIMARY KEY, region integer)");
      client.execute(
          "CREATE TABLE kinds (kind integer PRIMARY KEY, name text) WITH (distribution = 'replicated')");
      insertOrders(client, 0, ROW_COUNT, "i / " + ROWS_PER_DAY);
      client.execute("INSERT INTO routes SELECT i, i % 3 FROM generate_series(0, 59) i");
      client.execute("INSERT INTO kinds SELECT i, 'kind ' || i FROM generate_series(0, 3) i");
      client.execute(
          "CREATE TABLE members (customer integer PRIMARY KEY, tier integer) WITH (distribution = 'replicated')");
      client.execute("INSERT INTO members SELECT i, i % 5 FROM generate_series(0, 996) i");
      client.execute("ANALYZE");
    }
  }

  private static void insertOrders(SqlClient client, long firstId, int count, String day)
      throws SQLException {
    client.execute(
        "INSERT INTO orders SELECT i, "
            + day
            + ", i % 50, i % 997, nullif(i % 1009, 7) / 10.0, 1.0, 'label ' || i % 7, '' FROM generate_series("
            + firstId
            + ", "
            + (firstId + count - 1)
            + ") i");
  }

  private static List<String> queryUncached(SqlClient client, String sql) throws SQLException {
    client.execute("SET convoy.enable_cache = off");
    List<String> rows = client.queryRows(sql);
    client.execute("SET convoy.enable_cache = on");
    return rows;
  }

  /** Compares one execution with {@code expected}, and returns whether it read a cached result. */
  private static boolean checkAnswer(SqlClient client, String sql, List<String> expected)
      throws SQLException {
    assertThat(client.queryRows(sql)).as(sql).isEqualTo(expected);
    return !client.queryValue("SELECT cached_subplan_count FROM convoy.last_query").equals("0");
  }

  /**
   * Repeats the query that {@code sql} returns for each run until one execution reads a cached
   * result.
   */
  private static void repeatUntilCached(SqlClient client, IntFunction<String> sql)
      throws SQLException {
    for (int run = 0; ; run++) {
      String query = sql.apply(run);
      if (checkAnswer(client, query, queryUncached(client, query))) {
        return;
      }
      assertThat(run).as("executions without a cached result").isLessThan(50);
    }
  }

  @Test
  void sharesSubplanBetweenConstants() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(2))) {
      repeatUntilCached(client, run -> WINDOW_QUERY.formatted("1." + (100 + run)));
    }
  }

  @Test
  void keepsResultOnlyWhileScannedRowsAreEqual() throws SQLException {
    String sql =
        "SELECT route, sum(amount), sum(ratio), max(label) FROM orders WHERE day <= 5 GROUP BY 1 ORDER BY 1";
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      for (String change :
          List.of(
              "UPDATE orders SET amount = amount + 1 WHERE id = 11",
              "UPDATE orders SET ratio = 1.00 WHERE id = 12",
              "UPDATE orders SET label = 'label 9' WHERE id = 13",
              "UPDATE orders SET amount = NULL WHERE id = 14",
              "UPDATE orders SET day = 6 WHERE id = 15",
              "DELETE FROM orders WHERE id = 16")) {
        repeatUntilCached(client, _ -> sql);
        List<String> before = queryUncached(client, sql);
        client.execute(change);
        List<String> expected = queryUncached(client, sql);
        assertThat(expected).as(change).isNotEqualTo(before);
        assertThat(checkAnswer(client, sql, expected)).as(change).isFalse();
      }
      // A miss here would make the subplan volatile, so that it would never be cached.
      repeatUntilCached(client, run -> changeUnreadRows(client, run, sql));
    }
  }

  private static String changeUnreadRows(SqlClient client, int run, String sql) {
    try {
      client.execute("UPDATE orders SET note = 'changed " + run + "' WHERE id = " + (100 + run));
      insertOrders(client, ROW_COUNT + run, 1, "7");
      return sql.replace("max(label)", "min(label)");
    } catch (SQLException failure) {
      throw new AssertionError(failure);
    }
  }

  @Test
  void survivesRestartOfNodeWithPieces() throws Exception {
    IntFunction<String> sql = run -> WINDOW_QUERY.formatted("1." + (200 + run));
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      repeatUntilCached(client, sql);
      ProcessHandle holder = cluster.getProcess(2);
      holder.destroyForcibly();
      holder.onExit().join();
      for (int run = 0; run < 4; run++) {
        checkAnswer(client, sql.apply(run), queryUncached(client, sql.apply(run)));
      }
      cluster.startNodes();
      repeatUntilCached(client, sql);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForQueryThatRecordsEqualSubplan(boolean isCancelled) throws Exception {
    try (SqlClient recorder = new SqlClient(cluster.connect(1));
        SqlClient waiter = new SqlClient(cluster.connect(2))) {
      recorder.connection().setAutoCommit(false);
      // On a slow machine, the recording may exceed the timeout of the wait.
      for (int run = 0; ; run++) {
        // The result is too large to be withheld, so the query runs until its cursor ends.
        String sql =
            "SELECT total, rpad(total::text, 2000 + (random() * 0)::integer) FROM (SELECT sum(amount + %d) AS total FROM orders GROUP BY id %% 5000 ORDER BY 1 LIMIT 4000) totals"
                .formatted(run);
        List<String> expected = waiter.queryRows(sql);
        Statement cursor = recorder.connection().createStatement();
        cursor.setFetchSize(1);
        ResultSet rows = cursor.executeQuery(sql);
        FutureTask<Boolean> isCached = new FutureTask<>(() -> checkAnswer(waiter, sql, expected));
        boolean hasWaited = !Thread.startVirtualThread(isCached).join(Duration.ofMillis(300));
        if (!isCancelled) {
          rows.setFetchSize(0);
          assertThat(SqlClient.readRows(rows)).isEqualTo(expected);
        }
        recorder.connection().rollback();
        if (isCached.get() != isCancelled && hasWaited) {
          return;
        }
        assertThat(run).as("runs without a shared subplan").isLessThan(10);
      }
    }
  }

  @Test
  void addsNoRoundTripWhileRowsKeepChanging() throws SQLException {
    String counter = "SELECT round_trip_count FROM convoy.last_query";
    try (TestCluster single = new TestCluster(1, 2);
        SqlClient client = new SqlClient(single.connect(1))) {
      client.execute(
          "CREATE TABLE readings AS SELECT i AS id, i % 9973 AS sensor FROM generate_series(1, 400000) i");
      client.execute("ANALYZE");
      String sql = "SELECT count(DISTINCT sensor + id) FROM readings";
      client.execute("SET convoy.enable_cache = off; " + sql);
      String uncachedCount = client.queryValue(counter);
      client.execute("SET convoy.enable_cache = on");
      for (int run = 0; ; run++) {
        client.execute("DELETE FROM readings WHERE id = " + run);
        client.execute(sql);
        if (client.queryValue(counter).equals(uncachedCount)) {
          assertThat(run).as("executions with a lookup").isGreaterThan(8);
          return;
        }
        assertThat(run).as("executions with a lookup").isLessThan(100);
      }
    }
  }

  @Test
  void seesOwnUncommittedWrites() throws SQLException {
    String sql = WINDOW_QUERY.formatted("1.1");
    try (SqlClient client = new SqlClient(cluster.connect(3))) {
      repeatUntilCached(client, _ -> sql);
      List<String> committed = queryUncached(client, sql);
      client.execute("BEGIN");
      client.execute("DELETE FROM orders WHERE day = 1 AND amount > 50");
      List<String> expected = queryUncached(client, sql);
      assertThat(expected).isNotEqualTo(committed);
      for (int run = 0; run < 4; run++) {
        checkAnswer(client, sql, expected);
      }
      client.execute("ROLLBACK");
      checkAnswer(client, sql, committed);
    }
  }

  @Test
  void isExactUnderConcurrentWritesAndCompaction() throws Exception {
    // Each compared query releases two writes, so the ratio does not depend on the machine's speed.
    Semaphore writePermits = new Semaphore(0);
    int roundCount = 60;
    int hitCount = 0;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        SqlClient oldReader = new SqlClient(cluster.connect(1));
        SqlClient second = new SqlClient(cluster.connect(2));
        SqlClient third = new SqlClient(cluster.connect(3))) {
      Future<?> writer = executor.submit(() -> writeRandomly(writePermits, 2 * roundCount));
      try {
        Random random = new Random(1);
        for (int round = 0; round < roundCount; round++) {
          // Renewing the old snapshot lets compaction drop deleted rows.
          if (round % 15 == 0) {
            oldReader.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ");
          }
          String sql =
              String.format(
                  Locale.ROOT,
                  TEMPLATES.get(round % TEMPLATES.size()),
                  random.nextBoolean() ? 2 : 7,
                  random.nextInt(2));
          writePermits.release(2);
          for (SqlClient reader : List.of(second, third)) {
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            List<String> expected = queryUncached(reader, sql);
            for (int run = 0; run < 3; run++) {
              hitCount += checkAnswer(reader, sql, expected) ? 1 : 0;
            }
            reader.execute("COMMIT");
          }
          checkAnswer(oldReader, sql, queryUncached(oldReader, sql));
        }
      } finally {
        writePermits.release(2 * roundCount);
      }
      writer.get();
    }
    assertThat(hitCount).isGreaterThan(roundCount / 2);
  }

  private static int writeRandomly(Semaphore permits, int writeCount)
      throws SQLException, InterruptedException {
    Random random = new Random(2);
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      for (int write = 0; write < writeCount; write++) {
        permits.acquire();
        int id = random.nextInt(ROW_COUNT);
        String rows =
            " WHERE id BETWEEN " + id + " AND " + (id + (random.nextInt(4) == 0 ? 3000 : 20));
        switch (random.nextInt(12)) {
          case 0 -> client.execute("DELETE FROM orders" + rows);
          case 1 -> client.execute("UPDATE orders SET amount = amount + 50" + rows);
          case 2 -> client.execute("UPDATE orders SET day = 7 - day, label = 'label 0'" + rows);
          case 3 ->
              client.execute(
                  "UPDATE routes SET region = (region + 1) % 3 WHERE route = " + id % 60);
          case 4 ->
              client.execute("UPDATE kinds SET name = 'kind " + write + "' WHERE kind = " + id % 4);
          case 5 -> client.execute("BEGIN; DELETE FROM orders" + rows + "; ROLLBACK");
          case 6, 7, 8 -> insertOrders(client, ROW_COUNT + 2000L * write, 1200, "7");
          default -> client.execute("UPDATE orders SET note = 'note " + write + "'" + rows);
        }
      }
    }
    return writeCount;
  }
}
