package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conjuncts that connect inner rows to an outer row, by form. In each comparison the left
 * operand reads only inner columns and the right operand only outer columns.
 *
 * @param outerConjuncts read no inner column
 * @param inequalities have one of the operators {@code < <= > >= <>}
 */
record Correlation(
    List<Expression> outerConjuncts,
    List<Comparison> equalities,
    List<Comparison> inequalities,
    List<Expression> residual) {
  static Correlation classify(List<Expression> conjuncts, Set<Column> innerColumns) {
    List<Expression> outerConjuncts = new ArrayList<>();
    List<Comparison> equalities = new ArrayList<>();
    List<Comparison> inequalities = new ArrayList<>();
    List<Expression> residual = new ArrayList<>();

    for (Expression conjunct : conjuncts) {
      Comparison comparison = findOrientedComparison(conjunct, innerColumns);
      if (comparison != null) {
        (Predicates.isEquality(comparison.operator()) ? equalities : inequalities).add(comparison);
      } else if (Predicates.readsAny(conjunct, innerColumns) || !Predicates.isPure(conjunct)) {
        residual.add(conjunct);
      } else {
        outerConjuncts.add(conjunct);
      }
    }
    return new Correlation(outerConjuncts, equalities, inequalities, residual);
  }

  /**
   * Returns {@code conjunct} as "inner operator outer", if it has that form and the inner operand
   * is pure.
   */
  static @Nullable Comparison findOrientedComparison(
      Expression conjunct, Set<Column> innerColumns) {
    if (!(conjunct instanceof Comparison original)
        || original.operator() == ComparisonOperator.IDENTICAL
        || Expressions.isVolatile(conjunct)) {
      return null;
    }
    Comparison comparison =
        Predicates.readsAny(original.left(), innerColumns)
            ? original
            : Predicates.commute(original);
    Set<Column> leftColumns = Expressions.getColumns(comparison.left());
    return !leftColumns.isEmpty()
            && innerColumns.containsAll(leftColumns)
            && !Predicates.readsAny(comparison.right(), innerColumns)
        ? comparison
        : null;
  }

  boolean hasOnlyEqualities() {
    return inequalities.isEmpty() && residual.isEmpty();
  }

  List<Expression> getConjuncts() {
    return Stream.of(outerConjuncts, equalities, inequalities, residual)
        .<Expression>flatMap(List::stream)
        .toList();
  }

  /**
   * Returns the equalities with their inner operands as columns, which it adds to {@code inner}.
   */
  List<Comparison> projectEqualities(Projection inner) {
    return equalities.stream()
        .map(key -> new Comparison(key.operator(), inner.addColumn("key", key.left()), key.right()))
        .toList();
  }

  static List<Column> getInnerKeys(List<Comparison> projectedEqualities) {
    return projectedEqualities.stream().map(key -> (Column) key.left()).distinct().toList();
  }
}
