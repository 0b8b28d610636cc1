package dev.convoy.server.copy;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;
import java.util.stream.IntStream;

/** Enforces NOT NULL on rows that are about to be inserted. */
public final class NotNullConstraint {
  private NotNullConstraint() {}

  /**
   * Raises 23502 if {@code rows}, which has the columns of {@code table}, violates the constraint.
   */
  public static void checkRows(TableDescriptor table, Batch rows) {
    for (int ordinal = 0; ordinal < rows.getColumnCount(); ordinal++) {
      Vector vector = rows.getVector(ordinal);
      ColumnDescriptor column = table.columns().get(ordinal);
      if (!column.isNullable()
          && vector.mayHaveNulls()
          && IntStream.range(0, rows.getRowCount()).anyMatch(vector::isNull)) {
        throw createViolation(table, column);
      }
    }
  }

  static SqlException createViolation(TableDescriptor table, ColumnDescriptor column) {
    return SqlException.createDetailed(
        SqlState.NOT_NULL_VIOLATION,
        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
            .formatted(column.name(), table.name()),
        new ErrorDetail.ViolatedNotNull(table.schema(), table.name(), column.name()));
  }
}
