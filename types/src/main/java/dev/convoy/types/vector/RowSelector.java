package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import java.util.List;

/** Copies selected rows into reused vectors, keeping dictionary and constant encodings. */
public final class RowSelector {
  private final FlatVector[] flatVectors;
  private final int[][] indexes;

  public RowSelector(List<SqlType> types) {
    flatVectors = FlatVector.createAll(types);
    indexes = new int[types.size()][0];
  }

  /**
   * Returns the rows {@code rows[0, count)} of {@code batch}, valid until the next call and while
   * {@code batch} is valid.
   */
  public Batch selectRows(Batch batch, int[] rows, int count) {
    Vector[] vectors = new Vector[flatVectors.length];
    for (int column = 0; column < vectors.length; column++) {
      vectors[column] =
          switch (batch.getVector(column)) {
            case ConstantVector constant -> new ConstantVector(constant.getSingleRow(), count);
            case DictionaryVector encoded -> {
              indexes[column] = ScratchArrays.reserveRows(indexes[column], count);
              int[] source = encoded.getIndexes();
              int[] target = indexes[column];
              for (int i = 0; i < count; i++) {
                target[i] = source[rows[i]];
              }
              yield new DictionaryVector(encoded.getDictionary(), target, count);
            }
            case FlatVector flat -> {
              flatVectors[column].clear();
              flatVectors[column].appendSelected(flat, rows, 0, count);
              yield flatVectors[column];
            }
          };
    }
    return new Batch(count, vectors);
  }
}
