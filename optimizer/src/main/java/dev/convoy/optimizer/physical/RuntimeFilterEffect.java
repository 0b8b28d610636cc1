package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the runtime filters of one hash join achieve.
 *
 * @param buildKeys the build columns for which a filter is published
 * @param passFraction the fraction of the probe rows that passes the filters
 */
record RuntimeFilterEffect(List<Column> buildKeys, double passFraction, double savedCost) {
  static final RuntimeFilterEffect NONE = new RuntimeFilterEffect(List.of(), 1, 0);

  /** A filter that passes more rows than this costs more than it saves. */
  private static final double MAX_PASS_FRACTION = 0.7;

  /**
   * The part of a scan's cost that a filter on a column can save, by skipping blocks or only by
   * decoding less.
   */
  private static final double CLUSTERED_SAVING = 0.95;

  private static final double SMALL_BUILD_RATIO = 1000;

  private static final double UNCLUSTERED_SAVING = 0.3;

  /**
   * Estimates the filters of a join that does not preserve {@code probe}. The left column of each
   * key is the probe's.
   */
  static RuntimeFilterEffect estimateEffect(Candidate probe, Candidate build, List<JoinKey> keys) {
    List<Column> buildKeys = new ArrayList<>();
    double passFraction = 1;
    double savedCost = 0;
    for (JoinKey key : keys) {
      double fraction =
          JoinEstimator.estimatePassFraction(
              probe.estimate, key.left(), build.estimate, key.right());
      // Containment may be wrong about a filtered small table, whose filter costs little.
      boolean mayGain =
          fraction <= MAX_PASS_FRACTION
              || (build.estimate.getColumn(key.right()).isMostlyFiltered()
                  && build.estimate.rowCount() * SMALL_BUILD_RATIO < probe.estimate.rowCount());
      double savableCost = key.isNullSafe() || !mayGain ? -1 : getSavableCost(probe, key.left());
      if (savableCost >= 0 && !buildKeys.contains(key.right())) {
        buildKeys.add(key.right());
        passFraction = Math.min(passFraction, fraction);
        savedCost = Math.max(savedCost, savableCost * (1 - fraction));
      }
    }
    return buildKeys.isEmpty() ? NONE : new RuntimeFilterEffect(buildKeys, passFraction, savedCost);
  }

  /**
   * Estimates the filter with which an anti join drops the probe rows that match. {@code
   * key.left()} must not be NULL.
   */
  static RuntimeFilterEffect estimateExclusion(Candidate probe, Candidate build, JoinKey key) {
    double fraction =
        JoinEstimator.estimateMatchFraction(
            probe.estimate, List.of(key.left()), build.estimate, List.of(key.right()));
    double savableCost = 1 - fraction <= MAX_PASS_FRACTION ? getSavableCost(probe, key.left()) : -1;
    return savableCost < 0
        ? NONE
        : new RuntimeFilterEffect(List.of(key.right()), 1 - fraction, savableCost * fraction);
  }

  /**
   * Returns the cost between the scan of {@code column} and the output of {@code candidate}, or -1
   * if no filter reaches it.
   */
  private static double getSavableCost(Candidate candidate, Column column) {
    if (candidate.node instanceof Scan) {
      return candidate.ownCost
          * (candidate.estimate.getColumn(column).isClustered()
                  || (candidate.index != null && column.equals(candidate.index.findKeyColumn()))
              ? CLUSTERED_SAVING
              : UNCLUSTERED_SAVING);
    }
    for (int index = 0; index < candidate.inputs.size(); index++) {
      Column source = findSourceColumn(candidate, index, column);
      double inputCost = source == null ? -1 : getSavableCost(candidate.inputs.get(index), source);
      if (inputCost >= 0) {
        // A join's build work remains, and its own filters have already removed part of the cost
        // below.
        return inputCost * candidate.filterEffect.passFraction()
            + candidate.ownCost
                * (candidate.inputs.size() == 1 ? CLUSTERED_SAVING : UNCLUSTERED_SAVING);
      }
    }
    return -1;
  }

  /**
   * Returns the column of input {@code index} on which a filter has the effect of one on the output
   * {@code column}.
   */
  static @Nullable Column findSourceColumn(Candidate candidate, int index, Column column) {
    if (candidate.node instanceof Project project) {
      for (Assignment assignment : project.assignments()) {
        if (assignment.column().equals(column)) {
          return assignment.expression() instanceof Column source ? source : null;
        }
      }
    }
    boolean commutes =
        switch (candidate.node) {
          case Filter _, Choice _, Expand _ -> true;
          case Exchange exchange -> exchange.isFetch();
          // A runtime filter cannot fail, so it may test the rows that a barrier hides.
          case Limit limit -> limit.isBarrier();
          case Aggregate aggregate -> aggregate.keys().contains(column);
          case TopNPerKey top -> top.keys().contains(column);
          case Window window -> window.partitionKeys().contains(column);
          case HashJoin join ->
              index == 0 ? join.kind() != JoinKind.FULL : join.kind() == JoinKind.INNER;
          case RangeGroupJoin _, AsOfJoin _ -> index == 0;
          default -> false;
        };
    return commutes && candidate.inputs.get(index).estimate.containsColumn(column) ? column : null;
  }
}
