package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundChecks;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Expression;
import dev.convoy.server.security.ErrorRedaction;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.Strings;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * Tests the rows that one statement writes against CHECK constraints. COPY calls it from several
 * threads.
 */
final class CheckEnforcer {
  private static final int MAX_SHOWN_VALUE_BYTES = 64;

  private final StatementContext context;
  private final TableDescriptor table;
  private final BoundChecks bound;

  /** A compiled expression serves one thread at a time. */
  private final Queue<List<CompiledExpression>> idleViolations = new ConcurrentLinkedQueue<>();

  CheckEnforcer(
      StatementContext context, TableDescriptor table, List<TableConstraint.Check> checks) {
    this.context = context;
    this.table = table;
    bound = context.createBinder().bindChecks(table, checks);
  }

  /** Raises 23514 for the first row that violates a check. */
  void checkRows(Batch rows) {
    List<CompiledExpression> violations =
        Objects.requireNonNullElseGet(
            idleViolations.poll(),
            () -> bound.violations().stream().map(this::compileExpression).toList());
    int firstRow = rows.getRowCount();
    TableConstraint.Check violated = null;
    for (int index = 0; index < violations.size() && firstRow > 0; index++) {
      Vector flags = evaluateViolation(violations.get(index), rows);
      for (int row = 0; row < firstRow; row++) {
        if (Boolean.TRUE.equals(flags.getValue(row))) {
          firstRow = row;
          violated = bound.checks().get(index);
        }
      }
    }
    idleViolations.add(violations);
    if (violated != null) {
      throw SqlException.createDetailed(
          SqlState.CHECK_VIOLATION,
          "new row for relation \"%s\" violates check constraint \"%s\""
              .formatted(table.name(), violated.name()),
          new ErrorDetail.ViolatedConstraint(
              table.schema(),
              table.name(),
              violated.name(),
              context.trace().hidesKeyValues() ? null : describeRow(rows, firstRow)));
    }
  }

  private Vector evaluateViolation(CompiledExpression violation, Batch rows) {
    try {
      return violation.evaluate(rows);
    } catch (SqlException failure) {
      throw context.trace().hidesSourceValues() ? ErrorRedaction.removeRowValues(failure) : failure;
    }
  }

  static SqlException createValidationFailure(TableDescriptor table, String checkName) {
    return SqlException.createDetailed(
        SqlState.CHECK_VIOLATION,
        "check constraint \"%s\" of relation \"%s\" is violated by some row"
            .formatted(checkName, table.name()),
        new ErrorDetail.ViolatedConstraint(table.schema(), table.name(), checkName, null));
  }

  private CompiledExpression compileExpression(Expression expression) {
    return ExpressionCompiler.compile(expression, bound.row(), context.evaluation());
  }

  private String describeRow(Batch rows, int failingRow) {
    Batch selected = RowWriter.selectRows(rows, row -> row == failingRow);
    return bound.row().stream()
        .map(
            column ->
                String.valueOf(
                    compileExpression(new Cast(column, SqlType.TEXT, true))
                        .evaluate(selected)
                        .getValue(0)))
        .map(CheckEnforcer::abbreviateValue)
        .collect(Collectors.joining(", ", "Failing row contains (", ")."));
  }

  private static String abbreviateValue(String text) {
    String prefix = Strings.truncateToBytes(text, MAX_SHOWN_VALUE_BYTES);
    return prefix.equals(text) ? text : prefix + "...";
  }
}
