package dev.convoy.storage.segment;

/** Finds a number among narrow {@link PackedLongs}, by comparing all stripes of a lane at once. */
final class PackedSearch {
  private PackedSearch() {}

  /**
   * Writes the ascending indexes of the values that equal {@code number} to {@code rows}, and
   * returns their count. Each lane is one word, from {@code position} on.
   */
  static int selectEqual(
      byte[] bytes,
      int position,
      int laneCount,
      int width,
      int valueCount,
      long number,
      int[] rows) {
    long lowBits = 0;
    for (int stripe = 0; stripe * laneCount < valueCount; stripe++) {
      lowBits |= 1L << (stripe * width);
    }
    long highBits = lowBits << (width - 1);
    long otherBits = highBits - lowBits;
    int reciprocal = Math.ceilDiv(1 << 16, width);
    long[] matches = new long[Math.ceilDiv(valueCount + laneCount, Long.SIZE)];
    for (int lane = 0; lane < laneCount; lane++) {
      long differences =
          (long) PackedLongs.LONGS.get(bytes, position + lane * Long.BYTES) ^ (lowBits * number);
      // The addition carries into the high bit of each stripe that has another bit set.
      long equalStripes = ~(((differences & otherBits) + otherBits) | differences) & highBits;
      for (; equalStripes != 0; equalStripes &= equalStripes - 1) {
        int row =
            ((Long.numberOfTrailingZeros(equalStripes) * reciprocal) >>> 16) * laneCount + lane;
        matches[row >>> 6] |= 1L << row;
      }
    }
    return listRows(matches, valueCount, rows);
  }

  private static int listRows(long[] matches, int valueCount, int[] rows) {
    int count = 0;
    for (int start = 0; start < valueCount; start += Long.SIZE) {
      // The last stripe is padded with zeros.
      long word = matches[start >>> 6] & (-1L >>> Math.max(0, start + Long.SIZE - valueCount));
      for (; word != 0; word &= word - 1) {
        rows[count++] = start + Long.numberOfTrailingZeros(word);
      }
    }
    return count;
  }
}
