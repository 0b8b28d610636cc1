package dev.convoy.server.protocol;

import dev.convoy.parser.SqlParser;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The optional fields of an ErrorResponse. */
final class ErrorFields {
  private static final Set<ErrorDetail.ObjectKind> LOCATED_KINDS =
      Set.of(
          ErrorDetail.ObjectKind.COLUMN,
          ErrorDetail.ObjectKind.RELATION,
          ErrorDetail.ObjectKind.FUNCTION);

  private ErrorFields() {}

  /**
   * Returns the values by field type. {@code sql} is the text that the client sent, if the error
   * can refer to it.
   */
  static Map<String, String> createFields(SqlException error, @Nullable String sql) {
    Map<String, String> fields = new TreeMap<>();
    switch (error.getDetail()) {
      case ErrorDetail.ViolatedConstraint constraint -> {
        fields.putAll(
            Map.of(
                "s",
                constraint.schema(),
                "t",
                constraint.tableName(),
                "n",
                constraint.constraintName()));
        if (constraint.description() != null) {
          fields.put("D", constraint.description());
        }
      }
      case ErrorDetail.ViolatedNotNull column ->
          fields.putAll(
              Map.of("s", column.schema(), "t", column.tableName(), "c", column.columnName()));
      case ErrorDetail.ChangedResultType _ -> fields.put("R", "RevalidateCachedQuery");
      case ErrorDetail.UndefinedName _ -> {}
      case null -> {}
    }
    int position = sql == null ? 0 : findPosition(error, sql);
    if (position > 0) {
      fields.put("P", Integer.toString(position));
    }

    if (error.getConflictReason() == ConflictReason.STALE_READ) {
      fields.put(
          "H", "Repeat the transaction, with LOCK TABLE before its first read of the table.");
    }
    return fields;
  }

  private static int findPosition(SqlException error, String sql) {
    return error.getDetail() instanceof ErrorDetail.UndefinedName undefined
            && LOCATED_KINDS.contains(undefined.kind())
        ? SqlParser.findNamePosition(sql, undefined.name())
        : error.getPosition();
  }
}
