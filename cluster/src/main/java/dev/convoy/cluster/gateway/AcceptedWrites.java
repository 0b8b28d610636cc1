package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.CommitRequest.TableChange;
import dev.convoy.storage.ReadSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one transaction that one shard has accepted, without those that were rolled back.
 * Not thread-safe.
 */
final class AcceptedWrites {
  /** The fingerprint of the writes through each statement that has some. */
  private final NavigableMap<Integer, Long> fingerprints = new TreeMap<>();

  private final NavigableMap<Integer, List<TableChange>> changesByStatement = new TreeMap<>();

  boolean isEmpty() {
    return fingerprints.isEmpty();
  }

  /** Returns null if no statement below {@code statementNumber} has a write. */
  @Nullable Long findFingerprintBefore(int statementNumber) {
    Map.Entry<Integer, Long> entry = fingerprints.lowerEntry(statementNumber);
    return entry == null ? null : entry.getValue();
  }

  /** A deferred write enters the fingerprint before it is sent. */
  void addFingerprint(EncodedWrite write) {
    int statementNumber = write.statementNumber();
    Long earlier = findFingerprintBefore(statementNumber);
    fingerprints.putIfAbsent(statementNumber, earlier == null ? 0 : earlier);
    long hash = ReadSnapshot.hashWriteNumber(write.writeNumber());
    fingerprints.tailMap(statementNumber, true).replaceAll((_, sum) -> sum + hash);
  }

  /** Removes a write that another has absorbed. Only the last fingerprint stays valid. */
  void removeFingerprint(EncodedWrite write) {
    fingerprints.merge(
        fingerprints.lastKey(), -ReadSnapshot.hashWriteNumber(write.writeNumber()), Long::sum);
  }

  /** Counts the rows of {@code write}. Call once the shard has accepted it. */
  void addRows(EncodedWrite write) {
    changesByStatement
        .computeIfAbsent(write.statementNumber(), _ -> new ArrayList<>(1))
        .add(write.change());
  }

  void removeStatements(int firstStatement) {
    fingerprints.tailMap(firstStatement).clear();
    changesByStatement.tailMap(firstStatement).clear();
  }

  /** Returns the counted rows by table id. */
  Map<Long, TableChange> sumChanges() {
    Map<Long, TableChange> totals = new HashMap<>();
    for (List<TableChange> changes : changesByStatement.values()) {
      changes.forEach(change -> totals.merge(change.tableId(), change, TableChange::add));
    }
    return totals;
  }
}
