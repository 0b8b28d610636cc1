package dev.convoy.storage.segment;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Non-NULL keys to look up in many segments. They are sorted on first use. Not thread-safe. */
public final class SearchKeys {
  private final FlatVector keys;
  private long @Nullable [] values;
  private long @Nullable [] hashes;

  public SearchKeys(FlatVector keys) {
    this.keys = keys;
  }

  public static SearchKeys ofValues(long[] values) {
    LongVector vector = new LongVector(SqlType.BIGINT);
    vector.reset(values.length);
    System.arraycopy(values, 0, vector.getValues(), 0, values.length);
    return new SearchKeys(vector);
  }

  /** Hashes twice, because the high bits of a shard key's hash are equal within a shard. */
  static long[] hashRows(FlatVector vector) {
    long[] rowHashes = new long[vector.getRowCount()];
    VectorHasher.hashVector(vector, rowHashes);
    for (int row = 0; row < rowHashes.length; row++) {
      rowHashes[row] = VectorHasher.hashLong(rowHashes[row]);
    }
    return rowHashes;
  }

  /** As {@link #hashRows}, for one value of a LONG column. */
  static long hashValue(long value) {
    return VectorHasher.hashLong(VectorHasher.hashLong(value));
  }

  /** Returns the distinct keys, which must be LONG, in ascending order. */
  public long[] getValues() {
    if (values == null) {
      values = sortDistinct(Arrays.copyOf(((LongVector) keys).getValues(), keys.getRowCount()));
    }
    return values;
  }

  /** Returns the distinct results of {@link #hashRows} in ascending order. */
  long[] getHashes() {
    hashes = hashes == null ? sortDistinct(hashRows(keys)) : hashes;
    return hashes;
  }

  private static long[] sortDistinct(long[] numbers) {
    Arrays.sort(numbers);
    int count = 0;
    for (long number : numbers) {
      if (count == 0 || number != numbers[count - 1]) {
        numbers[count++] = number;
      }
    }
    return Arrays.copyOf(numbers, count);
  }
}
