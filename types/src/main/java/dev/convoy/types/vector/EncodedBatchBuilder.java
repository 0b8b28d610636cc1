package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates at most {@link Batch#MAX_ROW_COUNT} rows. A column stays dictionary-encoded for as
 * long as all of its rows come from one small dictionary.
 */
public final class EncodedBatchBuilder {
  private static final int MAX_DICTIONARY_SIZE = 256;
  // Past this many rows, the vectors grow to a whole batch at once.
  private static final int SMALL_ROW_COUNT = 128;

  private final FlatVector[] vectors;
  private final @Nullable FlatVector[] dictionaries;
  private final int[][] indexes;
  private int rowCount;

  public EncodedBatchBuilder(List<SqlType> types) {
    vectors = types.stream().map(FlatVector::create).toArray(FlatVector[]::new);
    dictionaries = new FlatVector[vectors.length];
    indexes = new int[vectors.length][0];
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Appends the rows of {@code batch} at {@code rows[offset, offset + count)}. */
  public void appendSelected(Batch batch, int[] rows, int offset, int count) {
    int capacity = rowCount + count > SMALL_ROW_COUNT ? Batch.MAX_ROW_COUNT : rowCount + count;
    for (int column = 0; column < vectors.length; column++) {
      if (batch.getVector(column) instanceof DictionaryVector encoded
          && (rowCount == 0
              ? encoded.getDictionary().getRowCount() <= MAX_DICTIONARY_SIZE
              : hasSameEntries(encoded.getDictionary(), dictionaries[column]))) {
        dictionaries[column] = encoded.getDictionary();
        if (indexes[column].length < capacity) {
          indexes[column] = Arrays.copyOf(indexes[column], Math.max(capacity, SMALL_ROW_COUNT));
        }
        int[] source = encoded.getIndexes();
        int[] target = indexes[column];
        for (int i = 0; i < count; i++) {
          target[rowCount + i] = source[rows[offset + i]];
        }
        continue;
      }
      vectors[column].reserveRows(capacity);
      FlatVector dictionary = dictionaries[column];
      if (dictionary != null) {
        vectors[column].appendSelected(dictionary, indexes[column], 0, rowCount);
        dictionaries[column] = null;
      }
      vectors[column].appendSelected(batch.getVector(column), rows, offset, count);
    }
    rowCount += count;
  }

  /** The segments of a table have separate dictionaries, which often hold the same few values. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean hasSameEntries(FlatVector dictionary, @Nullable FlatVector other) {
    if (dictionary == other) {
      return true;
    }
    if (!(dictionary instanceof TextVector text && other instanceof TextVector otherText)
        || text.getRowCount() != otherText.getRowCount()) {
      return false;
    }
    for (int row = 0; row < text.getRowCount(); row++) {
      if (text.isNull(row) != otherText.isNull(row) || !text.equalsRow(row, otherText, row)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether appending rows of {@code batch} would flatten a column that an empty builder
   * keeps encoded.
   */
  public boolean losesEncoding(Batch batch) {
    for (int column = 0; column < vectors.length; column++) {
      if (batch.getVector(column) instanceof DictionaryVector encoded
          && !hasSameEntries(encoded.getDictionary(), dictionaries[column])
          && encoded.getDictionary().getRowCount() <= MAX_DICTIONARY_SIZE) {
        return true;
      }
    }
    return false;
  }

  public void clear() {
    for (FlatVector vector : vectors) {
      vector.clear();
    }
    Arrays.fill(dictionaries, null);
    rowCount = 0;
  }

  /** Returns a view of the rows, valid until this builder changes. */
  public Batch toBatch() {
    Vector[] result = new Vector[vectors.length];
    for (int column = 0; column < result.length; column++) {
      FlatVector dictionary = dictionaries[column];
      result[column] =
          dictionary == null
              ? vectors[column]
              : new DictionaryVector(dictionary, indexes[column], rowCount);
    }
    return new Batch(rowCount, result);
  }
}
