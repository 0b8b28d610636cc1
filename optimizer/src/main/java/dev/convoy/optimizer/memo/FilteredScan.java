package dev.convoy.optimizer.memo;

import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import java.util.ArrayList;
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
            conjuncts.add(first.equals(second) ? first : new Or(List.of(first, second)));
          }
        });
    return new FilteredScan(
        new Scan(scan.table(), List.copyOf(columns.values()), List.copyOf(columns.keySet())),
        Expressions.createConjunction(conjuncts));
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
