package dev.convoy.execution.hash;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct values of a key column that is not stored as longs, NULL included. A small
 * dictionary is looked up once, not once per row.
 */
final class ValueCodes {
  private static final int MAX_CACHED_DICTIONARY_SIZE = 8192;

  private final BatchBuilder values;
  private final WideKeyIndex index;

  ValueCodes(SqlType type) {
    values = new BatchBuilder(List.of(type));
    index = new WideKeyIndex(values);
  }

  int getCodeCount() {
    return values.getRowCount();
  }

  long getRetainedBytes() {
    return values.getRetainedBytes() + index.getRetainedBytes();
  }

  /**
   * Returns the code of each row, borrowed from {@code cache}. An unknown value gets a new code if
   * {@code isInsert}, else {@link GroupIdTable#NOT_FOUND}.
   */
  @SuppressWarnings("ReferenceEquality")
  long[] encodeValues(Vector vector, Cache cache, boolean isInsert) {
    int rowCount = vector.getRowCount();
    if (cache.rowCodes.length < rowCount) {
      cache.rowCodes = new long[rowCount];
    }
    long[] rowCodes = cache.rowCodes;
    if (vector instanceof DictionaryVector encoded && isWorthCaching(encoded, cache)) {
      // An entry that was not found may have been inserted since.
      if (cache.dictionary != encoded.getDictionary()
          || (!cache.isComplete && (isInsert || cache.codeCount != getCodeCount()))) {
        lookUpEntries(encoded.getDictionary(), cache, isInsert);
        cache.dictionary = encoded.getDictionary();
      }
      int[] indexes = encoded.getIndexes();
      int[] entryCodes = cache.entryCodes;
      for (int row = 0; row < rowCount; row++) {
        rowCodes[row] = entryCodes[indexes[row]];
      }
    } else if (vector instanceof ConstantVector constant) {
      lookUpEntries(constant.getSingleRow(), cache, isInsert);
      Arrays.fill(rowCodes, 0, rowCount, cache.entryCodes[0]);
    } else if (vector instanceof NumericVector numerics
        && numerics.isCompact()
        && !numerics.mayHaveNulls()) {
      if (cache.numerics == null) {
        cache.numerics = new NumericCodeCache();
      }
      if (!cache.numerics.tryFindCodes(numerics, rowCodes)) {
        lookUpRows(vector, cache, isInsert);
        cache.numerics.storeCodes(numerics, rowCodes);
      }
    } else {
      lookUpRows(vector, cache, isInsert);
    }
    return rowCodes;
  }

  private void lookUpRows(Vector vector, Cache cache, boolean isInsert) {
    lookUpEntries(vector, cache, isInsert);
    int[] entryCodes = cache.entryCodes;
    long[] rowCodes = cache.rowCodes;
    for (int row = 0, rowCount = vector.getRowCount(); row < rowCount; row++) {
      rowCodes[row] = entryCodes[row];
    }
  }

  /** Returns the values of {@code rowCodes[0, rowCount)}. No value may be inserted afterwards. */
  Vector decodeValues(long[] rowCodes, int rowCount) {
    int[] indexes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = (int) rowCodes[row];
    }
    return new DictionaryVector(values.getVector(0), indexes, rowCount);
  }

  /** A dictionary with more entries than the batch has rows must be seen twice in succession. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isWorthCaching(DictionaryVector encoded, Cache cache) {
    FlatVector dictionary = encoded.getDictionary();
    boolean isRepeated = cache.lastSeenDictionary == dictionary;
    cache.lastSeenDictionary = dictionary;
    return dictionary.getRowCount()
        <= (isRepeated
            ? MAX_CACHED_DICTIONARY_SIZE
            : Math.min(MAX_CACHED_DICTIONARY_SIZE, encoded.getRowCount()));
  }

  private void lookUpEntries(Vector entries, Cache cache, boolean isInsert) {
    int entryCount = entries.getRowCount();
    if (cache.entryCodes.length < entryCount) {
      cache.entryCodes = new int[entryCount];
      cache.newRows = new int[entryCount];
    }
    if (isInsert) {
      index.insertKeys(
          new Batch(entryCount, entries), cache.scratch, cache.entryCodes, cache.newRows);
    } else {
      index.findKeys(new Batch(entryCount, entries), cache.scratch, cache.entryCodes);
    }
    cache.dictionary = null;
    cache.isComplete = isInsert;
    cache.codeCount = getCodeCount();
  }

  /** One thread's codes of the last dictionary, and its temporary arrays. */
  static final class Cache {
    private final KeyScratch scratch = new KeyScratch();
    private @Nullable FlatVector dictionary;
    private @Nullable FlatVector lastSeenDictionary;
    private @Nullable NumericCodeCache numerics;
    private boolean isComplete;
    private int codeCount;
    private int[] entryCodes = new int[0];
    private int[] newRows = new int[0];
    private long[] rowCodes = new long[0];
  }
}
