package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.property.PlanProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Rewrites each Apply into the shape that has the most forms. The result still has Apply nodes. */
final class SubqueryNormalizer {
  private final RewriteContext context;
  private final PlanProperties properties;
  private final ExistenceRewrites existence;

  SubqueryNormalizer(RewriteContext context) {
    this.context = context;
    this.properties = context.properties;
    this.existence = new ExistenceRewrites(context, this::simplifyApply);
  }

  PlanNode rewrite(PlanNode plan) {
    CountThreshold threshold = new CountThreshold(context);
    PlanNode result =
        Plans.rewriteBottomUp(
            plan,
            node ->
                switch (node) {
                  case Apply apply ->
                      LateralExpansion.tryRewrite(apply, context)
                          .orElseGet(
                              () -> simplifyApply(OuterConditions.filterOuterRows(apply, context)));
                  case Filter filter -> threshold.rewrite(filter);

                  default -> node;
                });
    result = rewriteScalarAggregates(result, new ConditionalArguments(context)::convertToFilters);
    result = new AggregateCoalescing(context).coalesceAggregates(result);

    result = rewriteScalarAggregates(result, new CorrelationSplitting(context)::split);
    return rewriteScalarAggregates(result, this::groupScalarAggregate);
  }

  private static PlanNode rewriteScalarAggregates(
      PlanNode plan, BiFunction<Apply, Aggregate, PlanNode> rule) {
    return Plans.rewriteBottomUp(
        plan,
        node ->
            node instanceof Apply apply
                    && Plans.findScalarAggregate(apply) instanceof Aggregate aggregate
                ? rule.apply(apply, aggregate)
                : node);
  }

  private PlanNode simplifyApply(Apply apply) {
    Mark mark = apply.mark();
    if (properties.isCorrelated(apply.right())
        && (mark != null || !apply.condition().equals(Constant.TRUE))
        && apply.kind() != JoinKind.LEFT
        && apply.kind() != JoinKind.SINGLE
        && Plans.hasExactlyOneRow(apply.right())) {
      return testSingleRow(apply);
    }
    if (apply.right() instanceof Filter filter
        && properties.isCorrelated(filter)
        && Plans.hasExactlyOneRow(filter.input())
        && apply.kind() != JoinKind.LEFT
        && apply.kind() != JoinKind.SINGLE) {
      return testSingleRow(
          new Apply(
              apply.kind(),
              apply.left(),
              filter.input(),
              new And(List.of(filter.predicate(), apply.condition())),
              mark,
              apply.guard()));
    }
    boolean testsExistence =
        mark != null || apply.kind() == JoinKind.SEMI || apply.kind() == JoinKind.ANTI;
    if (testsExistence
        && apply.right() instanceof Project project
        && NodeExpressions.getExpressions(project).stream().allMatch(Predicates::isPure)
        && NodeExpressions.getExpressions(apply).stream().allMatch(Expressions::isSmall)
        && readsOuterColumn(project)) {
      Map<Column, Expression> definitions = Plans.getDefinitions(project);
      return simplifyApply(
          (Apply)
              NodeExpressions.mapExpressions(
                  apply.withInputs(List.of(apply.left(), project.input())),
                  expression -> Expressions.substitute(expression, definitions)));
    }
    if (mark != null && !mark.test().equals(Constant.TRUE)) {
      return existence.summarizeQuantifier(apply);
    }
    if (testsExistence) {
      return existence
          .exposeInequalities(apply)
          .orElseGet(() -> existence.summarizeExistence(apply));
    }
    if (apply.condition().equals(Constant.TRUE)
        && apply.right() instanceof Project project
        && shouldHoist(project)) {
      return hoistProjection(apply, project);
    }
    if (apply.condition().equals(Constant.TRUE)
        && apply.guard().equals(Constant.TRUE)
        && apply.right() instanceof Apply nested
        && properties.isCorrelated(nested)
        && Plans.hasExactlyOneRow(nested)) {
      // A subquery of a one-row subquery is a subquery of the outer rows.
      return Plans.replaceFirstInput(
          nested,
          simplifyApply(
              new Apply(
                  JoinKind.LEFT, apply.left(), nested.left(), Constant.TRUE, null, Constant.TRUE)));
    }
    return narrowToFirstPosition(apply);
  }

  /**
   * A subquery with exactly one row needs no join condition: the condition is tested on its result.
   */
  private PlanNode testSingleRow(Apply apply) {
    PlanNode scalar =
        simplifyApply(
            new Apply(
                JoinKind.LEFT, apply.left(), apply.right(), Constant.TRUE, null, apply.guard()));
    Expression isMatch = new Coalesce(List.of(apply.condition(), Constant.FALSE));
    Mark mark = apply.mark();
    if (mark == null) {
      return new Filter(scalar, apply.kind() == JoinKind.ANTI ? new Not(isMatch) : isMatch);
    }
    return Plans.appendColumns(
        scalar,
        List.of(
            new Assignment(
                mark.output(),
                Predicates.createGuarded(apply.guard(), new And(List.of(isMatch, mark.test()))))));
  }

