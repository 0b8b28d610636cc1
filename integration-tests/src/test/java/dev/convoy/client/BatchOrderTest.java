package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The statements of a batch have the snapshots, locks, errors and sequence values of their order.
 */
@Timeout(120)
final class BatchOrderTest {
  private final TestCluster cluster = TestCluster.getShared();
  private SqlClient other;
  private PipelineClient pipeline;

  @BeforeEach
  void createTables() throws Exception {
    other = new SqlClient(cluster.connect(2));
    other.execute(
        """
        CREATE SCHEMA batch_order;
        SET search_path = batch_order;
        CREATE TABLE a (id integer PRIMARY KEY, n integer);
        CREATE TABLE b (id integer PRIMARY KEY, n integer);
        CREATE TABLE log (id integer);
        CREATE SEQUENCE numbers MAXVALUE 4;
        CREATE TABLE numbered (id integer PRIMARY KEY DEFAULT nextval('numbers'), n integer CHECK (n > 0));
        CREATE MATERIALIZED VIEW unpopulated AS SELECT 1 AS n WITH NO DATA;
        INSERT INTO a VALUES (1, 0), (2, 0)""");
    pipeline = new PipelineClient(cluster.getSqlPort(1), "convoy");
    assertThat(runBatch("SET search_path = batch_order")).isEqualTo("SET");
  }

