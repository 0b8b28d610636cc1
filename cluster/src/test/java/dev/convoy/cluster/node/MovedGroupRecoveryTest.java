package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataUpdate;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.JointEntries;
import dev.convoy.cluster.raft.RaftHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A group moves while a member is down, and the member that stayed then loses its disk. Only the
 * receiver of the move has the acknowledged writes, so the others must wait for it.
 */
final class MovedGroupRecoveryTest {
  private static final long OBSERVATION_MILLIS = 4000;

  /** It has the role that the tested group does not need. */
  private static final int GATEWAY_ID = 1;

  private static final int FORGETFUL_ID = 2;
  private static final int LAGGING_ID = 3;
  private static final int SOURCE_ID = 4;
  private static final int RECEIVER_ID = 5;

  /** What happens to the node that the replica has left. */
  enum SourceFate {
    RESTARTED,
    REMOVED,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_TOPOLOGY
  }

  @TempDir Path directory;

  @Test
  void electsTheReceiverWithTheVoteOfAMemberThatMissedTheMove() {
    try (TestCluster cluster = startShardWithReceiver()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.isolate(LAGGING_ID);
      cluster.moveGroup(0, List.of(FORGETFUL_ID, LAGGING_ID, RECEIVER_ID));
      accounts.commitInsert(GATEWAY_ID, 0, 10);
      cluster.stop(FORGETFUL_ID, SOURCE_ID);
      cluster.reconnectAll();
      accounts.commitInsert(GATEWAY_ID, 10, 20);
      assertThat(accounts.read(GATEWAY_ID)).hasSize(20);
    }
  }

  /** The survivors are a majority of the new members, but not of the old ones. */
  @Test
  void continuesAfterAbandonmentsInAJointConfiguration() throws IOException {
    try (TestCluster cluster = startShardWithReceiver()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(GATEWAY_ID, 0, 10);
      TestCluster.waitUntil(
          "the commit is resolved", () -> cluster.sumMetric("convoy_unresolved_outcomes") == 0);
      // Without the commit log, the shard gets no further entry that node 2 could miss.
      cluster.stop(GATEWAY_ID);
      cluster.stop(LAGGING_ID, SOURCE_ID);
      cluster.stop(FORGETFUL_ID, RECEIVER_ID);
      Path replica = cluster.getDirectory(FORGETFUL_ID).resolve("replicas/shard-0");
      JointEntries.appendEntry(
          replica.resolve("log"),
          List.of(FORGETFUL_ID, LAGGING_ID, SOURCE_ID),
          List.of(FORGETFUL_ID, LAGGING_ID, RECEIVER_ID));
      FileUtils.copyDirectory(
          replica.toFile(), cluster.getDirectory(RECEIVER_ID).resolve("replicas/shard-0").toFile());
      cluster.start(GATEWAY_ID, FORGETFUL_ID, RECEIVER_ID);
      cluster.getNode(GATEWAY_ID).abandonNode(LAGGING_ID);
      cluster.getNode(GATEWAY_ID).abandonNode(SOURCE_ID);
      cluster.waitUntilUp();
      accounts.commitInsert(GATEWAY_ID, 10, 20);
      assertThat(accounts.read(GATEWAY_ID)).hasSize(20);
    }
  }

