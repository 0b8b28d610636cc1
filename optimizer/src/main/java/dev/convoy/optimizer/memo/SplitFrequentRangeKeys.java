package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.rewrite.RangeBuckets;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeGroupJoin;
import java.util.List;

/**
 * Offers {@link RangeBuckets} for a range group join in which one key would overload its worker.
 */
final class SplitFrequentRangeKeys implements ExplorationRule {
  private static final double MIN_ROW_COUNT = 100_000;
  private static final int BUCKETS_PER_WORKER = 4;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof RangeGroupJoin join) || join.right() instanceof RangeCollapse) {
      return List.of();
    }
    RangeBuckets.Origin origin = RangeBuckets.findOrigin(join);
    RelationEstimate left = memo.getEstimate(join.left());
    int workerCount = memo.context.model().getWorkerCount();
    double fairShare = 1.0 / workerCount;
    // A join that is already split has the bucket, a derived column without statistics, among its
    // keys.
    if (origin == null
        || workerCount == 1
        || join.keys().isEmpty()
        || join.keys().stream().anyMatch(key -> left.getColumn(key.left()).statistics() == null)
        || !memo.isPromising(
            memo.getEstimate(join.right()).rowCount() >= MIN_ROW_COUNT
                && left.getMaxFrequency(join.keys().stream().map(JoinKey::left).toList())
                    > fairShare)) {
      return List.of();
    }
    JoinKey key = join.keys().getFirst();
    List<Constant> frequentValues =
        left.getColumn(key.left()).getFrequentValues(fairShare / 2).stream()
            .map(value -> new Constant(key.left().type(), value.value()))
            .toList();
    double storedSpan =
        memo.getEstimate(origin.node()).getColumn(origin.column()).getSpan()
            * Math.pow(10, origin.column().type().scale());
    if (frequentValues.isEmpty() || !Double.isFinite(storedSpan)) {
      return List.of();
    }
    long maxWidth = Math.max(1, (long) (storedSpan / (workerCount * (double) BUCKETS_PER_WORKER)));
    SpooledInput spool = new SpooledInput(join.right(), memo);
    return List.of(
        spool.defineFor(
            new RangeBuckets(
                    join, key, frequentValues, memo.context.ids(), memo.context.evaluation())
                .createJoin(maxWidth, spool.readOriginal(), spool::readCopy, spool::getCopy)));
  }
}
