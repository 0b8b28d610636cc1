package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.node.FileCorruptionTest.Damage;
import dev.convoy.cluster.raft.FileReplies;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.RecoveryProtocol;
import dev.convoy.cluster.raft.UncommittedEntries;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.testsupport.LogRecords;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovers replicas from disk faults while no reachable peer is both intact and current. */
final class ReplicaRepairTest {
  private static final String MANIFEST = "replicas/shard-0/snapshot/snapshot_.*/manifest";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void dropsUncommittedEntriesToRepairTheSnapshot(int replicaCount) throws IOException {
    try (TestCluster cluster = startCluster(replicaCount)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      if (replicaCount == 3) {
        cluster.stopCleanly(4);
      }
      long rowCount = accounts.insertUntilLogsAreTruncated(2, 0);
      cluster.stop(2);
      UncommittedEntries.appendEntry(cluster.getDirectory(2).resolve("replicas/shard-0"));
      corruptSnapshot(cluster);
      cluster.start(2);
      cluster.waitUntilUp();
      accounts.commitInsert(1, rowCount, rowCount + 10);
      assertThat(accounts.read(2).size()).isEqualTo(rowCount + 10);
    }
  }

  @Test
  void reportsNoNodeAsUpWhoseReplicaHasSkippedACommit(@TempDir Path root) {
    try (TestCluster cluster = new TestCluster(root, 3, 1, 3)) {
      // Only node 3 gets this entry, which names a commit without a prepare.
      Resolution unknown =
          new Resolution(0, 1_000, List.of(new Outcome(new TransactionId(1, 1), 1_000)));
      var _ =
          cluster
              .getReplica(3, 0)
              .getState()
              .applyEntry(
                  RecordCodec.encode(new ShardEntry(unknown, List.of(), List.of())),
                  LogPosition.START);

      assertThat(cluster.getNode(3).getState()).isEqualTo(NodeState.RECOVERING);
      assertThat(cluster.getNode(1).getState()).isEqualTo(NodeState.UP);
      TestCluster.waitUntil(
          "node 1 is not safe to stop",
          () -> !cluster.getNode(1).getStatus().listGroupsDependingOn(Set.of(1)).isEmpty());
    }
  }

