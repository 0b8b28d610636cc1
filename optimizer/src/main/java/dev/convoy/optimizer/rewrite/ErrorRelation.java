package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A plan with the columns that hold its errors, each of which is NULL where nothing has failed.
 *
 * @param valueErrors the error column of each output column whose expression can fail
 * @param rowError set in a row that is present only because a condition on it has failed. It merges
 *     at most one column of {@code plan} with errors of outer rows, which are the same in all rows.
 */
record ErrorRelation(PlanNode plan, Map<Column, Column> valueErrors, Expression rowError) {
  static final Constant NO_ERROR = Predicates.createNull(SqlType.TEXT);

  ErrorRelation(PlanNode plan) {
    this(plan, Map.of(), NO_ERROR);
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
    List<Expression> innerErrors = new ArrayList<>();
    List<Expression> rowErrors = new ArrayList<>();
    for (Expression error : listErrors(rowError)) {
      (context.readsOutput(error, plan) ? innerErrors : rowErrors).add(error);
    }
    if (!innerErrors.isEmpty()) {
      rowErrors.addFirst(projection.addColumn("row_error", mergeErrors(innerErrors)));
    }
    return new ErrorRelation(projection.build(), errorColumns, mergeErrors(rowErrors));
  }

  /** The inverse of {@link #mergeErrors}. */
  static List<Expression> listErrors(Expression error) {
    return error instanceof Coalesce ? error.getOperands() : List.of(error);
  }

  /** Returns an expression for the first of {@code errors} that is not NULL. */
  static Expression mergeErrors(List<? extends Expression> errors) {
    List<Expression> operands =
        errors.stream()
            .flatMap(error -> listErrors(error).stream())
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

  /** Makes the row error a column, which an outer join sets to NULL in the rows that it adds. */
  ErrorRelation storeRowError(RewriteContext context) {
    if (rowError.equals(NO_ERROR)) {
      return this;
    }
    Projection projection = context.createProjection(plan);
    Column column = projection.addColumn("row_error", rowError);
    return new ErrorRelation(projection.build(), valueErrors, column);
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
    Expression error = mergeErrors(rowError(), getFirstError(columns));
    return Plans.selectColumns(
        error.equals(NO_ERROR)
            ? plan
            : new Filter(plan, new IsNull(DeferredErrors.createRaise(error))),
        columns);
  }
}
