package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.function.BatchTooLargeException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression of one text column once per dictionary entry instead of once per row. */
final class DictionaryEvaluator implements CompiledExpression {
  private final int columnIndex;
  private final CompiledExpression expression;
  private @Nullable FlatVector dictionary;
  private @Nullable FlatVector results;
  private long seenRowCount;

  /** {@code expression} reads batches that have only the column at {@code columnIndex}. */
  DictionaryEvaluator(int columnIndex, CompiledExpression expression) {
    this.columnIndex = columnIndex;
    this.expression = expression;
  }

  /**
   * Returns the only column of {@code expression} if it may be evaluated on unused entries, else
   * null.
   */
  static @Nullable Column findColumn(Expression expression) {
    if (expression.getOperands().isEmpty()) {
      return null;
    }
    Set<Column> columns = Expressions.getColumns(expression);
    Column column = columns.size() == 1 ? columns.iterator().next() : null;
    return column != null
            && column.type().getPhysicalType() == PhysicalType.TEXT
            && !ExpressionFailures.needsGuard(expression)
            && !Expressions.isVolatile(expression)
        ? column
        : null;
  }

  @Override
  @SuppressWarnings(
      "ReferenceEquality") // A dictionary is immutable, so its identity keys the results.
  public Vector evaluate(Batch batch) {
    Vector source = batch.getVector(columnIndex);
    if (source instanceof DictionaryVector encoded) {
      FlatVector entries = encoded.getDictionary();
      if (entries != dictionary) {
        dictionary = entries;
        results = null;
        seenRowCount = 0;
      }
      seenRowCount += batch.getRowCount();
      // Waiting until the rows outnumber the entries at most doubles the work.
      if (results == null && seenRowCount >= entries.getRowCount()) {
        try {
          Vector values = expression.evaluate(new Batch(entries.getRowCount(), entries));
          results = FlatVector.create(values.getType());
          results.appendAll(values);
        } catch (BatchTooLargeException _) {
          // The results are too wide to keep.
          seenRowCount = Long.MIN_VALUE;
        }
      }
      if (results != null) {
        return new DictionaryVector(results, encoded.getIndexes(), batch.getRowCount());
      }
    }
    return expression.evaluate(new Batch(batch.getRowCount(), source));
  }
}
