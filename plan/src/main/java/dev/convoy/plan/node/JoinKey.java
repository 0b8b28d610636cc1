package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;

/**
 * Two columns with the same representation, compared by = or, if {@code isNullSafe}, IS NOT
 * DISTINCT FROM.
 */
public record JoinKey(Column left, Column right, boolean isNullSafe) {}
