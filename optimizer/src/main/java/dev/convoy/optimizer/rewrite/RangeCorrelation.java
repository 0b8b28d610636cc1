package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A correlated input that is an uncorrelated plan restricted by equalities and by ranges. Each
 * comparison has the form "inner operator outer".
 *
 * @param guard reads only outer columns; no inner row matches unless it is true
 * @param dimensions each is one bound, or a lower and an upper bound, on one inner expression
 */
record RangeCorrelation(
    PlanNode inner,
    Expression guard,
    List<Comparison> equalities,
    List<List<Comparison>> dimensions) {
  /** The largest number of dimensions that a RangeGroupJoin supports. */
  static final int MAX_DIMENSION_COUNT = 2;

  static Optional<RangeCorrelation> find(PlanNode input, Expression guard, RewriteContext context) {
    return CorrelationLifter.liftCorrelation(input, context)
        .flatMap(
            lifted -> {
              Correlation correlation =
                  Correlation.classify(
                          Plans.concatenate(Expressions.getConjuncts(guard), lifted.conjuncts()),
                          context.properties.getOutputColumns(lifted.plan()))
                      .guardOuterOperands();
              if (!correlation.residual().isEmpty()
                  || correlation.inequalities().isEmpty()
                  || countDimensions(correlation.inequalities()) > MAX_DIMENSION_COUNT) {
                return Optional.empty();
              }
              return Optional.of(
                  new RangeCorrelation(
                      lifted.plan(),
                      Expressions.createConjunction(correlation.outerConjuncts()),
                      correlation.equalities(),
                      groupBounds(correlation.inequalities())));
            });
  }

  /**
   * Returns the number of ranges that {@code inequalities} form, or Integer.MAX_VALUE if one is
   * {@code <>}.
   */
  static int countDimensions(List<Comparison> inequalities) {
    return inequalities.stream().anyMatch(bound -> bound.operator() == ComparisonOperator.NOT_EQUAL)
        ? Integer.MAX_VALUE
        : groupBounds(inequalities).size();
  }

  private static List<List<Comparison>> groupBounds(List<Comparison> bounds) {
    List<List<Comparison>> dimensions = new ArrayList<>();
    for (Comparison bound : bounds) {
      dimensions.stream()
          .filter(
              dimension ->
                  dimension.size() == 1
                      && dimension.getFirst().left().equals(bound.left())
                      && Predicates.isLowerBound(dimension.getFirst().operator())
                          != Predicates.isLowerBound(bound.operator()))
          .findFirst()
          .ifPresentOrElse(
              dimension -> dimension.add(bound),
              () -> dimensions.add(new ArrayList<>(List.of(bound))));
    }
    return dimensions;
  }

  /** Returns the inner expression of the first dimension. */
  Expression getPosition() {
    return dimensions.getFirst().getFirst().left();
  }

  RangeCorrelation withInner(PlanNode newInner) {
    return new RangeCorrelation(newInner, guard, equalities, dimensions);
  }

  /** Replaces outer columns. */
  RangeCorrelation substitute(Map<Column, Column> replacements) {
    UnaryOperator<List<Comparison>> mapper =
        comparisons ->
            comparisons.stream()
                .map(comparison -> (Comparison) Expressions.substitute(comparison, replacements))
                .toList();
    return new RangeCorrelation(
        inner,
        Expressions.substitute(guard, replacements),
        mapper.apply(equalities),
        dimensions.stream().map(mapper).toList());
  }

  /** Returns whether positions repeat so often that grouping by them first removes most rows. */
  boolean hasCoarsePosition() {
    Expression position = getPosition();
    return dimensions.size() == 1
        && (position instanceof Cast cast ? cast.operand() : position).type().kind()
            == TypeKind.DATE;
  }
}
