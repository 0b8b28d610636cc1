package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import org.jspecify.annotations.Nullable;

/**
 * Requires the right column {@code position} to be non-NULL and within the bounds. A missing bound
 * is open; a NULL bound matches nothing.
 */
public record RangeCondition(
    Column position, @Nullable RangeBound lower, @Nullable RangeBound upper) {}
