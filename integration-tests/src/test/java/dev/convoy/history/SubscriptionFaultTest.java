package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.convoy.subscription.SourceServer;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testsupport.PortRange;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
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
  void showsPrefixThroughFailures(int version, @TempDir Path directory) throws Exception {
    try (ReferenceServer source = SourceServer.start(version);
        PortRange ports = PortRange.reserve();
        FaultyCluster cluster =
            new FaultyCluster(
                directory,
                new FaultyCluster.Layout(List.of("all", "all", "all"), 4, Duration.ofHours(1)),
                ports.getFirstPort(),
                false,
                "--warm-up-rounds",
                "0");
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(cluster.waitUntilUp(FaultInjector.RECOVERY_TIMEOUT)).isEmpty();
      try (SqlClient client = new SqlClient(source.connect())) {
        client.execute(
            """
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE counter (number int PRIMARY KEY);
            CREATE TABLE transfers (number int, payer int, payee int); INSERT INTO counter VALUES (0);
            CREATE TABLE barrier (id int PRIMARY KEY);
            INSERT INTO accounts SELECT generate_series(1, %d), 0; CREATE PUBLICATION bank FOR ALL TABLES
            """
                .formatted(ACCOUNT_COUNT));
      }
      List<Future<?>> tasks = new ArrayList<>();
      try (SqlClient barrier = new SqlClient(source.connect())) {
        tasks.add(
            executor.submit(
                () -> repeatOperation(source::connect, SubscriptionFaultTest::runTransfer)));
        startBlockedCopy(cluster, source, barrier);
        IntStream.rangeClosed(1, NODE_COUNT)
            .forEach(
                nodeId ->
                    tasks.add(
                        executor.submit(
                            () ->
                                repeatOperation(
                                    () -> openConnection(cluster, nodeId), this::checkInvariant))));
        killDuringCopy(cluster, barrier, tasks);
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
          cluster.killNodes(List.of(nodeId));
          restartAfterProgress(cluster, nodeId, tasks);
        }
        int pausedId = getSubscriberId(cluster);
        cluster.signalNode(pausedId, "STOP");
        try {
          waitForProgress(tasks);
        } finally {
          cluster.signalNode(pausedId, "CONT");
        }
        waitForProgress(tasks);
        partitionSubscriber(cluster, true, true, tasks);
        partitionSubscriber(cluster, true, false, tasks);
        partitionSubscriber(cluster, false, true, tasks);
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
          SqlClient actual = new SqlClient(openConnection(cluster, 1))) {
        SourceServer.assertSameRows(
            expected, actual, "bank", "TABLE accounts", "TABLE counter", "TABLE transfers");
      }
    }
  }

  /**
   * The copy cannot read the table barrier, and so cannot commit, until {@code barrier} ends its
   * transaction. That starts after the snapshot, which would wait for it. It locks only the index,
   * so the copy of the other tables starts.
   */
  private static void startBlockedCopy(
      FaultyCluster cluster, ReferenceServer source, SqlClient barrier) throws Exception {
    try (SqlClient client = new SqlClient(openConnection(cluster, 1));
        SqlClient lockHolder = new SqlClient(openConnection(cluster, 1))) {
      client.execute(SourceServer.formatCreate("bank", source) + " WITH (enabled = false)");
      lockHolder.execute("BEGIN; LOCK TABLE accounts");
      client.execute("ALTER SUBSCRIPTION bank ENABLE");
      SourceServer.waitForLockRequest(client);
      barrier.execute("BEGIN; REINDEX INDEX barrier_pkey");
      lockHolder.execute("COMMIT");
      SourceServer.waitForState(client, "bank", "node_id IS NOT NULL");
    }
  }

  private void killDuringCopy(FaultyCluster cluster, SqlClient barrier, List<Future<?>> tasks)
      throws Exception {
    int nodeId = getSubscriberId(cluster);
    try (SqlClient survivor = new SqlClient(openConnection(cluster, nodeId % NODE_COUNT + 1))) {
      SourceServer.waitForState(survivor, "bank", "copied_row_count > 0");
      cluster.killNodes(List.of(nodeId));
      assertThat(survivor.queryValue("SELECT count(*) FROM accounts"))
          .as("the rows committed before the kill")
          .isEqualTo("0");
    }
    barrier.execute("ROLLBACK");
    restartAfterProgress(cluster, nodeId, tasks);
  }

  /** The node still reaches the source, and its blocked messages arrive after the partition. */
  private void partitionSubscriber(
      FaultyCluster cluster, boolean blocksOutgoing, boolean blocksIncoming, List<Future<?>> tasks)
      throws Exception {
    assertThat(cluster.waitUntilUp(FaultInjector.RECOVERY_TIMEOUT)).isEmpty();
    int nodeId = getSubscriberId(cluster);
    cluster
        .getProxy()
        .blockLinks(
            (senderId, receiverId) ->
                (blocksOutgoing && senderId == nodeId) || (blocksIncoming && receiverId == nodeId));
    try {
      waitForProgress(tasks);
    } finally {
      cluster.getProxy().healLinks();
    }
    waitForProgress(tasks);
  }

  private void restartAfterProgress(FaultyCluster cluster, int nodeId, List<Future<?>> tasks)
      throws Exception {
    waitForProgress(tasks);
    cluster.startNode(nodeId);
    assertThat(cluster.waitUntilUp(FaultInjector.RECOVERY_TIMEOUT)).isEmpty();
  }

  private static Connection openConnection(FaultyCluster cluster, int nodeId) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:"
            + cluster.getPorts(nodeId).sqlPort()
            + "/convoy?user=convoy");
  }

  private static int getSubscriberId(FaultyCluster cluster) throws SQLException {
    try (SqlClient client = new SqlClient(openConnection(cluster, 1))) {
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
