package dev.convoy.storage;

import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/** The reply to a command. Only a prepare is ever rejected, and then it stores nothing. */
@Tag("CommandResult")
public sealed interface CommandResult {
  CommandResult ACCEPTED = new Accepted();

  /** The command took effect, now or earlier. */
  @Tag("Accepted")
  record Accepted() implements CommandResult {}

  /**
   * A statement of an undecided transaction holds a row or key. The same prepare may be sent again
   * after its outcome.
   */
  @Tag("Blocked")
  record Blocked(TransactionId holder, int statementNumber) implements CommandResult {}

  /**
   * The leader has not logged the entry, because {@code holder} has locked {@code key} in its
   * memory. Applying a command never has this result.
   */
  @Tag("Locked")
  record Locked(TransactionId holder, long key) implements CommandResult {}

  /** A committed transaction has deleted or updated a row. The statement needs a new snapshot. */
  @Tag("Conflict")
  record Conflict() implements CommandResult {}

  /** The statement fails, for example with a duplicate key. */
  @Tag("Failed")
  record Failed(SqlState state, String message, @Nullable ErrorDetail detail)
      implements CommandResult {
    public Failed(SqlState state, String message) {
      this(state, message, null);
    }

    public Failed(SqlException error) {
      this(error.getState(), error.getMessage(), error.getDetail());
    }

    public SqlException toException() {
      return SqlException.createDetailed(state, message, detail);
    }
  }
}
