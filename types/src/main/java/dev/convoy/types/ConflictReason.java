package dev.convoy.types;

/** The causes of a 40001 that determine whether and how often its statement is run again. */
public enum ConflictReason {
  /** A row or key has changed since the snapshot. */
  CONCURRENT_UPDATE,
  /** The query of a write has lost a node after its first rows. */
  NODE_LOSS,
  /** The transaction is the youngest in a cycle of waits. */
  DEADLOCK,
  /** A cycle of waits passes through a row that the current statement has locked. */
  STATEMENT_DEADLOCK,
  /** The transaction removes a table or column that another has changed since it was read. */
  STALE_READ,
  /** The epoch has ended, or the fixed snapshot has an old definition of a locked relation. */
  TRANSACTION_INVALID,
  /** A row changed before the statement locked it. It keeps the lock for its next attempt. */
  LOCKED_ROW_CHANGED,
  /** The statement was bound in a tentative snapshot that lacked a schema change. */
  OUTDATED_SCHEMA
}
