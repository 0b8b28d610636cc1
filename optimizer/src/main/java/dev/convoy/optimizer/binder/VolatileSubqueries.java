package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SequencePipeline;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives each call of a function its own evaluation of the volatile subqueries of its body. As
 * uncorrelated subqueries of the caller, they would run once for all rows.
 */
final class VolatileSubqueries {
  private final Scope caller;
  private final BindingContext context;
  private final FunctionInvocation invocation;

  VolatileSubqueries(Scope caller, FunctionInvocation invocation) {
    this.caller = caller;
    this.context = caller.context();
    this.invocation = invocation;
  }

  /** Changes the deferred values of the {@code result} of the call, and returns its equivalent. */
  Expression separateCalls(Expression result) {
    DeferredValues values = context.deferredValues;
    Set<Column> bodyColumns = values.getMissingColumns(result, Set.of());
    invocation
        .arguments()
        .forEach(argument -> bodyColumns.removeAll(values.getMissingColumns(argument, Set.of())));
    if (bodyColumns.stream()
        .noneMatch(column -> values.findSource(column) instanceof DeferredValue.Subplan)) {
      return result;
    }
    for (Column column : bodyColumns) {
      if (!(values.findSource(column) instanceof DeferredValue.Subplan source)) {
        continue;
      }
      if (source.mark() == null
          && source.plan() instanceof Project project
          && project.assignments().size() == 1
          && Expressions.isVolatile(project.assignments().getFirst().expression())
          && !hasVolatileCall(project.input())) {
        values.replaceSource(source, new DeferredValue.Shared(hoistValue(project)));
      } else if (hasVolatileCall(source.plan())) {
        values.replaceSource(
            source,
            new DeferredValue.Subplan(
                correlateCalls(source.plan(), createCallerCondition()), source.mark()));
      }
    }
    return Expressions.isVolatile(result) || values.containsVolatileValue(result)
        ? readArguments(result)
        : result;
  }

  /** Makes volatile {@code values} of a body in FROM repeat for each row that an argument reads. */
  void correlateRows(PlanBuilder body, List<Expression> values) {
    List<Expression> arguments =
        invocation.arguments().stream()
            .filter(argument -> !Expressions.getColumns(argument).isEmpty())
            .toList();
    if (!arguments.isEmpty()
        && values.stream()
            .anyMatch(
                value ->
                    Expressions.isVolatile(value)
                        || context.deferredValues.containsVolatileValue(value))) {
      body.addFilter(SideEffects.createReadCondition(context, arguments));
    }
  }

  /** An argument correlates the query around the call even if the body does not read it. */
  private Expression readArguments(Expression result) {
    Set<Column> readColumns = context.deferredValues.getBaseColumns(List.of(result));
    List<Expression> unreadArguments =
        invocation.arguments().stream()
            .filter(
                argument ->
                    !readColumns.containsAll(
                        context.deferredValues.getBaseColumns(List.of(argument))))
            .toList();
    return unreadArguments.isEmpty()
        ? result
        : PlanBuilder.createGuarded(
            SideEffects.createReadCondition(context, unreadArguments), result);
  }

  /**
   * Returns the only value of {@code project} as an expression of the caller, which is NULL if
   * there is no row. Its calls then follow the order of the caller's rows.
   */
  private Expression hoistValue(Project project) {
    Expression value = project.assignments().getFirst().expression();
    Column hasRow = context.ids.createColumn("has_row", SqlType.BOOLEAN);
    Map<Column, Column> copies = new LinkedHashMap<>();
    project.input().getOutputColumns().stream()
        .filter(Expressions.getColumns(value)::contains)
        .forEach(
            column -> copies.put(column, context.ids.createColumn(column.name(), column.type())));
    List<Assignment> assignments =
        Stream.concat(
                copies.entrySet().stream()
                    .map(copy -> new Assignment(copy.getValue(), copy.getKey())),
                Stream.of(new Assignment(hasRow, Constant.TRUE)))
            .toList();
    var _ = context.deferredValues.addSingleRowSubquery(new Project(project.input(), assignments));
    return PlanBuilder.createGuarded(hasRow, Expressions.substitute(value, copies));
  }

  /** Returns a condition on the caller's row that is true wherever the function is called. */
  private Expression createCallerCondition() {
    Expression callerValue =
        context.deferredValues.shareValue(context.factory.createCall("random", List.of()));
    return context.factory.createComparison(
        ComparisonOperator.GREATER_OR_EQUAL, callerValue, new Constant(callerValue.type(), 0.0));
  }

  private PlanNode correlateCalls(PlanNode node, Expression condition) {
    if (node instanceof Apply apply
        && hasVolatileCall(apply.right())
        && !context.properties.isUnique(apply.left(), Set.of())
        && Collections.disjoint(
            context.properties.getFreeColumns(apply.right()), apply.left().getOutputColumns())) {
      // The condition would make it run for each left row.
      SqlException failure =
          SqlException.createUnsupported(
              "a volatile call in a nested uncorrelated subquery of function "
                  + invocation.function().functionName()
                  + " outside VALUES, FROM or a SELECT of one row without FROM");
      if (!caller.isEvaluatedOnce()) {
        throw failure;
      }
      caller.block().multipleRowFailure = failure;
      return node;
    }
    return NodeExpressions.mapExpressions(
        node.withInputs(
            node.getInputs().stream().map(input -> correlateCalls(input, condition)).toList()),
        expression ->
            Expressions.rewrite(
                expression,
                part -> isVolatileCall(part) ? PlanBuilder.createGuarded(condition, part) : part));
  }

  private static boolean hasVolatileCall(PlanNode node) {
    return NodeExpressions.getExpressions(node).stream()
            .anyMatch(value -> Expressions.containsMatch(value, VolatileSubqueries::isVolatileCall))
        || node.getInputs().stream().anyMatch(VolatileSubqueries::hasVolatileCall);
  }

  /**
   * A call that only reads a sequence may be shared: {@link SequenceOrder} checks its result. So
   * may a reading of the clock.
   */
  private static boolean isVolatileCall(Expression expression) {
    return expression instanceof Call call
        && call.function().isVolatile()
        && !call.function().name().equals("clock_timestamp")
        && (SequenceOrder.findCall(call) == null || SequencePipeline.isChange(call));
  }
}
