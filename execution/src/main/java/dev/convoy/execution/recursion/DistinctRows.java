package dev.convoy.execution.recursion;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.AggregateOperator;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.hash.HashTables;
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
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a recursive UNION has returned: in a hash table, or else in a spill file. */
final class DistinctRows implements AutoCloseable {
  /**
   * Each iteration reads the whole file. A recursion that is already deeper would take quadratic
   * time, so its table stays in memory, or fails with 53200.
   */
  private static final int MAX_SPILLING_ITERATION_COUNT = 256;

  private final List<SqlType> types;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private @Nullable GroupIdTable table;
  private @Nullable SpillFile file;
  private int iterationCount;

  DistinctRows(List<SqlType> types, OperatorContext context) {
    this.types = types;
    this.context = context;
    reservation = context.createReservation();
    table = new GroupIdTable(types);
  }

  /** Returns the rows of one iteration that are new, and adds them. */
  BatchSource selectNewRows(BatchSource input) {
    iterationCount++;
    BatchBuilder output = new BatchBuilder(types);
    BatchSource inMemory =
        new Concatenation(
            () -> {
              Batch batch = table == null ? null : input.readBatch();
              if (batch == null) {
                return null;
              }
              output.clear();
              insertRows(batch, output);
              return BatchSource.of(
                  output.getRowCount() == 0 ? List.of() : List.of(output.toBatch()));
            },
            () -> {});
    BatchSource onDisk =
        Concatenation.defer(
            () -> file == null ? BatchSource.of(List.of()) : selectOnDisk(input, file),
            input::close);
    return Concatenation.of(List.of(inMemory, onDisk));
  }

  private void insertRows(Batch batch, BatchBuilder newRows) {
    GroupIdTable rows = requireNonNull(table);
    int previousCount = rows.getGroupCount();
    rows.insertGroups(batch, new int[batch.getRowCount()]);
    newRows.appendSelected(batch, rows.getNewRows(), 0, rows.getGroupCount() - previousCount);
    long byteCount = rows.getRetainedBytes();
    // Includes the larger arrays into which the next insertion may copy the table.
    long peakBytes = 3 * byteCount;
    boolean isTooLarge = byteCount > HashTables.MAX_TABLE_BYTES;
    if (iterationCount <= MAX_SPILLING_ITERATION_COUNT
        && peakBytes > BatchSizes.MAX_BYTES
        && (isTooLarge || !reservation.tryResize(peakBytes))) {
      spillTable(rows);
    } else if (isTooLarge) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "the distinct rows of a recursive UNION need "
              + byteCount
              + " bytes; the limit is "
              + HashTables.MAX_TABLE_BYTES);
    } else {
      reservation.resize(peakBytes);
    }
  }

  private void spillTable(GroupIdTable rows) {
    file = context.createSpillFile(types);
    try (BatchSource batches = new BatchSlicer(rows.getGroupKeys())) {
      for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
        context.checkpoint();
        file.writeBatch(batch);
      }
    }
    table = null;
    reservation.resize(0);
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

  @Override
  public void close() {
    table = null;
    reservation.close();
    if (file != null) {
      file.close();
    }
  }
}
