package dev.convoy.storage.segment;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowFlags;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;

/** Finds the rows of a vector that are in a {@link ValueSet}. Not thread-safe. */
public final class ValueSelector {
  // With more ranges, a binary search for every row is slower than a hash bitmap and a search for
  // its hits.
  private static final int MAX_SEARCHED_RANGE_COUNT = 8;
  private static final int MAX_VALUES_PER_RANGE = 4;
  private static final int BITS_PER_VALUE = 32;
  private static final int MAX_HASHED_VALUE_COUNT = 1 << 20;
  private static final int MAX_BITMAP_COUNT = 16;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private byte[] flags = new byte[0];
  // A hash bitmap for each set with many ranges; an empty one if the set has too many values.
  private final IdentityHashMap<ValueSet, long[]> bitmaps = new IdentityHashMap<>(2);

  /**
   * Writes the ascending indexes of the rows in {@code set} to {@code rows}, and returns their
   * count. All non-NULL values lie in the inclusive range from {@code minimum} to {@code maximum}.
   */
  public int selectRows(ValueSet set, LongVector vector, long minimum, long maximum, int[] rows) {
    long[] values = vector.getValues();
    boolean[] nulls = vector.getNulls();
    int rowCount = vector.getRowCount();
    if (flags.length < rowCount) {
      flags = new byte[Math.max(rowCount, Batch.MAX_ROW_COUNT)];
    }
    boolean isExact = flagValues(set, values, rowCount, minimum, maximum);
    for (int row = 0; nulls != null && set.containsNull() && row < rowCount; row++) {
      flags[row] |= (byte) (nulls[row] ? 1 : 0);
    }
    int count = RowFlags.collectRows(flags, rowCount, rows);
    if (!isExact) {
      count = retainMembers(set, vector, rows, count);
    }
    return nulls == null || set.containsNull() ? count : retainNonNull(nulls, rows, count);
  }

  /** Receives the rows that a scan finds. */
  public interface MatchVisitor {
    void visitMatch(long value, int position);
  }

  /** Visits the rows whose LONG column, which {@code segment} stores, is in {@code set}. */
  public static void scanColumn(
      Segment segment, int storedOrdinal, ValueSet set, MatchVisitor visitor) {
    segment.loadColumns(List.of(storedOrdinal));
    ColumnReader reader = new ColumnReader(SqlType.BIGINT, storedOrdinal);
    reader.open(segment);
    ValueSelector selector = new ValueSelector();
    RowSelection selection = new RowSelection();
    int[] rows = new int[Batch.MAX_ROW_COUNT];
    for (int block = 0; block < segment.getBlockCount(); block++) {
      if (set.overlaps(reader.getMinimum(block), reader.getMaximum(block))) {
        selection.selectBlock(block, segment.getBlockRowCount(block));
        LongVector values = reader.readCodes(selection);
        int count =
            selector.selectRows(
                set, values, reader.getMinimum(block), reader.getMaximum(block), rows);
        for (int i = 0; i < count; i++) {
          visitor.visitMatch(values.getValues()[rows[i]], segment.getBlockStart(block) + rows[i]);
        }
      }
    }
  }

  /**
   * Flags the members of {@code set} among {@code values}. Returns false if other values may be
   * flagged too.
   */
  private boolean flagValues(
      ValueSet set, long[] values, int rowCount, long minimum, long maximum) {
    if (!set.overlaps(minimum, maximum)) {
      Arrays.fill(flags, 0, rowCount, (byte) 0);
      return true;
    }

    long low = set.findFirst(minimum);
    long high = set.findLast(maximum);
    boolean isOneRange = set.containsAll(low, high);
    boolean mayOverflow = maximum - minimum < 0;
    if (!isOneRange
        && !mayOverflow
        && maximum - minimum < Long.SIZE
        && minimum <= Long.MAX_VALUE - Long.SIZE) {
      flagByMask(values, rowCount, minimum, set.toBitMask(minimum), flags);
      return true;
    }
    long[] bitmap =
        isOneRange || set.getRangeCount() <= MAX_SEARCHED_RANGE_COUNT ? null : getBitmap(set);
    if (bitmap != null && bitmap.length > 0) {
      flagByBitmap(values, rowCount, bitmap, flags);
      return false;
    }
    if (mayOverflow) {
      flagHalvedRange(values, rowCount, low >> 1, high >> 1, flags);
      return false;
    }
    flagRange(values, rowCount, low, high, flags);
    return isOneRange;
  }

  private long[] getBitmap(ValueSet set) {
    // Dictionary filters have a new set for every segment.
    if (bitmaps.size() > MAX_BITMAP_COUNT) {
      bitmaps.clear();
    }
    return bitmaps.computeIfAbsent(set, ValueSelector::createBitmap);
  }

  private static long[] createBitmap(ValueSet set) {
    long[] members =
        set.listValues(
            (int)
                Math.min(
                    MAX_HASHED_VALUE_COUNT, (long) MAX_VALUES_PER_RANGE * set.getRangeCount()));
    if (members == null) {
      return new long[0];
    }
    long[] bitmap =
        new long[Integer.highestOneBit(members.length) * 2 * BITS_PER_VALUE / Long.SIZE];
    int shift = getHashShift(bitmap);
    for (long member : members) {
      int bit = (int) ((member * MULTIPLIER) >>> shift);
      bitmap[bit >>> 6] |= 1L << bit;
    }
    return bitmap;
  }

  private static int getHashShift(long[] bitmap) {
    return Long.SIZE - Integer.numberOfTrailingZeros(bitmap.length * Long.SIZE);
  }

  private static void flagByBitmap(long[] values, int rowCount, long[] bitmap, byte[] flags) {
    int shift = getHashShift(bitmap);
    for (int row = 0; row < rowCount; row++) {
      int bit = (int) ((values[row] * MULTIPLIER) >>> shift);
      flags[row] = (byte) ((bitmap[bit >>> 6] >>> bit) & 1);
    }
  }

  private static void flagRange(long[] values, int rowCount, long low, long high, byte[] flags) {
    for (int row = 0; row < rowCount; row++) {
      flags[row] = (byte) (~((values[row] - low) | (high - values[row])) >>> 63);
    }
  }

  /** Compares without the lowest bit, so that no difference overflows. */
  private static void flagHalvedRange(
      long[] values, int rowCount, long low, long high, byte[] flags) {
    for (int row = 0; row < rowCount; row++) {
      long half = values[row] >> 1;
      flags[row] = (byte) (~((half - low) | (high - half)) >>> 63);
    }
  }

  private static void flagByMask(long[] values, int rowCount, long base, long mask, byte[] flags) {
    for (int row = 0; row < rowCount; row++) {
      flags[row] = (byte) ((mask >>> (values[row] - base)) & 1);
    }
  }

  private static int retainMembers(ValueSet set, LongVector vector, int[] rows, int count) {
    long[] values = vector.getValues();
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[retainedCount] = row;
      retainedCount += vector.isNull(row) || set.overlaps(values[row], values[row]) ? 1 : 0;
    }
    return retainedCount;
  }

  private static int retainNonNull(boolean[] nulls, int[] rows, int count) {
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[retainedCount] = row;
      retainedCount += nulls[row] ? 0 : 1;
    }
    return retainedCount;
  }
}
