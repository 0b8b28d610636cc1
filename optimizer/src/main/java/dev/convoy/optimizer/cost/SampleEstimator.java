package dev.convoy.optimizer.cost;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.OptionalDouble;

/**
 * Estimates a predicate that no histogram describes, such as LIKE or a comparison of two columns,
 * on sampled rows.
 */
final class SampleEstimator {
  private SampleEstimator() {}

  /**
   * Returns the fraction of the rows of {@code table} that satisfy {@code predicate}, if a sample
   * can tell.
   */
  static OptionalDouble estimateSelectivity(RelationEstimate table, Expression predicate) {
    List<Column> columns = List.copyOf(Expressions.getColumns(predicate));
    if (!table.isTable()
        || columns.isEmpty()
        || Expressions.isVolatile(predicate)
        || ExpressionFailures.canRaise(predicate)) {
      return OptionalDouble.empty();
    }
    Cancellation.checkCancellation();
    Vector[] vectors = new Vector[columns.size()];
    for (int index = 0; index < vectors.length; index++) {
      ColumnStatistics statistics = table.getColumn(columns.get(index)).statistics();
      if (statistics == null || statistics.sample().length == 0) {
        return OptionalDouble.empty();
      }
      vectors[index] =
          BatchCodec.read(new ByteReader(statistics.sample()), List.of(columns.get(index).type()))
              .getVector(0);
    }
    int rowCount = vectors[0].getRowCount();
    try {
      int matchCount =
          ExpressionCompiler.compileFilter(predicate, columns, EvaluationContext.DEFAULT)
              .selectRows(new Batch(rowCount, vectors), new int[rowCount]);
      return OptionalDouble.of(Math.max(matchCount, 0.3) / rowCount);
    } catch (SqlException outOfRange) {
      // The sample has a time near an end of its range, which the query may never read.
      Cancellation.checkCancellation();
      return OptionalDouble.empty();
    }
  }
}
