package dev.convoy.storage;

import dev.convoy.types.Tag;

/** Restricts a scan to the rows in which its snapshot differs from an earlier state. */
@Tag("RowChanges")
public sealed interface RowChanges {
  /** The rows that the reader's own transaction has inserted, and not deleted again. */
  @Tag("OwnInserts")
  record OwnInserts() implements RowChanges {}

  /** The rows that a commit above {@code version}, or the reader's own transaction, has deleted. */
  @Tag("DeletesAfter")
  record DeletesAfter(long version) implements RowChanges {}

  /** The rows that the snapshot sees, and {@code version} does not. */
  @Tag("AddedSince")
  record AddedSince(long version) implements RowChanges {}

  /** The rows that {@code version} sees, and the snapshot does not. */
  @Tag("RemovedSince")
  record RemovedSince(long version) implements RowChanges {}
}
