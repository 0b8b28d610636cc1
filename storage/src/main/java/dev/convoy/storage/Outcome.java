package dev.convoy.storage;

import dev.convoy.types.Tag;

/** The decision on a transaction: its positive commit version, or {@link #ABORTED}. */
@Tag("Outcome")
public record Outcome(TransactionId transaction, long version) {
  public static final long ABORTED = -1;

  public boolean isCommitted() {
    return version != ABORTED;
  }
}
