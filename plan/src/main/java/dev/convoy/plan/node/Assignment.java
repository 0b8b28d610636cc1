package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;

/** Defines {@code column}. A column that passes through is assigned to itself. */
public record Assignment(Column column, Expression expression) {}
