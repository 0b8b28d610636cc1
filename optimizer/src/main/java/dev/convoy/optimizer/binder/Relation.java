package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A bound query. {@code values} are not yet projected, so that the consumer can give untyped
 * literals their types.
 *
 * @param order the order of the rows, by columns of {@code plan}. The plan need not sort them; a
 *     consumer that observes order does.
 */
record Relation(PlanNode plan, List<String> names, List<Expression> values, List<SortKey> order) {
  /** Returns the relation of all columns of {@code plan}. */
  static Relation create(PlanNode plan, List<String> names) {
    return new Relation(plan, names, List.copyOf(plan.getOutputColumns()), List.of());
  }

  Relation withPlan(PlanNode newPlan) {
    return new Relation(newPlan, names, values, order);
  }

  Relation withValues(List<Expression> newValues) {
    return new Relation(plan, names, newValues, order);
  }

  /**
   * Returns this relation with a plan that yields its rows in order, for values that call a
   * sequence. The optimizer would remove a Sort, but keeps a Limit.
   */
  Relation enforceOrder() {
    return isSorted() ? this : withPlan(createFirstRows(plan, order, Long.MAX_VALUE));
  }

  static Limit createFirstRows(PlanNode input, List<SortKey> order, long rowCount) {
    return new Limit(
        input,
        order,
        new Constant(SqlType.BIGINT, rowCount),
        new Constant(SqlType.BIGINT, 0L),
        false);
  }

  /** Returns whether the plan yields its rows in {@link #order} without a further Sort. */
  boolean isSorted() {
    PlanNode top = plan;
    while (top instanceof Project project) {
      top = project.input();
    }
    return order.isEmpty() || (top instanceof Limit limit && limit.order().equals(order));
  }

  Relation removeOrder() {
    return new Relation(plan, names, values, List.of());
  }

  /** Replaces the first names by {@code aliases}. */
  Relation renameColumns(String relationName, List<String> aliases) {
    return new Relation(plan, applyAliases(relationName, names, aliases), values, order);
  }

  static List<String> applyAliases(String relationName, List<String> names, List<String> aliases) {
    if (aliases.size() > names.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \""
              + relationName
              + "\" has "
              + names.size()
              + " columns available but "
              + aliases.size()
              + " columns specified");
    }
    return Stream.concat(aliases.stream(), names.stream().skip(aliases.size())).toList();
  }

  /**
   * Returns this relation with a plan whose outputs are one distinct column per value, then the
   * remaining order columns.
   */
  Relation projectValues(BindingContext context) {
    List<Column> inputColumns = plan.getOutputColumns();
    Set<Column> unusedColumns = new HashSet<>(inputColumns);
    List<Assignment> assignments = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      Expression value = context.resolveUnknown(values.get(index));
      // A deferred column gets a new id, or a subquery of the consumer would add its Apply again.
      assignments.add(
          new Assignment(
              value instanceof Column column
                      && context.deferredValues.findSource(column) == null
                      && unusedColumns.remove(column)
                  ? column
                  : new DomainValues(context).createColumn(names.get(index), value),
              value));
    }
    List<Expression> columns = assignments.stream().<Expression>map(Assignment::column).toList();
    order.stream()
        .map(SortKey::column)
        .filter(unusedColumns::remove)
        .forEach(column -> assignments.add(new Assignment(column, column)));
    Project project = new Project(plan, List.copyOf(assignments));
    return new Relation(
        project.getOutputColumns().equals(inputColumns) ? plan : project, names, columns, order);
  }

  /** Returns a plan whose outputs are exactly the values, in no particular row order. */
  PlanNode createUnorderedPlan(BindingContext context) {
    return removeOrder().projectValues(context).plan();
  }

  /** Returns the values of a projected relation. */
  List<Column> getColumns() {
    return values.stream().map(Column.class::cast).toList();
  }
}
