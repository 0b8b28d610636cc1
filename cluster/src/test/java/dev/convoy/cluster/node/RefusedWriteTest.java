package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RefusedWriteTest {
  private static final int COLUMN_COUNT = 1500;
  private static final int WRITER_COUNT = 4;
  private static final int COMMIT_COUNT = 100;

  /**
   * Prepares one row for a table that no shard has yet. The columns are distinct, as in SQL: an
   * entry encodes a repeated instance once, and its size decides when the leader measures the heap.
   */
  private static void insertIntoNewTable(Transaction transaction, long tableId) {
    TableDescriptor table =
        new TableDescriptor(
            tableId,
            "public",
            "wide",
            IntStream.range(0, COLUMN_COUNT)
                .mapToObj(i -> new ColumnDescriptor("c" + i, SqlType.BIGINT, true, null))
                .toList(),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of());
    BatchBuilder rows = new BatchBuilder(table.getColumnTypes());
    rows.appendValues(Collections.nCopies(COLUMN_COUNT, 1L));
    transaction.insertRows(table, rows.toBatch());
    transaction.flush();
  }

  /** The small commands of all transactions of a node share log entries. */
  @Test
  void failsNoOtherTransactionOfItsEntry(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, -1, 0);
      List<Transaction> holders = IntStream.range(0, 400).mapToObj(_ -> accounts.begin(1)).toList();
      assertFailsWith(
          SqlState.OUT_OF_MEMORY,
          () ->
              IntStream.range(0, holders.size())
                  .forEach(i -> insertIntoNewTable(holders.get(i), 1000 + i)));
      CompletableFuture<Void> writers =
          CompletableFuture.allOf(
              LongStream.range(0, WRITER_COUNT)
                  .mapToObj(
                      writer ->
                          CompletableFuture.runAsync(
                              () ->
                                  LongStream.range(
                                          writer * COMMIT_COUNT, (writer + 1) * COMMIT_COUNT)
                                      .forEach(id -> accounts.commitInsert(1, id, id + 1)),
                              Thread::startVirtualThread))
                  .toArray(CompletableFuture<?>[]::new));
      while (!writers.isDone()) {
        try (Transaction refused = accounts.begin(1)) {
          assertFailsWith(SqlState.OUT_OF_MEMORY, () -> insertIntoNewTable(refused, 999));
        }
      }
      writers.join();
      assertThat(accounts.read(1)).hasSize(1 + WRITER_COUNT * COMMIT_COUNT);
    }
  }
}
