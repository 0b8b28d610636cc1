package dev.convoy.execution.hash;

import dev.convoy.types.vector.NumericVector;
import java.util.Arrays;

/**
 * A direct-mapped cache of the codes of compact numerics. Keys such as an extracted hour or a
 * rounded quotient have few, small values, which then need no hashing.
 */
final class NumericCodeCache {
  private static final int SLOT_COUNT = 256;

  private final long[] values = new long[SLOT_COUNT];
  private final byte[] scales = new byte[SLOT_COUNT];
  private final long[] codes = new long[SLOT_COUNT];

  NumericCodeCache() {
    Arrays.fill(scales, NumericVector.WIDE);
  }

  /**
   * Writes the code of each row of a compact vector without NULLs. Returns false if one is not
   * cached.
   */
  boolean tryFindCodes(NumericVector vector, long[] rowCodes) {
    long[] rowValues = vector.getUnscaled();
    byte[] rowScales = vector.getScales();
    for (int row = 0, rowCount = vector.getRowCount(); row < rowCount; row++) {
      int slot = (int) rowValues[row] & (SLOT_COUNT - 1);
      if (values[slot] != rowValues[row] || scales[slot] != rowScales[row]) {
        return false;
      }
      rowCodes[row] = codes[slot];
    }
    return true;
  }

  /** Caches the {@code rowCodes} of such a vector, except {@link GroupIdTable#NOT_FOUND}. */
  void storeCodes(NumericVector vector, long[] rowCodes) {
    for (int row = 0; row < vector.getRowCount(); row++) {
      if (rowCodes[row] != GroupIdTable.NOT_FOUND) {
        int slot = (int) vector.getUnscaled()[row] & (SLOT_COUNT - 1);
        values[slot] = vector.getUnscaled()[row];
        scales[slot] = vector.getScales()[row];
        codes[slot] = rowCodes[row];
      }
    }
  }
}
