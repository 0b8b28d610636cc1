package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.BatchBuilder;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader refuses each kind of write before its state outgrows the heap. */
final class WriteMemoryLimitTest {
  private static final int HEAP_BYTES = 16 << 20;
  private static final int COLUMN_COUNT = 200;
  private static final TransactionId TRANSACTION = new TransactionId(1, 0);

  private final ReplicaWriteMemory memory = new ReplicaWriteMemory(new MemoryPool(HEAP_BYTES));
  private ReplicaStore store;
  private long version;

  @BeforeEach
  void createStore(@TempDir Path directory) {
    store =
        new ReplicaStore(directory, Runnable::run, _ -> {}, () -> true, new DiskSpace(directory));
    memory.updateUsage(List.of(store));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  private static TableDescriptor describeTable(long tableId, @Nullable ColumnHistory history) {
    return new TableDescriptor(
        tableId,
        "public",
        "t",
        Collections.nCopies(COLUMN_COUNT, new ColumnDescriptor("c", SqlType.BIGINT, true, null)),
        TableDistribution.SHARDED,
        0,
        List.of(),
        List.of(),
        history);
  }

  private void logCommand(ShardCommand command) {
    memory.checkEntry(
        store, RecordCodec.encode(new ShardEntry(Resolution.NONE, List.of(), List.of(command))));
    var _ = store.apply(command);
  }

  private void insertRow(TransactionId transaction, TableDescriptor table, int writeNumber) {
    BatchBuilder rows = new BatchBuilder(table.getColumnTypes());
    rows.appendValues(Collections.nCopies(COLUMN_COUNT, 1L));
    byte[] payload = PayloadEncoder.encodeRows(table, rows.toBatch(), writeNumber);
    logCommand(
        new ShardCommand.Prepare(transaction, 1, writeNumber, table, new long[0], 0, payload));
  }

  private void commitRow(long tableId) {
    TransactionId transaction = new TransactionId(1, ++version);
    insertRow(transaction, describeTable(tableId, null), (int) version);
    var _ =
        store.apply(
            new ShardCommand.Resolve(List.of(new Outcome(transaction, version)), version, 0));
  }

  private static void assertRefusedWithin(int maxCount, IntConsumer write) {
    assertThatThrownBy(() -> IntStream.range(0, maxCount).forEach(write))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.OUT_OF_MEMORY));
  }

  @Test
  void refusesRecentRowsBetweenTwoMeasurements() {
    assertRefusedWithin(
        HEAP_BYTES / 2 / (Long.BYTES * COLUMN_COUNT),
        number -> insertRow(TRANSACTION, describeTable(1, null), number));
  }

  @Test
  void refusesSmallWritesWithUncommittedColumn() {
    ColumnHistory history = describeTable(1, null).getHistory();
    TableDescriptor widened =
        describeTable(1, new ColumnHistory(history.types(), List.of(0L), history.storedOrdinals()));
    assertRefusedWithin(
        1500,
        number -> {
          memory.updateUsage(List.of(store));
          insertRow(TRANSACTION, widened, number);
        });
    var _ = store.apply(new ShardCommand.Rollback(TRANSACTION, 1, 1));
    assertThat(store.estimateWriteOverheadBytes()).isLessThan(HEAP_BYTES / 100);
  }

  @Test
  void refusesOnlyNewTablesBeyondTheirLimit() {
    assertRefusedWithin(
        500,
        tableId -> {
          memory.updateUsage(List.of(store));
          commitRow(tableId);
          store.planCompactions().forEach(store::apply);
        });
    commitRow(0);
  }

  @Test
  void refusesChunksOfOneLargeWrite() {
    byte[] bytes = new byte[ShardCommand.MAX_CHUNK_BYTES];
    assertRefusedWithin(
        HEAP_BYTES / 3 / bytes.length,
        index -> logCommand(new ShardCommand.PayloadChunk(TRANSACTION, 1, index, bytes, 1)));
  }

  @Test
  void refusesChunksOfManyWrites() {
    byte[] bytes = new byte[ShardCommand.MAX_CHUNK_BYTES];
    assertRefusedWithin(
        HEAP_BYTES / 4 * 3 / bytes.length,
        number -> logCommand(new ShardCommand.PayloadChunk(TRANSACTION, number, 0, bytes, 1)));
  }
}
