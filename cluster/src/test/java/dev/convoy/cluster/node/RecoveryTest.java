package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Transaction;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.ProcessTable;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with current, old, empty and corrupt disks. Every read compares all replicas. */
final class RecoveryTest {
  private static final long OBSERVATION_MILLIS = 3000;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsCommitsAndDropsPreparesAcrossRestartOfAllNodes(int nodeCount) {
    int[] nodeIds = IntStream.rangeClosed(1, nodeCount).toArray();
    try (TestCluster cluster = new TestCluster(directory, nodeCount, 2, nodeCount)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      long rowCount = accounts.insertUntilLogsAreTruncated(1, 0);
      Transaction unfinished = accounts.begin(1);
      accounts.insert(unfinished, rowCount, rowCount + 10, _ -> 1);
      unfinished.flush();
      cluster.stop(nodeIds);
      cluster.start(nodeIds);
      cluster.waitUntilUp();
      assertThat(accounts.read(1).size()).isEqualTo(rowCount);
      waitUntil(
          "the orphan is aborted", () -> cluster.sumMetric("convoy_pending_transactions") == 0);
      accounts.commitInsert(1, rowCount, rowCount + 10);
    }
  }

  /** Node 1 alone has the acknowledged writes; the others would be a majority without it. */
  @ParameterizedTest
  @CsvSource({"3, false, false", "3, true, false", "3, false, true", "5, true, true"})
  void waitsForTheOnlyCurrentReplica(int nodeCount, boolean isDiskEmpty, boolean isLogTruncated)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, nodeCount, 2, nodeCount)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int[] forgetfulIds = nodeCount == 3 ? new int[] {2} : new int[] {2, 4};
      int[] laggingIds = nodeCount == 3 ? new int[] {3} : new int[] {3, 5};
      cluster.stop(forgetfulIds);
      for (int nodeId : forgetfulIds) {
        cluster.backUpDisk(nodeId);
      }
      cluster.start(forgetfulIds);
      cluster.waitUntilUp();
      cluster.stop(laggingIds);
      accounts.commitInsert(1, 0, 100);
      long rowCount = isLogTruncated ? accounts.insertUntilLogsAreTruncated(1, 100) : 100;
      cluster.stop(1);
      cluster.stop(forgetfulIds);
      for (int nodeId : forgetfulIds) {
        cluster.restoreDisk(nodeId);
        if (isDiskEmpty) {
          cluster.eraseDisk(nodeId);
        }
      }
      cluster.start(forgetfulIds);
      cluster.start(laggingIds);
      CompletableFuture<Map<Long, Long>> earlyRead =
          CompletableFuture.supplyAsync(() -> accounts.read(2));
      assertThatThrownBy(() -> earlyRead.get(OBSERVATION_MILLIS, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      cluster.start(1);
      cluster.waitUntilUp();
      assertThat(accounts.read(2).size()).isEqualTo(rowCount);
      cluster.stop(1);
      accounts.commitInsert(2, -1, 0);
      assertThat(accounts.read(3).size()).isEqualTo(rowCount + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void resumesOnceTheOperatorAbandonsLostNodes(int lostCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 2, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 100);
      assertFailsWith(SqlState.INVALID_PARAMETER_VALUE, () -> cluster.getNode(1).abandonNode(2));
      // A restart makes every replica current.
      cluster.stop(1, 2, 3);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      cluster.stop(1, 2, 3);
      cluster.start(IntStream.rangeClosed(lostCount + 1, 3).toArray());
      Thread.sleep(OBSERVATION_MILLIS);
      assertThat(cluster.getNode(3).getState()).isEqualTo(NodeState.RECOVERING);
      IntStream.rangeClosed(1, lostCount)
          .mapToObj(
              nodeId ->
                  CompletableFuture.runAsync(
                      () -> cluster.getNode(3).abandonNode(nodeId), Thread::startVirtualThread))
          .toList()
          .forEach(CompletableFuture::join);
      if (lostCount == 2) {
        // Node 3 cannot know that it has every commit of the other two.
        waitUntilLossIsReported(() -> accounts.read(3));
        cluster.acceptDataLoss(3);
      }
      cluster.waitUntilUp();
      accounts.commitInsert(3, 100, 110);
      assertThat(accounts.read(3)).hasSize(110);

      cluster.start(IntStream.rangeClosed(4, 3 + lostCount).toArray());
      waitUntil(
          "the lost nodes are replaced",
          () -> cluster.getNode(3).getStatus().nodes().getFirst().node().nodeId() == lostCount + 1);
      cluster.waitUntilUp();
      assertThat(accounts.read(4)).hasSize(110);
    }
  }

  @Test
  void refusesStatementsAfterOnlyTheMetadataWasLost() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      LongStream.range(0, 10).forEach(id -> accounts.commitInsert(1, id, id + 1));
      cluster.stop(1);
      FileUtils.deleteDirectory(cluster.getDirectory(1).resolve("replicas/metadata").toFile());
      cluster.start(1);
      waitUntilLossIsReported(() -> accounts.read(1));
      assertThat(cluster.getNode(1).getState()).isEqualTo(NodeState.RECOVERING);

      assertThat(cluster.getNode(1).acceptDataLoss()).containsExactly("metadata");
      cluster.waitUntilUp();
      Accounts recreated = Accounts.create(cluster, "accounts");
      assertThat(recreated.commitInsert(1, 20, 21)).isGreaterThan(11);
      assertThat(recreated.read(1)).containsOnlyKeys(20L);
    }
  }

  @Test
  void refusesToAnswerAfterAllReplicasOfShardLostTheirData() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      cluster.stop(1);
      cluster.eraseDisk(1);
      cluster.start(1);
      waitUntilLossIsReported(() -> accounts.read(2));
      assertFailsWith(SqlState.DATA_CORRUPTED, () -> accounts.commitInsert(2, 10, 20));
      waitUntil(
          "the other nodes report the loss",
          () -> cluster.getNode(2).getState() == NodeState.RECOVERING);

      assertThat(cluster.getNode(2).acceptDataLoss()).containsExactly("shard-0");
      cluster.waitUntilUp();
      waitUntil("the shard is readable", () -> findFailure(() -> accounts.read(2)).isEmpty());
      accounts.commitInsert(2, 10, 20);
      assertThat(accounts.read(2)).hasSize(10);
      assertFailsWith(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, () -> cluster.getNode(2).acceptDataLoss());
    }
  }

  /** The restored metadata cannot know that it is old until the data node returns. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsServiceWhenANodeContradictsTheMetadata(boolean isShardOnlyEvidence) throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 2, 1, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(1);
      cluster.backUpDisk(1);
      cluster.start(1);
      cluster.waitUntilUp();
      long lostVersion =
          LongStream.range(0, 10)
              .map(id -> accounts.commitInsert(2, id, id + 1))
              .max()
              .orElseThrow();
      cluster.stop(1, 2);
      cluster.restoreDisk(1);
      cluster.clearSharedMemory(1);
      if (isShardOnlyEvidence) {
        Files.delete(cluster.getDirectory(2).resolve("evidence"));
        cluster.clearSharedMemory(2);
      }
      cluster.start(1);
      cluster.waitUntilUp();
      cluster.start(2);
      waitUntilLossIsReported(() -> cluster.getNode(1).acquireSnapshot().close());
      waitUntil(
          "node 1 reports the loss", () -> cluster.getNode(1).getState() == NodeState.RECOVERING);

      assertThat(cluster.getNode(2).acceptDataLoss()).containsExactly("metadata");
      cluster.waitUntilUp();
      assertThat(accounts.commitInsert(1, 10, 11)).isGreaterThan(lostVersion);
      assertThat(accounts.read(2)).containsKeys(0L, 10L);
    }
  }

  /** Node 2 has applied a prepare that the others drop when they continue without it. */
  @Test
  void abortsTheTransactionWhosePrepareAFenceDrops() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 4, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");

      cluster.cutLink(2, 4);
      cluster.stop(4);
      // The commit log has no record of the prepares, and so cannot tell that they are lost.
      try (Transaction committing = accounts.begin(1);
          Transaction continuing = accounts.begin(1)) {
        accounts.insert(committing, 10, 20, _ -> 1);
        committing.flush();
        accounts.insert(continuing, 20, 30, _ -> 1);
        continuing.flush();
        cluster.isolate(2);
        cluster.stop(3);
        FileUtils.deleteDirectory(cluster.getDirectory(3).resolve("replicas").toFile());
        cluster.start(3, 4);
        waitUntil("node 3 is up", () -> cluster.getNode(3).getState() == NodeState.UP);

        assertFailsWith(SqlState.SERIALIZATION_FAILURE, committing::commit);
        accounts.insert(continuing, 30, 40, _ -> 1);
        assertFailsWith(SqlState.SERIALIZATION_FAILURE, continuing::commit);
      }
      accounts.commitInsert(1, 0, 15);
      cluster.reconnectAll();
      waitUntil("node 2 has the new log", () -> findFailure(() -> accounts.read(1)).isEmpty());
      assertThat(accounts.read(1)).hasSize(15).doesNotContainValue(1L);
    }
  }

  @Test
  void foundsNoSecondClusterOnAnErasedMetadataNode() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 2, 1, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(1, 2);
      cluster.eraseDisk(1);
      cluster.start(1);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(OBSERVATION_MILLIS));
      assertThat(cluster.getNode(1).getState()).isEqualTo(NodeState.RECOVERING);
      cluster.start(2);
      waitUntilLossIsReported(() -> accounts.read(1));
    }
  }

  @Test
  void refusesDataDirectoryOfAnotherCluster() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      cluster.stop(1, 2, 3);
      cluster.backUpDisk(3);
      for (int nodeId : List.of(1, 2, 3)) {
        cluster.eraseDisk(nodeId);
      }
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(3);
      cluster.restoreDisk(3);
      cluster.start(3);
      assertThatThrownBy(() -> accounts.read(3)).hasMessageContaining("different clusters");
      assertThat(cluster.getNode(3).getState()).isEqualTo(NodeState.RECOVERING);
      accounts.commitInsert(1, 0, 10);
    }
  }

  @Test
  void keepsACleanShutdownAcrossAStartThatOnlyWaited() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(3);
      accounts.commitInsert(1, 0, 10);
      cluster.stopCleanly(1);
      cluster.stopCleanly(2);
      cluster.start(1);
      Thread.sleep(OBSERVATION_MILLIS);
      cluster.stopCleanly(1);
      cluster.start(1, 2);
      cluster.waitUntilUp();
      assertThat(accounts.read(2)).hasSize(10);
    }
  }

  /** Before each request of the gate, the source drops the log that the last reply led up to. */
  @Test
  void passesTheGateAlthoughTheSourceKeepsTruncatingItsLog() {
    try (TestCluster cluster =
        new TestCluster(directory, 4, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(4);
      accounts.commitInsert(1, 0, 100);
      AtomicLong nextId = new AtomicLong(100);
      cluster.decorateTransports(
          transport ->
              Reflection.newProxy(
                  Transport.class,
                  (_, method, arguments) -> {
                    if (method.getName().equals("call")
                        && ((Endpoint<?, ?>) arguments[1]).name().equals("raft.fetch")) {
                      replaceLog(accounts, (int) arguments[0], nextId);
                    }
                    return method.invoke(transport, arguments);
                  }));
      cluster.start(4);
      cluster.waitUntilUp();
      assertThat(accounts.read(1).size()).isGreaterThan(100).isEqualTo(nextId.get());
    }
  }

  /** Commits rows until {@code nodeId} has none of the log files that it has now. */
  private static void replaceLog(Accounts accounts, int nodeId, AtomicLong nextId) {
    File logDirectory =
        accounts.cluster().getDirectory(nodeId).resolve("replicas/shard-0/log").toFile();
    List<File> files = List.of(logDirectory.listFiles((_, name) -> name.endsWith(".log")));
    while (files.stream().anyMatch(File::exists)) {
      long id = nextId.getAndAdd(100);
      accounts.commitInsert(1, id, id + 100);
    }
  }

  @Test
  void endsAWaitFromANewAddress() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      cluster.stop(1, 2, 3);
      cluster.changeAddress(3, 4);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      assertThat(accounts.read(1)).hasSize(10);
    }
  }

  @Test
  void handsOverLeadershipBeforeAShutdown() {
    try (TestCluster cluster = new TestCluster(directory, 3, 3, 3)) {
      int leaderId = cluster.getNode(1).getStatus().metadataLeaderId();
      cluster.getNode(leaderId).handOverLeadership();
      assertThat(cluster.getNode(leaderId).getMetrics()).containsEntry("convoy_led_groups", 0L);
      assertThat(cluster.getNode(leaderId).getStatus().metadataLeaderId()).isNotEqualTo(leaderId);
    }
  }

  private static Optional<SqlState> findFailure(Runnable action) {
    try {
      action.run();
      return Optional.empty();
    } catch (SqlException e) {
      return Optional.of(e.getState());
    }
  }

  private static void waitUntilLossIsReported(Runnable read) {
    waitUntil(
        "a read fails with XX001",
        () -> findFailure(read).equals(Optional.of(SqlState.DATA_CORRUPTED)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log/.*",
        "vote",
        "snapshot/snapshot_.*/__raft_snapshot_meta",
        "snapshot/snapshot_.*/[a-z0-9].*"
      })
  void refetchesFilesCorruptedWhileStopped(String regex) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 2, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      long rowCount = accounts.insertUntilLogsAreTruncated(2, 0);
      cluster.stop(2);
      assertThat(cluster.listFiles(2, "replicas/.*/" + regex))
          .isNotEmpty()
          .allSatisfy(RecoveryTest::corruptFile);
      cluster.start(2);
      cluster.waitUntilUp();
      assertThat(accounts.read(2).size()).isEqualTo(rowCount);
    }
  }

  @Test
  void refetchesSegmentFoundCorruptByScan() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction transaction = accounts.begin(1)) {
        accounts.insert(transaction, 0, 100_000, id -> new SplittableRandom(id).nextLong());
        transaction.commit();
      }
      String segments = "replicas/shard-0/snapshot/snapshot_.*/.*\\.segment";
      waitUntil("a snapshot has the segment", () -> !cluster.listFiles(1, segments).isEmpty());
      assertThat(cluster.listFiles(1, segments)).allSatisfy(RecoveryTest::corruptFile);
      assertFailsWith(SqlState.DATA_CORRUPTED, () -> accounts.read(2));
      waitUntil(
          "the segment is readable",
          () ->
              CompletableFuture.supplyAsync(() -> accounts.read(2).size() == 100_000)
                  .exceptionally(_ -> false)
                  .join());
    }
  }

  @Test
  void replacesCorruptSegmentAtStartAlthoughPeersHaveDroppedOthers() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      List<Accounts> tables =
          IntStream.range(0, 6).mapToObj(i -> Accounts.create(cluster, "accounts" + i)).toList();
      tables.forEach(accounts -> accounts.commitInsert(1, 0, 20_000));
      Accounts kept = tables.getFirst();
      long rowCount = kept.insertUntilLogsAreTruncated(3, 20_000);
      String segments = "replicas/shard-0/snapshot/snapshot_.*/.*\\.segment";
      cluster.stop(3);
      assertThat(cluster.listFiles(3, segments).subList(0, 1))
          .allSatisfy(RecoveryTest::corruptFile);
      try (Transaction transaction = kept.begin(1)) {
        tables.subList(1, 6).forEach(accounts -> transaction.dropTable(accounts.table()));
        transaction.commit();
      }
      long nextId = rowCount;
      for (long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(6);
          System.nanoTime() - endNanos < 0;
          nextId += 10) {
        kept.commitInsert(1, nextId, nextId + 10);
      }
      cluster.start(3);
      cluster.waitUntilUp();
      assertThat(kept.read(3).size()).isEqualTo(nextId);
    }
  }

  @Test
  void resumesSnapshotCopyThatLostItsConnection() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      List<Accounts> tables =
          IntStream.range(0, 100).mapToObj(i -> Accounts.create(cluster, "accounts" + i)).toList();
      tables.forEach(accounts -> accounts.commitInsert(1, 0, 20_000));
      long rowCount = tables.getFirst().insertUntilLogsAreTruncated(1, 20_000);
      tables.getFirst().insertUntilLogsAreTruncated(2, rowCount);
      cluster.stop(3);
      cluster.eraseDisk(3);
      cluster.start(3);
      Path staging = cluster.getDirectory(3).resolve("replicas/shard-0/snapshot/temp");
      waitUntil(
          "the copy has begun",
          () -> Objects.requireNonNullElse(staging.toFile().list(), new String[0]).length > 5);
      cluster.isolate(3);
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      assertThat(staging).isNotEmptyDirectory();
      cluster.reconnectAll();
      cluster.waitUntilUp();
      assertThat(tables.subList(1, 100))
          .allSatisfy(accounts -> assertThat(accounts.read(3).size()).isEqualTo(20_000));
    }
  }

  @Test
  void installsSnapshotOnFollowerThatWasCutOff() {
    try (TestCluster cluster = new TestCluster(directory, 3, 2, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.isolate(3);
      long rowCount = accounts.insertUntilLogsAreTruncated(1, 0);
      cluster.reconnectAll();
      waitUntil(
          "the follower has the rows",
          () ->
              CompletableFuture.supplyAsync(() -> accounts.read(3).size() == rowCount)
                  .exceptionally(_ -> false)
                  .join());
      List<Path> installed =
          cluster.listFiles(3, "replicas/shard-.*/snapshot/snapshot_.*/identity");
      assertThat(installed).isNotEmpty();
      AtomicLong nextId = new AtomicLong(rowCount);
      waitUntil(
          "later snapshots replace the installed ones",
          () -> {
            long id = nextId.getAndAdd(100);
            accounts.commitInsert(1, id, id + 100);
            return installed.stream().noneMatch(Files::exists);
          });
      cluster.stop(1);
      accounts.commitInsert(3, -1, 0);
    }
  }

  @Test
  void refusesDataDirectoryOfAnotherNode() throws IOException {
    try (NodeDirectory files = new NodeDirectory(directory, 1, null, () -> ProcessTable.EMPTY)) {
      files.prepareFiles();
    }
    assertThatThrownBy(() -> new NodeDirectory(directory, 2, null, () -> ProcessTable.EMPTY))
        .hasMessage("it belongs to node 1, not to node 2");
  }

  private static void corruptFile(Path file) throws IOException {
    if (Files.size(file) > 0) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.write(
            ByteBuffer.wrap("damage".getBytes(UTF_8)),
            file.toString().endsWith(".log") ? 0 : channel.size() / 2);
      }
    }
  }
}
