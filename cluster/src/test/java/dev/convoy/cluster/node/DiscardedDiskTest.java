package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.raft.TermChanges;
import dev.convoy.plan.catalog.TableDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.assertj.core.extractor.Extractors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * All nodes are restored unnoticed. Node 3 then returns with its disk from before the restore,
 * whose shard is in a later era. Each history has created one table.
 */
final class DiscardedDiskTest {
  private static final String DISCARDED_TABLE = "notes";
  private static final String RESTORED_TABLE = "salaries";
  private static final Map<String, Long> KEY_BY_TABLE =
      Map.of(DISCARDED_TABLE, 10L, RESTORED_TABLE, 20L);

  /** Exceeds the number of elections in one start of the cluster. */
  private static final int TERM_MARGIN = 5;

  @TempDir Path directory;

  enum History {
    DISCARDED,
    RESTORED
  }

  /** salvage-1 and outage-1. Without a leader, the later log used to replace the others. */
  @ParameterizedTest
  @CsvSource({"DISCARDED, false", "RESTORED, false", "DISCARDED, true"})
  void acceptsNoLossUntilTheDiscardedDiskIsEmptied(History laterHistory, boolean restartsAll)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      returnDiscardedDisk(cluster, laterHistory);
      awaitReportedLoss(cluster);
      if (restartsAll) {
        cluster.stop(1, 2, 3);
        cluster.start(1, 2, 3);
      }
      assertAcceptanceIsRefused(cluster);

