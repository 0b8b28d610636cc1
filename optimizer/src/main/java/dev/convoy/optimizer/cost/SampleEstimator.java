package dev.convoy.optimizer.cost;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates a predicate that no histogram describes, such as LIKE or a comparison of two columns,
 * on sampled rows.
 */
final class SampleEstimator {
  private SampleEstimator() {}

  static boolean canEvaluate(RelationEstimate table, Expression predicate) {
    if (!table.isTable()) {
      return false;
    }
    Set<Column> columns = Expressions.getColumns(predicate);
    return !columns.isEmpty()
        && columns.stream()
            .map(column -> table.getColumn(column).statistics())
            .allMatch(statistics -> statistics != null && statistics.sample().length > 0)
        && !Expressions.isVolatile(predicate)
        && !ExpressionFailures.canRaise(predicate)
        && !ParameterValues.hasParameter(predicate);
  }

  /**
   * Returns the fraction of the rows of {@code table} that satisfy {@code predicate}, if a sample
   * can tell.
   */
  static OptionalDouble estimateSelectivity(RelationEstimate table, Expression predicate) {
    Matches matches = canEvaluate(table, predicate) ? findMatches(table, predicate) : null;
    return matches == null
        ? OptionalDouble.empty()
        : OptionalDouble.of(Math.max(matches.count, 0.3) / matches.rows.length);
  }

  /** The sampled rows {@code rows[0, count)}. The array is as long as the sample. */
  record Matches(int[] rows, int count) {}

  /** Requires {@link #canEvaluate}. Returns null if the evaluation fails. */
  static @Nullable Matches findMatches(RelationEstimate table, Expression predicate) {
    Cancellation.checkCancellation();
    List<Column> columns = List.copyOf(Expressions.getColumns(predicate));
    Vector[] vectors =
        columns.stream().map(column -> readSample(table, column)).toArray(Vector[]::new);
    int[] rows = new int[vectors[0].getRowCount()];
    try {
      return new Matches(
          rows,
          ExpressionCompiler.compileFilter(predicate, columns, EvaluationContext.DEFAULT)
              .selectRows(new Batch(rows.length, vectors), rows));
    } catch (SqlException outOfRange) {
      // The sample has a time near an end of its range, which the query may never read.
      Cancellation.checkCancellation();
      return null;
    }
  }

  static Vector readSample(RelationEstimate table, Column column) {
    ColumnStatistics statistics = Objects.requireNonNull(table.getColumn(column).statistics());
    return BatchCodec.read(new ByteReader(statistics.sample()), List.of(column.type()))
        .getVector(0);
  }
}
