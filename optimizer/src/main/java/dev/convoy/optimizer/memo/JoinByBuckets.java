package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.JoinInterval;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SetFunctionCall;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Gives a join on a {@link JoinInterval} a further key: the bucket of the point, among buckets of
 * equal width. A row of the other input is repeated for each bucket that its interval touches, so
 * each matching pair meets once. Estimates only choose the width, which no result depends on.
 */
final class JoinByBuckets implements ExplorationRule {
  /**
   * Repeating a row costs about as much as testing this many pairs. It bounds the loss if all
   * intervals are long.
   */
  private static final double MIN_POINTS_PER_BUCKET = 32;

  /**
   * The buckets that one of consecutive periods touches, if they are about as many as the buckets.
   */
  private static final double BUCKETS_PER_PERIOD = 2;

  /** With this width, the number of a bucket plus a shift cannot overflow. */
  private static final long MIN_WIDTH = 2;

  /** Rows that are repeated for each of their values of {@code bucket}. */
  private record BucketedRows(PlanNode plan, Column bucket) {}

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    PairwiseJoin pairwise = PairwiseJoin.find(expression, memo);
    JoinInterval interval =
        pairwise == null
            ? null
            : JoinInterval.find(pairwise.getConjuncts(), pairwise.left(), pairwise.right());
    if (pairwise == null || interval == null) {
      return List.of();
    }
    return interval.isBand()
        ? List.of(joinBand(pairwise, interval, memo))
        : joinPeriods(pairwise, interval, memo);
  }

  /**
   * A band is symmetric, so the rows of either input can be repeated: those of the smaller one,
   * unless the join preserves them.
   */
  private static PlanNode joinBand(PairwiseJoin pairwise, JoinInterval interval, Memo memo) {
    Join join = pairwise.join();
    boolean repeatsLeft =
        join.kind() == JoinKind.INNER && pairwise.left().rowCount() < pairwise.right().rowCount();
    boolean repeatsPoints = repeatsLeft == interval.isPointLeft();
    long width = Math.max(MIN_WIDTH, (long) interval.getBandLength());
    // A shift leaves an infinite time in its bucket, so 0 is always among the offsets.
    List<List<Expression>> offsets =
        LongStream.concat(
                LongStream.of(0),
                LongStream.rangeClosed(
                    getFirstOffset(interval, width), getLastOffset(interval, width)))
            .distinct()
            .mapToObj(offset -> List.<Expression>of(createBigint(repeatsPoints ? -offset : offset)))
            .toList();
    Column offset = memo.context.ids().createColumn("offset", SqlType.BIGINT);
    Expression center = interval.lower().base();
    PlanNode copies =
        memo.insertNode(
                new Join(
                    JoinKind.INNER,
                    repeatsLeft ? join.left() : join.right(),
                    new Values(List.of(offset), offsets),
                    Constant.TRUE,
                    null),
                _ -> true)
            .node;
    Assignment bucket =
        memo.createAssignment(
            "bucket",
            memo.createTotalCall(
                "+", createBucket(repeatsPoints ? interval.point() : center, width, memo), offset));
    return joinBuckets(
        pairwise,
        repeatsLeft,
        new BucketedRows(memo.appendColumns(copies, bucket), bucket.column()),
        createBucket(repeatsPoints ? center : interval.point(), width, memo),
        memo);
  }

  /**
   * The buckets divide the estimated range of the points; the first and the last also hold all
   * values beyond it.
   */
  private static List<PlanNode> joinPeriods(
      PairwiseJoin pairwise, JoinInterval interval, Memo memo) {
    Join join = pairwise.join();
    PlanNode periods = interval.isPointLeft() ? join.right() : join.left();
    RelationEstimate points = interval.isPointLeft() ? pairwise.left() : pairwise.right();
    JoinInterval.StoredRange range = JoinInterval.StoredRange.estimate(interval.point(), points);
    if (!(range.getLength() >= 0)) {
      return List.of();
    }
    if (!interval.isPointLeft() && join.kind() != JoinKind.INNER) {
      return pairwise.separateInnerJoin(memo);
    }
    double periodCount = memo.getEstimate(periods).rowCount();
    double bucketCount =
        Math.min(
            pairwise.pairCount() / points.rowCount(),
            pairwise.pairCount() / periodCount / MIN_POINTS_PER_BUCKET);
    long width = Math.max(MIN_WIDTH, (long) (range.getLength() / Math.max(2, bucketCount)));
    Constant first = createBigint(Math.floorDiv((long) range.minimum(), width) - 1);
    Constant last = createBigint(Math.floorDiv((long) range.maximum(), width) + 1);
    // GREATEST and LEAST ignore NULL, so a NULL bound is open.
    UnaryOperator<Expression> clampFromBelow =
        bucket ->
            memo.createTotalCall("least", memo.createTotalCall("greatest", bucket, first), last);
    Expression start =
        memo.createTotalCall(
            "+",
            createBucket(interval.lower().base(), width, memo),
            createBigint(getFirstOffset(interval, width)));
    Expression end =
        memo.createTotalCall(
            "+",
            createBucket(interval.upper().base(), width, memo),
            createBigint(getLastOffset(interval, width)));
    Column bucket = memo.context.ids().createColumn("bucket", SqlType.BIGINT);
    PlanNode copies =
        new Expand(
            periods,
            List.of(
                new SetFunctionCall(
                    bucket,
                    "generate_series",
                    List.of(
                        clampFromBelow.apply(start),
                        memo.createTotalCall(
                            "greatest", memo.createTotalCall("least", end, last), first)))),
            null);
    memo.insertEstimatedNode(
        copies, estimate -> estimate.withRowCount(periodCount * BUCKETS_PER_PERIOD));
    return List.of(
        joinBuckets(
            pairwise,
            !interval.isPointLeft(),
            new BucketedRows(copies, bucket),
            clampFromBelow.apply(createBucket(interval.point(), width, memo)),
            memo));
  }

  private static PlanNode joinBuckets(
      PairwiseJoin pairwise,
      boolean repeatsLeft,
      BucketedRows repeated,
      Expression otherBucket,
      Memo memo) {
    Assignment bucket = memo.createAssignment("bucket", otherBucket);
    PlanNode other =
        memo.appendColumns(repeatsLeft ? pairwise.join().right() : pairwise.join().left(), bucket);
    return pairwise.addKeys(
        repeatsLeft ? repeated.plan() : other,
        repeatsLeft ? other : repeated.plan(),
        List.of(new Comparison(ComparisonOperator.EQUAL, repeated.bucket(), bucket.column())),
        memo);
  }

  private static long getFirstOffset(JoinInterval interval, long width) {
    return Math.floorDiv((long) interval.lower().minShift(), width);
  }

  private static long getLastOffset(JoinInterval interval, long width) {
    return Math.ceilDiv((long) interval.upper().maxShift(), width);
  }

  private static Expression createBucket(Expression position, long width, Memo memo) {
    return memo.createTotalCall(
        "position_bucket", position, createBigint(width), createBigint(Long.MAX_VALUE));
  }

  private static Constant createBigint(long value) {
    return new Constant(SqlType.BIGINT, value);
  }
}