  /** The shard needs the vote of the receiver, to which the topology assigns no replica. */
  @Test
  void electsALeaderWithTheErasedVoterOfACancelledMove() throws IOException {
    try (TestCluster cluster = startShardWithReceiver()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.start(6);
      cluster.waitUntilUp();
      cluster.moveGroup(0, List.of(FORGETFUL_ID, LAGGING_ID, RECEIVER_ID));
      // From here on, every commit needs node 3, so the last survivor misses no entry.
      cluster.stop(RECEIVER_ID);
      accounts.commitInsert(GATEWAY_ID, 0, 10);
      cluster.stop(FORGETFUL_ID);
      cluster.eraseDisk(RECEIVER_ID);
      // Cancels the move and assigns the replacement of node 2 in one step. The planner could
      // choose the receiver, which counts as up until it has missed its heartbeats.
      ReplicaSet repairing =
          new ReplicaSet(
              List.of(FORGETFUL_ID, LAGGING_ID, SOURCE_ID), List.of(6, LAGGING_ID, SOURCE_ID));
      MetadataClient metadata = cluster.createMetadataClient();
      TestCluster.waitUntil(
          "the move is cancelled",
          () -> {
            Topology topology =
                metadata.read(new MetadataUpdate.Request(0, 0, 0)).join().topology();
            boolean isCancelled = topology.getGroup(0).equals(repairing);
            if (!isCancelled) {
              metadata
                  .execute(
                      new MetadataCommand.ReplaceTopology(
                          topology.version(), topology.withGroup(0, repairing)))
                  .join();
            }
            return isCancelled;
          });
      cluster.getNode(GATEWAY_ID).abandonNode(FORGETFUL_ID);
      TestCluster.waitUntil(
          "node 6 receives the shard",
          () -> Files.exists(cluster.getDirectory(6).resolve("replicas/shard-0")));
      cluster.start(RECEIVER_ID);

      cluster.waitUntilUp();
      accounts.commitInsert(GATEWAY_ID, 10, 20);
      assertThat(accounts.read(GATEWAY_ID)).hasSize(20);
      TestCluster.waitUntil(
          "the receiver has deleted its replica",
          () -> Files.notExists(cluster.getDirectory(RECEIVER_ID).resolve("replicas/shard-0")));
    }
  }

