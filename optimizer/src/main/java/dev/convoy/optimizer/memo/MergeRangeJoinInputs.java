package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.rewrite.RangeJoinUnion;
import dev.convoy.optimizer.rewrite.RangeSelfJoins;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.Scan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Offers {@link RangeSelfJoins} for a range join whose inputs share rows, and otherwise {@link
 * RangeJoinUnion} if its right rows may come from an index.
 */
final class MergeRangeJoinInputs implements ExplorationRule {
  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof RangeGroupJoin || expression instanceof AsOfJoin)) {
      return List.of();
    }
    PlanNode merged =
        RangeSelfJoins.mergeInputs(
            expression,
            memo.getEstimate(expression).columns().keySet(),
            spoolId -> findRepeatableProducer(spoolId, memo),
            memo.context.ids());
    if (merged == null && hasIndexes(expression.getInputs().getLast(), memo)) {
      merged =
          RangeJoinUnion.uniteInputs(
              expression,
              memo.getEstimate(expression).columns().keySet(),
              memo.context.ids(),
              memo.context.evaluation());
    }
    return merged == null ? List.of() : List.of(merged);
  }

  private static @Nullable PlanNode findRepeatableProducer(int spoolId, Memo memo) {
    PlanNode producer = memo.getSpool(spoolId).producer();
    return memo.getGroup(producer).isDeterministic ? producer : null;
  }

  private static boolean hasIndexes(PlanNode node, Memo memo) {
    return node instanceof Scan scan
        ? memo.indexes.hasIndexes(scan.table())
        : !node.getInputs().isEmpty() && hasIndexes(node.getInputs().getFirst(), memo);
  }
}
