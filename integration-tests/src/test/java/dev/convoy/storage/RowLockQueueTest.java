package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who waits for a row, in which order, and what the waiter then sees. */
class RowLockQueueTest {
  private static final String INCREMENT = "UPDATE berths SET n = n + 1 WHERE id ";

  private final TestCluster cluster = TestCluster.getShared();
  private final List<SqlClient> clients = new ArrayList<>();
  private SqlClient holder;
  private SqlClient client;

  @BeforeEach
  void createTable() throws SQLException {
    holder = connect();
    client = connect();
    holder.execute(
        """
        CREATE TABLE berths (id integer PRIMARY KEY, n integer, log text DEFAULT '');
        INSERT INTO berths SELECT id, 0 FROM generate_series(1, 100) id""");
  }

  @AfterEach
  void dropTable() throws SQLException {
    for (SqlClient open : clients) {
      open.close();
    }
    try (SqlClient last = cluster.connectAs(1, "convoy")) {
      last.execute("DROP TABLE IF EXISTS berths, berth_slots");
    }
  }

  private SqlClient connect() throws SQLException {
    clients.add(cluster.connectAs(1 + clients.size() % 3, "convoy"));
    clients.getLast().execute("SET statement_timeout = '60s'");
    return clients.getLast();
  }

  private double sumMetric(String name) throws IOException {
    double count = 0;
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      count += cluster.readMetric(nodeId, name);
    }
    return count;
  }

  @Test
  void servesWaitersInTheirOrderWithoutARetry() throws Exception {
    holder.execute("BEGIN; " + INCREMENT + "= 1");
    double retryCount = sumMetric("convoy_statement_retries_total");
    List<PendingStatement> waiters = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      String sql = "UPDATE berths SET log = log || " + index + " WHERE id = 1";
      waiters.add(PendingStatement.assertWaits(connect(), sql, client));
    }
    assertThat(client.queryValue("SELECT pg_blocking_pids(" + waiters.getLast().processId() + ")"))
        .isEqualTo("{" + holder.getProcessId() + "}");
    holder.execute("COMMIT");
    for (PendingStatement waiter : waiters) {
      waiter.awaitSuccess();
    }
    assertThat(client.queryRows("SELECT n, log FROM berths WHERE id = 1"))
        .containsExactly("1|012345");
    assertThat(sumMetric("convoy_statement_retries_total")).isEqualTo(retryCount);
  }

  /** The first statement runs in an open transaction. Neither waits in PostgreSQL. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DELETE FROM berths WHERE id IN (1, 200) | INSERT INTO berths VALUES (200, 0) | 1
      UPDATE berths SET n = 1 WHERE id IN (1, 2) AND id + n = 1 | UPDATE berths SET n = 2 WHERE id = 2 | 1
      INSERT INTO berths VALUES (1, 0) ON CONFLICT DO NOTHING | DELETE FROM berths WHERE id + n = 1 | 1
      SAVEPOINT s; DELETE FROM berths WHERE id = 1; ROLLBACK TO s | DELETE FROM berths WHERE id = 1 | 1
      INSERT INTO berths VALUES (200, 0) | UPDATE berths SET n = 1 WHERE id IN (1, 200) | 1
      UPDATE berths SET n = 7 WHERE id = 1 | DELETE FROM berths WHERE id = 1 AND n = 7 | 0
      DELETE FROM berths WHERE id = 1 | MERGE INTO berths USING (VALUES (1), (200)) s(k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, 0) | 1
      UPDATE berths SET n = 7 WHERE id = 1 | MERGE INTO berths USING (VALUES (1), (2)) s(k) ON id = k WHEN MATCHED AND id + n = 2 THEN DELETE | 1
      INSERT INTO berths VALUES (200, 0) | MERGE INTO berths USING (VALUES (1), (200)) s(k) ON id = k WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND k < 0 THEN INSERT VALUES (k, 0) | 1
      """)
  void waitsForNoRowThatItDoesNotChange(String openSql, String sql, long expectedRowCount)
      throws SQLException {
    holder.execute("BEGIN; " + openSql);
    client.execute("SET lock_timeout = '1ms'");
    assertThat(client.execute(sql)).isEqualTo(expectedRowCount);
    client.execute("RESET lock_timeout");
    holder.execute("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM berth_slots WHERE n = 0",
        "UPDATE berth_slots SET n = 5 WHERE n = 0",
        "INSERT INTO berth_slots VALUES (1, 'b', 0)",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM berth_slots WHERE (id, slot) = (1, 'a')"
      })
  void makesOtherFormsOfWritesWaitForALockedKey(String sql) throws SQLException {
    holder.execute(
        """
        CREATE TABLE berth_slots (id integer, slot text, n integer, PRIMARY KEY (id, slot));
        INSERT INTO berth_slots VALUES (1, 'a', 0)""");
    holder.execute(
        "BEGIN; INSERT INTO berth_slots VALUES (1, 'a', 1), (1, 'b', 1) ON CONFLICT (id, slot) DO UPDATE SET n = 1 RETURNING n");
    client.execute("SET lock_timeout = '100ms'");
    client.assertFails("55P03", sql);
    holder.execute("COMMIT");
    assertThat(holder.queryValue("SELECT sum(n) FROM berth_slots")).isEqualTo("2");
  }

  @Test
  void leavesTheQueueAtATimeoutOrACancellation() throws Exception {
    holder.execute("BEGIN; " + INCREMENT + "= 1");
    client.execute("SET statement_timeout = '300ms'");
    client.assertFails("57014", INCREMENT + "IN (1, 2, 3)");
    SqlClient canceled = connect();
    PendingStatement waiter =
        PendingStatement.assertWaits(canceled, INCREMENT + "IN (1, 2)", holder);
    holder.execute("SELECT pg_cancel_backend(" + waiter.processId() + ")");
    assertThat(waiter.awaitSqlState()).isEqualTo("57014");
    holder.execute("SET lock_timeout = '1ms'; " + INCREMENT + "IN (2, 3); COMMIT");
    assertThat(holder.queryValue("SELECT sum(n) FROM berths")).isEqualTo("3");
  }

  /** The later statements would otherwise wait for the holder too, and form a convoy. */
  @Test
  void overtakesAWaitingBatchAFewTimes() throws Exception {
    holder.execute("BEGIN; " + INCREMENT + "= 1");
    PendingStatement batch =
        PendingStatement.assertWaits(
            connect(),
            "UPDATE berths SET n = n + 1 FROM generate_series(1, 100) s WHERE id = s",
            client);
    client.execute("SET lock_timeout = '200ms'");
    for (int id = 2; id < 10; id++) {
      client.execute(INCREMENT + "= " + id);
    }
    client.assertFails("55P03", INCREMENT + "= 10");
    holder.execute("COMMIT");
    batch.awaitSuccess();
    assertThat(holder.queryValue("SELECT sum(n) FROM berths")).isEqualTo("109");
  }

  /** The batch has shown nothing that depends on its locks, however often it has been overtaken. */
  @Test
  void takesTheKeysOfABatchThatWaitsForIt() throws Exception {
    holder.execute("BEGIN; " + INCREMENT + "= 1");
    PendingStatement batch =
        PendingStatement.assertWaits(
            client,
            "UPDATE berths SET n = n + 1 FROM generate_series(1, 100) s WHERE id = s",
            holder);
    for (int id = 2; id <= 20; id++) {
      holder.execute(INCREMENT + "= " + id);
    }
    holder.execute(
        "INSERT INTO berths SELECT id, n FROM berths WHERE id > 90 ON CONFLICT DO NOTHING");
    holder.execute("COMMIT");
    batch.awaitSuccess();
    assertThat(holder.queryValue("SELECT sum(n) FROM berths")).isEqualTo("120");
  }

  @Test
  void failsTheYoungerTransactionOfADeadlock() throws Exception {
    holder.execute("BEGIN; " + INCREMENT + "= 1");
    client.execute("BEGIN; " + INCREMENT + "= 2");
    PendingStatement older = PendingStatement.assertWaits(holder, INCREMENT + "= 2", client);
    assertThat(client.assertFails("40001", INCREMENT + "= 1")).contains("deadlock");
    older.awaitSuccess();
  }

  /** The reply of a shard is limited to 256 kB at first, and those of all shards to 24 MiB. */
  @ParameterizedTest
  @ValueSource(ints = {100_000, 1_500_000})
  void readsWideRowsAfterAWait(int length) throws Exception {
    holder.execute("UPDATE berths SET log = repeat('x', " + length + ") WHERE id <= 20");
    holder.execute("BEGIN; " + INCREMENT + "= 1");
    String sql = "UPDATE berths SET n = n + 1 FROM generate_series(1, 20) s WHERE id = s";
    assertThat(PendingStatement.runAfterWait(client, sql, holder, "COMMIT")).isEqualTo("00000");
    assertThat(client.queryRows("SELECT sum(n), sum(length(log)) FROM berths"))
        .containsExactly("21|" + 20L * length);
  }

  /** The prepares of a long transaction replace its locks in the leaders' memory. */
  @Test
  void keepsTheRowsOfALongTransactionLocked() throws Exception {
    holder.execute("BEGIN; DELETE FROM berths WHERE id = 1");
    for (int first = 1000; first < 151_000; first += 15_000) {
      holder.execute(
          "INSERT INTO berths SELECT id, 0 FROM generate_series(%d, %d) id ON CONFLICT DO NOTHING"
              .formatted(first, first + 14_999));
    }
    client.execute("SET lock_timeout = '300ms'");
    client.assertFails("55P03", INCREMENT + "= 1");
    client.assertFails("55P03", "INSERT INTO berths VALUES (1000, 1) ON CONFLICT DO NOTHING");
    assertThat(sumMetric("convoy_row_lock_bytes")).isLessThan(3 << 20);
    holder.execute("COMMIT");
    assertThat(client.queryValue("SELECT count(*) FROM berths")).isEqualTo("150099");
  }

  /** The attempt has run for longer than lock_timeout when its wait begins. */
  @Test
  void repeatsASlowUpdateAfterAShortWait() throws Exception {
    client.execute("SET lock_timeout = '1s'");
    holder.execute("BEGIN; " + INCREMENT + "= 1");
    PendingStatement update =
        PendingStatement.assertWaits(
            client,
            "UPDATE berths SET n = n + (SELECT sign(count(md5(id::text))) FROM generate_series(1, 10000000) id)",
            holder);
    holder.execute("COMMIT");
    update.awaitSuccess();
    assertThat(holder.queryValue("SELECT sum(n) FROM berths")).isEqualTo("101");
  }

  /** {@code %s} stands for distinct keys in no order. No statement may fail, or run twice. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      30 | 1 | 1 | UPDATE berths SET n = n + 1 WHERE id IN (%s)
      12 | 30 | 100 | UPDATE berths SET n = n + 1 WHERE id IN (%s)
      12 | 200 | 20000 | INSERT INTO berths AS b SELECT id, 1 FROM unnest(ARRAY[%s]) id ON CONFLICT (id) DO UPDATE SET n = b.n + 1
      4 | 10000 | 20000 | MERGE INTO berths USING unnest(ARRAY[%s]) s ON id = s WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (s, 1)
      """)
  void commitsOverlappingWritesByKey(int clientCount, int rowCount, int keyCount, String sql)
      throws Exception {
    holder.execute("CREATE INDEX ON berths (id, n)");
    int roundCount = 5;
    double retryCount = sumMetric("convoy_statement_retries_total");
    List<Callable<Boolean>> writers = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      SqlClient writer = connect();
      SplittableRandom random = new SplittableRandom(index);
      writers.add(
          () -> {
            for (int round = 0; round < roundCount; round++) {
              String keys =
                  random
                      .ints(1, keyCount + 1)
                      .distinct()
                      .limit(rowCount)
                      .mapToObj(Integer::toString)
                      .collect(Collectors.joining(","));
              assertThat(writer.execute(sql.formatted(keys))).isEqualTo(rowCount);
            }
            return true;
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> result : executor.invokeAll(writers)) {
        result.get();
      }
    }
    assertThat(holder.queryValue("SELECT sum(n) FROM berths"))
        .isEqualTo(Long.toString((long) clientCount * roundCount * rowCount));
    assertThat(sumMetric("convoy_statement_retries_total")).isEqualTo(retryCount);
  }
}
