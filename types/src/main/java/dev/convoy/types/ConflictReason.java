package dev.convoy.types;

/** The causes of a 40001 that have their own limit on the attempts of a statement. */
public enum ConflictReason {
  /** A row or key has changed since the snapshot. */
  CONCURRENT_UPDATE,
  /** The query of a write has lost a node after its first rows. */
  NODE_LOSS
}
