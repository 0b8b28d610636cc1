package dev.convoy.execution.sort;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.UnaryOperatorBase;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Limit;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** OFFSET and LIMIT, with or without an order. */
public final class LimitOperator extends UnaryOperatorBase {
  // Above this many rows, keeping the best ones in memory gains little over a sort.
  private static final long MAX_TOP_ROW_COUNT = 200_000;

  private final BatchBuilder output;
  private final @Nullable RowOrder tieOrder;
  private long skipCount;
  private long remainingCount;
  private FlatVector @Nullable [] lastKeys;

  private LimitOperator(
      BatchSource input,
      List<SqlType> types,
      long offset,
      long count,
      @Nullable RowOrder tieOrder) {
    super(input);
    this.output = new BatchBuilder(types);
    this.skipCount = offset;
    this.remainingCount = count;
    this.tieOrder = tieOrder;
  }

  /** {@code isSorted} says that {@code input} already has the order of {@code node}. */
  public static BatchSource create(
      Limit node, BatchSource input, boolean isSorted, OperatorContext context) {
    return Concatenation.defer(
        () -> {
          long offset =
              evaluateBound(
                  node.offset(), 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_OFFSET, context);
          long count =
              evaluateBound(
                  node.count(),
                  Long.MAX_VALUE,
                  "LIMIT",
                  SqlState.INVALID_ROW_COUNT_IN_LIMIT,
                  context);
          List<Column> layout = node.getOutputColumns();
          BatchSource ordered = input;
          if (!isSorted && !node.order().isEmpty() && count > 0) {
            boolean isSmall = !node.withTies() && count <= MAX_TOP_ROW_COUNT - offset;
            ordered =
                SortOperator.create(
                    isSmall
                        ? TopRowsOperator.create(
                            input, layout, List.of(), node.order(), offset + count, context)
                        : input,
                    layout,
                    node.order(),
                    context);
          }
          return new LimitOperator(
              ordered,
              ColumnLayout.getTypes(layout),
              offset,
              count,
              node.withTies() ? new RowOrder(layout, node.order()) : null);
        },
        input::close);
  }

  private static long evaluateBound(
      Expression bound,
      long defaultValue,
      String clause,
      SqlState negativeState,
      OperatorContext context) {
    Object value = ConstantEvaluator.evaluate(bound, context.getEvaluationContext());
    if (value != null && (Long) value < 0) {
      throw new SqlException(negativeState, clause + " must not be negative");
    }
    return value == null ? defaultValue : (Long) value;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (remainingCount > 0 || lastKeys != null) {
      Batch batch = input.readBatch();
      if (batch == null) {
        return null;
      }
      int start = (int) Math.min(skipCount, batch.getRowCount());
      skipCount -= start;
      int end = start + (int) Math.min(remainingCount, batch.getRowCount() - start);
      remainingCount -= end - start;
      if (remainingCount == 0 && tieOrder != null) {
        end = includeTies(tieOrder, batch, end);
      }
      if (end - start == batch.getRowCount()) {
        return batch;
      }
      if (end > start) {
        output.clear();
        output.appendRange(batch, start, end - start);
        return output.toBatch();
      }
    }
    return null;
  }

  private int includeTies(RowOrder order, Batch batch, int limitEnd) {
    FlatVector[] last = lastKeys;
    if (last == null) {
      BatchBuilder lastRow = new BatchBuilder(batch.getTypes());
      lastRow.appendRow(batch, limitEnd - 1);
      last = order.getKeyVectors(lastRow.toBatch());
    }
    FlatVector[] keys = order.getKeyVectors(batch);
    int end = limitEnd;
    while (end < batch.getRowCount() && order.compareRows(keys, end, last, 0) == 0) {
      end++;
    }
    lastKeys = end == batch.getRowCount() ? last : null;
    return end;
  }
}
