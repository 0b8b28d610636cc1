package dev.convoy.execution.recursion;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.AggregateOperator;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.hash.HashTables;
import dev.convoy.execution.join.BloomFilter;
import dev.convoy.execution.join.HashJoinOperator;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Values;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a recursive UNION has returned. A row that passes the Bloom filter of the spill
 * file belongs to that file, and any other to the hash table. So an iteration reads the file only
 * if one of its rows may be there.
 */
final class DistinctRows implements AutoCloseable {
  private final List<SqlType> types;
  private final int[] columnIndexes;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final VectorHasher hasher = new VectorHasher();
  private final SpillFile file;
  private GroupIdTable table;

  /** Null until the first spill. It changes only when the table is emptied. */
  private @Nullable BloomFilter filter;

  /** The rows of the current iteration that have passed the filter. */
  private @Nullable SpillFile undecidedRows;

  DistinctRows(List<SqlType> types, OperatorContext context) {
    this.types = types;
    this.context = context;
    columnIndexes = IntStream.range(0, types.size()).toArray();
    reservation = context.createReservation();
    file = context.createSpillFile(types);
    table = new GroupIdTable(types);
  }

  /** Returns the rows of one iteration that are new, and adds them. */
  BatchSource selectNewRows(BatchSource input) {
    BatchBuilder output = new BatchBuilder(types);
    BatchSource inMemory =
        new Concatenation(
            () -> {
              Batch batch = input.readBatch();
              if (batch == null) {
                return null;
              }
              output.clear();
              insertRows(filter == null ? batch : removeUndecidedRows(batch, filter), output);
              return BatchSource.of(
                  output.getRowCount() == 0 ? List.of() : List.of(output.toBatch()));
            },
            () -> {});
    BatchSource onDisk =
        Concatenation.defer(
            this::resolveUndecidedRows,
            () -> {
              input.close();
              closeUndecidedRows();
            });
    return Concatenation.of(List.of(inMemory, onDisk));
  }

  /**
   * Moves the rows that pass {@code spilledHashes} to {@link #undecidedRows}; returns the others.
   */
  private Batch removeUndecidedRows(Batch batch, BloomFilter spilledHashes) {
    long[] hashes = hashRows(batch);
    IntPredicate isUndecided = row -> spilledHashes.mayContain(hashes[row]);
    Batch undecided = selectRows(batch, isUndecided);
    if (undecided.getRowCount() == 0) {
      return batch;
    }
    if (undecidedRows == null) {
      undecidedRows = context.createSpillFile(types);
    }
    undecidedRows.writeBatch(undecided);
    return selectRows(batch, isUndecided.negate());
  }

  private Batch selectRows(Batch batch, IntPredicate isSelected) {
    int[] rows = IntStream.range(0, batch.getRowCount()).filter(isSelected).toArray();
    BatchBuilder selected = new BatchBuilder(types);
    selected.appendSelected(batch, rows, 0, rows.length);
    return selected.toBatch();
  }

  private long[] hashRows(Batch batch) {
    long[] hashes = new long[batch.getRowCount()];
    hasher.hashRows(batch, columnIndexes, hashes);
    return hashes;
  }

  private void insertRows(Batch batch, BatchBuilder newRows) {
    if (batch.getRowCount() == 0) {
      return;
    }
    int previousCount = table.getGroupCount();
    table.insertGroups(batch, new int[batch.getRowCount()]);
    newRows.appendSelected(batch, table.getNewRows(), 0, table.getGroupCount() - previousCount);
    if (!isTableLarge()) {
      reservation.resize(estimatePeakBytes());
    } else if (table.getRetainedBytes() > HashTables.MAX_TABLE_BYTES
        || !reservation.tryResize(estimatePeakBytes())) {
      spillTable();
    }
  }

  private boolean isTableLarge() {
    return estimatePeakTableBytes() > BatchSizes.MAX_BYTES;
  }

  /** Includes the larger arrays into which the next insertion may copy the table. */
  private long estimatePeakTableBytes() {
    return 3 * table.getRetainedBytes();
  }

  private long estimatePeakBytes() {
    return estimatePeakTableBytes() + (filter == null ? 0 : filter.getRetainedBytes());
  }

  private void spillTable() {
    if (filter == null) {
      // The memory that was reserved for the table's growth covers it.
      filter = new BloomFilter((int) (table.getRetainedBytes() / 2 / Long.BYTES));
    }
    try (BatchSource batches = new BatchSlicer(table.getGroupKeys())) {
      for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
        context.checkpoint();
        file.writeBatch(batch);
        Arrays.stream(hashRows(batch)).forEach(filter::addHash);
      }
    }
    table = new GroupIdTable(types);
    reservation.resize(estimatePeakBytes());
  }

  private BatchSource resolveUndecidedRows() {
    SpillFile candidates = undecidedRows;
    if (candidates == null) {
      return BatchSource.of(List.of());
    }
    if (isTableLarge()) {
      // Frees memory for the join.
      spillTable();
    }
    return selectOnDisk(candidates.openReader(), file);
  }

  /** The reader of {@code knownRows} ends before the rows that this iteration appends. */
  private BatchSource selectOnDisk(BatchSource input, SpillFile knownRows) {
    IdAllocator ids = new IdAllocator();
    List<JoinKey> keys =
        types.stream()
            .map(
                type ->
                    new JoinKey(
                        ids.createColumn("candidate", type), ids.createColumn("known", type), true))
            .toList();
    List<Column> columns = keys.stream().map(JoinKey::left).toList();
    Aggregate candidates = new Aggregate(new Values(columns, List.of()), columns, List.of(), false);
    Values known = new Values(keys.stream().map(JoinKey::right).toList(), List.of());
    return new MapOperator(
        HashJoinOperator.create(
            new HashJoin(
                JoinKind.ANTI,
                candidates,
                known,
                keys,
                Constant.TRUE,
                null,
                true,
                false,
                List.of(),
                columns),
            AggregateOperator.create(candidates, input, context),
            knownRows.openReader(),
            context),
        batch -> {
          knownRows.writeBatch(batch);
          return batch;
        });
  }

  private void closeUndecidedRows() {
    if (undecidedRows != null) {
      undecidedRows.close();
      undecidedRows = null;
    }
  }

  @Override
  public void close() {
    table = new GroupIdTable(types);
    filter = null;
    reservation.close();
    closeUndecidedRows();
    file.close();
  }
}
