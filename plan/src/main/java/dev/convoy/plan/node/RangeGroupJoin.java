package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns each left row once, with {@code aggregates} over the right rows whose keys match and
 * whose {@code position} lies within the bounds, in O((n + m) log m). A missing bound is open; a
 * NULL bound or position matches nothing. No match gives each aggregate's empty-input value. The
 * aggregates read only right columns.
 *
 * <p>With {@code secondRange}, the aggregates are count, sum, min, max, bool_and, bool_or or merges
 * of partial results, without DISTINCT.
 */
public record RangeGroupJoin(
    PlanNode left,
    PlanNode right,
    List<JoinKey> keys,
    Column position,
    @Nullable RangeBound lower,
    @Nullable RangeBound upper,
    @Nullable RangeCondition secondRange,
    List<AggregateCall> aggregates)
    implements PlanNode {
  /**
   * With this many right rows on a worker, a range join also sorts its left rows, so that it reads
   * both in order.
   */
  public static final int MIN_MERGED_ROW_COUNT = 1 << 15;

  public RangeGroupJoin(
      PlanNode left,
      PlanNode right,
      List<JoinKey> keys,
      Column position,
      @Nullable RangeBound lower,
      @Nullable RangeBound upper,
      List<AggregateCall> aggregates) {
    this(left, right, keys, position, lower, upper, null, aggregates);
  }

  @Override
  public List<Column> getOutputColumns() {
    return ImmutableLists.concatenate(
        left.getOutputColumns(), aggregates.stream().map(AggregateCall::output).toList());
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(left, right);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new RangeGroupJoin(
        newInputs.get(0), newInputs.get(1), keys, position, lower, upper, secondRange, aggregates);
  }
}
