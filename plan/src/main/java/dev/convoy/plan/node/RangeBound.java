package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;

/** One end of a range, read from a left column that has the representation of the position. */
public record RangeBound(Column column, boolean isInclusive) {}
