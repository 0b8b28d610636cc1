package dev.convoy.server.session;

/** What the client sends after a statement. */
public enum Successor {
  /**
   * The end of the implicit transaction: the statement may commit it, and be retried as a whole.
   */
  SYNC,
  /** Another statement, before any reply is awaited. */
  STATEMENT,
  UNKNOWN
}
