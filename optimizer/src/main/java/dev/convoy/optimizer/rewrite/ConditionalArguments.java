package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.types.function.CoercionContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Rewrites {@code f(CASE WHEN c THEN a END)} as {@code f(a) FILTER (WHERE c)} if only c reads outer
 * columns, so that {@link CorrelationSplitting} can make c a range. With ELSE 0, a sum or count
 * also accounts for the rows for which c is not true.
 */
final class ConditionalArguments {
  private final RewriteContext context;

  ConditionalArguments(RewriteContext context) {
    this.context = context;
  }

  /** {@code apply} returns {@code aggregate}, which has no keys, for each outer row. */
  PlanNode convertToFilters(Apply apply, Aggregate aggregate) {
    if (!(aggregate.input() instanceof Project project)) {
      return apply;
    }
    Map<Column, Expression> definitions = Plans.getDefinitions(project);
    Projection added = context.createProjection(project.input());
    List<AggregateCall> calls = new ArrayList<>();
    List<Assignment> results = new ArrayList<>();
    for (AggregateCall call : aggregate.aggregates()) {
      if (call.arguments().size() == 1
          && definitions.get(call.arguments().getFirst()) instanceof Case argument
          && isConvertible(call, argument, project.input())) {
        results.add(new Assignment(call.output(), convertCall(call, argument, added, calls)));
      } else {
        calls.add(call);
      }
    }
    if (results.isEmpty()) {
      return apply;
    }
    Aggregate converted = Plans.createAggregate(project, List.of(), List.copyOf(calls));
    definitions.putAll(Plans.getDefinitions((Project) added.build()));
    Project input =
        new Project(
            project.input(),
            NodeExpressions.getReadColumns(converted).stream()
                .map(column -> new Assignment(column, definitions.getOrDefault(column, column)))
                .toList());
    return Plans.appendColumns(
        apply.withInputs(List.of(apply.left(), Plans.replaceFirstInput(converted, input))),
        results);
  }

  private boolean isConvertible(AggregateCall call, Case argument, PlanNode input) {
    List<Expression> operands = argument.operands();
    if (operands.size() != 3
        || call.filter() != null
        || !PartialAggregates.isMergeable(call)
        || !Predicates.isPure(argument)
        || context.isComputable(operands.getFirst(), input)
        || !context.isComputable(operands.get(1), input)
        || !(operands.getLast() instanceof Constant(_, Object otherwise))) {
      return false;
    }
    boolean isZero =
        otherwise instanceof Long value
            ? value == 0
            : otherwise instanceof BigDecimal number && number.signum() == 0;
    return otherwise == null || (isZero && !PartialAggregates.isIdempotent(call));
  }

  /** Adds the calls that replace {@code call}, and returns its result in terms of them. */
  private Expression convertCall(
      AggregateCall call, Case argument, Projection input, List<AggregateCall> calls) {
    Column condition = input.addColumn("filter", argument.operands().getFirst());
    AggregateCall selected =
        new AggregateCall(
            context.copyColumn(call.output()),
            call.name(),
            List.of(input.addColumn("value", argument.operands().get(1))),
            false,
            condition,
            List.of());
    calls.add(selected);
    if (!(argument.operands().getLast() instanceof Constant zero) || zero.value() == null) {
      return selected.output();
    }
    AggregateCall allRows = context.createAggregate("count");
    AggregateCall selectedRows =
        new AggregateCall(
            context.copyColumn(allRows.output()), "count", List.of(), false, condition, List.of());
    calls.addAll(List.of(allRows, selectedRows));
    Expression zeroCount = context.createTotalCall("-", allRows.output(), selectedRows.output());
    Expression zeroResult =
        PartialAggregates.isCount(call)
            ? zeroCount
            : Predicates.createGuarded(
                new Comparison(ComparisonOperator.GREATER, zeroCount, Predicates.ZERO),
                context.factory.coerce(zero, call.output().type(), CoercionContext.IMPLICIT));
    return PartialAggregates.combine(call, selected.output(), zeroResult, context);
  }
}
