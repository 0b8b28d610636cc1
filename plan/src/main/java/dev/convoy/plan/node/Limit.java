package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import java.util.List;

/**
 * Skips {@code offset} rows in {@code order}, which may be empty, and returns the next {@code
 * count} in that order. Both are bigint, read no column of the input, and are constants in a
 * physical plan; NULL means no limit and no offset.
 */
public record Limit(
    PlanNode input, List<SortKey> order, Expression count, Expression offset, boolean withTies)
    implements PlanNode {
  private static final Constant MAX_COUNT = new Constant(SqlType.BIGINT, Long.MAX_VALUE);
  private static final Constant NO_OFFSET = new Constant(SqlType.BIGINT, 0L);

  @Override
  public List<Column> getOutputColumns() {
    return input.getOutputColumns();
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new Limit(newInputs.get(0), order, count, offset, withTies);
  }

  /**
   * Returns all rows of {@code input}. No expression that can raise an error moves below the
   * result.
   */
  public static Limit createBarrier(PlanNode input) {
    return new Limit(input, List.of(), MAX_COUNT, NO_OFFSET, false);
  }

  public boolean isBarrier() {
    return order.isEmpty() && count.equals(MAX_COUNT) && offset.equals(NO_OFFSET);
  }
}
