package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.convoy.bench.client.Sql;
import dev.convoy.testsupport.PortRange;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/** Node processes with one table, and the steps and checks of a directed recovery test. */
final class Scenario implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FOUNDING_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final PortRange ports = PortRange.reserve();
  private final FaultyCluster cluster;
  private long rowCount;
  private long lastVersion;

  /** A condition that may query a node. */
  interface Condition {
    boolean isMet() throws Exception;
  }

  /** Founds a cluster of the space-separated {@code roles}, and commits 100 rows. */
  Scenario(Path directory, String roles, int shardCount) throws Exception {
    cluster =
        new FaultyCluster(
            directory,
            new FaultyCluster.Layout(List.of(roles.split(" ")), shardCount, Duration.ofHours(1)),
            ports.getFirstPort(),
            false,
            "--warm-up-rounds",
            "0");
    assertThat(cluster.waitUntilUp(FOUNDING_TIMEOUT)).isEmpty();
    execute(1, "CREATE TABLE t (id int PRIMARY KEY)");
    insertRows(1);
  }

  FaultyCluster getCluster() {
    return cluster;
  }

  int addNode(String role) throws IOException, InterruptedException {
    int nodeId = cluster.addNode(role);
    waitUntilUp(nodeId);
    return nodeId;
  }

  void startNodes(Integer... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
  }

  void killNodes(Integer... nodeIds) throws InterruptedException {
    cluster.killNodes(List.of(nodeIds));
  }

  /** Kills the nodes and erases their disks. */
  void eraseNodes(Integer... nodeIds) throws InterruptedException {
    killNodes(nodeIds);
    List.of(nodeIds).forEach(cluster::eraseDisk);
  }

  /** Removes {@code nodeId} through {@code gatewayId}, and waits until it holds nothing. */
  void removeNode(int gatewayId, int nodeId) throws Exception {
    execute(gatewayId, "SELECT convoy_remove_node(" + nodeId + ")");
    waitUntilRemoved(gatewayId, nodeId);
  }

  void waitUntilRemoved(int gatewayId, int nodeId) throws Exception {
    waitUntil(
        "node " + nodeId + " is removed",
        () ->
            queryLong(gatewayId, "SELECT count(*) FROM convoy.nodes WHERE node_id = " + nodeId)
                == 0);
  }

  /** Commits 100 more rows, and requires a version above all earlier ones. */
  void insertRows(int nodeId) throws SQLException {
    try (Connection connection = connect(nodeId);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "INSERT INTO t SELECT generate_series(%d, %d)".formatted(rowCount + 1, rowCount + 100));
      rowCount += 100;
      long version = Sql.queryLong(connection, "SELECT commit_version FROM convoy.last_query");
      assertThat(version).isGreaterThan(lastVersion);
      lastVersion = version;
    }
  }

  /** Requires that the nodes come up, return all acknowledged rows, and accept more. */
  void assertServes(Integer... nodeIds) throws SQLException, InterruptedException {
    waitUntilUp(nodeIds);
    for (int nodeId : nodeIds) {
      assertThat(countRows(nodeId)).as("rows on node " + nodeId).isEqualTo(rowCount);
      insertRows(nodeId);
    }
  }

  /** Requires that reads fail, at last with {@code expectedText}, and that the node is not up. */
  void assertRefuses(int nodeId, String expectedState, String expectedText) throws Exception {
    waitUntil(
        "a read fails with " + expectedState + " and \"" + expectedText + "\"",
        () -> {
          SQLException failure = catchThrowableOfType(SQLException.class, () -> countRows(nodeId));
          assertThat((Throwable) failure).as("the failure of a read").isNotNull();
          return expectedState.equals(failure.getSQLState())
              && failure.getMessage().contains(expectedText);
        });
    waitUntil(
        "node " + nodeId + " is not up",
        () -> !cluster.waitUntilUp(List.of(nodeId), Duration.ZERO).isEmpty());
  }

  void waitUntilUp(Integer... nodeIds) throws InterruptedException {
    assertThat(cluster.waitUntilUp(List.of(nodeIds), TIMEOUT))
        .as("nodes that are not up")
        .isEmpty();
  }

  static void waitUntil(String description, Condition condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.isMet()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout until " + description).isNegative();
      Thread.sleep(POLL_INTERVAL);
    }
  }

  long countRows(int nodeId) throws SQLException {
    return queryLong(nodeId, "SELECT count(*) FROM t");
  }

  long queryLong(int nodeId, String query) throws SQLException {
    try (Connection connection = connect(nodeId)) {
      return Sql.queryLong(connection, query);
    }
  }

  void execute(int nodeId, String sql) throws SQLException {
    try (Connection connection = connect(nodeId);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private Connection connect(int nodeId) throws SQLException {
    return cluster.createConnectionOptions().openConnection(nodeId - 1, TIMEOUT);
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    ports.close();
  }
}
