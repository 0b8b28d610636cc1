package dev.convoy.server.session;

/** What the client sends after a statement. */
public enum Successor {
  /**
   * The end of the implicit transaction: the statement may commit it, and be retried as a whole.
   */
  SYNC,
  /** Another statement, before any reply is awaited. */
  STATEMENT,
  /**
   * As {@link #STATEMENT}, in a pipeline of several megabytes: a later statement may report the
   * errors of buffered inserts.
   */
  BULK_STATEMENT,
  UNKNOWN;

  public boolean isStatement() {
    return this == STATEMENT || this == BULK_STATEMENT;
  }
}