      emptyNodes(cluster, 3);
      acceptLossAndCheckRows(cluster, RESTORED_TABLE);
    }
  }

  @Test
  void continuesWithTheDiscardedHistoryIfTheOtherDisksAreEmptied() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      returnDiscardedDisk(cluster, History.RESTORED);
      assertAcceptanceIsRefused(cluster);

      emptyNodes(cluster, 1, 2);
      acceptLossAndCheckRows(cluster, DISCARDED_TABLE);
    }
  }

  @Test
  void keepsOutADiscardedDiskThatReturnsAfterTheAcceptance() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      returnDiscardedDisk(cluster, History.DISCARDED);
      awaitReportedLoss(cluster);
      cluster.stop(3);
      cluster.backUpDisk(3);
      cluster.eraseDisk(3);
      cluster.start(3);
      acceptLossAndCheckRows(cluster, RESTORED_TABLE);

      cluster.stop(3);
      cluster.restoreDisk(3);
      cluster.start(3);
      TestCluster.waitUntil(
          "node 3 reports its history",
          () ->
              String.valueOf(catchThrowable(() -> cluster.getNode(3).getStatus()))
                  .contains("from another history"));

      assertThat(cluster.getNode(3).getState()).isEqualTo(NodeState.RECOVERING);
      assertThat(cluster.getNode(3).getMetrics()).containsEntry("convoy_replicas", 1L);
      cluster.stop(3);
      assertThat(findTable(cluster).read(2)).containsOnlyKeys(KEY_BY_TABLE.get(RESTORED_TABLE));
    }
  }

  private static void awaitReportedLoss(TestCluster cluster) {
    TestCluster.waitUntil(
        "the loss is reported",
        () ->
            String.valueOf(catchThrowable(() -> cluster.getNode(1).acquireSnapshot().close()))
                .contains("has lost committed entries"));
  }

  private static void assertAcceptanceIsRefused(TestCluster cluster) {
    for (int nodeId : List.of(3, 1)) {
      assertThatThrownBy(cluster.getNode(nodeId)::acceptDataLoss)
          .hasMessageContaining("the nodes [1, 2] and the nodes [3] have different histories");
    }
  }

  private static void emptyNodes(TestCluster cluster, int... nodeIds) throws IOException {
    cluster.stop(nodeIds);
    for (int nodeId : nodeIds) {
      cluster.eraseDisk(nodeId);
    }
    cluster.start(nodeIds);
  }

  private static void acceptLossAndCheckRows(TestCluster cluster, String expectedTable) {
    cluster.acceptDataLoss(1);
    LossResult result = LossResult.awaitRecovery(cluster);
    Accounts table = findTable(cluster);
    assertThat(table.table().name()).isEqualTo(expectedTable);
    for (int nodeId : List.of(1, 2, 3)) {
      assertThat(table.read(nodeId)).containsOnlyKeys(KEY_BY_TABLE.get(expectedTable));
    }
    assertThat(result.damagedNames()).isEmpty();
    assertThat(result.keysBySourceName()).isEmpty();
  }

  /** The metadata log of {@code laterHistory} ends in the later term. */
  private void returnDiscardedDisk(TestCluster cluster, History laterHistory) throws IOException {
    Accounts.create(cluster, "accounts").commitInsert(1, 0, 1);
    RestoredClusterTest.backUpNodes(cluster, 1, 2, 3);
    allocateEras(cluster, 100);
    restartUntilTerm(
        cluster, getMetadataTerm(cluster) + (laterHistory == History.DISCARDED ? TERM_MARGIN : 1));
    createTable(cluster, DISCARDED_TABLE);
    long discardedTerm = getMetadataTerm(cluster);
    long discardedShardTerm = cluster.getReplica(3, 0).getLastPosition().term();
    Path discardedDisk = directory.resolve("discarded");
    cluster.stop(3);
    FileUtils.copyDirectory(cluster.getDirectory(3).toFile(), discardedDisk.toFile());

    cluster.restoreDisk(3);
    RestoredClusterTest.restoreNodes(cluster, 1, 2);
    cluster.clearSharedMemory(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.waitUntilUp();
    if (laterHistory == History.RESTORED) {
      restartUntilTerm(cluster, discardedTerm + 1);
    }
    createTable(cluster, RESTORED_TABLE);

    cluster.stop(3);
    for (int nodeId : List.of(1, 2)) {
      assertThat(cluster.getReplica(nodeId, 0).getLastPosition().term())
          .isLessThan(discardedShardTerm);
      TermChanges.raiseTerm(cluster.getReplica(nodeId, 0));
    }
    cluster.eraseDisk(3);
    Files.move(discardedDisk, cluster.getDirectory(3));
    cluster.start(3);
  }

  private static void allocateEras(TestCluster cluster, int eraCount) {
    MetadataClient metadata = cluster.createMetadataClient();
    for (int count = 0; count < eraCount; count++) {
      metadata
          .execute(
              new MetadataCommand.AllocateEra(),
              MetadataReply.AllocatedId.class,
              MetadataClient.TIMEOUT)
          .join();
    }
  }

  private static void restartUntilTerm(TestCluster cluster, long minTerm) throws IOException {
    while (getMetadataTerm(cluster) < minTerm) {
      cluster.stop(1, 2, 3);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
    }
  }

  private static long getMetadataTerm(TestCluster cluster) {
    var host = (RaftHost) Extractors.byName("host").apply(cluster.getNode(1));
    return host.pollReplicas(Topology.METADATA_GROUP_ID, List.of(3)).get(3).lastPosition().term();
  }

  private static void createTable(TestCluster cluster, String name) {
    long key = KEY_BY_TABLE.get(name);
    long version = Accounts.create(cluster, name).commitInsert(3, key, key + 1);
    TestCluster.waitUntil(
        "all replicas have resolved version " + version,
        () ->
            IntStream.of(1, 2, 3)
                .allMatch(nodeId -> cluster.getStore(nodeId, 0).getResolvedVersion() >= version));
  }

  /** Returns the table of the history whose catalog has survived. */
  private static Accounts findTable(TestCluster cluster) {
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      TableDescriptor table =
          KEY_BY_TABLE.keySet().stream()
              .flatMap(name -> snapshot.getCatalog().findTable("public", name).stream())
              .findAny()
              .orElseThrow();
      return new Accounts(cluster, table);
    }
  }
}
