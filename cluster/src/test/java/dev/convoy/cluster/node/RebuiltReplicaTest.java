package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RebuiltReplicaTest {
  private static final int ROW_COUNT = 20_000;
  private static final int ROW_ID = TableDescriptor.ROW_ID_ORDINAL;

  private final AtomicLong updatedRowCount = new AtomicLong();
  private volatile boolean isWriting = true;

  @TempDir Path directory;

  @Test
  void equalsItsPeersAfterRebuildDuringUpdatesAndCompactions() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      IndexDescriptor index = IndexBuildTest.createIndex(accounts, ROW_COUNT, null);
      IndexBuildTest.waitUntilReady(cluster);
      long initialSum = sumBalances(accounts);

      CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> runWriter(accounts, index));
      try {
        waitForMerge(cluster, 1, writer);
        cluster.stop(3);
        cluster.eraseDisk(3);
        waitForMerge(cluster, 1, writer);
        cluster.start(3);
        cluster.waitUntilUp();
        waitForMerge(cluster, 3, writer);
      } finally {
        isWriting = false;
        writer.join();
      }

      // Each of these reads compares all replicas.
      assertThat(sumBalances(accounts)).isEqualTo(initialSum + updatedRowCount.get());
      try (Snapshot snapshot = cluster.getNode(3).acquireSnapshot()) {
        List<List<Object>> entries = cluster.scanTable(snapshot, index.storage(), List.of(1, 0));
        assertThat(entries).hasSize(ROW_COUNT);
        assertThat(Set.copyOf(entries))
            .isEqualTo(Set.copyOf(cluster.scanTable(snapshot, accounts.table(), List.of(0, 1))));
        assertThat(cluster.scanTable(snapshot, accounts.table(), List.of(ROW_ID, 0)))
            .hasSize(ROW_COUNT);
      }
      waitUntil(
          "all replicas have equal segment files",
          () ->
              Stream.of(1, 2, 3).map(id -> listSegmentFiles(cluster, id)).distinct().count() == 1);
    }
  }

  private Set<Checkpoint.File> listSegmentFiles(TestCluster cluster, int nodeId) {
    try (Checkpoint checkpoint = cluster.getStore(nodeId, 0).createCheckpoint()) {
      return checkpoint.writeTo(Files.createTempDirectory(directory, "checkpoint")).stream()
          .filter(file -> file.name().endsWith(".segment"))
          .collect(Collectors.toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long sumBalances(Accounts accounts) {
    return accounts.read(1).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Waits until {@code nodeId} has deleted the inputs of a merge, or {@code writer} has failed. */
  private static void waitForMerge(
      TestCluster cluster, int nodeId, CompletableFuture<Void> writer) {
    long deletedBytes = cluster.getStore(nodeId, 0).getDeletedBytes();
    waitUntil(
        "node " + nodeId + " has merged segments",
        () -> writer.isDone() || cluster.getStore(nodeId, 0).getDeletedBytes() > deletedBytes);
  }

  /** Increments random balances, in statements of recent rows and of whole segments. */
  private void runWriter(Accounts accounts, IndexDescriptor index) {
    Random random = new Random(1);
    List<Integer> ordinals = new ArrayList<>(List.of(ROW_ID, 0));
    ordinals.addAll(index.getRoutingOrdinals());
    int keyCount = ordinals.size();
    ordinals.add(1);
    while (isWriting) {
      try (Transaction transaction = accounts.begin(1)) {
        BatchBuilder keys = new BatchBuilder(Collections.nCopies(keyCount, SqlType.BIGINT));
        BatchBuilder rows = new BatchBuilder(accounts.table().getColumnTypes());
        int period = random.nextBoolean() ? 20 : 200;
        try (Snapshot snapshot = transaction.acquireSnapshot()) {
          for (List<Object> row :
              accounts.cluster().scanReplica(snapshot, accounts.table(), ordinals, 0, 1)) {
            if (random.nextInt(period) == 0) {
              keys.appendValues(row.subList(0, keyCount));
              rows.appendValues(List.of(row.get(1), (Long) row.getLast() + 1));
            }
          }
          transaction.deleteRows(accounts.table(), keys.toBatch());
          transaction.insertRows(accounts.table(), rows.toBatch());
        }
        transaction.commit();
        updatedRowCount.addAndGet(rows.getRowCount());
      } catch (SqlException e) {
        assertThat(e.getState()).as(e.getMessage()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
      }
    }
  }
}
