package dev.convoy.server.session;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;

/** Edits the 23505 of a shard, which does not know the role that receives it. */
final class DuplicateKeyErrors {
  private static final String END_OF_CONSTRAINT_NAME = "_pkey\"";

  private DuplicateKeyErrors() {}

  /** Returns any other {@code failure} as it is. */
  static SqlException removeKeyValues(SqlException failure) {
    int nameEnd = failure.getMessage().indexOf(END_OF_CONSTRAINT_NAME);
    return failure.getState() == SqlState.UNIQUE_VIOLATION && nameEnd >= 0
        ? new SqlException(
            SqlState.UNIQUE_VIOLATION,
            failure.getMessage().substring(0, nameEnd) + END_OF_CONSTRAINT_NAME)
        : failure;
  }
}
