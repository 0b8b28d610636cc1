package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;

/**
 * {@code output} is the three-valued OR of {@code test} over the matching right rows, and false if
 * there is none.
 */
public record Mark(Column output, Expression test) {}
