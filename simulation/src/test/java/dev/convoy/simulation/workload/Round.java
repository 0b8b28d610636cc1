package dev.convoy.simulation.workload;

import dev.convoy.simulation.history.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the clients of one round share. They are never preempted, so it needs no lock. */
public final class Round {
  private final Profile profile;
  private final List<Table> tables;
  private final int transactionLimit;
  private final List<Transaction> transactions = new ArrayList<>();
  private final Map<String, Integer> errorCounts = new TreeMap<>();
  private int startedCount;
  private long latestVersion;
  private long nextTag;
  private boolean isExtended;
  private long progressNanos = System.nanoTime();

  public Round(
      Profile profile, List<Table> tables, int transactionLimit, long startVersion, long firstTag) {
    this.profile = profile;
    this.tables = tables;
    this.transactionLimit = transactionLimit;
    latestVersion = startVersion;
    nextTag = firstTag;
  }

  public Profile getProfile() {
    return profile;
  }

  List<Table> getTables() {
    return tables;
  }

  public List<Transaction> getTransactions() {
    return transactions;
  }

  /** Returns the number of errors by SQLSTATE. */
  public Map<String, Integer> getErrorCounts() {
    return errorCounts;
  }

  public int getStartedCount() {
    return startedCount;
  }

  /** Returns when the last transaction ended. */
  public long getProgressNanos() {
    return progressNanos;
  }

  /** While a round is extended, its clients continue beyond its limit. */
  public void setExtended(boolean isExtended) {
    this.isExtended = isExtended;
  }

  public boolean isOver() {
    return startedCount >= transactionLimit && !isExtended;
  }

  int startTransaction() {
    return ++startedCount;
  }

  void addTransaction(Transaction transaction) {
    transactions.add(transaction);
    recordVersion(transaction.commitVersion());
    progressNanos = System.nanoTime();
  }

  void countError(String sqlState) {
    errorCounts.merge(String.valueOf(sqlState), 1, Integer::sum);
  }

  /** Returns the latest version that a client has been told. No later snapshot precedes it. */
  long getLatestVersion() {
    return latestVersion;
  }

  void recordVersion(long version) {
    latestVersion = Math.max(latestVersion, version);
  }

  long allocateTag() {
    return nextTag++;
  }
}
