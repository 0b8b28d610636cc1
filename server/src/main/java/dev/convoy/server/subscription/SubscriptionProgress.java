package dev.convoy.server.subscription;

import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.server.activity.SubscriptionMonitor;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a running subscriber knows beyond the catalog. Thread-safe. */
final class SubscriptionProgress {
  private static final int MAX_SAMPLE_COUNT = 4096;
  private static final long MAX_SAMPLE_AGE_MILLIS = 1000;

  /** The last time at which the source's log was seen to end at an LSN. */
  private final NavigableMap<Long, Long> sampleTimesByLsn = new TreeMap<>();

  private final Set<Long> rewrittenHeapOids = new HashSet<>();
  private long rangeCount;
  private long copiedRangeCount;
  private long copiedRowCount;
  private long appliedChangeCount;
  private @Nullable String lastError;
  private int failureCount;
  private List<String> ignoredTables = List.of();
  private volatile @Nullable SourceConnection checkedConnection;

  /** The source had the applied log on {@code connection}, which its restart would end. */
  void setCheckedConnection(SourceConnection connection) {
    checkedConnection = connection;
  }

  /** Raises the connection's failure if that has ended. */
  boolean probeCheckedConnection() {
    SourceConnection connection = checkedConnection;
    if (connection == null) {
      return false;
    }
    connection.executeSql("SELECT 1");
    return true;
  }

  synchronized void setIgnoredTables(List<String> names) {
    ignoredTables = names;
  }

  synchronized void recordSourceLsn(long lsn) {
    if (sampleTimesByLsn.size() == MAX_SAMPLE_COUNT) {
      sampleTimesByLsn.pollFirstEntry();
    }
    sampleTimesByLsn.put(lsn, System.currentTimeMillis());
  }

  synchronized void startCopy(int newRangeCount) {
    sampleTimesByLsn.clear();
    rangeCount = newRangeCount;
    copiedRangeCount = 0;
    copiedRowCount = 0;
  }

  synchronized void finishRange(long rowCount) {
    copiedRangeCount++;
    copiedRowCount += rowCount;
  }

  synchronized void recordRewrittenHeap(long oid) {
    rewrittenHeapOids.add(oid);
  }

  /** Returns whether a TRUNCATE or rewrite of the heap has ended an earlier copy. */
  synchronized boolean wasRewritten(long oid) {
    return rewrittenHeapOids.contains(oid);
  }

  synchronized void addAppliedChanges(long changeCount) {
    appliedChangeCount += changeCount;
  }

  /** Returns whether the source's log ended at or below {@code lsn} in all samples. */
  synchronized boolean isAtEndOfLog(long lsn) {
    return !sampleTimesByLsn.isEmpty() && sampleTimesByLsn.lastKey() <= lsn;
  }

  synchronized void recordSuccess() {
    lastError = null;
    failureCount = 0;
  }

  /** Returns the number of failures since the last success. */
  synchronized int recordFailure(String message) {
    lastError = message;
    return ++failureCount;
  }

  synchronized SubscriptionMonitor.Progress createReport(SubscriptionPosition position) {
    long now = System.currentTimeMillis();
    Map.Entry<Long, Long> latest = sampleTimesByLsn.lastEntry();
    Map.Entry<Long, Long> applied = sampleTimesByLsn.floorEntry(position.lsn());
    long lagMillis =
        Math.max(
            0,
            now
                - Math.max(
                    position.lastCommit().timeMillis(), applied == null ? 0 : applied.getValue()));
    if (applied != null && applied.equals(latest) && lagMillis < MAX_SAMPLE_AGE_MILLIS) {
      lagMillis = 0;
    }
    boolean hasRows = position.lsn() != 0;
    return new SubscriptionMonitor.Progress(
        hasRows ? lagMillis : null,
        hasRows && latest != null ? Math.max(0, latest.getKey() - position.lsn()) : null,
        rangeCount == 0 ? 0 : (int) (100 * copiedRangeCount / rangeCount),
        copiedRowCount,
        appliedChangeCount,
        lastError,
        failureCount,
        ignoredTables);
  }
}
