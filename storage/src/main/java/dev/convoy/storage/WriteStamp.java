package dev.convoy.storage;

/** The state of one prepare, shared by the rows that it inserted and deleted. */
final class WriteStamp {
  static final long PENDING = Long.MAX_VALUE;

  /** The stamp of a merged segment, whose rows have versions of their own. */
  static final WriteStamp MERGED = new WriteStamp(new TransactionId(0, 0), 0, 0);

  private final TransactionId transaction;
  private final int statementNumber;
  private volatile long version;

  WriteStamp(TransactionId transaction, int statementNumber, long version) {
    this.transaction = transaction;
    this.statementNumber = statementNumber;
    this.version = version;
  }

  TransactionId getTransaction() {
    return transaction;
  }

  int getStatementNumber() {
    return statementNumber;
  }

  /** Returns the commit version, {@link #PENDING} or {@link Outcome#ABORTED}. */
  long getVersion() {
    return version;
  }

  boolean isPending() {
    return version == PENDING;
  }

  boolean isAborted() {
    return version == Outcome.ABORTED;
  }

  boolean isCommittedThrough(long limit) {
    long current = version;
    return current != PENDING && current != Outcome.ABORTED && current <= limit;
  }

  boolean isCommitted() {
    return isCommittedThrough(PENDING);
  }

  /** Sets the outcome, unless there is one. */
  void decide(long outcomeVersion) {
    if (isPending()) {
      version = outcomeVersion;
    }
  }
}
