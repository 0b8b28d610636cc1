package dev.convoy.optimizer.cost;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The estimated size of a relation. {@code columns} has exactly its output columns. */
public record RelationEstimate(double rowCount, Map<Column, ColumnEstimate> columns) {
  /** Keeps products of many estimates finite. */
  private static final double MAX_ROW_COUNT = 1e24;

  public RelationEstimate {
    rowCount = Math.clamp(rowCount, 1, MAX_ROW_COUNT);
  }

  public boolean containsColumn(Column column) {
    return columns.containsKey(column);
  }

  public ColumnEstimate getColumn(Column column) {
    ColumnEstimate estimate = columns.get(column);
    return estimate == null ? ColumnEstimate.createUniform(column.type(), rowCount) : estimate;
  }

  /** Returns the estimate for the values of {@code expression} over this relation. */
  public ColumnEstimate estimateExpression(Expression expression) {
    if (expression instanceof Column column) {
      return getColumn(column);
    }
    if (Expressions.isVolatile(expression)) {
      return ColumnEstimate.createUniform(expression.type(), rowCount);
    }
    Set<Column> inputs = Expressions.getColumns(expression);
    ColumnEstimate result =
        ColumnEstimate.createUniform(expression.type(), getDistinctCount(inputs));
    return result.withMaxFrequency(Math.max(result.maxFrequency(), getMaxFrequency(inputs)));
  }

  public double getRowByteCount() {
    double byteCount = 0;
    for (ColumnEstimate column : columns.values()) {
      byteCount += column.byteCount();
    }
    return byteCount;
  }

  /** Returns the number of distinct combinations of {@code keys}. */
  public double getDistinctCount(Collection<Column> keys) {
    double product = 1;
    double maximum = 1;
    for (Column key : keys) {
      double count = getColumn(key).distinctCount();
      product = Math.min(product * count, MAX_ROW_COUNT);
      maximum = Math.max(maximum, count);
    }
    return Math.min(rowCount, Math.max(maximum, countDistinctDraws(product, rowCount)));
  }

  /**
   * Returns the fraction of rows that hold the most frequent combination of {@code keys}, NULL
   * included.
   */
  public double getMaxFrequency(Collection<Column> keys) {
    double frequency = 1;
    for (Column key : keys) {
      ColumnEstimate column = getColumn(key);
      frequency *= Math.max(column.maxFrequency(), column.nullFraction());
    }
    return Math.max(frequency, 1 / rowCount);
  }

  /**
   * Returns the estimate for a random sample, or a repetition, of this relation with {@code
   * newRowCount} rows.
   */
  public RelationEstimate withRowCount(double newRowCount) {
    if (newRowCount >= rowCount) {
      return newRowCount == rowCount ? this : new RelationEstimate(newRowCount, columns);
    }
    double logOfDropped = Math.log1p(-newRowCount / rowCount);
    Map<Column, ColumnEstimate> sampled = new LinkedHashMap<>();
    columns.forEach(
        (column, estimate) -> {
          double count = estimate.distinctCount();
          double survivorCount = count * -Math.expm1(logOfDropped * rowCount / count);
          sampled.put(column, estimate.withDistinctCount(Math.min(survivorCount, newRowCount)));
        });
    return new RelationEstimate(newRowCount, sampled);
  }

  /**
   * Returns the expected number of distinct values in {@code drawCount} uniform draws from {@code
   * valueCount}.
   */
  static double countDistinctDraws(double valueCount, double drawCount) {
    return valueCount * -Math.expm1(-drawCount / valueCount);
  }
}
