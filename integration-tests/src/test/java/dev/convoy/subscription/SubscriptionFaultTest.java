package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Transfers run on the source while nodes and the source fail. Each read must show whole transfers,
 * each once, and a prefix of them: the table transfers has no key, and numbers them in the order of
 * their commits.
 */
class SubscriptionFaultTest {
  private static final int ACCOUNT_COUNT = 200_000;
  private static final int NODE_COUNT = 3;
  private static final String INVARIANT =
      """
      SELECT count(*), count(*) = count(DISTINCT number) AND count(*) = coalesce(max(number), 0)
        AND count(*) = coalesce((SELECT number FROM counter), 0)
        AND (SELECT count(*) FROM accounts) = (SELECT count(*) FROM counter) * %d
        AND (SELECT coalesce(sum(balance), 0) FROM accounts) = 0
        AND (SELECT coalesce(sum(balance * id), 0) FROM accounts) = coalesce(sum(payee - payer), 0)
      FROM transfers
      """
          .formatted(ACCOUNT_COUNT);

  private final AtomicLong visibleCount = new AtomicLong();
  private volatile boolean isStopped;

  @ParameterizedTest
  @ValueSource(ints = {15, 18})
  void showsPrefixThroughFailures(int version) throws Exception {
    try (ReferenceServer source = SourceServer.start(version);
        TestCluster cluster = new TestCluster(NODE_COUNT, 4);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try (SqlClient client = new SqlClient(source.connect())) {
        client.execute(
            """
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE counter (number int PRIMARY KEY);
            CREATE TABLE transfers (number int, payer int, payee int); INSERT INTO counter VALUES (0);
            INSERT INTO accounts SELECT generate_series(1, %d), 0; CREATE PUBLICATION bank FOR ALL TABLES
            """
                .formatted(ACCOUNT_COUNT));
      }
      List<Future<?>> tasks = new ArrayList<>();
      try {
        tasks.add(
            executor.submit(
                () -> repeatOperation(source::connect, SubscriptionFaultTest::runTransfer)));
        try (SqlClient client = new SqlClient(cluster.connect(1))) {
          client.execute(SourceServer.formatCreate("bank", source));
          SourceServer.waitForState(client, "bank", "node_id IS NOT NULL");
        }
        IntStream.rangeClosed(1, NODE_COUNT)
            .forEach(
                nodeId ->
                    tasks.add(
                        executor.submit(
                            () ->
                                repeatOperation(
                                    () -> cluster.connect(nodeId), this::checkInvariant))));
        restartNode(cluster, getSubscriberId(cluster), tasks);
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
          restartNode(cluster, nodeId, tasks);
        }
        String processId = Long.toString(cluster.getProcess(getSubscriberId(cluster)).pid());
        CommandResult.run(Map.of(), List.of("kill", "-STOP", processId)).getCheckedOutput();
        try {
          waitForProgress(tasks);
        } finally {
          CommandResult.run(Map.of(), List.of("kill", "-CONT", processId)).getCheckedOutput();
        }
        waitForProgress(tasks);
        source.kill();
        source.start();
        waitForProgress(tasks);
      } finally {
        isStopped = true;
      }
      for (Future<?> task : tasks) {
        task.get();
      }
      try (SqlClient expected = new SqlClient(source.connect());
          SqlClient actual = new SqlClient(cluster.connect(1))) {
        SourceServer.assertSameRows(
            expected, actual, "bank", "TABLE accounts", "TABLE counter", "TABLE transfers");
      }
    }
  }

  private void restartNode(TestCluster cluster, int nodeId, List<Future<?>> tasks)
      throws Exception {
    cluster.getProcess(nodeId).destroyForcibly();
    waitForProgress(tasks);
    cluster.startNodes();
  }

  private static int getSubscriberId(TestCluster cluster) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      return Integer.parseInt(client.queryValue("SELECT node_id FROM convoy.subscriptions"));
    }
  }

  /** Several increases cannot all come from commits before the fault. */
  private void waitForProgress(List<Future<?>> tasks) throws Exception {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (int step = 0; step < 10; step++) {
      for (long count = visibleCount.get(); count == visibleCount.get(); Thread.sleep(20)) {
        for (Future<?> task : tasks) {
          if (task.isDone()) {
            task.get();
          }
        }
        assertThat(stopwatch.elapsed())
            .as("the time until more transfers are visible")
            .isLessThan(Duration.ofMinutes(2));
      }
    }
  }

  private interface Operation {
    void run(SqlClient client) throws SQLException;
  }

  private boolean repeatOperation(Callable<Connection> connector, Operation operation)
      throws Exception {
    while (!isStopped) {
      try (SqlClient client = new SqlClient(connector.call())) {
        while (!isStopped) {
          operation.run(client);
          Thread.sleep(5);
        }
      } catch (SQLException failure) {
        assertThat(failure.getSQLState()).as(failure.getMessage()).matches("08...|57P0.|40001");
        Thread.sleep(100);
      }
    }
    return true;
  }

  private static void runTransfer(SqlClient client) throws SQLException {
    client.execute(
        """
        UPDATE counter SET number = number + 1; UPDATE accounts SET balance = balance - 1 WHERE id = %d;
        UPDATE accounts SET balance = balance + 1 WHERE id = %d; INSERT INTO transfers SELECT number, %1$d, %2$d FROM counter
        """
            .formatted(
                ThreadLocalRandom.current().nextInt(1, 10),
                ThreadLocalRandom.current().nextInt(1, ACCOUNT_COUNT)));
  }

  private void checkInvariant(SqlClient client) throws SQLException {
    long earlierCount = visibleCount.get();
    String result = client.queryValue(INVARIANT);
    assertThat(result).endsWith("|t");
    long count = Long.parseLong(result.replace("|t", ""));
    assertThat(count).isGreaterThanOrEqualTo(earlierCount);
    visibleCount.accumulateAndGet(count, Math::max);
  }
}
