package dev.convoy.execution.operator;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.hash.HashTables;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a recursive union one iteration at a time, each when the consumer has read the previous
 * one, so that a LIMIT ends an infinite recursion. Work tables spill; the set of distinct rows does
 * not.
 */
public final class RecursiveUnionOperator {
  private final RecursiveUnion node;
  private final BatchSource initial;
  private final Function<Spool, BatchSource> createStep;
  private final OperatorContext context;
  private final List<SqlType> types;
  private final MemoryReservation reservation;
  private @Nullable GroupIdTable distinctRows;
  private @Nullable Spool workTable;

  private RecursiveUnionOperator(
      RecursiveUnion node,
      BatchSource initial,
      Function<Spool, BatchSource> createStep,
      OperatorContext context) {
    this.node = node;
    this.initial = initial;
    this.createStep = createStep;
    this.context = context;
    types = ColumnLayout.getTypes(node.columns());
    reservation = context.createReservation();
    distinctRows = node.isDistinct() ? new GroupIdTable(types) : null;
  }

  /** {@code createStep} returns the rows of the step of {@code node} for a work table. */
  public static BatchSource create(
      RecursiveUnion node,
      BatchSource initial,
      Function<Spool, BatchSource> createStep,
      OperatorContext context) {
    RecursiveUnionOperator operator =
        new RecursiveUnionOperator(node, initial, createStep, context);
    return new Concatenation(operator::runIteration, operator::releaseResources);
  }

  private @Nullable BatchSource runIteration() {
    try (Spool previous = workTable;
        BatchSource rows =
            previous == null ? selectRows(initial, 0) : selectRows(createStep.apply(previous), 1)) {
      Spool next = new Spool(rows, types, context);
      workTable = next;
      return next.getRowCount() == 0 ? null : next.openReader();
    }
  }

  private BatchSource selectRows(BatchSource input, int inputIndex) {
    BatchSource rows =
        MapOperator.selectColumns(
            input,
            node.getInputs().get(inputIndex).getOutputColumns(),
            node.inputColumns().get(inputIndex));
    return distinctRows == null ? rows : new NewRowFilter(rows, distinctRows);
  }

  private void releaseResources() {
    initial.close();
    if (workTable != null) {
      workTable.close();
    }
    workTable = null;
    distinctRows = null;
    reservation.close();
  }

  /** Returns the rows that are not yet in a table, and adds them to it. */
  private final class NewRowFilter extends UnaryOperatorBase {
    private final GroupIdTable table;
    private final BatchBuilder output = new BatchBuilder(types);

    NewRowFilter(BatchSource input, GroupIdTable table) {
      super(input);
      this.table = table;
    }

    @Override
    public @Nullable Batch readBatch() {
      output.clear();
      for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
        int previousCount = table.getGroupCount();
        table.insertGroups(batch, new int[batch.getRowCount()]);
        long byteCount = table.getRetainedBytes();
        if (byteCount > HashTables.MAX_TABLE_BYTES) {
          throw new SqlException(
              SqlState.OUT_OF_MEMORY,
              "the distinct rows of a recursive UNION need "
                  + byteCount
                  + " bytes; the limit is "
                  + HashTables.MAX_TABLE_BYTES);
        }
        // Includes the larger arrays into which the next insertion may copy the table.
        reservation.resize(3 * byteCount);
        if (table.getGroupCount() > previousCount) {
          output.appendSelected(
              batch, table.getNewRows(), 0, table.getGroupCount() - previousCount);
          return output.toBatch();
        }
      }
      return null;
    }
  }
}
