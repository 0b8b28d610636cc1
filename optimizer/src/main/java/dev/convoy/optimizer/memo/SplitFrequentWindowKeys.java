package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.rewrite.WindowBuckets;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Offers {@link WindowBuckets} for a window in which one partition, perhaps the only one, would
 * overload its worker.
 */
final class SplitFrequentWindowKeys implements ExplorationRule {
  private static final double MIN_ROW_COUNT = 100_000;
  private static final int BUCKETS_PER_WORKER = 64;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Window window) || !WindowBuckets.isSplittable(window)) {
      return List.of();
    }
    RelationEstimate input = memo.getEstimate(window.input());
    int workerCount = memo.context.model().getWorkerCount();
    List<Column> keys = window.partitionKeys();
    // A window that is already split has the bucket, a derived column without statistics, among its
    // keys.
    if (workerCount == 1
        || keys.stream().anyMatch(key -> input.getColumn(key).statistics() == null)
        || !memo.isPromising(
            input.rowCount() >= MIN_ROW_COUNT && input.getMaxFrequency(keys) * workerCount > 1)) {
      return List.of();
    }
    Column position = window.order().getFirst().column();
    double storedSpan = input.getColumn(position).getSpan() * Math.pow(10, position.type().scale());
    Expression isLarge =
        keys.isEmpty()
            ? Constant.TRUE
            : findFrequentRows(keys.getFirst(), input, 0.5 / workerCount);
    if (isLarge == null || !Double.isFinite(storedSpan)) {
      return List.of();
    }
    // A width of 1 could give a value the bucket of NULL.
    long width = Math.max(2, (long) (storedSpan / (workerCount * (double) BUCKETS_PER_WORKER)));
    SpooledInput spool = new SpooledInput(window.input(), memo);
    return List.of(
        spool.defineFor(
            new WindowBuckets(window, isLarge, width, memo.context.ids(), memo.context.evaluation())
                .createWindow(spool.readOriginal(), spool::readCopy, spool::getCopy)));
  }

  private static @Nullable Expression findFrequentRows(
      Column key, RelationEstimate input, double minFraction) {
    List<Constant> values = input.getFrequentKeys(key, minFraction);
    return values.isEmpty() ? null : Expressions.createMembership(key, values);
  }
}
