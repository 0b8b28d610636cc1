package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.convoy.bench.client.Sql;
import dev.convoy.cluster.NodeBuild;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.PortRange;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RollingUpgradeTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  /** An idle node with a core for each shard reads only its own replicas. */
  private static final int SHARD_COUNT = 2;

  private final History history = new History();
  private final PortRange ports = PortRange.reserve();
  private FaultyCluster cluster;
  private String nextClassPath;

  @BeforeEach
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    nextClassPath = NextBuild.compileBuild(directory.resolve("next-build"));
    cluster =
        new FaultyCluster(
            directory,
            new FaultyCluster.Layout(
                List.of("all", "all", "all"), SHARD_COUNT, FaultyCluster.REPLACEMENT_DELAY),
            ports.getFirstPort(),
            false,
            "--warm-up-rounds",
            "0");
    waitUntilUp();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
    ports.close();
  }

  @Test
  void upgradesRollsBackAndFinalizesUnderLoad() throws Exception {
    try (Workload workload =
        new Workload(cluster.createConnectionOptions(), Suite.KEYED, history, 1)) {
      restartNodes(nextClassPath, 1, 2);
      assertThat(queryText(3, "SELECT build_version FROM convoy.nodes ORDER BY node_id"))
          .isEqualTo("next;next;" + NodeBuild.LOCAL_VERSION + ";");
      assertThatThrownBy(() -> runAdminCommand("finalize-upgrade"))
          .hasMessageContaining("the nodes [3] do not support cluster version");
      restartNodes(nextClassPath, 3);
      assertClusterVersion(ClusterVersion.LATEST.number());
      restartNodes(CLASS_PATH, 1, 2, 3);
      restartNodes(nextClassPath, 1, 2, 3);

      assertThat(runAdminCommand("finalize-upgrade")).contains("to " + NextBuild.CLUSTER_VERSION);
      assertClusterVersion(NextBuild.CLUSTER_VERSION);
      assertThat(runAdminCommand("finalize-upgrade")).contains("already").doesNotContain("Create");
      assertPreviousBuildIsRefused();
      workload.finishRun(Duration.ZERO);
    }
    assertReplicasAreEqual();
    assertPreviousBuildCannotJoin();
    List<Violation> violations = HistoryChecker.findViolations(history);
    String summary = HistorySummary.formatSummary(history, violations);
    System.out.println(summary);
    assertThat(violations).withFailMessage(() -> summary).isEmpty();
    assertThat(history.reads).hasSizeGreaterThan(100);
  }

  private void restartNodes(String classPath, int... nodeIds) throws Exception {
    for (int nodeId : nodeIds) {
      Scenario.waitUntil(
          "node " + nodeId + " is safe to stop",
          () ->
              !queryText(
                      nodeId,
                      "SELECT 1 FROM convoy.nodes WHERE is_safe_to_stop AND node_id = " + nodeId)
                  .isEmpty());
      long stopTime = System.nanoTime();
      cluster.stopNodes(List.of(nodeId));
      startNode(nodeId, classPath, stopTime);
    }
  }

  /** The history check then permits errors only on {@code nodeId}, from {@code stopTime} on. */
  private void startNode(int nodeId, String classPath, long stopTime) throws Exception {
    cluster.setClassPath(nodeId, classPath);
    cluster.startNode(nodeId);
    waitUntilUp();
    history.faults.add(
        new History.Fault("STOP of node " + nodeId, stopTime, System.nanoTime(), Set.of(nodeId)));
  }

  private void assertPreviousBuildIsRefused() throws Exception {
    assertThat(runAdminCommand("check-stop", "3", "--timeout-s", "30")).contains("safe to stop");
    long stopTime = System.nanoTime();
    cluster.stopNodes(List.of(3));
    cluster.setClassPath(3, CLASS_PATH);
    cluster.startNode(3);
    assertThat(cluster.waitUntilUp(FaultInjector.RECOVERY_TIMEOUT)).contains(3);
    assertThat(cluster.getLogFile(3))
        .content()
        .contains("it has format version " + NextBuild.CLUSTER_VERSION);
    assertThatThrownBy(() -> runAdminCommand("check-stop", "2"))
        .hasMessageContaining("because node 3 is");
    startNode(3, nextClassPath, stopTime);
  }

  private void assertPreviousBuildCannotJoin() throws Exception {
    int gatewayId = cluster.addNode("gateway");
    assertThat(cluster.waitUntilUp(FaultInjector.RECOVERY_TIMEOUT)).contains(gatewayId);
    assertThat(cluster.getLogFile(gatewayId))
        .content()
        .contains("start the node with a later build");
  }

  private List<String> readAttemptCountsExcept(int nodeId) {
    return NODE_IDS.stream()
        .filter(id -> id != nodeId)
        .flatMap(id -> cluster.fetchPage(id, "/metrics").orElseThrow().lines())
        .filter(line -> line.startsWith("convoy_query_attempts_total"))
        .toList();
  }

  private void assertReplicasAreEqual() throws SQLException {
    String queries =
        queryText(
            1,
            "SELECT 'SELECT concat_ws(''|'', ' || string_agg(quote_ident(column_name), ', ') || ') FROM ' || table_name || ' ORDER BY 1' FROM information_schema.columns WHERE table_schema = 'public' GROUP BY table_name");
    List<List<String>> replicas = new ArrayList<>();
    for (int nodeId : NODE_IDS) {
      List<String> attemptCounts = readAttemptCountsExcept(nodeId);
      List<String> tables = new ArrayList<>();
      for (String query : Splitter.on(';').omitEmptyStrings().split(queries)) {
        tables.add(queryText(nodeId, query));
      }
      replicas.add(tables);
      assertThat(readAttemptCountsExcept(nodeId))
          .as("the attempts on the other nodes")
          .isNotEmpty()
          .isEqualTo(attemptCounts);
    }
    assertThat(String.join("", replicas.getFirst())).hasSizeGreaterThan(10_000);
    assertThat(replicas.stream().distinct().count())
        .as("distinct contents of the replicas")
        .isOne();
  }

  private void assertClusterVersion(int expected) throws SQLException {
    for (int nodeId : NODE_IDS) {
      assertThat(queryText(nodeId, "SHOW convoy.cluster_version")).isEqualTo(expected + ";");
    }
  }

  private void waitUntilUp() throws InterruptedException {
    assertThat(cluster.waitUntilUp(FaultInjector.RECOVERY_TIMEOUT))
        .as("nodes that are not up")
        .isEmpty();
  }

  private String runAdminCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("admin");
    command.add("--hosts=127.0.0.1:" + cluster.getPorts(1).sqlPort());
    return TestCluster.runConvoy(command.toArray(String[]::new)).getCheckedOutput();
  }

  private String queryText(int nodeId, String query) throws SQLException {
    try (Connection connection =
        cluster
            .createConnectionOptions()
            .openConnection(nodeId - 1, FaultInjector.RECOVERY_TIMEOUT)) {
      Sql.executeStatement(connection, "SET convoy.enable_cache = off");
      return Sql.queryText(connection, query);
    }
  }
}
