package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.physical.AggregateSplit;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Offers {@link RangeCollapse} below a range group join that has far fewer left rows than right
 * ones.
 */
final class CollapseRangeRows implements ExplorationRule {
  private static final double MIN_ROW_COUNT = 100_000;

  /** The broadcast of the bounds ends at this many times their estimate, within these limits. */
  private static final double LIMIT_FACTOR = 4;

  private static final double MIN_RANGE_LIMIT = 50_000;
  private static final double MAX_RANGE_LIMIT = 300_000;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof RangeGroupJoin join)
        || join.right() instanceof RangeCollapse
        || !hasSupportedPositions(join)
        || !join.aggregates().stream()
            .allMatch(
                call ->
                    !call.isDistinct()
                        && call.order().isEmpty()
                        && AggregateSplit.isSplittable(call))) {
      return List.of();
    }
    double leftRowCount = memo.getEstimate(join.left()).rowCount();
    double rightRowCount = memo.getEstimate(join.right()).rowCount();
    if (!memo.isPromising(
        rightRowCount >= MIN_ROW_COUNT
            && leftRowCount < MAX_RANGE_LIMIT / 2
            && leftRowCount * memo.context.model().getWorkerCount() < rightRowCount)) {
      return List.of();
    }
    AggregateSplit split =
        requireNonNull(AggregateSplit.splitCalls(join.aggregates(), memo.context.ids()));
    SpooledInput left = new SpooledInput(join.left(), memo);
    UnaryOperator<@Nullable RangeBound> copyBound =
        bound ->
            bound == null
                ? null
                : new RangeBound(left.getCopy(bound.column()), bound.isInclusive());
    List<JoinKey> keys =
        join.keys().stream()
            .map(key -> new JoinKey(left.getCopy(key.left()), key.right(), key.isNullSafe()))
            .toList();
    RangeCondition range =
        new RangeCondition(
            join.position(), copyBound.apply(join.lower()), copyBound.apply(join.upper()));
    RangeCondition second = join.secondRange();
    RangeCondition secondRange =
        second != null
            ? new RangeCondition(
                second.position(), copyBound.apply(second.lower()), copyBound.apply(second.upper()))
            : null;
    List<Assignment> rangeColumns =
        Stream.concat(
                keys.stream().map(JoinKey::left),
                Stream.of(range, secondRange)
                    .filter(Objects::nonNull)
                    .flatMap(condition -> condition.listBoundColumns().stream()))
            .distinct()
            .map(column -> new Assignment(column, column))
            .toList();
    // Under random costs, small tables must reach the limit too.
    long rangeLimit =
        (long)
            Math.clamp(
                LIMIT_FACTOR * leftRowCount,
                memo.context.model().isRandomized() ? 1 : MIN_RANGE_LIMIT,
                MAX_RANGE_LIMIT);
    PlanNode ranges =
        new Limit(
            new Project(left.readCopy(), rangeColumns),
            List.of(),
            new Constant(SqlType.BIGINT, rangeLimit),
            new Constant(SqlType.BIGINT, 0L),
            false);
    PlanNode collapsed =
        new RangeCollapse(
            join.right(), ranges, keys, range, secondRange, split.partialCalls(), rangeLimit);
    return List.of(
        left.defineFor(
            new RangeGroupJoin(
                left.readOriginal(),
                collapsed,
                join.keys(),
                join.position(),
                join.lower(),
                join.upper(),
                join.secondRange(),
                split.mergingCalls())));
  }

  private static boolean hasSupportedPositions(RangeGroupJoin join) {
    Column first = join.position();
    if (first.type().getPhysicalType() != PhysicalType.LONG) {
      return false;
    }
    if (join.secondRange() == null) {
      return true;
    }
    Column second = join.secondRange().position();
    return second.type().getPhysicalType() == PhysicalType.LONG
        && !second.equals(first)
        && join.keys().stream().map(JoinKey::right).noneMatch(List.of(first, second)::contains);
  }
}
