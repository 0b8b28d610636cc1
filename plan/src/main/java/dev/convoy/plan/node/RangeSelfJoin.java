package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A range group join whose two sides come from one input, so that a row on both sides is moved and
 * sorted once. The bits {@link #LEFT} and {@link #RIGHT} of {@code role} say on which sides a row
 * is. Returns {@code columns} of each left row, with {@code aggregates} over its matches. The left
 * rows are the last branch of {@code input}, a union. The first column of {@code order} is the
 * position. The aggregates have no DISTINCT and no order of their own; {@link #FIRST_VALUE} reads
 * the first match in {@code order}.
 */
public record RangeSelfJoin(
    PlanNode input,
    Column role,
    List<JoinKey> keys,
    List<SortKey> order,
    @Nullable Bound lower,
    @Nullable Bound upper,
    List<AggregateCall> aggregates,
    List<Column> columns)
    implements PlanNode {
  public static final long LEFT = 1;
  public static final long RIGHT = 2;
  public static final String FIRST_VALUE = "first_value";

  /** One end of a range. {@code value} is evaluated on left rows only. */
  public record Bound(Expression value, boolean isInclusive) {}

  /** Returns this join without the outputs that are not {@code required}. */
  public RangeSelfJoin retainColumns(Set<Column> required) {
    return new RangeSelfJoin(
        input,
        role,
        keys,
        order,
        lower,
        upper,
        aggregates.stream().filter(call -> required.contains(call.output())).toList(),
        columns.stream().filter(required::contains).toList());
  }

  @Override
  public List<Column> getOutputColumns() {
    return ImmutableLists.concatenate(
        columns, aggregates.stream().map(AggregateCall::output).toList());
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new RangeSelfJoin(
        newInputs.get(0), role, keys, order, lower, upper, aggregates, columns);
  }
}
