package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.ColumnEstimate;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Estimates the rows that hold spread keys. */
final class SpreadEstimator {
  private SpreadEstimator() {}

  /**
   * Returns the fraction of the rows of {@code candidate} whose {@code key} is in {@code values}.
   */
  static double estimateFraction(Candidate candidate, Column key, Set<Constant> values) {
    for (int index = 0; index < candidate.inputs.size(); index++) {
      Candidate input = candidate.inputs.get(index);
      Column source = findSourceColumn(candidate, index, key);
      if (source == null) {
        continue;
      }
      double rowCount = candidate.estimate.rowCount();
      return Math.min(
          1,
          switch (candidate.node) {
            case Aggregate aggregate ->
                countReducedRows(input, key, values, aggregate.keys(), 1) / rowCount;
            case RangeDeviations deviations ->
                countReducedRows(input, key, values, deviations.keys(), 1) / rowCount;
            case TopNPerKey top ->
                countReducedRows(input, key, values, top.keys(), top.count()) / rowCount;
            default -> estimateFraction(input, source, values);
          });
    }
    return estimateFraction(candidate.estimate.getColumn(key), values);
  }

  /**
   * Returns the column of input {@code index} that supplies the values of {@code column}, if any.
   */
  static @Nullable Column findSourceColumn(Candidate candidate, int index, Column column) {
    return switch (candidate.node) {
      case UnionAll union when union.columns().contains(column) ->
          union.inputColumns().get(index).get(union.columns().indexOf(column));
      case SpoolScan scan when scan.columns().contains(column) ->
          scan.producerColumns().get(scan.columns().indexOf(column));
      default ->
          candidate.inputs.get(index).estimate.containsColumn(column)
              ? column
              : RuntimeFilterEffect.findSourceColumn(candidate, index, column);
    };
  }

  private static double estimateFraction(ColumnEstimate key, Set<Constant> values) {
    SqlType type = values.iterator().next().type();
    double fraction = values.contains(new Constant(type, null)) ? key.nullFraction() : 0;
    int unlistedCount = values.size();
    for (ColumnStatistics.FrequentValue frequent : key.getFrequentValues(0)) {
      if (values.contains(new Constant(type, frequent.value()))) {
        fraction += Math.min(frequent.fraction(), key.maxFrequency());
        unlistedCount--;
      }
    }
    return Math.min(
        1,
        Math.max(
            fraction + unlistedCount / key.distinctCount(), values.size() / key.distinctCount()));
  }

  /**
   * Estimates an operator that keeps {@code rowsPerGroup} rows for each group of {@code keys} on
   * each worker of {@code input}.
   *
   * @param estimator returns the estimate for a number of random partitions of the input
   */
  static RelationEstimate estimateReduction(
      Candidate input,
      List<Column> keys,
      long rowsPerGroup,
      IntFunction<RelationEstimate> estimator,
      CostModel model) {
    RelationEstimate random = estimator.apply(model.getWidth(input.distribution.placement()));
    Spread spread = input.distribution.spread();
    Column key = input.distribution.findShardKey(keys);
    return spread == null || key == null
        ? random
        : new RelationEstimate(
            Math.min(
                random.rowCount(),
                estimator.apply(1).rowCount()
                    + countReducedRows(input, key, spread.keys(), keys, rowsPerGroup)),
            random.columns());
  }

  /** Returns the rows with {@code key} in {@code values} that the workers keep of {@code input}. */
  static double countReducedRows(
      Candidate input, Column key, Set<Constant> values, List<Column> keys, long rowsPerGroup) {
    RelationEstimate rows = input.estimate;
    // A frequent value occurs with every combination of the other keys.
    double groupsPerValue =
        keys.size() == 1
            ? 1
            : Math.max(
                1,
                rows.withRowCount(1e6 * rows.rowCount()).getGroupCount(keys, 1)
                    / rows.getColumn(key).distinctCount());
    double workerCount = input.distribution.colocates(keys) ? 1 : 1 / input.busiestFraction;
    return Math.min(
        estimateFraction(input, key, values) * rows.rowCount(),
        values.size() * groupsPerValue * (double) rowsPerGroup * workerCount);
  }
}
