package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.UnionAll;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * <pre>
 * Aggregate[K, f](R) = UnionAll(Aggregate[K, f](Filter[k NOT IN S](R)), Aggregate[K, f](Filter[k IN S](R)))
 * </pre>
 *
 * for a key k in K whose values S an index of R spreads. An ordered aggregate, which has no partial
 * result, then finishes all other keys on their shards.
 */
final class SplitAggregateAtSpreadKeys implements ExplorationRule {
  private static final double MIN_ROW_COUNT = 100_000;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Aggregate aggregate)
        || memo.isFinal(aggregate)
        || aggregate.aggregates().stream().allMatch(call -> call.order().isEmpty())
        || !memo.isPromising(memo.getEstimate(aggregate.input()).rowCount() >= MIN_ROW_COUNT)
        || !memo.getGroup(aggregate.input()).isDeterministic) {
      return List.of();
    }
    PlanNode consumer = aggregate;
    while (consumer.getInputs().getFirst() instanceof Project project) {
      consumer = project;
    }
    FilteredScan source = FilteredScan.find(consumer.getInputs().getFirst());
    if (source == null) {
      return List.of();
    }
    for (IndexMatcher.Match match :
        memo.indexes.findMatches(
            source.scan(), List.of(), NodeExpressions.getReadColumns(consumer))) {
      Column key = match.findKeyColumn();
      Set<Constant> values = memo.indexes.getSpreadKeys(match.scan().table());
      if (key != null && aggregate.keys().contains(key) && !values.isEmpty()) {
        return List.of(createUnion(aggregate, key, List.copyOf(values), memo));
      }
    }
    return List.of();
  }

  private static PlanNode createUnion(
      Aggregate aggregate, Column key, List<Constant> values, Memo memo) {
    List<PlanNode> branches =
        Stream.of(false, true)
            .map(
                isSpread ->
                    SplitOrderedSetAggregate.selectKeys(aggregate.input(), key, values, isSpread))
            .map(rows -> createBranch(aggregate, rows, memo))
            .toList();
    return new UnionAll(
        branches,
        aggregate.getOutputColumns(),
        branches.stream().map(PlanNode::getOutputColumns).toList());
  }

  private static PlanNode createBranch(Aggregate aggregate, PlanNode rows, Memo memo) {
    PlanNode branch =
        PlanCopier.copy(aggregate.withInputs(List.of(rows)), memo.context.ids()).plan();
    memo.markFinal(branch);
    return branch;
  }
}
