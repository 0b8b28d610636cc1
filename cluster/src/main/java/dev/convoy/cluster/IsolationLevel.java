package dev.convoy.cluster;

/** Which committed writes the statements of a transaction see. */
public enum IsolationLevel {
  /** A new snapshot for each statement. */
  READ_COMMITTED,
  /** The first statement's snapshot for all statements. */
  REPEATABLE_READ
}
