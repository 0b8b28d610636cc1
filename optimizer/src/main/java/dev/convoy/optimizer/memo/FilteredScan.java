package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.PhysicalType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows of a stored table that pass a predicate which may be evaluated again. */
record FilteredScan(Scan scan, Expression predicate) {
  /**
   * Returns {@code node}, apart from column selections, in this form, or null if it has another.
   */
  static @Nullable FilteredScan find(PlanNode node) {
    PlanNode source = Memo.skipColumnSelections(node);
    Expression predicate = source instanceof Filter filter ? filter.predicate() : Constant.TRUE;
    return (source instanceof Filter filter ? filter.input() : source) instanceof Scan scan
            && scan.table().distribution() != TableDistribution.VIRTUAL
            && !ExpressionFailures.canFail(predicate)
            && !Expressions.isVolatile(predicate)
        ? new FilteredScan(scan, predicate)
        : null;
  }

  int getOrdinal(Column column) {
    return scan.ordinals().get(scan.columns().indexOf(column));
  }

  Column getColumn(int ordinal) {
    return scan.columns().get(scan.ordinals().indexOf(ordinal));
  }

  PlanNode toPlan() {
    return applyFilter(scan);
  }

  /** Returns the predicate over {@code input}, which has the columns of the scan. */
  PlanNode applyFilter(PlanNode input) {
    return predicate.equals(Constant.TRUE) ? input : new Filter(input, predicate);
  }

  /** Returns the same rows under new columns. */
  FilteredScan createCopy(IdAllocator ids) {
    PlanCopier.Copy copy = PlanCopier.copy(scan, ids);
    return new FilteredScan((Scan) copy.plan(), Expressions.substitute(predicate, copy.columns()));
  }

  /**
   * Returns a new scan with the columns and at least the rows of both, which read one table. Its
   * conjuncts each read one column, so that they can skip blocks.
   */
  FilteredScan createUnion(FilteredScan other, IdAllocator ids) {
    Map<Integer, Column> columns = new LinkedHashMap<>();
    for (FilteredScan side : List.of(this, other)) {
      side.scan
          .columns()
          .forEach(
              column ->
                  columns.computeIfAbsent(
                      side.getOrdinal(column),
                      _ -> ids.createColumn(column.name(), column.type())));
    }
    List<Expression> conjuncts = new ArrayList<>();
    columns.forEach(
        (ordinal, column) -> {
          Expression first = getRestriction(ordinal, column);
          Expression second = other.getRestriction(ordinal, column);
          if (!first.equals(Constant.TRUE) && !second.equals(Constant.TRUE)) {
            conjuncts.add(first.equals(second) ? first : createDisjunction(column, first, second));
          }
        });
    return new FilteredScan(
        new Scan(scan.table(), List.copyOf(columns.values()), List.copyOf(columns.keySet())),
        Expressions.createConjunction(conjuncts));
  }

  /**
   * Merges overlapping ranges. Histograms estimate one range, whereas a sample, which estimates a
   * disjunction, misses a narrow one.
   */
  private static Expression createDisjunction(Column column, Expression first, Expression second) {
    List<Constant> firstRange = findRange(first);
    List<Constant> secondRange = findRange(second);
    if (firstRange.isEmpty() || secondRange.isEmpty()) {
      return new Or(List.of(first, second));
    }
    Comparator<Constant> order =
        (left, right) ->
            BoxedValues.compare(requireNonNull(left.value()), requireNonNull(right.value()));
    if (order.compare(firstRange.getFirst(), secondRange.getLast()) > 0
        || order.compare(secondRange.getFirst(), firstRange.getLast()) > 0) {
      return new Or(List.of(first, second));
    }
    return new And(
        List.of(
            new Comparison(
                ComparisonOperator.GREATER_OR_EQUAL,
                column,
                Collections.min(List.of(firstRange.getFirst(), secondRange.getFirst()), order)),
            new Comparison(
                ComparisonOperator.LESS_OR_EQUAL,
                column,
                Collections.max(List.of(firstRange.getLast(), secondRange.getLast()), order))));
  }

  /**
   * Returns a lower and an upper bound, both inclusive, that {@code restriction} implies for its
   * column; or none.
   */
  private static List<Constant> findRange(Expression restriction) {
    Constant lower = null;
    Constant upper = null;
    for (Expression conjunct : Expressions.getConjuncts(restriction)) {
      if (conjunct instanceof Comparison(ComparisonOperator operator, Column column, Constant bound)
          && bound.value() != null
          && column.type().getPhysicalType() == PhysicalType.LONG) {
        lower = operator.isLowerBound() || operator == ComparisonOperator.EQUAL ? bound : lower;
        upper = operator.isUpperBound() || operator == ComparisonOperator.EQUAL ? bound : upper;
      }
    }
    return lower == null || upper == null ? List.of() : List.of(lower, upper);
  }

  /**
   * Returns the conjuncts that read only the table column {@code ordinal}, with {@code replacement}
   * in its place.
   */
  private Expression getRestriction(int ordinal, Column replacement) {
    if (!scan.ordinals().contains(ordinal)) {
      return Constant.TRUE;
    }
    Column column = getColumn(ordinal);
    return Expressions.substitute(
        Expressions.createConjunction(
            Expressions.getConjuncts(predicate).stream()
                .filter(conjunct -> Expressions.getColumns(conjunct).equals(Set.of(column)))
                .toList()),
        Map.of(column, replacement));
  }
}