  @AfterEach
  void dropTables() throws Exception {
    pipeline.close();
    other.execute("ROLLBACK; DROP SCHEMA batch_order CASCADE");
    other.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      UPDATE a SET n = 1 WHERE id = 1; INSERT INTO b VALUES (5, 0) | DELETE FROM b WHERE id = 4; UPDATE a SET n = n + 1 WHERE id = 1; DELETE FROM b WHERE id = 5 | DELETE 0, UPDATE 1, DELETE 1
      UPDATE a SET n = 1 WHERE id = 1; INSERT INTO a VALUES (5, 0) | UPDATE a SET n = 7 WHERE id = 1 AND n < 0; UPDATE a SET n = 8 WHERE id = 1; UPDATE a SET n = 9 WHERE id = 5 | UPDATE 0, UPDATE 1, UPDATE 1
      DELETE FROM a WHERE id = 1; INSERT INTO b VALUES (5, 0) | INSERT INTO a VALUES (1, 1); UPDATE b SET n = 1 WHERE id = 5 | INSERT 0 1, UPDATE 1
      """)
  void seesTheCommitThatAnEarlierStatementWaitedFor(String otherSql, String batch, String expected)
      throws Exception {
    other.execute("BEGIN; " + otherSql);
    FutureTask<String> replies = startWaitingBatch(batch);
    other.execute("COMMIT");

    assertThat(replies.get()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      UPDATE a SET n = 7 WHERE id = 1 AND n < 0; UPDATE a SET n = 8 WHERE id = 1; UPDATE a SET n = 9 WHERE id = 2 | UPDATE a SET n = 1 WHERE id = 2 | UPDATE 0, UPDATE 1, UPDATE 1
      UPDATE a SET n = 8 WHERE id = 1; INSERT INTO b VALUES (1, 1) | TRUNCATE b | UPDATE 1, INSERT 0 1
      UPDATE a SET n = 8 WHERE id = 1; INSERT INTO b VALUES (1, (SELECT 1)) | TRUNCATE b | UPDATE 1, INSERT 0 1
      UPDATE a SET n = 8 WHERE id = 1; UPDATE a SET n = 8 WHERE id = 3; INSERT INTO b VALUES (1, (SELECT 1)) | TRUNCATE b | UPDATE 1, UPDATE 0, INSERT 0 1
      """)
  void holdsNoLockOfALaterStatementWhileItWaits(String batch, String otherSql, String expected)
      throws Exception {
    other.execute("BEGIN; UPDATE a SET n = 1 WHERE id = 1");
    assertThat(runBatch("BEGIN; INSERT INTO log VALUES (1)")).isEqualTo("BEGIN, INSERT 0 1");
    FutureTask<String> replies = startWaitingBatch(batch);
    other.execute(otherSql);
    other.execute("COMMIT");

    assertThat(replies.get()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO a VALUES (3, 0); INSERT INTO b VALUES (1, 0) ON CONFLICT DO NOTHING; INSERT INTO a VALUES (1, 0) | INSERT 0 1, INSERT 0 1, 23505
      INSERT INTO a VALUES (3, 0); INSERT INTO b VALUES (1, (SELECT n FROM unpopulated)) | INSERT 0 1, 55000
      INSERT INTO numbered (n) VALUES (1), (1); INSERT INTO numbered (n) VALUES (1), (1); INSERT INTO numbered (n) VALUES (1) | INSERT 0 2, INSERT 0 2, 2200H
      INSERT INTO numbered (n) VALUES (1), (1), (1); INSERT INTO numbered (n) VALUES (0) | INSERT 0 3, 23514
      """)
  void reportsEachErrorForItsStatement(String batch, String expected) throws Exception {
    // Below the 10 s for which a conflict is retried.
    assertThat(runBatch("SET statement_timeout = '9s'")).isEqualTo("SET");

    assertThat(runBatch(batch)).isEqualTo(expected);
  }

  /** Drivers such as psycopg lose their connection after an error that answers a Sync. */
  @Test
  void reportsTheTimeoutOfALargeUpsertOutsideABlockForItsStatement() throws Exception {
    other.execute("BEGIN; UPDATE a SET n = 1 WHERE id = 1");
    String upsert =
        "INSERT INTO a SELECT id, 7 FROM generate_series(1, 8) id ON CONFLICT (id) DO UPDATE SET n = excluded.n";

    assertThat(
            runBatch("SET statement_timeout = 700; " + upsert + "; SET application_name = later"))
        .isEqualTo("SET, 57014");
  }

  @Test
  void numbersRowsInOrderIfASequenceHasTwoSpellings() throws Exception {
    for (int step = 1; step <= 4; step += 2) {
      send("INSERT INTO numbered (n) VALUES ($1)", step);
      send("INSERT INTO b VALUES (nextval($1), $2)", "NUMBERS", step + 1);
    }
    assertThat(pipeline.synchronize()).noneMatch(reply -> reply.startsWith("E"));

    assertThat(other.queryRows("TABLE numbered UNION ALL TABLE b ORDER BY id"))
        .containsExactly("1|1", "2|2", "3|3", "4|4");
  }

  /** Most of the time goes into binding the wide statements again for each round. */
  @Test
  void reportsATimeoutInALaterRound() throws Exception {
    pipeline.sendParse(
        "wide", "UPDATE a SET n = " + "abs(n) + ".repeat(60) + "0 WHERE id = $1", List.of(0));
    for (int timeoutMillis = 40; timeoutMillis < 140; timeoutMillis += 5) {
      assertThat(runBatch("SET statement_timeout = " + timeoutMillis)).isEqualTo("SET");
      for (int index = 0; index < 240; index++) {
        pipeline.sendExecution("wide", List.of(1 + index % 2));
      }
      assertThat(pipeline.synchronize())
          .filteredOn(reply -> reply.startsWith("E"))
          .isSubsetOf("E 57014");
    }
  }

  @Test
  void takesEachSequenceValueOnceBeyondALocalPlan() throws SQLException {
    other.execute("CREATE TABLE loaded (id smallserial PRIMARY KEY, n integer)");
    other.execute("INSERT INTO loaded (n) SELECT n FROM generate_series(1, 20000) n");

    assertThat(other.queryValue("SELECT count(*) FROM loaded WHERE id = n")).isEqualTo("20000");
  }

  private void send(String sql, Object... parameters) throws IOException {
    pipeline.sendParse("", sql, List.of(parameters));
    pipeline.sendExecution("", List.of(parameters));
  }

  /** Pipelines the statements of {@code batch}, and returns their command tags and SQLSTATE. */
  private String runBatch(String batch) throws IOException {
    for (String sql : batch.split("; ", -1)) {
      send(sql);
    }
    return pipeline.synchronize().stream()
        .filter(reply -> reply.startsWith("C ") || reply.startsWith("E "))
        .map(reply -> reply.substring(2).replace("|", ""))
        .collect(Collectors.joining(", "));
  }

  private FutureTask<String> startWaitingBatch(String batch) throws SQLException {
    FutureTask<String> replies = new FutureTask<>(() -> runBatch(batch));
    Thread.startVirtualThread(replies);
    Instant deadline = Instant.now().plus(Duration.ofSeconds(60));
    while (other
        .queryRows(
            "SELECT 1 FROM pg_stat_activity WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))")
        .isEmpty()) {
      assertThat(replies).isNotDone();
      assertThat(Instant.now()).isBefore(deadline);
    }
    return replies;
  }
}
