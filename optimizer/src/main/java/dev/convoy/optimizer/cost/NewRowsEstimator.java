package dev.convoy.optimizer.cost;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.ColumnStatistics.FrequentValue;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds lower bounds for a filter on a table, by evaluating it on the sample of the table's {@link
 * RelationEstimate#newRows new rows}. A bound replaces an estimate only if it is clearly higher, so
 * plans stay the same while the new rows resemble the analyzed ones.
 *
 * @param rowsPerMatch the rows that pass the filter for each of the {@code matches}
 */
record NewRowsEstimator(
    RelationEstimate newRows, SampleEstimator.Matches matches, double rowsPerMatch) {
  private static final double MIN_CORRECTED_ERROR = 2;

  // Fewer sampled rows are noise.
  private static final int MIN_MATCH_COUNT = 4;
  private static final int MIN_OCCURRENCE_COUNT = 8;

  private static final double MIN_FREQUENT_FRACTION = 0.05;

  /** Returns null unless some new rows of {@code table} are known to pass {@code conjuncts}. */
  static @Nullable NewRowsEstimator create(RelationEstimate table, List<Expression> conjuncts) {
    RelationEstimate newRows = table.newRows();
    if (newRows == null) {
      return null;
    }
    List<Expression> sampled = new ArrayList<>();
    List<Expression> others = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      (SampleEstimator.canEvaluate(newRows, conjunct) ? sampled : others).add(conjunct);
    }
    SampleEstimator.Matches matches =
        sampled.isEmpty()
            ? null
            : SampleEstimator.findMatches(newRows, Expressions.createConjunction(sampled));
    return matches == null || matches.count() < MIN_MATCH_COUNT
        ? null
        : new NewRowsEstimator(
            newRows,
            matches,
            FilterEstimator.estimateFromAnalysis(table, others)
                * newRows.rowCount()
                / matches.rows().length);
  }

  /** Returns the rows that pass the filter, for which the analysis predicts {@code rowCount}. */
  double correctRowCount(double rowCount) {
    double minRowCount = matches.count() * rowsPerMatch;
    return minRowCount > MIN_CORRECTED_ERROR * rowCount ? minRowCount : rowCount;
  }

  /**
   * Adds to {@code estimate} the values that are far more frequent among the {@code rowCount} rows
   * that pass the filter than in the whole table.
   */
  ColumnEstimate correctFrequentValues(Column column, ColumnEstimate estimate, double rowCount) {
    ColumnStatistics known = estimate.statistics();
    ColumnStatistics sampled = newRows.getColumn(column).statistics();
    if (known == null
        || sampled == null
        || sampled.frequentValues().isEmpty()
        || sampled.sample().length == 0
        || (estimate.isAscending() && !column.type().isInteger())) {
      return estimate;
    }
    long[] hashes = new long[matches.rows().length];
    VectorHasher.hashVector(SampleEstimator.readSample(newRows, column), hashes);
    ColumnEstimate corrected = estimate;
    for (FrequentValue frequent : sampled.frequentValues()) {
      int count = countOccurrences(hashes, VectorHasher.hashValue(column.type(), frequent.value()));
      double fraction = Math.min(1, count * rowsPerMatch / rowCount);
      if (count >= MIN_OCCURRENCE_COUNT
          && fraction >= MIN_FREQUENT_FRACTION
          && fraction > MIN_CORRECTED_ERROR * known.estimateFraction(frequent.value())) {
        corrected = corrected.withFrequentValue(new FrequentValue(frequent.value(), fraction));
      }
    }
    return corrected;
  }

  private int countOccurrences(long[] hashes, long hash) {
    int count = 0;
    for (int index = 0; index < matches.count(); index++) {
      count += hashes[matches.rows()[index]] == hash ? 1 : 0;
    }
    return count;
  }
}
