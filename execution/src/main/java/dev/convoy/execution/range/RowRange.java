package dev.convoy.execution.range;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.List;

/** The rows {@code [start, end)} of a batch whose vectors are flat. */
record RowRange(Batch batch, int start, int end) {
  FlatVector getVector(int columnIndex) {
    return batch.getVector(columnIndex).flatten();
  }

  static int countRows(List<RowRange> ranges) {
    int rowCount = 0;
    for (RowRange range : ranges) {
      rowCount += range.end - range.start;
    }
    return rowCount;
  }

  /** Returns one column of all {@code ranges}, in their order. */
  static FlatVector concatenateColumn(List<RowRange> ranges, int columnIndex, SqlType type) {
    FlatVector vector = FlatVector.create(type);
    vector.reserveRows(countRows(ranges));
    ranges.forEach(
        range ->
            vector.appendRange(range.getVector(columnIndex), range.start, range.end - range.start));
    return vector;
  }
}
