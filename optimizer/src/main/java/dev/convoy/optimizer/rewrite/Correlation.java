package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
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
    boolean hasSafeKey =
        conjuncts.stream()
            .map(conjunct -> findOrientedComparison(conjunct, innerColumns))
            .anyMatch(
                key ->
                    key != null
                        && Predicates.isEquality(key.operator())
                        && ExpressionFailures.canOnlyOverflow(key.left()));
    for (Expression conjunct : conjuncts) {
      Comparison comparison = findOrientedComparison(conjunct, innerColumns);
      // An inner operand is evaluated for all keys, so a division or cast is accepted only if no
      // key could protect it.
      if (comparison != null
          && (!hasSafeKey || ExpressionFailures.canOnlyOverflow(comparison.left()))) {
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

  /**
   * Turns the inner operands that can fail into columns of {@code inner}, so that they count as
   * errors of the inner plan.
   */
  Correlation projectFailingOperands(Projection inner) {
    UnaryOperator<Comparison> projector =
        comparison ->
            ExpressionFailures.canFail(comparison.left())
                ? new Comparison(
                    comparison.operator(),
                    inner.addColumn("operand", guardInnerOperand(comparison, inner)),
                    comparison.right())
                : comparison;
    return new Correlation(
        outerConjuncts,
        equalities.stream().map(projector).toList(),
        inequalities.stream().map(projector).toList(),
        residual);
  }

  /**
   * Makes the inner operand of {@code comparison} NULL for the rows that another conjunct on the
   * inner row rejects, such as the filter of a view. A null-safe comparison is no guard, since it
   * may accept its own operand as NULL.
   */
  private Expression guardInnerOperand(Comparison comparison, Projection inner) {
    List<Expression> guards =
        getConjuncts().stream()
            .filter(conjunct -> inner.canCompute(conjunct) && !Expressions.isVolatile(conjunct))
            .filter(
                conjunct ->
                    !(conjunct instanceof Comparison other
                        && (other.operator().isNullSafe()
                            || other.left().equals(comparison.left()))))
            .map(Predicates::createTrueOrFailing)
            .toList();
    return Predicates.createGuarded(Expressions.createConjunction(guards), comparison.left());
  }

  static List<Column> getInnerKeys(List<Comparison> projectedEqualities) {
    return projectedEqualities.stream().map(key -> (Column) key.left()).distinct().toList();
  }

  /**
   * Makes each outer operand that can fail NULL unless the outer conjuncts hold. A join evaluates
   * its keys for every outer row, which nested evaluation of {@code x <> 0 AND k = 40 / x} does
   * not.
   */
  Correlation guardOuterOperands() {
    return new Correlation(
        outerConjuncts,
        equalities.stream().map(this::guardOperand).toList(),
        inequalities.stream().map(this::guardOperand).toList(),
        residual);
  }

  private Comparison guardOperand(Comparison comparison) {
    return ExpressionFailures.canFail(comparison.right())
        ? new Comparison(
            comparison.operator(),
            comparison.left(),
            Predicates.createGuarded(
                Expressions.createConjunction(outerConjuncts), comparison.right()))
        : comparison;
  }
}
