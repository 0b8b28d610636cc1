package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.ReshardingTest.dropIndex;
import static dev.convoy.cluster.node.ReshardingTest.reshard;
import static dev.convoy.cluster.node.ReshardingTest.startBlockedResharding;
import static dev.convoy.cluster.node.ReshardingTest.waitUntilOnlyGroups;
import static dev.convoy.cluster.node.ReshardingTest.waitUntilState;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.ReshardStatus;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.metadata.CommitGate;
import dev.convoy.cluster.metadata.MetadataService;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.cluster.raft.TermChanges;
import dev.convoy.plan.catalog.IndexDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.assertj.core.extractor.Extractors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Losses and elections during and after a resharding. Node 1 is the metadata group. */
final class ReshardingFaultTest {
  private static final int ROW_COUNT = 100;

  @TempDir Path directory;

  @Test
  void recoversTheRetiredShardsAfterLossOfNewShard() throws IOException {
    try (TestCluster cluster = startCluster(3, 1)) {

      createAccounts(cluster);
      int survivorId = getMemberId(cluster, 0);
      cluster.getNode(1).getRetainedSnapshots().retainSnapshot(7);
      reshard(cluster, 2);
      int lostId = survivorId == 2 ? 3 : 2;
      eraseNode(cluster, lostId, 1);
      cluster.acceptDataLoss(1);

      assertAllRowsAreRecovered(cluster);
    }
  }

  @Test
  void recoversTheTargetShardsAfterLossOfSourceShard() throws IOException {
    try (TestCluster cluster = startCluster(3, 1)) {

      Accounts accounts = createAccounts(cluster);
      var _ = startBlockedResharding(cluster, 2);
      int nextGroupId = getTopology(cluster, 1).getLayout().computeNextGroupId();
      int lostId = getMemberId(cluster, 0);
      int survivorId = lostId == 2 ? 3 : 2;
      eraseNode(cluster, lostId, 2);
      cluster.acceptDataLoss(survivorId);

      assertThat(LossResult.awaitRecovery(cluster).keysBySourceName().get("accounts"))
          .hasSizeBetween(1, ROW_COUNT - 1);
      assertThat(accounts.read(1)).isEmpty();
      assertThat(getTopology(cluster, 1).getLayout().computeNextGroupId()).isEqualTo(nextGroupId);
    }
  }

  @Test
  void adoptsTheNewShardsAfterConfirmationOfRestoredMetadata() throws IOException {
    try (TestCluster cluster = startCluster(2, 1)) {
      Accounts accounts = loseSwitch(cluster);
      cluster.acceptDataLoss(1);

      assertThat(LossResult.awaitRecovery(cluster).damagedNames()).isEmpty();
      assertThat(accounts.read(1)).hasSize(ROW_COUNT);
    }
  }

  @Test
  void recoversTheNewShardsIfNoNodeRemembersTheirMap() throws IOException {
    try (TestCluster cluster = startCluster(2, 1)) {
      var _ = loseSwitch(cluster);
      NodeDirectory files =
          (NodeDirectory) Extractors.byName("directory").apply(cluster.getNode(2));
      waitUntil(
          "node 2 has saved the old map",
          () -> files.getSavedTopologyVersion() == getTopology(cluster, 2).version());
      cluster.stop(2);
      cluster.start(2);
      cluster.acceptDataLoss(1);

      assertAllRowsAreRecovered(cluster);
    }
  }

  @Test
  void closesTheCommitGateOfTheCurrentTerm() {
    try (TestCluster cluster = startCluster(2, 1)) {
      Accounts accounts = createAccounts(cluster);
      IndexDescriptor blocker = startBlockedResharding(cluster, 2);
      var service =
          (MetadataService) Extractors.byName("metadataService").apply(cluster.getNode(1));
      RunningReplica<?> leader = service.findLeadingReplica().orElseThrow();
      long term = leader.getLeaderTerm();
      TermChanges.raiseTerm(leader);
      waitUntil(
          "node 1 leads a later term",
          () -> leader.getLeaderTerm() > term && catchThrowable(service::getLeadership) == null);
      CommitGate gate = service.getLeadership().commitGate();
      Object initialOpening = Extractors.byName("openingNanos").apply(gate);
      dropIndex(accounts, blocker);
      waitUntilState(cluster, ReshardStatus.State.FINISHED);
      assertThat(Extractors.byName("openingNanos").apply(gate)).isNotEqualTo(initialOpening);
    }
  }