  private boolean shouldHoist(Project project) {
    List<Expression> expressions = NodeExpressions.getExpressions(project);
    return properties.isCorrelated(project)
        && expressions.stream().noneMatch(Expressions::isVolatile)
        && (Plans.hasExactlyOneRow(project.input())
            || PlanProperties.canNodeFail(project)
            || readsOuterColumn(project));
  }

  private boolean readsOuterColumn(Project project) {
    return !properties
        .getOutputColumns(project.input())
        .containsAll(NodeExpressions.getReadColumns(project));
  }

  /** Evaluates the select list above the Apply, for the outer rows that have a match. */
  private PlanNode hoistProjection(Apply apply, Project project) {
    Projection right = context.createProjection(project.input());
    Expression isMatched =
        apply.kind() == JoinKind.INNER || Plans.hasExactlyOneRow(project.input())
            ? apply.guard()
            : right.addColumn("matched", Constant.TRUE);
    return Plans.appendGuarded(
        simplifyApply((Apply) apply.withInputs(List.of(apply.left(), right.build()))),
        project,
        isMatched);
  }

  /**
   * Groups a correlated aggregate without keys by a constant, so that it has no row for an empty
   * input, and supplies that row above a left join. The correlation can then pass the aggregate.
   */
  private PlanNode groupScalarAggregate(Apply apply, Aggregate aggregate) {
    if (!properties.isCorrelated(aggregate)
        || new RangeJoins(context).findForAggregate(aggregate, Constant.TRUE).isPresent()) {
      return apply;
    }

    EmptyGroups groups = EmptyGroups.prepare(aggregate.aggregates(), context);
    Projection input = context.createProjection(aggregate.input());
    Column key = input.addColumn("group", Constant.TRUE);
    return groups.restore(
        new Apply(
            JoinKind.LEFT,
            apply.left(),
            Plans.createAggregate(input.build(), List.of(key), groups.calls()),
            Constant.TRUE,
            null,
            apply.guard()));
  }

  /**
   * For ORDER BY p LIMIT 1 under inequalities that no as-of join supports, first finds the extreme
   * p as a scalar aggregate. The equality with it leaves only the tied rows to compare.
   */
  private PlanNode narrowToFirstPosition(Apply apply) {
    PlanNode top = Plans.skipProject(apply.right());
    if (!(top instanceof Limit limit)
        || limit.order().isEmpty()
        || Limits.findReadCount(limit).orElse(0) != 1
        || !RangeJoins.isRepeatable(limit.input())) {
      return apply;
    }
    SortKey first = limit.order().getFirst();
    boolean isNonNull = properties.getNonNullColumns(limit).contains(first.column());
    boolean hasInequality =
        CorrelationLifter.liftCorrelation(limit.input(), context)
            .filter(
                lifted ->
                    !Correlation.classify(
                            lifted.conjuncts(), properties.getOutputColumns(lifted.plan()))
                        .inequalities()
                        .isEmpty())
            .isPresent();
    if (!hasInequality || new RangeJoins(context).findForLimit(limit, Constant.TRUE).isPresent()) {
      return apply;
    }
    PlanCopier.Copy input = PlanCopier.copy(limit.input(), context.ids);
    AggregateCall extreme =
        context.createAggregate(
            first.isDescending() ? "max" : "min", input.getColumn(first.column()));
    Projection rows = context.createProjection(input.plan());
    List<AggregateCall> calls = new ArrayList<>(List.of(extreme));
    Expression firstValue = extreme.output();
    if (first.isNullsFirst() && !isNonNull) {
      Expression nullFlag =
          new Case(
              List.of(
                  new IsNull(input.getColumn(first.column())),
                  Predicates.createBigint(1),
                  Predicates.ZERO));
      calls.add(context.createAggregate("max", rows.addColumn("is_null", nullFlag)));
      firstValue =
          Predicates.createGuarded(
              new Comparison(ComparisonOperator.EQUAL, calls.getLast().output(), Predicates.ZERO),
              firstValue);
    }
    Projection left =
        context.createProjection(
            new Apply(
                JoinKind.LEFT,
                apply.left(),
                Plans.createAggregate(rows.build(), List.of(), List.copyOf(calls)),
                Constant.TRUE,
                null,
                apply.guard()));
    PlanNode narrowed =
        Plans.replaceFirstInput(
            limit,
            new Filter(
                limit.input(),
                new Comparison(
                    isNonNull ? ComparisonOperator.EQUAL : ComparisonOperator.NOT_DISTINCT,
                    first.column(),
                    left.addColumn("first", firstValue))));
    return apply.withInputs(
        List.of(
            left.build(),
            apply.right() instanceof Project project
                ? Plans.replaceFirstInput(project, narrowed)
                : narrowed));
  }
}
