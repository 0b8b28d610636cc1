package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lets a range join aggregate an argument that can fail, such as {@code cost / weight}. The
 * argument is evaluated on all inner rows with its errors caught. They are aggregated like a value,
 * and raised only by an outer row whose range contains one. So are those of a condition on the
 * inner row alone.
 */
final class ErrorDeferral {
  private final RewriteContext context;

  ErrorDeferral(RewriteContext context) {
    this.context = context;
  }

  /** {@code apply} returns {@code aggregate}, which has no keys, for each outer row. */
  PlanNode deferErrors(Apply apply, Aggregate aggregate) {
    if (!(moveConditionsToValues(aggregate.input()) instanceof Project project)
        || !PlanProperties.canNodeFail(project)
        || context.properties.isVolatile(project)
        || !needsRangeJoin(project.input())) {
      return apply;
    }
    List<Assignment> assignments = new ArrayList<>();
    List<Expression> errors = new ArrayList<>();
    for (Assignment item : project.assignments()) {
      boolean canFail = ExpressionFailures.canFail(item.expression());
      if (canFail && !context.isComputable(item.expression(), project.input())) {
        return apply;
      }
      assignments.add(
          canFail
              ? new Assignment(item.column(), DeferredErrors.createTry(item.expression()))
              : item);
      if (canFail) {
        errors.add(
            Predicates.createGuarded(
                new IsNull(item.column()), DeferredErrors.createErrorOf(item.expression())));
      }
    }
    Project values =
        Plans.extendProject(
            new Project(project.input(), assignments),
            project.input(),
            project.input().getOutputColumns());
    Projection input = context.createProjection(values);
    AggregateCall error =
        context.createAggregate("min", input.addColumn("error", new Coalesce(errors)));
    List<AggregateCall> calls =
        aggregate.aggregates().stream()
            .map(call -> PartialAggregates.copyCall(call, context))
            .toList();
    PlanNode deferred =
        apply.withInputs(
            List.of(
                apply.left(),
                Plans.createAggregate(
                    input.build(), List.of(), ImmutableLists.concatenate(calls, List.of(error)))));
    Expression raise =
        Predicates.createGuarded(apply.guard(), DeferredErrors.createRaise(error.output()));
    return Plans.appendColumns(
        deferred,
        IntStream.range(0, calls.size())
            .mapToObj(
                index -> {
                  Column result = calls.get(index).output();
                  return new Assignment(
                      aggregate.aggregates().get(index).output(),
                      new Case(List.of(raise, Predicates.createNull(result.type()), result)));
                })
            .toList());
  }

  /**
   * Makes the failing conditions on the inner row pass the rows for which they fail, and repeats
   * them as a value, which raises their error.
   */
  private PlanNode moveConditionsToValues(PlanNode input) {
    PlanNode rows = input instanceof Project project ? project.input() : input;
    if (!(rows instanceof Filter filter)) {
      return input;
    }
    List<Expression> conjuncts = new ArrayList<>();
    Expression condition = Constant.TRUE;
    for (Expression conjunct : Expressions.getConjuncts(filter.predicate())) {
      // Parsing text may fail for most rows, and catching that many errors is slow.
      if (ExpressionFailures.canFail(conjunct)
          && context.isComputable(conjunct, filter)
          && Expressions.getColumns(conjunct).stream()
              .noneMatch(column -> TypeCoercion.isString(column.type()))) {
        condition = Predicates.createGuarded(condition, conjunct);
      } else {
        conjuncts.add(conjunct);
      }
    }
    // The condition may protect another conjunct that can fail.
    if (condition.equals(Constant.TRUE)
        || !conjuncts.stream().allMatch(ExpressionFailures::canOnlyOverflow)) {
      return input;
    }
    conjuncts.addFirst(Predicates.createTrueOrFailing(condition));
    List<Assignment> values =
        input instanceof Project project
            ? project.assignments()
            : input.getOutputColumns().stream()
                .map(column -> new Assignment(column, column))
                .toList();
    return new Project(
        Plans.createFilter(filter.input(), conjuncts),
        ImmutableLists.concatenate(
            values,
            List.of(
                new Assignment(
                    context.ids.createColumn("condition", SqlType.BOOLEAN), condition))));
  }

  /** With equalities alone, the join with the domain removes the unread rows in linear time. */
  private boolean needsRangeJoin(PlanNode input) {
    return CorrelationLifter.liftCorrelation(input, context)
        .filter(
            lifted ->
                !Correlation.classify(
                        lifted.conjuncts(), context.properties.getOutputColumns(lifted.plan()))
                    .hasOnlyEqualities())
        .isPresent();
  }
}
