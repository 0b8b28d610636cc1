package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.rewrite.RangeSelfJoins;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RangeGroupJoin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Offers {@link RangeSelfJoins} for a range join whose inputs share rows. */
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
    return merged == null ? List.of() : List.of(merged);
  }

  private static @Nullable PlanNode findRepeatableProducer(int spoolId, Memo memo) {
    PlanNode producer = memo.getSpool(spoolId).producer();
    return memo.getGroup(producer).isDeterministic ? producer : null;
  }
}
