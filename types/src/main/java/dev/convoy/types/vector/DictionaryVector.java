package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * Row {@code i} is row {@code indexes[i]} of a dictionary, which may hold NULLs, duplicates and
 * unused rows. The dictionary is never modified afterwards, so a consumer may cache per-entry
 * results by the dictionary's identity.
 */
public final class DictionaryVector implements Vector {
  private final FlatVector dictionary;
  private final int[] indexes;
  private final int rowCount;
  private volatile @Nullable FlatVector flattened;

  public DictionaryVector(FlatVector dictionary, int[] indexes, int rowCount) {
    this.dictionary = dictionary;
    this.indexes = indexes;
    this.rowCount = rowCount;
  }

  public FlatVector getDictionary() {
    return dictionary;
  }

  public int[] getIndexes() {
    return indexes;
  }

  @Override
  public SqlType getType() {
    return dictionary.getType();
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public boolean mayHaveNulls() {
    return dictionary.mayHaveNulls();
  }

  @Override
  public boolean isNull(int row) {
    return dictionary.isNull(indexes[row]);
  }

  @Override
  public @Nullable Object getValue(int row) {
    return dictionary.getValue(indexes[row]);
  }

  @Override
  public FlatVector flatten() {
    FlatVector flat = flattened;
    if (flat == null) {
      flat = FlatVector.create(getType());
      flat.appendAll(this);
      flattened = flat;
    }
    return flat;
  }
}
