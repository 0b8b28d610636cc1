package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.rewrite.RangeAggregation;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Offers {@link RangeAggregation} for an aggregate over a join with many pairs. */
final class AggregateByRangeJoin implements ExplorationRule {
  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Aggregate aggregate) || aggregate.isPartial()) {
      return List.of();
    }
    PlanNode input = Memo.skipColumnSelections(aggregate.input());
    List<Assignment> assignments =
        input instanceof Project project ? project.assignments() : List.of();
    List<PlanNode> alternatives = new ArrayList<>();
    for (PlanNode order :
        List.copyOf(
            memo.getGroup(input instanceof Project project ? project.input() : input)
                .expressions)) {
      if (order instanceof Join join
          && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)
          && PairwiseJoin.find(join, memo) != null) {
        // The selections hide the columns that the groups of the inputs have dropped.
        Join selected =
            new Join(
                join.kind(),
                memo.appendColumns(join.left()),
                memo.appendColumns(join.right()),
                join.condition(),
                null);
        Stream.of(selected, (Join) selected.withInputs(selected.getInputs().reversed()))
            .limit(join.kind() == JoinKind.INNER ? 2 : 1)
            .flatMap(
                oriented ->
                    Stream.ofNullable(
                        RangeAggregation.createPlan(
                            aggregate,
                            assignments,
                            oriented,
                            memo.context.ids(),
                            memo.context.evaluation())))
            .forEach(alternatives::add);
      }
    }
    return alternatives;
  }
}
