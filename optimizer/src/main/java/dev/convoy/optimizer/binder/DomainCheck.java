package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;

/**
 * {@code test} fails unless a domain contains {@code value}: the column at {@code ordinal}, or with
 * {@code isElement} each of its elements.
 */
public record DomainCheck(int ordinal, boolean isElement, Column value, Expression test) {}
