package dev.convoy.server.statement;

import com.google.common.hash.Hashing;
import dev.convoy.types.Interval;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.math.BigDecimal;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Hashes result rows, so that rows that print differently have different hashes. */
final class RowHasher {
  private long[] columnHashes = new long[0];

  long[] hashRows(Batch batch) {
    long[] rowHashes = new long[batch.getRowCount()];
    if (columnHashes.length < rowHashes.length) {
      columnHashes = new long[rowHashes.length];
    }
    for (int column = 0; column < batch.getColumnCount(); column++) {
      VectorHasher.hashVector(batch.getVector(column), columnHashes);
      addRepresentation(batch.getVector(column));
      for (int row = 0; row < rowHashes.length; row++) {
        rowHashes[row] =
            VectorHasher.hashLong(VectorHasher.combineHashes(rowHashes[row], columnHashes[row]));
      }
    }
    return rowHashes;
  }

  /** Separates the values to which {@link VectorHasher} gives one hash, such as 1.0 and 1.00. */
  private void addRepresentation(Vector vector) {
    SqlType type = vector.getType();
    PhysicalType physicalType = type.getPhysicalType();
    if (physicalType == PhysicalType.LONG || physicalType == PhysicalType.TEXT) {
      return;
    }
    for (int row = 0; row < vector.getRowCount(); row++) {
      if (!vector.isNull(row)) {
        columnHashes[row] +=
            switch (vector) {
              case DoubleVector doubles -> Double.doubleToLongBits(doubles.getValues()[row]);
              default -> hashRepresentation(vector.getValue(row));
            };
      }
    }
  }

  private static long hashRepresentation(@Nullable Object value) {
    return switch (value) {
      case Double number -> Double.doubleToLongBits(number);
      case BigDecimal decimal -> decimal.hashCode();
      case Interval interval -> interval.hashCode();
      case UUID _ -> 0;
      case null, default ->
          Hashing.farmHashFingerprint64().hashUnencodedChars(String.valueOf(value)).asLong();
    };
  }
}
