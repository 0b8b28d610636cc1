package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.rewrite.ExpressionSimplifier;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.storage.scan.PredicateSets;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.ValueSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A DELETE of all rows whose date or timestamp at {@code ordinal} has a stored value in the
 * inclusive range.
 */
record TimeRangeDelete(int ordinal, long minimum, long maximum) {
  /**
   * Returns null unless {@code write} is such a statement, without RETURNING. After a conflict, it
   * must run by row, which reserves its rows and waits for the reservations of others.
   */
  static @Nullable TimeRangeDelete find(BoundStatement.Write write, StatementContext context) {
    if (write.kind() != BoundStatement.WriteKind.DELETE
        || !write.returningNames().isEmpty()
        || context.trace().getRetryCount() > 0) {
      return null;
    }
    PlanNode plan = write.query().plan();
    if (!((plan instanceof Project project ? project.input() : plan)
            instanceof Filter(Scan scan, Expression predicate))
        || !scan.filter().equals(Constant.TRUE)
        || !scan.table().equals(write.table())) {
      return null;
    }
    List<Column> columns = List.copyOf(Expressions.getColumns(predicate));
    if (columns.size() != 1
        || !scan.columns().contains(columns.getFirst())
        || !RowLayout.isTemporal(columns.getFirst().type())) {
      return null;
    }
    int ordinal = scan.ordinals().get(scan.columns().indexOf(columns.getFirst()));
    ValueSet values =
        PredicateSets.findValues(
            context.callBinding(
                () -> new ExpressionSimplifier(context.evaluation()).simplify(predicate)),
            true);
    return values == null
            || values.containsNull()
            || values.getRangeCount() != 1
            // One value of the shard key needs only its shard.
            || (ordinal == write.table().shardKey() && values.listValues(1) != null)
        ? null
        : new TimeRangeDelete(
            ordinal, values.findFirst(Long.MIN_VALUE), values.findLast(Long.MAX_VALUE));
  }
}
