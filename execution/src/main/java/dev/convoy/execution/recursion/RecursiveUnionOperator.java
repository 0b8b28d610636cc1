package dev.convoy.execution.recursion;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.operator.Spool;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.types.SqlType;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a recursive union one iteration at a time, each when the consumer has read the previous
 * one, so that a LIMIT ends an infinite recursion.
 */
public final class RecursiveUnionOperator {
  private final RecursiveUnion node;
  private final BatchSource initial;
  private final Function<Spool, BatchSource> createStep;
  private final OperatorContext context;
  private final List<SqlType> types;
  private final @Nullable DistinctRows distinctRows;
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
    distinctRows = node.isDistinct() ? new DistinctRows(types, context) : null;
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
    // The functions of an iteration would otherwise keep their reservations until the query ends.
    Spool next = ValueMemory.callWithLimit(Long.MAX_VALUE, this::replaceWorkTable);
    return next.getRowCount() == 0 ? null : next.openReader();
  }

  private Spool replaceWorkTable() {
    try (Spool previous = workTable;
        BatchSource rows =
            previous == null ? selectRows(initial, 0) : selectRows(createStep.apply(previous), 1)) {
      Spool next = new Spool(rows, types, context);
      workTable = next;
      return next;
    }
  }

  private BatchSource selectRows(BatchSource input, int inputIndex) {
    BatchSource rows =
        MapOperator.selectColumns(
            input,
            node.getInputs().get(inputIndex).getOutputColumns(),
            node.inputColumns().get(inputIndex));
    return distinctRows == null ? rows : distinctRows.selectNewRows(rows);
  }

  private void releaseResources() {
    initial.close();
    if (workTable != null) {
      workTable.close();
    }
    workTable = null;
    if (distinctRows != null) {
      distinctRows.close();
    }
  }
}
