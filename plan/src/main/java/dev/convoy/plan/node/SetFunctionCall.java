package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import java.util.List;

/** A set-returning function: {@code generate_series} or {@code unnest}. */
public record SetFunctionCall(Column output, String name, List<Expression> arguments) {}
