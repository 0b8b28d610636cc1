package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.convoy.storage.segment.KeySummary;
import dev.convoy.storage.segment.PageReader;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.Statistic;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The decoded keys of a {@link KeySummary}, and the rows that each of its runs covers. Immutable.
 */
final class RunTable {
  // A search for one key costs as much as testing this many runs.
  private static final int RUNS_PER_SEARCH = 16;

  private final long[] keys;
  // Empty without a subkey.
  private final long[] subkeyCodes;
  // The first run of each block, and then the run count.
  private final int[] firstRuns;
  // For each run, the end in its block of the rows with its key, whatever their subkey.
  private final char[] keyEndRows;
  // The ends of the longest sequences of runs with ascending keys, such as days.
  private final int[] sequenceEnds;

  RunTable(Segment segment, KeySummary summary, PageReader pages) {
    int runCount = summary.runCount();
    keys = pages.readAll(segment, summary.getKeyChunk(segment.getClusteringOrdinal()), runCount);
    subkeyCodes =
        summary.subkeyOrdinal() == RowLayout.NONE
            ? new long[0]
            : pages.readAll(segment, summary.getKeyChunk(summary.subkeyOrdinal()), runCount);
    long[] runCounts = pages.readAll(segment, summary.blockRunCounts(), segment.getBlockCount());
    long[] rowCounts =
        pages.readAll(segment, requireNonNull(summary.findChunk(Statistic.ROW_COUNT)), runCount);
    firstRuns = new int[runCounts.length + 1];
    keyEndRows = new char[runCount];
    for (int block = 0; block < runCounts.length; block++) {
      int endRun = firstRuns[block] + (int) runCounts[block];
      firstRuns[block + 1] = endRun;
      int endRow = segment.getBlockRowCount(block);
      for (int run = endRun - 1; run >= firstRuns[block]; endRow -= (int) rowCounts[run--]) {
        keyEndRows[run] =
            run + 1 < endRun && keys[run] == keys[run + 1] ? keyEndRows[run + 1] : (char) endRow;
      }
    }
    IntStream.Builder ends = IntStream.builder();
    for (int run = 1; run < runCount; run++) {
      if (keys[run] < keys[run - 1]) {
        ends.add(run);
      }
    }
    sequenceEnds = ends.add(runCount).build().toArray();
  }

  long estimateBytes() {
    return (long) Long.BYTES * (keys.length + subkeyCodes.length)
        + (long) Character.BYTES * keyEndRows.length
        + (long) Integer.BYTES * (firstRuns.length + sequenceEnds.length);
  }

  long[] getKeys() {
    return keys;
  }

  long[] getSubkeyCodes() {
    return subkeyCodes;
  }

  /** {@code block} may be the block count. */
  int getFirstRun(int block) {
    return firstRuns[block];
  }

  boolean hasRuns(int block) {
    return firstRuns[block] < firstRuns[block + 1];
  }

  /** Returns the first row in {@code block} with the key of its {@code run}. */
  int getKeyStartRow(int block, int run) {
    int firstRun = run;
    while (firstRun > firstRuns[block] && keyEndRows[firstRun - 1] == keyEndRows[run]) {
      firstRun--;
    }
    return firstRun == firstRuns[block] ? 0 : keyEndRows[firstRun - 1];
  }

  int getKeyEndRow(int run) {
    return keyEndRows[run];
  }

  /**
   * Returns the run with {@code subkeyCode} among those of one key, which start at {@code
   * firstRun}.
   */
  int findSubkeyRun(int firstRun, long subkeyCode) {
    int run = firstRun;
    while (subkeyCodes[run] != subkeyCode) {
      run++;
    }
    return run;
  }

  /**
   * Keeps those of {@code runs} that have one of {@code searchedKeys}, if these are few, and
   * returns whether they are.
   */
  boolean tryRetainKeys(long[] searchedKeys, BitSet runs) {
    if ((long) searchedKeys.length * sequenceEnds.length * RUNS_PER_SEARCH > keys.length) {
      return false;
    }
    BitSet matches = new BitSet(keys.length);
    int start = 0;
    for (int end : sequenceEnds) {
      int firstCandidate = runs.nextSetBit(start);
      for (int i = 0; firstCandidate >= 0 && firstCandidate < end && i < searchedKeys.length; i++) {
        long key = searchedKeys[i];
        for (int run = findKey(start, end, key); run < end && keys[run] == key; run++) {
          matches.set(run);
        }
      }
      start = end;
    }
    runs.and(matches);
    return true;
  }

  /** Returns the first of the runs {@code [start, end)} from {@code key} on, or {@code end}. */
  private int findKey(int start, int end, long key) {
    int low = start;
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      if (keys[middle] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
