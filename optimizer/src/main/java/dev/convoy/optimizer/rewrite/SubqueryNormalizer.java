package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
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
import dev.convoy.types.SqlType;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/** Rewrites each Apply into the shape that has the most forms. The result still has Apply nodes. */
final class SubqueryNormalizer {
  private final RewriteContext context;
  private final PlanProperties properties;

  SubqueryNormalizer(RewriteContext context) {
    this.context = context;
    this.properties = context.properties;
  }

  PlanNode rewrite(PlanNode plan) {
    CountThreshold threshold = new CountThreshold(context);
    PlanNode result =
        Plans.rewriteBottomUp(
            plan,
            node ->
                switch (node) {
                  case Apply apply -> simplifyApply(apply);
                  case Filter filter -> threshold.rewrite(filter);

                  default -> node;
                });
    result = rewriteScalarAggregates(result, new AggregateCoalescing(context)::coalesce);
    result = rewriteScalarAggregates(result, new ErrorDeferral(context)::deferErrors);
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
        && readsOuterColumn(project)) {
      Map<Column, Expression> definitions = Plans.getDefinitions(project);
      return simplifyApply(
          (Apply)
              NodeExpressions.mapExpressions(
                  apply.withInputs(List.of(apply.left(), project.input())),
                  expression -> Expressions.substitute(expression, definitions)));
    }
    if (mark != null && !mark.test().equals(Constant.TRUE)) {
      return summarizeQuantifier(apply);
    }
    if (testsExistence) {
      return exposeInequalities(apply).orElseGet(() -> summarizeExistence(apply));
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
   * Decides x op ANY (S) for an ordered comparison or {@code <>} from four aggregates of S: its row
   * count, its non-NULL count, its minimum and its maximum.
   */
  private PlanNode summarizeQuantifier(Apply apply) {
    Mark mark = requireNonNull(apply.mark());
    if (!context.readsOutput(mark.test(), apply.right())) {
      Mark exists = new Mark(context.copyColumn(mark.output()), Constant.TRUE);
      return Plans.appendColumns(
          simplifyApply(
              new Apply(
                  JoinKind.MARK,
                  apply.left(),
                  apply.right(),
                  apply.condition(),
                  exists,
                  apply.guard())),
          List.of(
              new Assignment(
                  mark.output(), new Case(List.of(exists.output(), mark.test(), Constant.FALSE)))));
    }
    Comparison test =
        Correlation.findOrientedComparison(mark.test(), properties.getOutputColumns(apply.right()));
    if (test == null || Predicates.isEquality(test.operator())) {
      return apply;
    }
    Projection input =
        context.createProjection(Plans.createFilter(apply.right(), List.of(apply.condition())));
    Column value = input.addColumn("value", test.left());
    ExtremeSummary summary = ExtremeSummary.create(test.operator(), value, test.right(), context);
    AggregateCall rowCount = context.createAggregate("count");
    AggregateCall valueCount = context.createAggregate("count", value);
    Aggregate aggregate =
        Plans.createAggregate(
            input.build(),
            List.of(),
            Plans.concatenate(List.of(rowCount, valueCount), summary.calls()));
    Expression hasRows =
        new Comparison(ComparisonOperator.GREATER, rowCount.output(), Predicates.ZERO);
    Expression hasNull =
        new And(
            List.of(
                new Comparison(ComparisonOperator.LESS, valueCount.output(), rowCount.output()),
                Predicates.createNull(SqlType.BOOLEAN)));
    Expression result = new And(List.of(hasRows, new Or(List.of(summary.hasMatch(), hasNull))));
    return Plans.appendColumns(
        simplifyApply(
            new Apply(JoinKind.LEFT, apply.left(), aggregate, Constant.TRUE, null, apply.guard())),
        List.of(new Assignment(mark.output(), Predicates.createGuarded(apply.guard(), result))));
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
   * Turns an existence test that has several inequalities, or a disjunction, into a scalar
   * aggregate, for which there are range joins and {@link CorrelationSplitting}. One inequality
   * moves out of the correlation, because the extreme values decide it.
   */
  private PlanNode summarizeExistence(Apply apply) {
    CorrelationLifter.Lifted lifted =
        CorrelationLifter.liftCorrelation(
                Plans.createFilter(apply.right(), List.of(apply.condition())), context)
            .orElse(null);
    if (lifted == null
        || properties.hasAtMostOneMatch(
            lifted.plan(), Expressions.createConjunction(lifted.conjuncts()))) {
      return apply;
    }
    Correlation correlation =
        Correlation.classify(lifted.conjuncts(), properties.getOutputColumns(lifted.plan()))
            .guardOuterOperands();
    List<Comparison> bounds = correlation.inequalities();
    Comparison summarized =
        bounds.size() < 2 || !correlation.residual().isEmpty()
            ? null
            : Collections.min(
                bounds.reversed(),
                Comparator.comparingInt(
                    bound ->
                        RangeCorrelation.countDimensions(
                            bounds.stream().filter(other -> !other.equals(bound)).toList())));
    boolean isDisjunction =
        correlation.equalities().isEmpty()
            && correlation.residual().size() == 1
            && correlation.residual().getFirst() instanceof Or or
            && Predicates.isPure(or)
            && or.operands().stream()
                .noneMatch(
                    operand ->
                        Correlation.classify(
                                Expressions.getConjuncts(operand),
                                properties.getOutputColumns(lifted.plan()))
                            .equalities()
                            .isEmpty());
    if (summarized == null && !isDisjunction) {
      return apply;
    }
    // A two-sided range stays whole, so that its constant limits prune the inner scan.
    Comparison test = RangeCorrelation.countDimensions(bounds) == 1 ? null : summarized;
    Projection input =
        context.createProjection(
            Plans.createFilter(
                lifted.plan(),
                correlation.getConjuncts().stream()
                    .filter(conjunct -> !conjunct.equals(test))
                    .toList()));
    ExtremeSummary summary =
        test == null
            ? ExtremeSummary.create(
                ComparisonOperator.GREATER,
                input.addColumn("one", Predicates.createBigint(1)),
                Predicates.ZERO,
                context)
            : ExtremeSummary.create(
                test.operator(), input.addColumn("value", test.left()), test.right(), context);
    Apply scalar =
        new Apply(
            JoinKind.LEFT,
            apply.left(),
            Plans.createAggregate(input.build(), List.of(), summary.calls()),
            Constant.TRUE,
            null,
            apply.guard());
    Expression exists =
        new Coalesce(
            List.of(Predicates.createGuarded(apply.guard(), summary.hasMatch()), Constant.FALSE));
    return apply.mark() != null
        ? Plans.appendColumns(scalar, List.of(new Assignment(apply.mark().output(), exists)))
        : new Filter(scalar, apply.kind() == JoinKind.SEMI ? exists : new Not(exists));
  }

  /**
   * For ORDER BY p LIMIT 1 under inequalities that no as-of join supports, first finds the extreme
   * p as a scalar aggregate. The equality with it leaves only the tied rows to compare.
   */
  private PlanNode narrowToFirstPosition(Apply apply) {
    PlanNode top = apply.right() instanceof Project project ? project.input() : apply.right();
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
    if ((first.isNullsFirst() && !isNonNull)
        || !hasInequality
        || new RangeJoins(context).findForLimit(limit, Constant.TRUE).isPresent()) {
      return apply;
    }
    PlanCopier.Copy input = PlanCopier.copy(limit.input(), context.ids);
    AggregateCall extreme =
        context.createAggregate(
            first.isDescending() ? "max" : "min", input.getColumn(first.column()));
    Apply left =
        new Apply(
            JoinKind.LEFT,
            apply.left(),
            Plans.createAggregate(input.plan(), List.of(), List.of(extreme)),
            Constant.TRUE,
            null,
            apply.guard());
    PlanNode narrowed =
        Plans.replaceFirstInput(
            limit,
            new Filter(
                limit.input(),
                new Comparison(
                    isNonNull ? ComparisonOperator.EQUAL : ComparisonOperator.NOT_DISTINCT,
                    first.column(),
                    extreme.output())));
    return apply.withInputs(
        List.of(
            left,
            apply.right() instanceof Project project
                ? Plans.replaceFirstInput(project, narrowed)
                : narrowed));
  }

  /**
   * Turns NOT EXISTS with at most one match into a left join, if that moves an inequality with a
   * higher level's column above it, from where the higher level can lift it.
   */
  private Optional<PlanNode> exposeInequalities(Apply apply) {
    if (apply.kind() != JoinKind.ANTI || !apply.condition().equals(Constant.TRUE)) {
      return Optional.empty();
    }
    Set<Column> skippingColumns = new LinkedHashSet<>(properties.getFreeColumns(apply.right()));
    skippingColumns.removeAll(properties.getOutputColumns(apply.left()));
    CorrelationLifter.Lifted lifted =
        CorrelationLifter.liftInequalities(apply.right(), skippingColumns, context);
    if (lifted.conjuncts().isEmpty()
        || !lifted.conjuncts().stream().allMatch(Predicates::isPure)
        || !properties.isUnique(lifted.plan(), Set.of())) {
      return Optional.empty();
    }
    Projection right = context.createProjection(lifted.plan());
    Expression isMatch =
        Expressions.createConjunction(
            Plans.concatenate(
                List.of(right.addColumn("matched", Constant.TRUE)), lifted.conjuncts()));
    return Optional.of(
        new Filter(
            new Apply(
                JoinKind.LEFT, apply.left(), right.build(), Constant.TRUE, null, Constant.TRUE),
            new Not(new Coalesce(List.of(isMatch, Constant.FALSE)))));
  }
}
