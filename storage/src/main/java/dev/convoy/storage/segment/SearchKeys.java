package dev.convoy.storage.segment;

import com.google.common.primitives.Longs;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Non-NULL keys to look up in many segments. They are sorted on first use. Not thread-safe. */
public final class SearchKeys {
  // All segments become due for a bank at once, and a lookup may hold up a log.
  private static final int MAX_FILLED_ROW_COUNT = 1 << 15;

  private final FlatVector keys;
  private final Map<KeyBank, KeyBank.Matches> matchesByBank = new HashMap<>();
  private int segmentCount;
  private int filledRowCount;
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

  /** Returns one hash for each row of {@code keys}, which has the columns of a composite key. */
  public static LongVector hashWholeKeys(Batch keys) {
    LongVector keyHashes = new LongVector(SqlType.BIGINT);
    keyHashes.reset(keys.getRowCount());
    new VectorHasher()
        .hashRows(keys, IntStream.range(0, keys.getColumnCount()).toArray(), keyHashes.getValues());
    return keyHashes;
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
      values = DenseValues.sortDistinct(((LongVector) keys).getValues(), keys.getRowCount());
    }
    return values;
  }

  /** Returns the distinct results of {@link #hashRows} in ascending order. */
  long[] getHashes() {
    hashes = hashes == null ? DenseValues.sortDistinct(hashRows(keys), keys.getRowCount()) : hashes;
    return hashes;
  }

  /** Returns those of {@link #getHashes} that the filter in {@code slot} may contain. */
  long[] selectHashes(KeyBank.Slot slot) {
    long[] all = getHashes();
    KeyBank.Matches matches = matchesByBank.get(slot.bank());
    if (matches == null || matches.fillNumber() < slot.fillNumber()) {
      matches = slot.bank().findMatches(all);
      matchesByBank.put(slot.bank(), matches);
    }
    long[] selected = new long[0];
    int count = 0;
    for (int i = 0; i < all.length; i++) {
      if ((matches.bits()[i] & slot.bit()) != 0) {
        selected = Longs.ensureCapacity(selected, count + 1, count);
        selected[count++] = all[i];
      }
    }
    return Arrays.copyOf(selected, count);
  }

  /** Counts a search in a hashed tree, and returns the number so far. */
  int countSegment() {
    return ++segmentCount;
  }

  boolean mayFillSlot() {
    return filledRowCount < MAX_FILLED_ROW_COUNT;
  }

  void countFilledRows(int rowCount) {
    filledRowCount += rowCount;
  }
}
