package dev.convoy.execution.operator;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Expand;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlType;
import dev.convoy.types.WorkingMemory;
import dev.convoy.types.function.SetFunctions;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates set-returning functions for each input row. */
public final class ExpandOperator extends UnaryOperatorBase {
  private static final int MIN_SHARED_ROW_BYTES = 8 << 10;

  private final List<Function<List<@Nullable Object>, Iterator<?>>> generators;
  private final List<List<CompiledExpression>> arguments;
  private final BatchBuilder output;
  private final BatchBuilder sharedRow;
  private final BatchBuilder addedValues;
  private final List<Iterator<?>> iterators = new ArrayList<>();
  private WorkingMemory memory = new WorkingMemory();
  private List<Batch> argumentValues = List.of();
  private Batch batch = new Batch(0);
  private int row;
  private long rowBytes;
  private long ordinal;

  public ExpandOperator(Expand node, BatchSource input, EvaluationContext context) {
    super(input);
    generators =
        node.calls().stream()
            .map(
                call ->
                    SetFunctions.createGenerator(
                        call.name(),
                        call.arguments().stream().map(Expression::type).toList(),
                        context))
            .toList();
    List<Column> layout = node.input().getOutputColumns();
    arguments =
        node.calls().stream()
            .map(
                call ->
                    call.arguments().stream()
                        .map(argument -> ExpressionCompiler.compile(argument, layout, context))
                        .toList())
            .toList();
    List<SqlType> types = ColumnLayout.getTypes(node.getOutputColumns());
    output = new BatchBuilder(types);
    sharedRow = new BatchBuilder(types.subList(0, layout.size()));
    addedValues = new BatchBuilder(types.subList(layout.size(), types.size()));
  }

  @Override
  public @Nullable Batch readBatch() {
    output.clear();
    Cancellation.checkCancellation();
    long byteCount = 0;
    while (output.getRowCount() < Batch.MAX_ROW_COUNT && byteCount < BatchSizes.TARGET_BYTES) {
      if (hasNextValues()) {
        if (rowBytes >= MIN_SHARED_ROW_BYTES) {
          return output.getRowCount() > 0 ? output.toBatch() : expandWideRow();
        }
        byteCount += appendRow(output, batch.getRow(row));
      } else if (row + 1 < batch.getRowCount()) {
        startRow(row + 1);
      } else if (output.getRowCount() > 0) {
        break;
      } else if (!readInput()) {
        return null;
      }
    }
    return output.toBatch();
  }

  @Override
  public void close() {
    memory.close();
    super.close();
  }

  /** Repeats the input row without copying it. A consumer may copy it, so its size still counts. */
  private Batch expandWideRow() {
    if (sharedRow.getRowCount() == 0) {
      sharedRow.appendRow(batch, row);
    }
    addedValues.clear();
    for (long byteCount = 0; byteCount < BatchSizes.TARGET_BYTES && hasNextValues(); ) {
      byteCount += rowBytes + appendRow(addedValues, new ArrayList<>());
    }
    Vector[] vectors = new Vector[batch.getColumnCount()];
    Arrays.setAll(
        vectors,
        index -> new ConstantVector(sharedRow.getVector(index), addedValues.getRowCount()));
    return new Batch(addedValues.getRowCount(), vectors).appendColumns(addedValues.toBatch());
  }

  private boolean hasNextValues() {
    return iterators.stream().anyMatch(Iterator::hasNext);
  }

  private boolean readInput() {
    Batch next = input.readBatch();
    if (next == null) {
      return false;
    }
    batch = next;
    argumentValues =
        arguments.stream()
            .map(
                call ->
                    new Batch(
                        next.getRowCount(),
                        call.stream()
                            .map(argument -> argument.evaluate(next))
                            .toArray(Vector[]::new)))
            .toList();
    // The copy in sharedRow, and the boxed arguments that the iterators hold.
    memory.close();
    memory = new WorkingMemory();
    memory.addBytes(
        BatchSizes.measureBoxingBytes(next)
            + argumentValues.stream().mapToLong(BatchSizes::measureBoxingBytes).sum());
    startRow(0);
    return true;
  }

  private void startRow(int nextRow) {
    Cancellation.checkCancellation();
    row = nextRow;
    rowBytes = BatchSizes.measureRows(batch, row, row + 1);
    if (sharedRow.getRowCount() > 0) {
      sharedRow.clear();
    }
    ordinal = 0;
    iterators.clear();
    for (int i = 0; i < arguments.size(); i++) {
      iterators.add(generators.get(i).apply(argumentValues.get(i).getRow(row)));
    }
  }

  /** Appends {@code values} with the next values of the sets, and returns the size of that row. */
  private long appendRow(BatchBuilder target, List<@Nullable Object> values) {
    iterators.forEach(iterator -> values.add(iterator.hasNext() ? iterator.next() : null));
    values.add(++ordinal);
    target.appendValues(values);
    return BatchSizes.measureRows(target.toBatch(), target.getRowCount() - 1, target.getRowCount());
  }
}
