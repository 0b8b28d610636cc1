package dev.convoy.storage;

/** Restricts a scan to the rows in which its snapshot differs from an earlier state. */
public sealed interface RowChanges {
  /** The rows that the reader's own transaction has inserted, and not deleted again. */
  record OwnInserts() implements RowChanges {}

  /** The rows that a commit above {@code version}, or the reader's own transaction, has deleted. */
  record DeletesAfter(long version) implements RowChanges {}
}
