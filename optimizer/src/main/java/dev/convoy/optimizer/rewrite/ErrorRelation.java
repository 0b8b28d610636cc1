package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Coalesce;
import java.util.Collection;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Filter;
import java.util.HashMap;
import dev.convoy.plan.expression.IsNull;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlType;
import java.util.stream.Stream;
/**
 * A plan with the columns that hold its errors, each of which is NULL where nothing has failed.
 *
 * @param valueErrors the error column of each output column whose expression can fail
 * @param rowError set in a row that is present only because a condition on it has failed
 */
record ErrorRelation(PlanNode plan, Map<Column, Column> valueErrors, @Nullable Column rowError) {
  static final Constant NO_ERROR = Predicates.createNull(SqlType.TEXT);

  ErrorRelation(PlanNode plan) {
    this(plan, Map.of(), null);
  }

  /** Appends columns to {@code plan} for those of the given errors that are not NO_ERROR. */
  static ErrorRelation create(
      PlanNode plan,
      Map<Column, ? extends Expression> valueErrors,
      Expression rowError,
      RewriteContext context) {
    Projection projection = context.createProjection(plan);
    Map<Column, Column> errorColumns = new LinkedHashMap<>();
    for (Column column : plan.getOutputColumns()) {
      Expression error = valueErrors.get(column);
      if (error != null && !error.equals(NO_ERROR)) {
        errorColumns.put(column, projection.addColumn("error", error));
      }
    }
    Column rowColumn =
        rowError.equals(NO_ERROR) ? null : projection.addColumn("row_error", rowError);
    return new ErrorRelation(projection.build(), errorColumns, rowColumn);
  }

  /** Returns an expression for the first of {@code errors} that is not NULL. */
  static Expression mergeErrors(List<? extends Expression> errors) {
    List<Expression> operands =
        errors.stream()
            .<Expression>flatMap(
                error -> error instanceof Coalesce ? error.getOperands().stream() : Stream.of(error))
            .filter(error -> !error.equals(NO_ERROR))
            .distinct()
            .toList();
    if (operands.isEmpty()) {
      return NO_ERROR;
    }
    return operands.size() == 1 ? operands.getFirst() : new Coalesce(operands);
  }

  static Expression mergeErrors(Expression... errors) {
    return mergeErrors(List.of(errors));
  }

  boolean hasErrors() {
    return rowError != null || !valueErrors.isEmpty();
  }

  Expression getRowError() {
    return rowError == null ? NO_ERROR : rowError;
  }

  Expression getError(@Nullable Column column) {
    Column error = column == null ? null : valueErrors.get(column);
    return error == null ? NO_ERROR : error;
  }

  Expression getFirstError(List<Column> columns) {
    return mergeErrors(columns.stream().map(this::getError).toList());
  }

  Expression getOrderError(List<SortKey> order) {
    return getFirstError(order.stream().map(SortKey::column).toList());
  }

  ErrorRelation withPlan(PlanNode newPlan) {
    return new ErrorRelation(newPlan, valueErrors, rowError);
  }

  /** Returns the value errors after {@code error} has been added to each of {@code columns}. */
  Map<Column, Expression> addError(Collection<Column> columns, Expression error) {
    Map<Column, Expression> errors = new HashMap<>(valueErrors);
    columns.forEach(column -> errors.put(column, mergeErrors(error, getError(column))));
    return errors;
  }

  /** Returns a plan of {@code columns} that raises the errors of its rows and of those columns. */
  PlanNode raiseErrors(List<Column> columns) {
    Expression error = mergeErrors(getRowError(), getFirstError(columns));
    return Plans.selectColumns(
        error.equals(NO_ERROR)
            ? plan
            : new Filter(plan, new IsNull(DeferredErrors.createRaise(error))),
        columns);
  }
}
