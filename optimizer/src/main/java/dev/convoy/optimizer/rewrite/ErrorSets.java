package dev.convoy.optimizer.rewrite;

import static dev.convoy.optimizer.rewrite.ErrorRelation.NO_ERROR;
import static dev.convoy.optimizer.rewrite.ErrorRelation.mergeErrors;

import dev.convoy.plan.evaluation.SetChecks;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.SetFunctionCall;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.SetFunctions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The part of {@link ErrorColumns} for set-returning functions. An input row for which one fails
 * expands to exactly one row, which has the row error and fails in all added columns.
 */
record ErrorSets(ErrorRelation input, ErrorScope scope, RewriteContext context) {
  /** The errors with which set-returning functions reject their arguments. */
  private static final Set<SqlState> ARGUMENT_STATES =
      Set.of(SqlState.INVALID_PARAMETER_VALUE, SqlState.INVALID_REGULAR_EXPRESSION);

  ErrorRelation rewriteExpand(Expand expand) {
    Expression error =
        NodeExpressions.getExpressions(expand).stream().anyMatch(Expressions::isVolatile)
            ? NO_ERROR
            : mergeErrors(expand.calls().stream().map(this::createCallError).toList());
    if (error.equals(NO_ERROR)) {
      return input.withPlan(
          NodeExpressions.mapExpressions(
              Plans.replaceFirstInput(expand, input.plan()), scope::createRaising));
    }
    Projection rows = context.createProjection(input.plan());
    Column errorColumn = rows.addColumn("error", error);
    List<SetFunctionCall> calls = new ArrayList<>();
    for (SetFunctionCall call : expand.calls()) {
      List<Expression> arguments =
          call.arguments().stream()
              .map(
                  argument ->
                      Predicates.createGuarded(
                          new IsNull(errorColumn), scope.createValue(argument)))
              .toList();
      calls.add(new SetFunctionCall(call.output(), call.name(), arguments));
    }
    // The sets are empty for NULL arguments, and this one then supplies the row.
    calls.add(
        new SetFunctionCall(
            context.ids.createColumn("failed_row", SqlType.TEXT),
            "unnest",
            List.of(
                Predicates.createGuarded(
                    Predicates.createIsNotNull(errorColumn),
                    context.createCall("array", errorColumn)))));
    List<Column> addedColumns =
        expand.getOutputColumns().stream().skip(expand.input().getOutputColumns().size()).toList();
    return ErrorRelation.create(
        new Expand(rows.build(), List.copyOf(calls), expand.ordinality()),
        input.addError(addedColumns, errorColumn),
        mergeErrors(input.rowError(), errorColumn),
        context);
  }

  private Expression createCallError(SetFunctionCall call) {
    List<SqlType> types = call.arguments().stream().map(Expression::type).toList();
    return !Collections.disjoint(scope.observedStates(), ARGUMENT_STATES)
            && SetFunctions.resolve(call.name(), types).canFail()
        ? scope.createError(SetChecks.createCheck(call.name(), call.arguments()))
        : mergeErrors(call.arguments().stream().map(scope::createError).toList());
  }
}
