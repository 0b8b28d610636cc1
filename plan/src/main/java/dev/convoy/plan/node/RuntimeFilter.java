package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;

/**
 * Links a hash join's build column to a probe-side scan column in the same fragment: both list the
 * same {@code filterId}. A filter that has not been published when the scan starts is ignored.
 *
 * @param operator on the join, how the scan column is compared with {@code column}: EQUAL for a
 *     key, NOT_EQUAL for the key of an anti join, or an inequality of the residual, which is
 *     applied inclusively
 */
public record RuntimeFilter(int filterId, Column column, ComparisonOperator operator) {
  public RuntimeFilter(int filterId, Column column) {
    this(filterId, column, ComparisonOperator.EQUAL);
  }

  /** Returns whether the scan drops the build keys, as an anti join does. */
  public boolean isExclusion() {
    return operator == ComparisonOperator.NOT_EQUAL;
  }
}