  @ParameterizedTest
  @CsvSource({"DATA, METADATA, 0", "METADATA, DATA, -1"})
  void continuesFromALogWhoseOtherVotersHaveLeft(NodeRole role, NodeRole gatewayRole, int groupId)
      throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            directory,
            4,
            1,
            role == NodeRole.DATA ? 3 : 1,
            Duration.ofHours(1),
            id -> List.of(id == GATEWAY_ID ? gatewayRole : role))) {
      cluster.start(5, 6);
      cluster.waitUntilUp();
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(LAGGING_ID);
      cluster.moveGroup(groupId, List.of(2, LAGGING_ID, 5));
      cluster.moveGroup(groupId, List.of(6, LAGGING_ID, 5));
      accounts.commitInsert(GATEWAY_ID, 0, 10);
      TestCluster.waitUntil(
          "the nodes 2 and 4 have deleted their replicas",
          () -> cluster.sumMetric("convoy_replicas") == 3);
      cluster.stop(5, 6);
      cluster.eraseDisk(5);
      cluster.eraseDisk(6);
      cluster.start(LAGGING_ID, 5, 6);

      cluster.acceptDataLoss(GATEWAY_ID);
      cluster.waitUntilUp();
      Accounts later = Accounts.create(cluster, "later");
      later.commitInsert(GATEWAY_ID, 0, 10);
      assertThat(later.read(GATEWAY_ID)).hasSize(10);
    }
  }

  private TestCluster startShardWithReceiver() {
    TestCluster cluster =
        new TestCluster(
            directory, SOURCE_ID, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles);
    cluster.start(RECEIVER_ID);
    cluster.waitUntilUp();
    // A later topology with the receiver's address would end an isolation.
    cluster.getNode(LAGGING_ID).acquireSnapshot().close();
    return cluster;
  }

  @ParameterizedTest
  @CsvSource({
    "DATA, 3, 1, RESTARTED, true",
    "DATA, 3, 2, RESTARTED, false",
    "DATA, 3, 1, REMOVED, true",
    "DATA, 3, 1, OLD_DISK, false",
    "DATA, 3, 1, EMPTY_DISK, true",
    "DATA, 5, 2, OLD_DISK, true",
    "METADATA, 3, 1, RESTARTED, true",
    "METADATA, 3, 2, RESTARTED, false",
    "METADATA, 3, 1, CORRUPT_TOPOLOGY, true"
  })
  void waitsForTheReceiverOfAMove(
      NodeRole role, int memberCount, int moveCount, SourceFate sourceFate, boolean isDiskEmpty)
      throws Exception {
    boolean isShard = role == NodeRole.DATA;
    int groupId = isShard ? 0 : Topology.METADATA_GROUP_ID;
    NodeRole gatewayRole = isShard ? NodeRole.METADATA : NodeRole.DATA;
    // Of five members, two are forgetful and two lag.
    int[] forgetfulIds = memberCount == 3 ? new int[] {FORGETFUL_ID} : new int[] {FORGETFUL_ID, 5};
    int[] laggingIds = memberCount == 3 ? new int[] {LAGGING_ID} : new int[] {LAGGING_ID, 6};
    int[] stayingIds =
        IntStream.concat(IntStream.of(forgetfulIds), IntStream.of(laggingIds)).toArray();
    int[] receiverIds =
        IntStream.range(0, moveCount).map(index -> memberCount + 2 + index).toArray();
    try (TestCluster cluster =
        new TestCluster(
            directory,
            memberCount + 1,
            1,
            isShard ? memberCount : 1,
            Duration.ofHours(1),
            nodeId -> List.of(nodeId == GATEWAY_ID ? gatewayRole : role))) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(GATEWAY_ID, 0, 10);
      int[] backedUpIds =
          IntStream.concat(IntStream.of(forgetfulIds), IntStream.of(SOURCE_ID)).toArray();
      cluster.stop(backedUpIds);
      for (int nodeId : backedUpIds) {
        cluster.backUpDisk(nodeId);
      }
      cluster.start(backedUpIds);
      cluster.start(receiverIds);
      cluster.waitUntilUp();

      cluster.stop(laggingIds);
      int sourceId = SOURCE_ID;
      for (int receiverId : receiverIds) {
        cluster.moveGroup(
            groupId,
            IntStream.concat(IntStream.of(stayingIds), IntStream.of(receiverId)).boxed().toList());
        Path replica =
            cluster
                .getDirectory(sourceId)
                .resolve("replicas")
                .resolve(RaftHost.getGroupName(groupId));
        TestCluster.waitUntil(
            "node " + sourceId + " has deleted its replica", () -> !Files.exists(replica));
        sourceId = receiverId;
      }
      int holderId = sourceId;
      accounts.commitInsert(GATEWAY_ID, 10, 100);
      if (sourceFate == SourceFate.REMOVED) {
        cluster.getNode(GATEWAY_ID).removeNode(SOURCE_ID);
        TestCluster.waitUntil(
            "the source is removed",
            () ->
                cluster.getNode(GATEWAY_ID).getStatus().nodes().stream()
                    .noneMatch(status -> status.node().nodeId() == SOURCE_ID));
      }

      cluster.stop(
          IntStream.concat(IntStream.of(backedUpIds), IntStream.of(GATEWAY_ID, holderId))
              .toArray());
      for (int nodeId : forgetfulIds) {
        if (isDiskEmpty) {
          cluster.eraseDisk(nodeId);
        } else {
          cluster.restoreDisk(nodeId);
        }
      }
      switch (sourceFate) {
        case EMPTY_DISK -> cluster.eraseDisk(SOURCE_ID);
        case OLD_DISK -> cluster.restoreDisk(SOURCE_ID);
        case CORRUPT_TOPOLOGY ->
            Files.writeString(cluster.getDirectory(SOURCE_ID).resolve("topology"), "damage");
        case RESTARTED, REMOVED -> {}
      }
      // The earlier receiver knows the last topology, and would soon tell the others.
      int[] earlierReceiverIds = Arrays.copyOf(receiverIds, moveCount - 1);
      cluster.stop(earlierReceiverIds);
      if (isShard) {
        cluster.start(GATEWAY_ID);
      }
      if (sourceFate != SourceFate.REMOVED) {
        cluster.start(SOURCE_ID);
      }
      cluster.start(stayingIds);
      Thread.sleep(OBSERVATION_MILLIS);
      assertThat(IntStream.of(stayingIds).mapToObj(nodeId -> cluster.getNode(nodeId).getState()))
          .containsOnly(NodeState.RECOVERING);

      cluster.start(holderId);
      if (!isShard) {
        cluster.start(GATEWAY_ID);
      }
      cluster.waitUntilUp();
      accounts.commitInsert(GATEWAY_ID, 100, 110);
      assertThat(accounts.read(GATEWAY_ID)).hasSize(110);
    }
  }
}