  @Test
  void countsTheTargetShardsAndSwitchesOnlyWithTheirMajorities() {
    try (TestCluster cluster = startCluster(3, 1)) {
      Accounts accounts = createAccounts(cluster);
      IndexDescriptor blocker = startBlockedResharding(cluster, 2);
      int targetOnlyId = getMemberId(cluster, 0) == 2 ? 3 : 2;
      assertThat(cluster.getNode(1).getStatus().listGroupsDependingOn(Set.of(targetOnlyId)))
          .hasSize(1);

      cluster.stop(targetOnlyId);
      dropIndex(accounts, blocker);
      waitUntil(
          "the resharding has ended or reports an error",
          () -> {
            ReshardStatus status = cluster.getNode(1).getResharding().findStatus().orElseThrow();
            return status.state() == ReshardStatus.State.FINISHED || status.lastError() != null;
          });
      assertThat(getTopology(cluster, 1).listCurrentGroupIds()).containsExactly(0);
      cluster.start(targetOnlyId);
      waitUntilState(cluster, ReshardStatus.State.FINISHED);
    }
  }

  /** Returns with a metadata group that has begun a new era with the map before a resharding. */
  private static Accounts loseSwitch(TestCluster cluster) throws IOException {
    Accounts accounts = createAccounts(cluster);
    cluster.stop(1);
    cluster.backUpDisk(1);
    cluster.start(1);
    cluster.waitUntilUp();
    reshard(cluster, 3);
    waitUntilOnlyGroups(cluster, 2, List.of(1, 2, 3));
    cluster.stop(1, 2);
    cluster.restoreDisk(1);
    cluster.clearSharedMemory(1);
    cluster.start(1);
    waitUntil(
        "the disk is confirmed",
        () -> catchThrowable(() -> cluster.getNode(1).confirmDisks(true)) == null);
    waitUntil("node 1 has begun a new era", () -> getTopology(cluster, 1).version() > 1_000_000);
    cluster.start(2);
    waitUntil(
        "node 2 has the old map",
        () -> getTopology(cluster, 2).listCurrentGroupIds().equals(List.of(0)));
    waitUntil("node 1 reaches node 2", () -> cluster.getTransport(1).isReachable(2));
    return accounts;
  }

  private TestCluster startCluster(int nodeCount, int shardCount) {
    return new TestCluster(
        directory, nodeCount, shardCount, 1, Duration.ofHours(1), TestCluster::listSeparateRoles);
  }

  private static Accounts createAccounts(TestCluster cluster) {
    Accounts accounts = Accounts.create(cluster, "accounts");
    accounts.commitInsert(1, 0, ROW_COUNT);
    return accounts;
  }

  private static void eraseNode(TestCluster cluster, int nodeId, int replicaCount)
      throws IOException {
    cluster.stop(nodeId);
    cluster.eraseDisk(nodeId);
    cluster.start(nodeId);
    waitUntil(
        "all replicas of node " + nodeId + " have found the loss",
        () -> cluster.countLostReplicas(nodeId) == replicaCount);
  }

  private static void assertAllRowsAreRecovered(TestCluster cluster) {
    assertThat(LossResult.awaitRecovery(cluster).keysBySourceName().get("accounts"))
        .isEqualTo(LongStream.range(0, ROW_COUNT).boxed().toList());
  }

  private static int getMemberId(TestCluster cluster, int groupId) {
    return getTopology(cluster, 1).getGroup(groupId).nodeIds().getFirst();
  }

  private static Topology getTopology(TestCluster cluster, int nodeId) {
    return ((TopologyCache) Extractors.byName("topology").apply(cluster.getNode(nodeId)))
        .getTopology();
  }
}
