package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;

/** One column of an ordering. */
public record SortKey(Column column, boolean isDescending, boolean isNullsFirst) {}
