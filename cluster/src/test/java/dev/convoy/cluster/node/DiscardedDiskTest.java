package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.raft.TermChanges;
import dev.convoy.cluster.raft.VoteFilter;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.assertj.core.extractor.Extractors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * All nodes are restored unnoticed. Node 3 then returns with its disk from before the restore,
 * whose shard is in a later era, and the loss is accepted. Each history has created one table.
 */
final class DiscardedDiskTest {
  private static final String DISCARDED_TABLE = "notes";
  private static final String RESTORED_TABLE = "salaries";
  private static final Map<String, Long> KEY_BY_TABLE =
      Map.of(DISCARDED_TABLE, 10L, RESTORED_TABLE, 20L);

  /** Exceeds the number of elections in one start of the cluster. */
  private static final int TERM_MARGIN = 5;

  @TempDir Path directory;

  private enum History {
    DISCARDED,
    RESTORED
  }

  @Test
  void servesOneHistoryIfAllOfItsTermsAreLater() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      returnDiscardedDisk(cluster, History.DISCARDED);
      Set<Long> keys = acceptLossAndCheckRows(cluster);

      KnownIssues.expectFailure(
          "salvage-1", () -> assertThat(keys).containsAll(KEY_BY_TABLE.values()));
    }
  }

  @Test
  void servesDiscardedShardUnderRestoredCatalogWithLaterTerm() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      returnDiscardedDisk(cluster, History.RESTORED);

      // The mixed cluster either serves the other table's row or stays unavailable.
      KnownIssues.expectFailure(
          "outage-1",
          () -> assertThatCode(() -> acceptLossAndCheckRows(cluster)).doesNotThrowAnyException());
    }
  }

  /** Returns the keys of the surviving table and of all recovered tables. */
  private static Set<Long> acceptLossAndCheckRows(TestCluster cluster) {
    cluster.acceptDataLoss(1);
    LossResult result = LossResult.awaitRecovery(cluster);
    Accounts table = findTable(cluster);
    Set<Long> keys = new HashSet<>(table.read(1).keySet());
    assertThat(keys).containsExactly(KEY_BY_TABLE.get(table.table().name()));
    result.keysBySourceName().values().forEach(keys::addAll);
    return keys;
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
    VoteFilter shardVotes = new VoteFilter(0);
    cluster.decorateTransports(shardVotes::decorateTransport);
    cluster.start(1, 2, 3);
    cluster.waitUntilUp();
    if (laterHistory == History.RESTORED) {
      restartUntilTerm(cluster, discardedTerm + 1);
    }
    createTable(cluster, RESTORED_TABLE);

    // Nodes 1 and 2 could otherwise elect each other, and overwrite the discarded shard log.
    shardVotes.requireLastLogTerm(discardedShardTerm);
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
