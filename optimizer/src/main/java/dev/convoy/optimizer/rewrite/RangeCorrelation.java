package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.Comparator;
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
                      ImmutableLists.concatenate(
                          Expressions.getConjuncts(guard), lifted.conjuncts()),
                      context.properties.getOutputColumns(lifted.plan()));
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

  /**
   * Pairs lower and upper bounds. Dimensions over time come first, because they usually have a
   * {@link CommonRange}.
   */
  private static List<List<Comparison>> groupBounds(List<Comparison> bounds) {
    List<List<Comparison>> dimensions = new ArrayList<>();
    List<Comparison> unpaired = new ArrayList<>(bounds);
    while (!unpaired.isEmpty()) {
      Comparison first = unpaired.removeFirst();
      Optional<Comparison> second =
          unpaired.stream()
              .filter(
                  bound ->
                      bound.operator().isLowerBound() != first.operator().isLowerBound()
                          && (widen(first, bound.left()).isPresent()
                              || widen(bound, first.left()).isPresent()))
              .findFirst();
      second.ifPresent(unpaired::remove);
      dimensions.add(
          second
              .map(
                  bound ->
                      widen(bound, first.left())
                          .map(widened -> List.of(first, widened))
                          .orElseGet(
                              () -> List.of(widen(first, bound.left()).orElseThrow(), bound)))
              .orElse(List.of(first)));
    }
    dimensions.sort(Comparator.comparing(dimension -> !isTime(dimension.getFirst().left())));
    return dimensions;
  }

  /**
   * Returns {@code bound} as a bound on {@code position}, if that is its own inner operand in the
   * same or a wider type.
   */
  private static Optional<Comparison> widen(Comparison bound, Expression position) {
    SqlType type = position.type();
    if (!removeWidening(bound.left()).equals(removeWidening(position))
        || !TypeCoercion.getComparisonType(bound.left().type(), type).hasSameRepresentation(type)) {
      return Optional.empty();
    }
    SqlType outerType = bound.right().type();
    Expression outer =
        outerType.hasSameRepresentation(type)
            ? bound.right()
            : new Cast(bound.right(), TypeCoercion.getComparisonType(outerType, type), false);
    return outer.type().hasSameRepresentation(type)
        ? Optional.of(new Comparison(bound.operator(), position, outer))
        : Optional.empty();
  }

  private static Expression removeWidening(Expression expression) {
    return expression instanceof Cast cast
            && !cast.isExplicit()
            && (cast.type().kind() == TypeKind.NUMERIC || cast.type().kind() == TypeKind.TIMESTAMP)
        ? cast.operand()
        : expression;
  }

  static boolean isTime(Expression position) {
    TypeKind kind = position.type().kind();
    return kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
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
