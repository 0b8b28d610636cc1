package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.property.Determinism;
import dev.convoy.types.PhysicalType;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Plans the operators that need the rows of a key on one worker: Aggregate, TopNPerKey and Window.
 * The first two can also reduce their input before the exchange.
 */
public final class KeyedPlanner {
  private static final double MIN_UNREDUCED_ROW_COUNT = 100_000;
  private static final double MIN_UNREDUCED_FRACTION = 0.7;

  /** The part of the sort of a range join that the order of an index saves. */
  private static final double ORDERED_INPUT_SAVING = 0.75;

  private KeyedPlanner() {}

  public static void planAggregate(
      Aggregate aggregate,
      PlanSet input,
      RelationEstimate estimate,
      IdAllocator ids,
      PlanSet output) {
    CostModel model = output.model;
    if (aggregate.isPartial()) {
      Aggregate complete =
          new Aggregate(aggregate.input(), aggregate.keys(), aggregate.aggregates(), false);
      for (Candidate candidate : input.getCandidates()) {
        if (aggregate.aggregates().isEmpty()
            && !candidate.distribution.isReplicated()
            && isGroupedBy(candidate, aggregate.keys())) {
          Project keys =
              new Project(
                  aggregate.input(),
                  aggregate.keys().stream().map(key -> new Assignment(key, key)).toList());
          output.addCandidate(
              candidate.addOperator(
                  keys,
                  candidate.distribution.renameColumns(aggregate.keys(), aggregate.keys()),
                  estimate,
                  0,
                  model));
        } else if (!candidate.distribution.isReplicated()) {
          output.addCandidate(
              addAggregate(
                  candidate.distribution.colocates(aggregate.keys()) ? complete : aggregate,
                  candidate,
                  candidate.distribution.spread() == null
                      ? estimate
                      : Collections.min(
                          List.of(estimate, estimatePartialAggregate(aggregate, candidate, model)),
                          Comparator.comparingDouble(RelationEstimate::rowCount)),
                  model));
        }
      }
      return;
    }
    planColocated(
        aggregate,
        aggregate.keys(),
        input,
        candidate -> addAggregate(aggregate, candidate, estimate, model),
        output);
    AggregateSplit split = AggregateSplit.splitCalls(aggregate.aggregates(), ids);
    if (split == null
        || isReductionUseless(
            input,
            input.getCheapest().estimate.getGroupCount(aggregate.keys(), model.getWorkerCount()))) {
      planAfterExchange(
          aggregate.keys(),
          input,
          candidate ->
              addAggregate(
                  aggregate, liftConstants(candidate, aggregate.keys(), model), estimate, model),
          output);
    }
    if (split != null) {
      Aggregate partial =
          new Aggregate(aggregate.input(), aggregate.keys(), split.partialCalls(), true);
      Aggregate merging = new Aggregate(partial, aggregate.keys(), split.mergingCalls(), false);
      planTwoPhases(
          aggregate.keys(),
          input,
          candidate ->
              addAggregate(
                  partial, candidate, estimatePartialAggregate(partial, candidate, model), model),
          candidate -> addAggregate(merging, candidate, estimate, model),
          output);
    }
  }

  /**
   * Appends constants, such as the fraction of a percentile, after an exchange on {@code keys}
   * instead of before it.
   */
  private static Candidate liftConstants(Candidate moved, List<Column> keys, CostModel model) {
    if (!(moved.node instanceof Exchange exchange)
        || !(moved.inputs.getFirst().node instanceof Project project)
        || project.isColumnSelection()
        || !project.assignments().stream()
            .allMatch(
                item ->
                    item.expression().equals(item.column())
                        || (item.expression() instanceof Constant
                            && !keys.contains(item.column())))) {
      return moved;
    }
    Candidate lifted =
        moved
            .inputs
            .getFirst()
            .inputs
            .getFirst()
            .addExchange(moved.distribution, exchange.routing(), model)
            .addOperator(project, moved.distribution, moved.estimate, 0, model);
    return lifted.getCost() < moved.getCost() ? lifted : moved;
  }

  /**
   * Returns whether each worker of {@code candidate} has just removed the duplicates of {@code
   * keys}.
   */
  private static boolean isGroupedBy(Candidate candidate, List<Column> keys) {
    return (candidate.node instanceof Project project && project.isColumnSelection())
        ? isGroupedBy(candidate.inputs.getFirst(), keys)
        : candidate.node instanceof Aggregate aggregate && keys.containsAll(aggregate.keys());
  }

