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
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Expresses EXISTS, ANY and ALL with inequalities by scalar subqueries, which need not compare
 * pairs of rows.
 */
final class ExistenceRewrites {
  private final RewriteContext context;
  private final PlanProperties properties;
  private final Function<Apply, PlanNode> normalizer;

  /** {@code normalizer} is applied to the new subqueries that may simplify further. */
  ExistenceRewrites(RewriteContext context, Function<Apply, PlanNode> normalizer) {
    this.context = context;
    this.properties = context.properties;
    this.normalizer = normalizer;
  }

  /**
   * Decides x op ANY (S) for an ordered comparison or {@code <>} from four aggregates of S: its row
   * count, its non-NULL count, its minimum and its maximum.
   */
  PlanNode summarizeQuantifier(Apply apply) {
    Mark mark = requireNonNull(apply.mark());
    if (!context.readsOutput(mark.test(), apply.right())) {
      Mark exists = new Mark(context.copyColumn(mark.output()), Constant.TRUE);
      return Plans.appendColumns(
          normalizer.apply(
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
            ImmutableLists.concatenate(List.of(rowCount, valueCount), summary.calls()));
    Expression hasRows =
        new Comparison(ComparisonOperator.GREATER, rowCount.output(), Predicates.ZERO);
    Expression hasNull =
        new And(
            List.of(
                new Comparison(ComparisonOperator.LESS, valueCount.output(), rowCount.output()),
                Predicates.createNull(SqlType.BOOLEAN)));
    Expression result = new And(List.of(hasRows, new Or(List.of(summary.hasMatch(), hasNull))));
    return Plans.appendColumns(
        normalizer.apply(
            new Apply(JoinKind.LEFT, apply.left(), aggregate, Constant.TRUE, null, apply.guard())),
        List.of(new Assignment(mark.output(), Predicates.createGuarded(apply.guard(), result))));
  }

  /**
   * Turns an existence test that has several inequalities, or a disjunction, into a scalar
   * aggregate, for which there are range joins and {@link CorrelationSplitting}. One inequality
   * moves out of the correlation, because the extreme values decide it.
   */
  PlanNode summarizeExistence(Apply apply) {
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
        Correlation.classify(lifted.conjuncts(), properties.getOutputColumns(lifted.plan()));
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
    List<Expression> conjuncts = new ArrayList<>(correlation.getConjuncts());
    conjuncts.removeIf(conjunct -> conjunct.equals(test));

    Projection input = context.createProjection(Plans.createFilter(lifted.plan(), conjuncts));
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
   * Turns NOT EXISTS with at most one match into a left join, if that moves an inequality with a
   * higher level's column above it, from where the higher level can lift it.
   */
  Optional<PlanNode> exposeInequalities(Apply apply) {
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
            ImmutableLists.concatenate(
                List.of(right.addColumn("matched", Constant.TRUE)), lifted.conjuncts()));
    return Optional.of(
        new Filter(
            new Apply(
                JoinKind.LEFT, apply.left(), right.build(), Constant.TRUE, null, Constant.TRUE),
            new Not(new Coalesce(List.of(isMatch, Constant.FALSE)))));
  }
}
