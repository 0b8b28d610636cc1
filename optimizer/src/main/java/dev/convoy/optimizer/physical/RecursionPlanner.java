package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import java.util.List;

/**
 * Plans a recursive union on the coordinator. An exchange runs once, so the rows of a work table
 * never pass through one, and the round trips do not depend on the number of iterations.
 */
public final class RecursionPlanner {
  /**
   * The cost of an exchange above a work table. It is finite, because costs are also subtracted.
   */
  static final double PROHIBITIVE_COST = 1e200;

  private RecursionPlanner() {}

  /** Plans a RecursiveUnion or a WorkTableScan. */
  public static void planNode(
      PlanNode node, List<PlanSet> inputs, RelationEstimate estimate, PlanSet output) {
    output.addCandidate(
        new Candidate(
            node,
            inputs.stream()
                .map(input -> input.enforceDistribution(Distribution.COORDINATOR))
                .toList(),
            Distribution.COORDINATOR,
            estimate,
            1,
            output.model.getCost(CostModel.getCopyWork(estimate), 1, 1)));
  }

  /**
   * Returns {@code join}, the node of {@code candidate}, for a recursive step. Where possible it
   * builds its table from the input that reads no work table, and all iterations share that table.
   */
  static HashJoin shareInvariantBuild(Candidate candidate, HashJoin join) {
    boolean isLeftInvariant = !candidate.inputs.getFirst().readsWorkTable();
    boolean isRightInvariant = !candidate.inputs.getLast().readsWorkTable();
    boolean buildsLeft =
        !isRightInvariant
            && (join.buildsLeft() || (isLeftInvariant && join.kind() == JoinKind.INNER));
    return new HashJoin(
        join.kind(),
        join.left(),
        join.right(),
        join.keys(),
        join.residual(),
        join.mark(),
        buildsLeft,
        buildsLeft ? isLeftInvariant : isRightInvariant,
        List.of(),
        join.columns());
  }
}
