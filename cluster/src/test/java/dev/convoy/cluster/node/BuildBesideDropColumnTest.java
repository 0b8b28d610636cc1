package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.IndexBuildWorker;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The dropped column precedes the date by which the build divides the rows into units. */
@Timeout(120)
final class BuildBesideDropColumnTest {
  private static final int ROW_COUNT = 220_000;
  private static final ColumnDescriptor ID =
      new ColumnDescriptor("id", SqlType.BIGINT, false, null);
  private static final ColumnDescriptor UNUSED =
      new ColumnDescriptor("unused", SqlType.BIGINT, false, null);
  private static final ColumnDescriptor DAY =
      new ColumnDescriptor("day", SqlType.DATE, false, null);
  private static final ColumnDescriptor DUE =
      new ColumnDescriptor("due", SqlType.DATE, false, null);

  /** The column is dropped just before a metadata read of node 2, which copies the units. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void copiesEachRowOnce(int readNumber, @TempDir Path directory) {
    try (TestCluster cluster =
        new TestCluster(directory, 2, 1, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      CallInterceptor calls = new CallInterceptor(cluster, 1, 2);
      TableDescriptor table = commit(cluster, BuildBesideDropColumnTest::createTable);
      TestCluster.waitUntil(
          "the rows are resolved", () -> cluster.getStore(2, 0).getPendingTransactions().isEmpty());
      AtomicBoolean isCopying = new AtomicBoolean();
      AtomicInteger readCount = new AtomicInteger();
      calls.setHandler(
          call -> {
            isCopying.compareAndSet(false, call.request() instanceof IndexBuildWorker.CopyUnit);
            return isCopying.get()
                    && call.senderId() == 2
                    && call.endpointName().equals("metadata.read")
                    && readCount.incrementAndGet() == readNumber
                ? CompletableFuture.runAsync(
                        () -> commit(cluster, transaction -> dropColumn(transaction, table)),
                        Thread::startVirtualThread)
                    .thenCompose(_ -> call.send())
                : call.send();
          });

      IndexDescriptor index = commit(cluster, transaction -> createIndex(transaction, table));
      TestCluster.waitUntil("the index is ready", () -> cluster.getNode(1).awaitIndex(index));

      try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
        assertThat(snapshot.getCatalog().findTable("public", "trips").orElseThrow().columns())
            .hasSize(3);
        assertThat(
                cluster.scanTable(snapshot, index.storage(), List.of(0)).stream()
                    .mapToLong(row -> (Long) row.getFirst())
                    .sorted()
                    .toArray())
            .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
      }
    }
  }

  private static <T> T commit(TestCluster cluster, Function<Transaction, T> action) {
    try (Transaction transaction =
        cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED)) {
      T result = action.apply(transaction);
      transaction.commit();
      return result;
    }
  }

  private static TableDescriptor createTable(Transaction transaction) {
    TableDescriptor table =
        transaction.createTable(
            new TableDescriptor(
                0,
                "public",
                "trips",
                List.of(ID, UNUSED, DAY, DUE),
                TableDistribution.SHARDED,
                0,
                List.of(),
                List.of(2)));
    BatchBuilder rows = new BatchBuilder(table.getColumnTypes());
    LongStream.range(0, ROW_COUNT)
        .forEach(id -> rows.appendValues(List.of(id, 0L, id / 2000, id % 110)));
    transaction.insertRows(table, rows.toBatch());
    return table;
  }

  private static IndexDescriptor createIndex(Transaction transaction, TableDescriptor table) {
    TableDescriptor storage =
        new TableDescriptor(
            0,
            IndexDescriptor.STORAGE_SCHEMA,
            "by_id",
            List.of(ID, DAY),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of(1));
    return transaction.createIndex(
        table,
        new IndexDescriptor(table.tableId(), storage, List.of(0, 2), 2, null, List.of(), false));
  }

  private static TableDescriptor dropColumn(Transaction transaction, TableDescriptor table) {
    TableDescriptor altered =
        new TableDescriptor(
            table.tableId(),
            table.schema(),
            table.name(),
            List.of(ID, DAY, DUE),
            table.distribution(),
            0,
            List.of(),
            List.of(1),
            table.getHistory().dropColumn(1));
    transaction.alterTable(altered);
    return altered;
  }
}
