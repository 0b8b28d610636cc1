package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Batches and COPY beside other transactions, and errors between the statements of a batch. */
class BatchConflictTest {
  private static final String UPSERT =
      "INSERT INTO batch_loads AS t (id) VALUES (?) ON CONFLICT (id) DO UPDATE SET n = t.n + 1";

  private final TestCluster cluster = TestCluster.getShared();
  private SqlClient client;
  private SqlClient other;

  @BeforeEach
  void createTable() throws SQLException {
    client = new SqlClient(cluster.connect(1));
    other = new SqlClient(cluster.connect(2));
    client.execute("CREATE TABLE batch_loads (id integer PRIMARY KEY, n integer DEFAULT 1)");
    client.execute("INSERT INTO batch_loads VALUES (2, 10)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    client.close();
    other.execute("ROLLBACK; DROP TABLE batch_loads");
    other.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      TRUNCATE batch_loads | INSERT INTO batch_loads (id) VALUES (?) | 3 | 3
      DELETE FROM batch_loads | INSERT INTO batch_loads (id) VALUES (?) | 3 | 3
      DELETE FROM batch_loads; ALTER TABLE batch_loads ADD x float8 DEFAULT random() | INSERT INTO batch_loads (id) VALUES (?) | 3 | 3
      TRUNCATE batch_loads | COPY | 3 | 3
      DELETE FROM batch_loads | COPY | 3 | 3
      DELETE FROM batch_loads; ALTER TABLE batch_loads ADD x float8 DEFAULT random() | COPY | 3 | 3
      UPDATE batch_loads SET n = 20 | UPSERT | 3 | 23
      INSERT INTO batch_loads VALUES (3, 20) | UPSERT | 3 | 33
      UPDATE batch_loads SET n = 20 | UPDATE batch_loads SET n = n + 1 WHERE id = ? | 1 | 21
      UPDATE batch_loads SET n = 20 | DELETE FROM batch_loads WHERE id = ? AND n = 10 | 0 | 20
      """)
  void waitsForAnOpenTransaction(
      String otherSql, String sql, long expectedRowCount, String expectedSum) throws Exception {
    other.execute("BEGIN; " + otherSql);
    FutureTask<Long> write =
        startTask(
            () ->
                sql.equals("COPY")
                    ? client
                        .connection()
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY batch_loads (id) FROM STDIN", new StringReader("1\n2\n3\n"))
                    : runBatch(client, sql.equals("UPSERT") ? UPSERT : sql, 3));
    assertThatThrownBy(() -> write.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    other.execute("COMMIT");
    assertThat(write.get()).isEqualTo(expectedRowCount);
    assertThat(other.queryValue("SELECT sum(n) FROM batch_loads")).isEqualTo(expectedSum);
  }

  /** The holder also waits for a row of an earlier statement, so no retry can end the cycle. */
  @Test
  void failsAMultiRowStatementInADeadlockOfTransactions() throws Exception {
    client.execute("INSERT INTO batch_loads (id) SELECT generate_series(3, 41)");
    other.execute("BEGIN; UPDATE batch_loads SET n = 0 WHERE id <= 20");
    client.execute("BEGIN; UPDATE batch_loads SET n = 0 WHERE id > 20");
    Set<String> states = ConcurrentHashMap.newKeySet();
    List<FutureTask<Long>> writers =
        Stream.of(client, other)
            .map(
                writer ->
                    startTask(
                        () -> {
                          try {
                            writer.execute("UPDATE batch_loads SET n = 2; COMMIT");
                          } catch (SQLException failure) {
                            states.add(failure.getSQLState());
                            writer.execute("ROLLBACK");
                          }
                          return 0L;
                        }))
            .toList();

    for (FutureTask<Long> writer : writers) {
      writer.get(8, TimeUnit.SECONDS);
    }
    assertThat(states).containsExactly("40001");
    assertThat(other.queryValue("SELECT sum(n) FROM batch_loads")).isEqualTo("80");
  }

  /**
   * Both lock in ascending order. The older one's statement has locked later rows on other shards.
   */
  @Test
  void restartsTheStatementWhoseRowsCloseACycle() throws Exception {
    client.execute("INSERT INTO batch_loads (id) SELECT generate_series(3, 41)");
    client.execute("BEGIN; INSERT INTO batch_loads VALUES (0, 0)");
    other.execute("BEGIN; UPDATE batch_loads SET n = n + 1 WHERE id = 2");
    FutureTask<Long> batch = startTask(() -> runBatch(client, UPSERT, 41));
    assertThatThrownBy(() -> batch.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    other.execute("UPDATE batch_loads SET n = n + 1 WHERE id > 2; COMMIT");

    assertThat(batch.get()).isEqualTo(41);
    assertThat(client.queryValue("SELECT sum(n) FROM batch_loads")).isEqualTo("130");
  }

  /** The next attempt repeats the accepted writes, changes them, or has none. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n = n + 1 | 40 | 99
          n = (SELECT max(n) FROM batch_loads) | 40 | 800
          n = 0 WHERE (SELECT max(n) FROM batch_loads) = 10 | 0 | 59
          """)
  void repeatsAStatementThatOtherShardsHaveAccepted(
      String assignment, long expectedRowCount, String expectedSum) throws Exception {
    client.execute("CREATE INDEX batch_loads_by_n ON batch_loads (n)");
    client.execute("INSERT INTO batch_loads (id) SELECT generate_series(3, 41)");
    other.execute("BEGIN; UPDATE batch_loads SET n = 20 WHERE id = 2");
    client.execute("BEGIN");
    FutureTask<Long> write =
        startTask(() -> (long) client.execute("UPDATE batch_loads SET " + assignment));
    assertThatThrownBy(() -> write.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    other.execute("COMMIT");

    assertThat(write.get()).isEqualTo(expectedRowCount);
    for (String nextSql : List.of("COMMIT", "SELECT")) {
      for (String relation : List.of("batch_loads WHERE id > 0", "convoy_index.batch_loads_by_n")) {
        assertThat(client.queryValue("SELECT sum(n) FROM " + relation)).isEqualTo(expectedSum);
      }
      client.execute(nextSql);
    }
  }

  /** A grant carries the current rows, so a frequent key costs the statement no retry. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      UPDATE batch_loads t SET n = n + 1 FROM generate_series(2, 41) s WHERE id = s AND n <> 7 RETURNING id, n | 38 | 102
      DELETE FROM batch_loads t USING generate_series(2, 41) s WHERE id = s AND n <> 7 RETURNING id, n | 38 | 7
      INSERT INTO batch_loads AS t (id) SELECT generate_series(2, 43) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 WHERE t.n <> 7 RETURNING id, n | 41 | 105
      """)
  void continuesAWriteByKeyAfterItsWait(String sql, int expectedRowCount, String expectedSum)
      throws Exception {
    client.execute("CREATE INDEX batch_loads_by_n ON batch_loads (n)");
    client.execute("INSERT INTO batch_loads (id) SELECT generate_series(3, 41)");
    client.execute("UPDATE batch_loads SET n = 7 WHERE id = 30");
    other.execute(
        "BEGIN; DELETE FROM batch_loads WHERE id = 4; UPDATE batch_loads SET n = CASE id WHEN 2 THEN 20 WHEN 3 THEN 7 ELSE 1 END WHERE id IN (2, 3, 30)");
    double retryCount = cluster.readMetric(1, "convoy_statement_retries_total");
    FutureTask<List<String>> write = new FutureTask<>(() -> client.queryRows(sql));
    Thread.startVirtualThread(write);
    assertThatThrownBy(() -> write.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    other.execute("COMMIT");
    assertThat(write.get().stream().map(row -> Integer.parseInt(row.replaceFirst("\\D.*", ""))))
        .hasSize(expectedRowCount)
        .isSorted()
        .contains(2, 30)
        .doesNotContain(3);
    assertThat(write.get().getFirst()).containsPattern("2[01]$");
    for (String relation : List.of("batch_loads WHERE id > 0", "convoy_index.batch_loads_by_n")) {
      assertThat(client.queryValue("SELECT sum(n) FROM " + relation)).isEqualTo(expectedSum);
    }
    assertThat(cluster.readMetric(1, "convoy_statement_retries_total")).isEqualTo(retryCount);
  }

  /** Each statement can lock some shards before the other. PostgreSQL would have no deadlock. */
  @Test
  void commitsConcurrentMultiRowStatementsAfterOtherWrites() throws Exception {
    client.execute("INSERT INTO batch_loads (id) SELECT generate_series(3, 41)");
    CyclicBarrier barrier = new CyclicBarrier(2);
    List<FutureTask<Long>> writers =
        Map.of(2, client, 3, other).entrySet().stream()
            .map(
                entry ->
                    startTask(
                        () -> {
                          for (int round = 0; round < 20; round++) {
                            entry
                                .getValue()
                                .execute(
                                    "BEGIN; UPDATE batch_loads SET n = 0 WHERE id = "
                                        + entry.getKey());
                            barrier.await(20, TimeUnit.SECONDS);
                            entry
                                .getValue()
                                .execute("UPDATE batch_loads SET n = n + 1 WHERE id > 3; COMMIT");
                          }
                          return 0L;
                        }))
            .toList();

    for (FutureTask<Long> writer : writers) {
      writer.get();
    }
    assertThat(other.queryRows("SELECT DISTINCT n FROM batch_loads WHERE id > 3"))
        .containsExactly("41");
  }

  @Test
  void commitsConcurrentBatchesWithOneKeyOrder() throws Exception {
    List<FutureTask<Long>> writers =
        List.of(client, other).stream()
            .map(
                writer ->
                    startTask(
                        () -> {
                          long rowCount = 0;
                          for (int round = 0; round < 5; round++) {
                            writer.execute("BEGIN");
                            rowCount += runBatch(writer, UPSERT, 20);
                            writer.execute("COMMIT");
                          }
                          return rowCount;
                        }))
            .toList();
    for (FutureTask<Long> writer : writers) {
      assertThat(writer.get()).isEqualTo(100);
    }
    assertThat(other.queryValue("SELECT sum(n) FROM batch_loads")).isEqualTo("210");
  }

  @Test
  void storesNothingAfterAnErrorBetweenTheWrites() throws Exception {
    try (PipelineClient pipeline = new PipelineClient(cluster.getSqlPort(1), "convoy")) {
      List<String> names = List.of("first", "second", "second", "skipped");
      for (int index = 0; index < names.size(); index++) {
        pipeline.sendParse(
            names.get(index), "INSERT INTO batch_loads VALUES (1" + index + ")", List.of());
        pipeline.sendExecution(names.get(index), List.of());
      }
      assertThat(pipeline.synchronize())
          .containsExactly("C INSERT 0 1|", "C INSERT 0 1|", "E 42P05", "Z I");
      pipeline.sendParse("skipped", "DELETE FROM batch_loads", List.of());
      pipeline.sendExecution("skipped", List.of());
      assertThat(pipeline.synchronize()).containsExactly("C DELETE 1|", "Z I");
    }
  }

  private static FutureTask<Long> startTask(Callable<Long> action) {
    FutureTask<Long> task = new FutureTask<>(action);
    Thread.startVirtualThread(task);
    return task;
  }

  /** Runs {@code sql} for each id from 1 to {@code lastId}, and returns the total row count. */
  private static long runBatch(SqlClient writer, String sql, int lastId) throws SQLException {
    try (PreparedStatement statement = writer.connection().prepareStatement(sql)) {
      for (int id = 1; id <= lastId; id++) {
        statement.setInt(1, id);
        statement.addBatch();
      }
      return LongStream.of(statement.executeLargeBatch()).sum();
    }
  }

  @Test
  void reportsADuplicateKeyForItsStatementInABulkLoad() throws Exception {
    int rowCount = 200_000;
    try (PipelineClient pipeline = new PipelineClient(cluster.getSqlPort(1), "convoy");
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<String>> replies = executor.submit(pipeline::readReplies);
      pipeline.sendParse("", "INSERT INTO batch_loads VALUES ($1)", List.of(0));
      for (int index = 0; index < rowCount + 5000; index++) {
        pipeline.sendExecution("", List.of(index == rowCount ? 2 : 1_000_000_000 + index));
      }
      pipeline.sendSync();
      assertThat(replies.get().indexOf("E 23505")).isEqualTo(rowCount);
    }
  }

  /** The statements of one set share their timestamp. */
  @Test
  void runsRepeatedKeysAndConflictParametersInOneSet() throws Exception {
    try (PipelineClient pipeline = new PipelineClient(cluster.getSqlPort(1), "convoy")) {
      pipeline.sendParse(
          "",
          "INSERT INTO batch_loads AS t VALUES ($1, 0) ON CONFLICT (id) DO UPDATE SET n = 100 * t.n + $2 RETURNING statement_timestamp()",
          List.of(0, 0));
      for (int index = 0; index < 12; index++) {
        pipeline.sendExecution("", List.of(3 + index % 3, index));
      }
      assertThat(pipeline.synchronize().stream().filter(reply -> reply.startsWith("D")).distinct())
          .hasSize(1);
      assertThat(client.queryRows("SELECT n FROM batch_loads WHERE id > 2 ORDER BY id"))
          .containsExactly("30609", "40710", "50811");
    }
  }
}
