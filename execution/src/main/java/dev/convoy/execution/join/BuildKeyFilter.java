package dev.convoy.execution.join;

import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The runtime filter of a build key: a range bitmap for longs, and a Bloom filter unless that is
 * exact.
 */
final class BuildKeyFilter implements KeyFilter {
  // Past this many keys a Bloom filter misses the cache, and costs as much as the join's own
  // lookup.
  private static final int MAX_BLOOM_KEY_COUNT = 1 << 21;
  static final int MAX_LISTED_KEY_COUNT = 4096;

  private final @Nullable RangeBitmap bitmap;
  private final @Nullable BloomFilter bloomFilter;
  private final @Nullable FlatVector listedKeys;

  private BuildKeyFilter(FlatVector keys) {
    bitmap = keys instanceof LongVector longs ? RangeBitmap.create(longs) : null;
    bloomFilter =
        (bitmap != null && bitmap.isExact()) || keys.getRowCount() > MAX_BLOOM_KEY_COUNT
            ? null
            : new BloomFilter(keys);
    listedKeys = keys.getRowCount() <= MAX_LISTED_KEY_COUNT ? copyNonNullRows(keys) : null;
  }

  BuildKeyFilter(RangeBitmap exactBitmap) {
    bitmap = exactBitmap;
    bloomFilter = null;
    listedKeys = null;
  }

  /** Returns a filter that accepts the non-NULL rows of {@code keys}, or null if none would pay. */
  static @Nullable KeyFilter create(FlatVector keys) {
    return keys instanceof LongVector || keys.getRowCount() <= MAX_BLOOM_KEY_COUNT
        ? new BuildKeyFilter(keys)
        : null;
  }

  private static FlatVector copyNonNullRows(FlatVector keys) {
    int[] rows = IntStream.range(0, keys.getRowCount()).filter(row -> !keys.isNull(row)).toArray();
    FlatVector copy = FlatVector.create(keys.getType());
    copy.appendSelected(keys, rows, 0, rows.length);
    return copy;
  }

  @Override
  public boolean mayOverlap(long minimum, long maximum) {
    return bitmap == null || bitmap.mayOverlap(minimum, maximum);
  }

  @Override
  public @Nullable FlatVector getKeys() {
    return listedKeys;
  }

  @Override
  public int selectRows(Vector keys, int[] rows) {
    int rowCount = keys.getRowCount();
    if (keys instanceof ConstantVector constant && rowCount > 0) {
      return selectAllRows(selectRows(constant.getSingleRow(), rows) * rowCount, rows);
    }
    int count =
        bitmap == null
            ? selectAllRows(rowCount, rows)
            : bitmap.selectRows(((LongVector) keys.flatten()).getValues(), rowCount, rows);
    if (bloomFilter != null) {
      count = bloomFilter.retainRows(keys, rows, count);
    }
    return removeNullRows(keys, rows, count);
  }

  private static int selectAllRows(int rowCount, int[] rows) {
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
    return rowCount;
  }

  /** Keeps those of {@code rows[0, count)} whose key is not NULL, and returns their count. */
  static int removeNullRows(Vector keys, int[] rows, int count) {
    boolean[] nulls = keys.mayHaveNulls() ? keys.flatten().getNulls() : null;
    if (nulls == null) {
      return count;
    }
    int newCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[newCount] = row;
      newCount += nulls[row] ? 0 : 1;
    }
    return newCount;
  }
}
