package dev.convoy.storage;

import dev.convoy.types.SqlState;

/** The reply to a command. Only a prepare is ever rejected, and then it stores nothing. */
public sealed interface CommandResult {
  CommandResult ACCEPTED = new Accepted();

  /** The command took effect, now or earlier. */
  record Accepted() implements CommandResult {}

  /**
   * An undecided transaction holds a row or key. The same prepare may be sent again after its
   * outcome.
   */
  record Blocked(TransactionId holder) implements CommandResult {}

  /** A committed transaction has deleted or updated a row. The statement needs a new snapshot. */
  record Conflict() implements CommandResult {}

  /** The statement fails, for example with a duplicate key. */
  record Failed(SqlState state, String message) implements CommandResult {}
}
