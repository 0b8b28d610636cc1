package dev.convoy.execution.range;

import dev.convoy.execution.OperatorContext;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A wavelet matrix over the ranks of rows, built one level at a time so that it takes linear
 * memory. Each step partitions the rows stably by the next bit of their rank, from the highest; a
 * range of rows then splits into one range of rows with the bit clear and one with it set. All
 * searches advance together.
 */
final class WaveletLevels {
  private final int[] zeroCounts;
  private int[] ranks;
  private int[] rows;
  private int[] spareRanks;
  private int[] spareRows;
  private int bit;

  /** No rank, and no rank searched for, exceeds {@code maxRank}. */
  WaveletLevels(int[] ranks, int maxRank) {
    this.ranks = ranks.clone();
    rows = IntStream.range(0, ranks.length).toArray();
    spareRanks = new int[ranks.length];
    spareRows = new int[ranks.length];
    zeroCounts = new int[ranks.length + 1];
    bit = Integer.SIZE - Integer.numberOfLeadingZeros(maxRank);
  }

  /**
   * Returns, for each range, the row with the {@code ordinals[i]}-th smallest rank, counted from 0.
   * Unspecified if there is none.
   */
  static int[] selectRows(
      int[] ranks, int[] rangeStarts, int[] rangeEnds, int[] ordinals, OperatorContext context) {
    int[] starts = rangeStarts.clone();
    int[] ends = rangeEnds.clone();
    int[] remaining = ordinals.clone();
    WaveletLevels levels = new WaveletLevels(ranks, Arrays.stream(ranks).max().orElse(0));
    while (levels.descend(context)) {
      for (int i = 0; i < remaining.length; i++) {
        int zeroCount = levels.mapIndex(ends[i], 0) - levels.mapIndex(starts[i], 0);
        int side = remaining[i] < zeroCount ? 0 : 1;
        remaining[i] -= side * zeroCount;
        starts[i] = levels.mapIndex(starts[i], side);
        ends[i] = levels.mapIndex(ends[i], side);
      }
    }
    Arrays.setAll(
        remaining,
        i -> remaining[i] < ends[i] - starts[i] ? levels.rows[starts[i] + remaining[i]] : 0);
    return remaining;
  }

  /** Moves to the next level, or returns false after the last. */
  boolean descend(OperatorContext context) {
    if (bit == 0) {
      return false;
    }
    context.checkpoint();
    bit--;
    for (int i = 0; i < ranks.length; i++) {
      zeroCounts[i + 1] = zeroCounts[i] + 1 - getSide(ranks[i]);
    }
    for (int i = 0; i < ranks.length; i++) {
      int target = mapIndex(i, getSide(ranks[i]));
      spareRanks[target] = ranks[i];
      spareRows[target] = rows[i];
    }
    int[] oldRanks = ranks;
    int[] oldRows = rows;
    ranks = spareRanks;
    rows = spareRows;
    spareRanks = oldRanks;
    spareRows = oldRows;
    return true;
  }

  /** Returns the bit of {@code rank} that this level partitioned by. */
  int getSide(int rank) {
    return (rank >>> bit) & 1;
  }

  /** Returns whether the two ranks differ in a bit of an earlier level. */
  boolean haveDiverged(int firstRank, int secondRank) {
    return (firstRank ^ secondRank) >>> bit > 1;
  }

  /** Maps a range end of the previous level to this level, among the rows of one side. */
  int mapIndex(int index, int side) {
    int zeroCount = zeroCounts[index];
    return zeroCount + side * (zeroCounts[ranks.length] + index - 2 * zeroCount);
  }

  /** Returns the original row indexes in this level's order. */
  int[] getRows() {
    return rows;
  }
}
