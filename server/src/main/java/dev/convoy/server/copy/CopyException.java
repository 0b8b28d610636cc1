package dev.convoy.server.copy;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * A bad row. {@code line} counts from the start of the chunk, whose position only the loader knows.
 */
final class CopyException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final SqlException error;
  private final int line;
  private final @Nullable String field;

  /** {@code field} names the column and the value, if the error concerns one field. */
  CopyException(SqlState state, int line, @Nullable String field, String message) {
    this(new SqlException(state, message), line, field);
  }

  CopyException(SqlException error, int line, @Nullable String field) {
    super(error.getMessage());
    this.error = error;
    this.line = line;
    this.field = field;
  }

  SqlException toSqlException(String tableName, long precedingLineCount) {
    return SqlException.createDetailed(
        error.getState(),
        "%s (COPY %s, line %d%s)"
            .formatted(
                getMessage(),
                tableName,
                precedingLineCount + line,
                field == null ? "" : ", " + field),
        error.getDetail());
  }
}