  public static void planTopN(
      TopNPerKey top, PlanSet input, RelationEstimate estimate, PlanSet output) {
    CostModel model = output.model;
    UnaryOperator<Candidate> global = candidate -> addTopN(top, candidate, estimate, model);
    if (top.isPartial()) {
      input.getCandidates().stream()
          .filter(candidate -> !candidate.distribution.isReplicated())
          .map(
              candidate ->
                  addTopN(
                      top,
                      candidate,
                      candidate.distribution.spread() == null
                          ? estimate
                          : estimatePartialTop(top, candidate, model),
                      model))
          .forEach(output::addCandidate);
      return;
    }
    planColocated(top, top.keys(), input, global, output);
    if (isReductionUseless(
        input,
        CardinalityEstimator.estimateTop(
                input.getCheapest().estimate,
                top.keys(),
                (double) top.count(),
                model.getWorkerCount())
            .rowCount())) {
      planAfterExchange(top.keys(), input, global, output);
    }
    planTwoPhases(
        top.keys(),
        input,
        candidate -> addTopN(top, candidate, estimatePartialTop(top, candidate, model), model),
        global,
        output);
  }

  public static void planWindow(
      Window window, PlanSet input, RelationEstimate estimate, PlanSet output) {
    double work =
        CostModel.getSortWork(estimate, estimate.rowCount())
            + CostModel.getAccumulateWork(estimate.rowCount(), 4 * window.calls().size());
    UnaryOperator<Candidate> operator =
        candidate ->
            candidate.addOperator(window, candidate.distribution, estimate, work, output.model);
    planColocated(window, window.partitionKeys(), input, operator, output);
    planAfterExchange(window.partitionKeys(), input, operator, output);
  }

  public static void planDeviations(
      RangeDeviations node, PlanSet input, RelationEstimate estimate, PlanSet output) {
    for (Candidate candidate : input.getCandidates()) {
      if (!candidate.distribution.isReplicated()) {
        double rowCount = candidate.estimate.rowCount();
        RelationEstimate sets =
            candidate.distribution.spread() == null
                ? estimate
                : estimate.withRowCount(
                    estimatePartialAggregate(
                            new Aggregate(node.input(), node.keys(), List.of(), true),
                            candidate,
                            output.model)
                        .rowCount());
        double work =
            CostModel.getLookupWork(
                    rowCount, countWorkerRows(candidate, sets, output.model), node.keys().size())
                + 2 * CostModel.getCopyWork(candidate.estimate)
                + CostModel.getInsertWork(sets);
        output.addCandidate(
            candidate.addOperator(
                node,
                candidate.distribution.renameColumns(node.keys(), node.keys()),
                sets,
                work,
                output.model));
      }
    }
  }

  public static void planSelfJoin(
      RangeSelfJoin join, PlanSet input, RelationEstimate estimate, PlanSet output) {
    List<Column> keys = join.keys().stream().map(JoinKey::left).toList();

    UnaryOperator<Candidate> operator =
        candidate ->
            candidate.addOperator(
                join,
                candidate.distribution.renameColumns(join.columns(), join.columns()),
                estimate,
                getSelfJoinWork(join, candidate, estimate),
                output.model);
    planColocated(join, keys, input, operator, output);
    planAfterExchange(keys, input, operator, output);
  }

  static double getSelfJoinWork(RangeSelfJoin join, Candidate rows, RelationEstimate estimate) {
    double orderedFraction =
        SlicedJoinPlanner.estimateResidentFraction(rows, join.order().getFirst().column());
    return CostModel.getRangeSortWork(
                rows.estimate, join.keys().stream().map(JoinKey::left).toList())
            * (1 - ORDERED_INPUT_SAVING * orderedFraction)
        + CostModel.getRangeSearchWork(estimate);
  }

  /**
   * Reducing before an exchange guards against a low estimate, so only a large input with few
   * duplicates may skip it.
   */
  private static boolean isReductionUseless(PlanSet input, double reducedRowCount) {
    double rowCount = input.getCheapest().estimate.rowCount();
    return input.model.isRandomized()
        || (rowCount > MIN_UNREDUCED_ROW_COUNT
            && reducedRowCount > MIN_UNREDUCED_FRACTION * rowCount);
  }

  private static void planColocated(
      PlanNode node,
      List<Column> keys,
      PlanSet input,
      UnaryOperator<Candidate> operator,
      PlanSet output) {
    for (Candidate candidate : input.getCandidates()) {
      if (candidate.distribution.colocates(keys)
          && (!candidate.distribution.isReplicated() || Determinism.isDeterministic(node))) {
        output.addCandidate(operator.apply(candidate));
      }
    }
  }

