package dev.convoy.server.security;

import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Locale;
import java.util.Set;

/** Removes values from errors, which shards and workers format without knowing the role. */
public final class ErrorRedaction {

  /**
   * The prefixes of the SQLSTATEs whose messages describe nodes and resources, and never rows.
   * 53200 is not one: its byte count can depend on a value.
   */
  private static final Set<String> OPERATIONAL_PREFIXES =
      Set.of("08", "40", "53000", "53100", "53300", "53C00", "54001", "57", "58", "72", "XX001");

  private ErrorRedaction() {}

  /** Removes the key from a 23505, and returns any other {@code failure} as it is. */
  public static SqlException removeKeyValues(SqlException failure) {
    return failure.getState() == SqlState.UNIQUE_VIOLATION
            && failure.getDetail()
                instanceof
                ErrorDetail.ViolatedConstraint(
                    String schema,
                    String tableName,
                    String constraintName,
                    _)
        ? SqlException.createDetailed(
            SqlState.UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"" + constraintName + '"',
            new ErrorDetail.ViolatedConstraint(schema, tableName, constraintName, null))
        : failure;
  }

  /**
   * Keeps only the SQLSTATE of an error of a query, whose expressions may have been evaluated on
   * rows that a view excludes.
   */
  public static SqlException removeRowValues(SqlException failure) {
    SqlState state = failure.getState();
    return OPERATIONAL_PREFIXES.stream().anyMatch(state.getCode()::startsWith)
        ? failure
        : new SqlException(
            state,
            state.name().toLowerCase(Locale.ROOT).replace('_', ' ')
                + "; the details are hidden, because a view reads a table that the role may not select from",
            failure);
  }
}
