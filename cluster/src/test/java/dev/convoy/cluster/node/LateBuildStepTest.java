package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.IndexBuildWorker;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 has the metadata group, and node 2 the only shard. */
@Timeout(120)
final class LateBuildStepTest {
  private static final int ROW_COUNT = 50;

  /** The first attempt of the last step stalls in a metadata read, and is given up. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsTheRowsOfTheReadyIndex(int stalledReadNumber, @TempDir Path directory) {
    try (TestCluster cluster =
        new TestCluster(directory, 2, 1, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      CallInterceptor calls = new CallInterceptor(cluster, 1, 2);
      Accounts accounts = Accounts.create(cluster, "accounts");
      AtomicReference<CompletableFuture<?>> lateStep = new AtomicReference<>();
      AtomicInteger readCount = new AtomicInteger();
      CompletableFuture<Void> stallEnd = new CompletableFuture<>();
      calls.setHandler(
          call -> {
            if (call.request() instanceof IndexBuildWorker.RemoveDeletedRows) {
              CompletableFuture<Object> step = new CompletableFuture<>();
              lateStep.set(step);
              var _ = call.send().handle((_, _) -> step.complete(true));
              // No row was deleted, so the repetition on another node would have no effect.
              return Futures.delay(200).thenApply(_ -> null);
            }
            return lateStep.get() != null
                    && call.senderId() == 2
                    && call.endpointName().equals("metadata.read")
                    && readCount.incrementAndGet() == stalledReadNumber
                ? stallEnd.thenCompose(_ -> call.send())
                : call.send();
          });
      IndexDescriptor index = IndexBuildTest.createIndex(accounts, ROW_COUNT, null);
      TestCluster.waitUntil("the index is ready", () -> cluster.getNode(1).awaitIndex(index));

      replaceRowsByEqualOnes(accounts);
      stallEnd.complete(null);
      lateStep.get().join();

      try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
        assertThat(cluster.scanTable(snapshot, index.storage(), List.of(1))).hasSize(ROW_COUNT);
      }
    }
  }

  /** The index keeps its rows, with the ids of the deleted table rows. */
  private static void replaceRowsByEqualOnes(Accounts accounts) {
    try (Transaction transaction = accounts.begin(1);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      BatchBuilder addresses = new BatchBuilder(Collections.nCopies(4, SqlType.BIGINT));
      accounts
          .cluster()
          .scanTable(snapshot, accounts.table(), List.of(TableDescriptor.ROW_ID_ORDINAL, 0, 1, 0))
          .forEach(addresses::appendValues);
      transaction.updateRows(
          accounts.table(),
          addresses.toBatch(),
          addresses.toBatch().selectColumns(new int[] {1, 2}));
      transaction.commit();
    }
  }
}