  private static void planTwoPhases(
      List<Column> keys,
      PlanSet input,
      UnaryOperator<Candidate> local,
      UnaryOperator<Candidate> global,
      PlanSet output) {
    PlanSet reduced = new PlanSet(output.model);
    for (Candidate candidate : input.getCandidates()) {
      if (!candidate.distribution.colocates(keys)) {
        reduced.addCandidate(local.apply(candidate));
      }
    }
    if (!reduced.isEmpty()) {
      planAfterExchange(keys, reduced, global, output);
    }
  }

  /**
   * Hashes on all keys and, because a later join may need it, on the key with the most values. An
   * input that is sharded on a key only collects its spread keys.
   */
  private static void planAfterExchange(
      List<Column> keys, PlanSet input, UnaryOperator<Candidate> operator, PlanSet output) {
    Set<Distribution> targets =
        new LinkedHashSet<>(PlanSet.getColocatingDistributions(keys, output.model));
    if (keys.size() > 1) {
      RelationEstimate estimate = input.getCheapest().estimate;
      Column widestKey =
          Collections.max(
              keys, Comparator.comparingDouble(key -> estimate.getColumn(key).distinctCount()));
      targets.addAll(PlanSet.getColocatingDistributions(List.of(widestKey), output.model));
    }
    targets.forEach(
        target -> output.addCandidate(operator.apply(input.enforceDistribution(target))));
    for (Candidate candidate : input.getCandidates()) {
      Spread spread = candidate.distribution.spread();
      Column key = candidate.distribution.findShardKey(keys);
      if (spread != null && !spread.isCollected() && key != null) {
        output.addCandidate(
            operator.apply(RelayPlanner.collectKeys(candidate, key, spread.keys(), output.model)));
      }
    }
  }

  private static RelationEstimate estimatePartialAggregate(
      Aggregate aggregate, Candidate input, CostModel model) {
    return SpreadEstimator.estimateReduction(
        input,
        aggregate.keys(),
        1,
        partitionCount ->
            CardinalityEstimator.estimateAggregate(aggregate, input.estimate, partitionCount),
        model);
  }

  private static RelationEstimate estimatePartialTop(
      TopNPerKey top, Candidate input, CostModel model) {
    return SpreadEstimator.estimateReduction(
        input,
        top.keys(),
        top.count(),
        partitionCount ->
            CardinalityEstimator.estimateTop(
                input.estimate, top.keys(), (double) top.count(), partitionCount),
        model);
  }

  private static Candidate addAggregate(
      Aggregate aggregate, Candidate rows, RelationEstimate estimate, CostModel model) {
    double fraction =
        IndexScanPlanner.estimateSummaryFraction(aggregate, rows, estimate.rowCount(), model);
    Candidate input = fraction < 1 ? IndexScanPlanner.scaleCost(rows, fraction) : rows;
    double rowCount = input.estimate.rowCount() * fraction;
    double work = CostModel.getAccumulateWork(rowCount, aggregate.aggregates().size());
    if (!aggregate.keys().isEmpty()) {
      work +=
          CostModel.getLookupWork(
                  rowCount, countWorkerRows(input, estimate, model), aggregate.keys().size())
              + fraction * CostModel.getTextKeyWork(input.estimate, aggregate.keys())
              + CostModel.getInsertWork(estimate);
    }
    for (AggregateCall call : aggregate.aggregates()) {
      if (call.arguments().stream()
          .anyMatch(argument -> argument.type().getPhysicalType() == PhysicalType.NUMERIC)) {
        work += CostModel.getWideAccumulateWork(rowCount);
      }
      if (call.isDistinct() || !call.order().isEmpty()) {
        work +=
            CostModel.getLookupWork(
                rowCount,
                input.estimate.getDistinctCount(call.arguments()) * estimate.rowCount(),
                2);
      }
    }
    return input.addOperator(
        aggregate,
        input.distribution.renameColumns(aggregate.keys(), aggregate.keys()),
        estimate,
        work,
        model);
  }

  private static Candidate addTopN(
      TopNPerKey top, Candidate input, RelationEstimate estimate, CostModel model) {
    double work =
        CostModel.getLookupWork(
                input.estimate.rowCount(),
                countWorkerRows(input, estimate, model),
                top.keys().size())
            + CostModel.getTopWork(input.estimate, estimate);
    return input.addOperator(top, input.distribution, estimate, work, model);
  }

  private static double countWorkerRows(Candidate input, RelationEstimate output, CostModel model) {
    return output.rowCount()
        / (input.distribution.isReplicated() ? 1 : model.getWidth(input.distribution.placement()));
  }
}
