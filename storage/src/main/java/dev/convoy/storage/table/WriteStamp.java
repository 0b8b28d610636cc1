package dev.convoy.storage.table;

import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import org.jspecify.annotations.Nullable;

/** The state of one prepare, shared by the rows that it inserted and deleted. */
public final class WriteStamp {
  public static final long PENDING = Long.MAX_VALUE;

  /** The stamp of a merged segment, whose rows have versions of their own. */
  public static final WriteStamp MERGED = new WriteStamp(new TransactionId(0, 0), 0, 0);

  private final TransactionId transaction;
  private final int statementNumber;
  private volatile long version;

  public WriteStamp(TransactionId transaction, int statementNumber, long version) {
    this.transaction = transaction;
    this.statementNumber = statementNumber;
    this.version = version;
  }

  /** The accepted prepares of one statement have equal keys, as do all prepares of one commit. */
  record OutcomeKey(@Nullable TransactionId transaction, long statementNumberOrVersion) {}

  /** Returns a stamp with the outcome {@code version}, whose transaction no longer matters. */
  public static WriteStamp ofOutcome(long version) {
    return version == MERGED.version ? MERGED : new WriteStamp(MERGED.transaction, 0, version);
  }

  /** All commits through {@code horizon} get one key. */
  OutcomeKey getOutcomeKey(long horizon) {
    return isPending()
        ? new OutcomeKey(transaction, statementNumber)
        : new OutcomeKey(null, isCommittedThrough(horizon) ? horizon : version);
  }

  public TransactionId getTransaction() {
    return transaction;
  }

  public int getStatementNumber() {
    return statementNumber;
  }

  /** Returns the commit version, {@link #PENDING} or {@link Outcome#ABORTED}. */
  public long getVersion() {
    return version;
  }

  public boolean isPending() {
    return version == PENDING;
  }

  public boolean isPendingElsewhere(TransactionId own) {
    return isPending() && !transaction.equals(own);
  }

  public boolean isAborted() {
    return version == Outcome.ABORTED;
  }

  public boolean isCommittedThrough(long limit) {
    long current = version;
    return current != PENDING && current != Outcome.ABORTED && current <= limit;
  }

  public boolean isCommitted() {
    return isCommittedThrough(PENDING);
  }

  /** Sets the outcome, unless there is one. */
  public void decide(long outcomeVersion) {
    if (isPending()) {
      version = outcomeVersion;
    }
  }
}
