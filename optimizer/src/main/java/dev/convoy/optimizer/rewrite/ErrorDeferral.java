package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lets a range join aggregate an argument that can fail, such as {@code cost / weight}. The
 * argument is evaluated on all inner rows with its errors caught. They are aggregated like a value,
 * and raised only by an outer row whose range contains one.
 */
final class ErrorDeferral {
  private final RewriteContext context;

  ErrorDeferral(RewriteContext context) {
    this.context = context;
  }

  /** {@code apply} returns {@code aggregate}, which has no keys, for each outer row. */
  PlanNode deferErrors(Apply apply, Aggregate aggregate) {
    if (!(aggregate.input() instanceof Project project)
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
