package dev.convoy.storage;

import dev.convoy.types.Tag;

/** How a stored table contradicted the catalog or the commit log at an {@link AcceptedLoss}. */
@Tag("LossFinding")
public enum LossFinding {
  /** It has committed rows, but the catalog lacks it, and the shard has logged no drop of it. */
  UNKNOWN_TABLE,

  /** It is a copy of the rows that transactions without a known outcome have inserted. */
  UNKNOWN_OUTCOME,

  /** The shard has logged its drop, but the catalog has it. */
  CANCELLED_DROP;

  /** Returns whether only {@link ShardCommand.ReleasePreservedRows} deletes the table. */
  public boolean isPreserved() {
    return this != CANCELLED_DROP;
  }
}
