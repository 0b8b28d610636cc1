package dev.convoy.simulation.history;

import dev.convoy.simulation.history.Timeline.Violation;
import dev.convoy.simulation.history.Transaction.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Replays the transactions in the order of their versions. Where versions are missing, it tries the
 * transactions whose version is unknown, and backtracks.
 */
public final class SerialReplay {
  private static final int MAX_REPLAYED_COUNT = 2_000_000;

  private final Timeline timeline;
  private final Map<Key, Row> finalRows;
  private final long finalVersion;
  private final List<Transaction> committed;
  private final List<Transaction> unstored;
  private final List<Transaction> unplaced = new ArrayList<>();

  private Violation latestViolation;
  private int latestViolationIndex = -1;
  private int replayedCount;

  /** The rows of all tables at one version. */
  public record Snapshot(long version, Map<Key, Row> rows) {}

  private SerialReplay(Snapshot start, List<Transaction> transactions, Snapshot end) {
    timeline = new Timeline(start.rows());
    finalRows = end.rows();
    finalVersion = end.version();
    committed =
        transactions.stream()
            .filter(transaction -> transaction.outcome() == Outcome.COMMITTED)
            .sorted(Comparator.comparingLong(Transaction::commitVersion))
            .toList();
    unstored =
        transactions.stream()
            .filter(transaction -> transaction.outcome() == Outcome.NOT_STORED)
            .toList();
    for (Transaction transaction : transactions) {
      if (transaction.outcome() == Outcome.UNKNOWN
          || transaction.outcome() == Outcome.COMMITTED_AT_UNKNOWN_VERSION) {
        unplaced.add(transaction);
      }
    }
  }

  /** Throws an {@link AssertionError} unless {@code transactions} lead from start to end. */
  public static void checkHistory(Snapshot start, List<Transaction> transactions, Snapshot end) {
    SerialReplay replay = new SerialReplay(start, transactions, end);
    if (!replay.replayFrom(0, start.version() + 1, start.version() + 1)) {
      throw new AssertionError(
          replay.latestViolation.getMessage()
              + (replay.unplaced.isEmpty()
                  ? ""
                  : "\nno placement of these transactions explains it: " + replay.unplaced));
    }
  }

  /**
   * Continues before the committed transaction at {@code index}. The versions from {@code
   * gapVersion} up to that one are missing, and those before {@code freeVersion} have been given to
   * other transactions. Restores the timeline if it returns false.
   */
  private boolean replayFrom(int index, long gapVersion, long freeVersion) {
    int length = timeline.getLength();
    long nextVersion = getVersion(index);
    if (freeVersion < nextVersion) {
      for (Transaction candidate : List.copyOf(unplaced)) {
        if (candidate.minVersion() < nextVersion - 1
            && tryCommit(candidate, index, gapVersion, nextVersion - 1)) {
          int position = unplaced.indexOf(candidate);
          unplaced.remove(position);
          if (replayFrom(index, gapVersion, freeVersion + 1)) {
            return true;
          }
          unplaced.add(position, candidate);
          timeline.truncate(length);
        }
      }
    }
    boolean isConsistent = replayToNextGap(index);
    if (!isConsistent) {
      timeline.truncate(length);
    }
    return isConsistent;
  }

  private boolean replayToNextGap(int firstIndex) {
    for (int index = firstIndex; index < committed.size(); index++) {
      long version = getVersion(index);
      if (version >= getVersion(index + 1)) {
        throw new AssertionError(committed.get(index) + " shares its version, or is not visible");
      } else if (!tryCommit(committed.get(index), index, version, version)) {
        return false;
      } else if (version + 1 < getVersion(index + 1) && !unplaced.isEmpty()) {
        return replayFrom(index + 1, version + 1, version + 1);
      }
    }
    return checkEnd();
  }

  private long getVersion(int index) {
    return index < committed.size() ? committed.get(index).commitVersion() : finalVersion + 1;
  }

  private boolean tryCommit(Transaction transaction, int index, long minVersion, long maxVersion) {
    if (++replayedCount > MAX_REPLAYED_COUNT) {
      throw new AssertionError(
          "no placement was found in %d steps; the best fails because %s"
              .formatted(MAX_REPLAYED_COUNT, latestViolation.getMessage()));
    }
    try {
      timeline.commit(transaction, minVersion, maxVersion);
      return true;
    } catch (Violation violation) {
      if (transaction.outcome() == Outcome.COMMITTED) {
        recordViolation(violation, index);
      }
      return false;
    }
  }

  private boolean checkEnd() {
    try {
      timeline.checkFinalRows(finalRows);
      for (Transaction transaction : unstored) {
        timeline.checkUnstored(transaction);
      }
      for (Transaction transaction : unplaced) {
        if (transaction.outcome() == Outcome.COMMITTED_AT_UNKNOWN_VERSION) {
          throw new Violation(transaction + " has no version");
        }
      }
      return true;
    } catch (Violation violation) {
      recordViolation(violation, committed.size());
      return false;
    }
  }

  private void recordViolation(Violation violation, int index) {

    if (index > latestViolationIndex) {
      latestViolation = violation;
      latestViolationIndex = index;
    }
  }
}
