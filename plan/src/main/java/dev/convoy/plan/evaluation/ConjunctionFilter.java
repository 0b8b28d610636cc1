package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects rows conjunct by conjunct, without branches on the data. Comparisons of a column with
 * constants run first, merged into one range per column.
 */
final class ConjunctionFilter implements CompiledFilter {
  /**
   * Keeps those of the first {@code count} rows that satisfy a conjunct, and returns their count.
   */
  private interface Step {
    int refineRows(Batch batch, int[] rows, int count);
  }

  private final List<Step> steps = new ArrayList<>();

  ConjunctionFilter(Expression predicate, ExpressionCompiler compiler) {
    Map<Column, LongRange> ranges = new LinkedHashMap<>();
    for (Expression conjunct : Expressions.getConjuncts(predicate)) {
      LongRange range = LongRange.fromPredicate(conjunct);
      if (range != null) {
        ranges.merge(range.column(), range, LongRange::intersect);
      } else {
        SubsetEvaluator evaluator = compiler.compileSubset(conjunct);
        steps.add(
            (batch, rows, count) -> keepTrue(evaluator.evaluate(batch, rows, count), rows, count));
      }
    }
    steps.addAll(
        0,
        ranges.values().stream()
            .map(range -> createRangeStep(range, compiler.getColumnIndex(range.column())))
            .toList());
  }

  @Override
  public int selectRows(Batch batch, int[] rows) {
    int count = batch.getRowCount();
    SubsetEvaluator.selectAll(rows, count);
    for (int i = 0; i < steps.size() && count > 0; i++) {
      count = steps.get(i).refineRows(batch, rows, count);
    }
    return count;
  }

  private static Step createRangeStep(LongRange range, int columnIndex) {
    if (range.minimum() > range.maximum()) {
      return (batch, rows, count) -> 0;
    }
    FlatOperand operand = new FlatOperand();
    boolean isUnbounded = range.minimum() == Long.MIN_VALUE && range.maximum() == Long.MAX_VALUE;
    return (batch, rows, count) -> {
      LongVector vector = (LongVector) operand.flatten(batch.getVector(columnIndex));
      int selectedCount =
          isUnbounded
              ? count
              : keepInRange(
                  vector.getValues(),
                  range.minimum(),
                  range.maximum() - range.minimum(),
                  rows,
                  count);
      boolean[] nulls = vector.getNulls();
      return nulls == null ? selectedCount : keepNonNull(nulls, rows, selectedCount);
    };
  }

  private static int keepInRange(long[] values, long minimum, long width, int[] rows, int count) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long offset = values[row] - minimum;
      rows[selectedCount] = row;
      // The top bit is the borrow of the unsigned subtraction width - offset.
      selectedCount +=
          1 - (int) (((~width & offset) | ((~width | offset) & (width - offset))) >>> 63);
    }
    return selectedCount;
  }

  private static int keepNonNull(boolean[] nulls, int[] rows, int count) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[selectedCount] = row;
      selectedCount += nulls[row] ? 0 : 1;
    }
    return selectedCount;
  }

  /** {@code flags} has one value for each of the first {@code count} rows. */
  private static int keepTrue(Vector flags, int[] rows, int count) {
    int selectedCount = 0;
    switch (flags) {
      case ConstantVector constant ->
          selectedCount = Boolean.TRUE.equals(constant.getValue(0)) ? count : 0;
      case DictionaryVector encoded -> {
        LongVector entries = (LongVector) encoded.getDictionary();
        long[] values = entries.getValues();
        int[] indexes = encoded.getIndexes();
        for (int i = 0; i < count; i++) {
          rows[selectedCount] = rows[i];
          selectedCount += entries.isNull(indexes[i]) ? 0 : (int) values[indexes[i]];
        }
      }
      case FlatVector flat -> {
        long[] values = ((LongVector) flat).getValues();
        for (int i = 0; i < count; i++) {
          rows[selectedCount] = rows[i];
          selectedCount += flat.isNull(i) ? 0 : (int) values[i];
        }
      }
    }
    return selectedCount;
  }
}
