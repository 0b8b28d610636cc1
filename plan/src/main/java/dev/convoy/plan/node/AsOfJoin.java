package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A left join of each left row with the first {@code count} right rows in {@code order} among those
 * whose keys match and whose {@code position} column lies within the bounds, as in RangeGroupJoin.
 */
public record AsOfJoin(
    PlanNode left,
    PlanNode right,
    List<JoinKey> keys,
    List<SortKey> order,
    Column position,
    @Nullable RangeBound lower,
    @Nullable RangeBound upper,
    long count)
    implements PlanNode {
  /** Creates a join whose position is the first column of {@code order}. */
  public AsOfJoin(
      PlanNode left,
      PlanNode right,
      List<JoinKey> keys,
      List<SortKey> order,
      @Nullable RangeBound lower,
      @Nullable RangeBound upper,
      long count) {
    this(left, right, keys, order, order.getFirst().column(), lower, upper, count);
  }

  @Override
  public List<Column> getOutputColumns() {
    return ImmutableLists.concatenate(left.getOutputColumns(), right.getOutputColumns());
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(left, right);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new AsOfJoin(
        newInputs.get(0), newInputs.get(1), keys, order, position, lower, upper, count);
  }
}
