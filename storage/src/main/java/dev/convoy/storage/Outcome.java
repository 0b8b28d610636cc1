package dev.convoy.storage;

/** The decision on a transaction: its positive commit version, or {@link #ABORTED}. */
public record Outcome(TransactionId transaction, long version) {
  public static final long ABORTED = -1;

  public boolean isCommitted() {
    return version != ABORTED;
  }
}
