package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import java.util.List;

/** For each of {@code checks}, a condition over {@code row} that is TRUE if the row violates it. */
public record BoundChecks(
    List<TableConstraint.Check> checks, List<Column> row, List<Expression> violations) {}
