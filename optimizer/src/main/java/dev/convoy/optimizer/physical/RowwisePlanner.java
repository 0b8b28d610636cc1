package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.property.Determinism;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the operators that need no particular distribution: Filter, Project, Expand and UnionAll.
 */
public final class RowwisePlanner {
  private RowwisePlanner() {}

  /** Plans a Filter, Project or Expand over each candidate of {@code input}. */
  public static void planOperator(
      PlanNode node, PlanSet input, RelationEstimate estimate, PlanSet output) {
    boolean isDeterministic = Determinism.isDeterministic(node);
    double workPerRow = 0;
    for (Expression expression : NodeExpressions.getExpressions(node)) {
      workPerRow +=
          node instanceof Project
              ? CostModel.getExactExpressionWork(expression, 1)
              : CostModel.getExpressionWork(expression, 1);
    }
    double copyWork = node instanceof Project ? 0 : CostModel.getCopyWork(estimate);
    boolean needsSession =
        !isDeterministic
            && NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::usesSequence);
    for (Candidate candidate :
        needsSession
            ? List.of(input.enforceDistribution(Distribution.COORDINATOR))
            : input.getCandidates()) {
      if (isDeterministic || !candidate.distribution.isReplicated()) {
        Distribution distribution =
            node instanceof Project project
                ? projectDistribution(candidate.distribution, project)
                : candidate.distribution;
        output.addCandidate(
            candidate.addOperator(
                node,
                distribution,
                node instanceof Project ? limitRowCount(estimate, List.of(candidate)) : estimate,
                workPerRow * candidate.estimate.rowCount() + copyWork,
                output.model));
      }
    }
  }

  /**
   * Returns {@code estimate} with no more rows than {@code inputs} have. A partial aggregate
   * returns fewer rows from an index than its group assumes.
   */
  private static RelationEstimate limitRowCount(RelationEstimate estimate, List<Candidate> inputs) {
    if (!inputs.getFirst().readsIndex()) {
      return estimate;
    }
    double rowCount = inputs.stream().mapToDouble(input -> input.estimate.rowCount()).sum();
    return rowCount < estimate.rowCount()
        ? new RelationEstimate(rowCount, estimate.columns())
        : estimate;
  }

  private static Distribution projectDistribution(Distribution input, Project project) {
    return input.hashKeys().isEmpty()
        ? input
        : input.renameColumns(
            project.assignments().stream().map(Assignment::expression).toList(),
            project.getOutputColumns());
  }

  /** Plans a union on each placement. A branch that is elsewhere is moved there. */
  public static void planUnion(
      UnionAll union, List<PlanSet> inputs, RelationEstimate estimate, PlanSet output) {
    planHashedUnions(union, inputs, estimate, output);
    planSpreadUnions(union, inputs, estimate, output);
    boolean isReplicable = inputs.stream().allMatch(PlanSet::hasReplicatedCandidate);
    for (Placement placement : PlanSet.getTargetPlacements(output.model)) {
      List<Candidate> branches = new ArrayList<>();
      for (int index = 0; index < inputs.size(); index++) {
        Candidate branch =
            findPartitionedBranch(inputs.get(index), union.inputColumns().get(index), placement);
        if (branch != null) {
          branches.add(branch);
        }
      }
      if (branches.size() == inputs.size()) {
        addUnion(union, branches, Distribution.createArbitrary(placement), estimate, output);
      }
      if (isReplicable && !Distribution.isSingleton(placement)) {
        Distribution replicated = Distribution.createReplicated(placement);
        addUnion(
            union,
            inputs.stream().map(input -> input.enforceDistribution(replicated)).toList(),
            replicated,
            estimate,
            output);
      }
    }
  }

  /** Brings all branches to each hash distribution that one of them already has. */
  private static void planHashedUnions(
      UnionAll union, List<PlanSet> inputs, RelationEstimate estimate, PlanSet output) {
    Set<Map.Entry<Placement, List<Integer>>> targets = new LinkedHashSet<>();
    for (int index = 0; index < inputs.size(); index++) {
      for (Candidate candidate : inputs.get(index).getCandidates()) {
        List<Integer> keyIndexes =
            candidate.distribution.findKeyIndexes(union.inputColumns().get(index));
        if (keyIndexes != null) {
          targets.add(Map.entry(candidate.distribution.placement(), keyIndexes));
        }
      }
    }
    for (Map.Entry<Placement, List<Integer>> target : targets) {
      Function<List<Column>, Distribution> hashOn =
          columns ->
              Distribution.createHashed(
                  target.getKey(), target.getValue().stream().map(columns::get).toList());
      List<Candidate> branches =
          IntStream.range(0, inputs.size())
              .mapToObj(
                  index ->
                      inputs
                          .get(index)
                          .enforceDistribution(hashOn.apply(union.inputColumns().get(index))))
              .toList();
      addUnion(union, branches, hashOn.apply(union.columns()), estimate, output);
    }
  }

  /** Shards all branches on each column on which one of them has spread keys. */
  private static void planSpreadUnions(
      UnionAll union, List<PlanSet> inputs, RelationEstimate estimate, PlanSet output) {
    for (int column = 0; column < union.columns().size(); column++) {
      List<Column> keys = new ArrayList<>();
      boolean isSpread = false;
      for (int index = 0; index < inputs.size(); index++) {
        keys.add(union.inputColumns().get(index).get(column));
        isSpread |= inputs.get(index).hasSpreadCandidate(keys.getLast());
      }
      if (isSpread) {
        List<Candidate> branches =
            IntStream.range(0, inputs.size())
                .mapToObj(index -> inputs.get(index).listSharded(keys.get(index)).getFirst())
                .toList();
        Set<Constant> spreadKeys = Spread.mergeKeys(branches);
        addUnion(
            union,
            branches,
            Distribution.createHashed(
                    Distribution.ALL_WORKERS, List.of(union.columns().get(column)))
                .withSpread(spreadKeys.isEmpty() ? null : new Spread(spreadKeys, false)),
            estimate,
            output);
      }
    }
  }

  private static @Nullable Candidate findPartitionedBranch(
      PlanSet input, List<Column> columns, Placement placement) {
    Distribution anywhere = Distribution.createArbitrary(placement);
    Candidate resident =
        input.getCandidates().stream()
            .filter(candidate -> candidate.distribution.satisfies(anywhere))
            .findFirst()
            .orElse(null);
    if (columns.isEmpty() && !Distribution.isSingleton(placement)) {
      return resident;
    }
    Candidate moved =
        input.enforceDistribution(
            Distribution.createHashed(placement, columns.stream().distinct().toList()));
    return resident != null && resident.getCost() <= moved.getCost() ? resident : moved;
  }

  private static void addUnion(
      UnionAll union,
      List<Candidate> branches,
      Distribution distribution,
      RelationEstimate groupEstimate,
      PlanSet output) {
    RelationEstimate estimate = limitRowCount(groupEstimate, branches);
    double busiestRowCount =
        branches.stream()
            .mapToDouble(branch -> branch.estimate.rowCount() * branch.busiestFraction)
            .sum();
    output.addCandidate(
        new Candidate(
            union,
            branches,
            distribution,
            estimate,
            Math.min(1, busiestRowCount / estimate.rowCount()),
            (output.model.favorsIndexes() && distribution.spread() != null)
                ? 0
                : output.model.getOperatorCost(distribution.placement())));
  }
}