  @Test
  void keepsCommittedEntriesThatNoIntactPeerHas() throws InterruptedException {
    try (TestCluster cluster = startCluster(3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stopCleanly(3);
      long rowCount = accounts.insertUntilLogsAreTruncated(2, 0);
      cluster.stop(2, 4);
      corruptSnapshot(cluster);
      cluster.start(2, 3);
      Thread.sleep(RecoveryProtocol.GRACE_PERIOD.multipliedBy(2));
      assertThat(cluster.listFiles(2, MANIFEST)).isNotEmpty();
      cluster.start(4);
      cluster.waitUntilUp();
      assertThat(accounts.read(2).size()).isEqualTo(rowCount);
    }
  }

  @Test
  void keepsItsLogUntilTheSourceHasAReadableOne() throws IOException {
    try (TestCluster cluster = startCluster(2)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      long rowCount = accounts.insertUntilLogsAreTruncated(2, 0);
      // Repeats until the last commits follow the snapshot of node 2.
      while (true) {
        List<Path> manifests = cluster.listFiles(2, MANIFEST);
        for (int count = 0; count < 5; count++, rowCount++) {
          accounts.commitInsert(1, rowCount, rowCount + 1);
        }
        cluster.stop(2);
        if (manifests.containsAll(cluster.listFiles(2, MANIFEST))) {
          break;
        }
        cluster.start(2);
        cluster.waitUntilUp();
      }
      corruptSnapshot(cluster);
      Path log = cluster.getDirectory(3).resolve("replicas/shard-0/log");
      LogRecords.corruptRecord(log, LogRecords.listIndexes(log).getLast() - 4);
      List<CompletableFuture<?>> verifications = forceReplicaCopy(cluster);
      cluster.start(2);
      cluster.waitUntilUp();
      assertThat(verifications)
          .anySatisfy(
              reply ->
                  assertThatThrownBy(() -> reply.getNow(null))
                      .hasMessageContaining("cannot read entry"));
      assertThat(accounts.read(2).size()).isEqualTo(rowCount);
    }
  }

  /** Only the logs of the nodes 1 and 2 show that node 3 lacks no committed entry. */
  @Test
  void continuesItsLogFromTheSnapshotOfAPeer() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      long rowCount = 0;
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        rowCount = accounts.insertUntilLogsAreTruncated(nodeId, rowCount);
      }
      cluster.stop(1, 2, 3);
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        assertThat(cluster.listFiles(nodeId, "replicas/metadata/.*__raft_snapshot_meta"))
            .isNotEmpty()
            .allSatisfy(Damage.DELETION::applyTo);
      }
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      assertThat(accounts.read(1).size()).isEqualTo(rowCount);
    }
  }

  @Test
  void exchangesFilesBetweenTwoDamagedReplicas() throws IOException {
    try (TestCluster cluster = startCluster(2)) {
      Accounts first = Accounts.create(cluster, "first");
      Accounts second = Accounts.create(cluster, "second");
      first.commitInsert(1, 0, 20_000);
      second.commitInsert(1, 0, 20_000);
      Accounts filler = Accounts.create(cluster, "filler");
      String segments = "replicas/shard-0/snapshot/snapshot_.*/.*[.]segment";
      for (long id = 0; cluster.listFiles(2, segments).size() < 2; id += 10) {
        filler.commitInsert(1, id, id + 10);
      }
      cluster.stop(2, 3);
      Path copy = cluster.getDirectory(3).resolve("replicas/shard-0");
      FileUtils.deleteDirectory(copy.toFile());
      FileUtils.copyDirectory(
          cluster.getDirectory(2).resolve("replicas/shard-0").toFile(), copy.toFile());
      Damage.FLIPPED_BIT.applyTo(cluster.listFiles(2, segments).getFirst());
      Damage.DELETION.applyTo(cluster.listFiles(3, segments).getLast());
      cluster.start(2, 3);
      cluster.waitUntilUp();
      assertThat(first.read(2).size()).isEqualTo(20_000);
      assertThat(second.read(3).size()).isEqualTo(20_000);
    }
  }

  @Test
  void copiesIntactReplicaAlthoughAnotherPeerCannotSendFiles() {
    try (TestCluster cluster = startCluster(3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      long rowCount = accounts.insertUntilLogsAreTruncated(2, 0);
      cluster.stop(2);
      corruptSnapshot(cluster);
      // Afterwards, the snapshot of node 4 lacks the corrupt file.
      for (int count = 0; count < 2; count++) {
        List<Path> manifests = cluster.listFiles(4, MANIFEST);
        for (; manifests.containsAll(cluster.listFiles(4, MANIFEST)); rowCount += 10) {
          accounts.commitInsert(1, rowCount, rowCount + 10);
        }
      }
      cluster.decorateTransports(
          transport ->
              Reflection.newProxy(
                  Transport.class,
                  (_, method, arguments) ->
                      method.getName().equals("call")
                              && arguments[0].equals(3)
                              && ((Endpoint<?, ?>) arguments[1]).name().equals("raft.readFile")
                          ? CompletableFuture.failedFuture(
                              new SqlException(SqlState.IO_ERROR, "the disk of node 3 has failed"))
                          : method.invoke(transport, arguments)));
      cluster.start(2);
      cluster.waitUntilUp();
      assertThat(accounts.read(2).size()).isEqualTo(rowCount);
    }
  }

  /** Without the whole directory, the snapshot is unreadable too. */
  @ParameterizedTest
  @ValueSource(strings = {"replicas/metadata/log", "replicas/metadata"})
  void resumesAfterAFailedMetadataWriteWhileAMemberIsDown(String failedPath) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stopCleanly(3);
      long rowCount = 0;
      for (; cluster.listFiles(2, "replicas/metadata/snapshot/snapshot_.*").isEmpty(); rowCount++) {
        accounts.commitInsert(1, rowCount, rowCount + 1);
      }
      // The open files stay writable, and the next truncation of the log fails.
      Path log = cluster.getDirectory(2).resolve(failedPath);
      Path movedLog = Files.move(log, directory.resolve("moved-log"));
      Files.createFile(log);
      while (cluster.getNode(2).getState() == NodeState.UP) {
        long id = rowCount++;
        var _ = catchThrowable(() -> accounts.commitInsert(1, id, id + 1));
      }
      Files.move(
          Files.createSymbolicLink(directory.resolve("link"), movedLog),
          log,
          StandardCopyOption.ATOMIC_MOVE);
      cluster.waitUntilUp();
      accounts.commitInsert(2, rowCount, rowCount + 1);
      assertThat(accounts.read(1)).containsKey(rowCount);
    }
  }

  @Test
  void startsOneEraForRepeatedConfirmations() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      cluster.stop(1, 2, 3);
      cluster.start(1);
      for (int count = 0; count < 3; count++) {
        TestCluster.waitUntil(
            "the disks are confirmed",
            () -> catchThrowable(() -> cluster.getNode(1).confirmDisks(false)) == null);
      }
      cluster.start(2, 3);
      cluster.waitUntilUp();
      MetadataClient metadata = cluster.createMetadataClient();
      metadata.getStatus().join();
      assertThat(metadata.getEra()).isEqualTo(1);
    }
  }

  /**
   * Keeps the nodes that start from now on from fetching single files, which a peer with an equal
   * snapshot could supply. Returns the replies to their verifications of a source's log.
   */
  private static List<CompletableFuture<?>> forceReplicaCopy(TestCluster cluster) {
    List<CompletableFuture<?>> replies = new CopyOnWriteArrayList<>();
    cluster.decorateTransports(
        transport ->
            Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> {
                  String endpointName =
                      method.getName().equals("call") ? ((Endpoint<?, ?>) arguments[1]).name() : "";
                  if (endpointName.equals("raft.readFile")) {
                    return FileReplies.createMissingFileReply();
                  }
                  Object result = method.invoke(transport, arguments);
                  if (endpointName.equals("raft.verifyLog")) {
                    replies.add((CompletableFuture<?>) result);
                  }
                  return result;
                }));
    return replies;
  }

  private static void corruptSnapshot(TestCluster cluster) {
    assertThat(cluster.listFiles(2, MANIFEST)).isNotEmpty().allSatisfy(Damage.FLIPPED_BIT::applyTo);
  }

  private TestCluster startCluster(int replicaCount) {
    return new TestCluster(
        directory,
        1 + replicaCount,
        1,
        replicaCount,
        ClusterConfig.DEFAULT_REPLACEMENT_DELAY,
        TestCluster::listSeparateRoles);
  }
}
