package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a range join aggregate an argument that can fail, such as {@code cost / weight}. The
 * argument is evaluated on all inner rows with its errors caught. They are aggregated like a value,
 * and raised only by an outer row whose range contains one. So are those of a condition on the
 * inner row alone.
 */
final class ErrorDeferral {
  /** {@code error} reads the outer rows in {@code plan}, and is NULL if no inner row has failed. */
  private record AggregatedErrors(PlanNode plan, Expression error) {}

  private final RewriteContext context;

  ErrorDeferral(RewriteContext context) {
    this.context = context;
  }

  /** {@code apply} returns {@code aggregate}, which has no keys, for each outer row. */
  PlanNode deferErrors(Apply apply, Aggregate aggregate) {
    Project project = findDeferredValues(aggregate.input());
    if (project == null) {
      return apply;
    }
    Set<Column> arguments = NodeExpressions.getReadColumns(aggregate);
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
        // A value that is computed anyway shows which rows can have failed.
        Expression guard =
            arguments.contains(item.column()) ? new IsNull(item.column()) : Constant.TRUE;
        errors.add(
            Predicates.createGuarded(guard, DeferredErrors.createErrorOf(item.expression())));
      }
    }
    Project values =
        Plans.extendProject(
            new Project(project.input(), assignments),
            project.input(),
            project.input().getOutputColumns());
    Projection input = context.createProjection(values);
    Column error = input.addColumn("error", new Coalesce(errors));
    List<AggregateCall> calls =
        aggregate.aggregates().stream()
            .map(call -> PartialAggregates.copyCall(call, context))
            .toList();
    AggregatedErrors deferred = aggregateErrors(apply, input.build(), calls, error);
    Expression raise =
        Predicates.createGuarded(apply.guard(), DeferredErrors.createRaise(deferred.error()));
    return Plans.appendColumns(
        deferred.plan(),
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
   * Returns the condition on the outer rows of {@code apply}, if it is the only reason to defer the
   * errors of {@code aggregate}, and the domain without it has one binding for each key.
   */
  Optional<OuterConditions.Split> findSeparableCondition(Apply apply, Aggregate aggregate) {
    Project values = findDeferredValues(aggregate.input());
    if (values == null) {
      return Optional.empty();
    }
    Set<Column> outerColumns = context.properties.getOutputColumns(apply.left());
    return CorrelationLifter.liftCorrelation(values.input(), context)
        .map(lifted -> classifyConjuncts(lifted).equalities())
        .filter(
            keys ->
                !keys.isEmpty()
                    && keys.stream()
                        .allMatch(
                            key ->
                                key.right() instanceof Column column
                                    && outerColumns.contains(column)))
        .map(_ -> OuterConditions.splitCondition(aggregate.input(), outerColumns))
        .filter(split -> findDeferredValues(split.rest()) == null);
  }

  /** Returns the failing arguments and conditions of {@code input}, if they need deferral. */
  private @Nullable Project findDeferredValues(PlanNode input) {
    return moveConditionsToValues(input) instanceof Project project
            && PlanProperties.canNodeFail(project)
            && !context.properties.isVolatile(project)
            && needsDeferral(project.input())
        ? project
        : null;
  }

  /**
   * Makes {@code apply} return {@code calls} and an {@code error} of {@code rows}. If only sums
   * have a bounded plan, the errors are counted, and the message is that of any row of the key.
   */
  private AggregatedErrors aggregateErrors(
      Apply apply, PlanNode rows, List<AggregateCall> calls, Column error) {
    CorrelationLifter.Lifted lifted =
        CorrelationLifter.liftCorrelation(rows, context)
            .filter(_ -> calls.stream().allMatch(PartialAggregates::isInvertible))
            .filter(new CorrelationSplitting(context)::supportsOnlySums)
            .orElse(null);
    AggregateCall summary = context.createAggregate(lifted == null ? "min" : "count", error);
    PlanNode plan =
        apply.withInputs(
            List.of(
                apply.left(),
                Plans.createAggregate(
                    rows, List.of(), ImmutableLists.concatenate(calls, List.of(summary)))));
    if (lifted == null) {
      return new AggregatedErrors(plan, summary.output());
    }
    List<Comparison> keys =
        classifyConjuncts(lifted).equalities().stream().filter(Predicates::isPure).toList();
    AggregateCall message = context.createAggregate("min", error);
    PlanCopier.Copy messages =
        PlanCopier.copy(
            Plans.createAggregate(
                Plans.createFilter(lifted.plan(), keys), List.of(), List.of(message)),
            context.ids);
    return new AggregatedErrors(
        new Apply(JoinKind.LEFT, plan, messages.plan(), Constant.TRUE, null, apply.guard()),
        Predicates.createGuarded(
            new Comparison(ComparisonOperator.GREATER, summary.output(), Predicates.ZERO),
            messages.getColumn(message.output())));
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
    List<Expression> conditions = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(filter.predicate())) {
      boolean isDeferred =
          ExpressionFailures.canFail(conjunct) && context.isComputable(conjunct, filter);
      (isDeferred ? conditions : conjuncts).add(conjunct);
    }
    // A condition may protect another conjunct that can fail.
    if (conditions.isEmpty() || !conjuncts.stream().allMatch(ExpressionFailures::canOnlyOverflow)) {
      return input;
    }
    conjuncts.addAll(0, conditions.stream().map(Predicates::createTrueOrFailing).toList());
    Expression condition = conditions.stream().reduce(Constant.TRUE, Predicates::createGuarded);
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

  /**
   * With equalities alone, the join with the domain removes the unread rows in linear time, unless
   * a condition on the outer row adds columns to the domain.
   */
  private boolean needsDeferral(PlanNode input) {
    return CorrelationLifter.liftCorrelation(input, context)
        .map(this::classifyConjuncts)
        .filter(
            correlation ->
                !correlation.hasOnlyEqualities()
                    || !Predicates.getColumns(correlation.equalities())
                        .containsAll(Predicates.getColumns(correlation.outerConjuncts())))
        .isPresent();
  }

  private Correlation classifyConjuncts(CorrelationLifter.Lifted lifted) {
    return Correlation.classify(
        lifted.conjuncts(), context.properties.getOutputColumns(lifted.plan()));
  }
}
