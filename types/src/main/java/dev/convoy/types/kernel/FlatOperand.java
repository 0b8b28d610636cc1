package dev.convoy.types.kernel;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads one operand as arrays. An encoded vector is expanded into a reused buffer, and a repeated
 * constant only once.
 */
public final class FlatOperand {
  private @Nullable FlatVector buffer;
  private @Nullable Object bufferedConstant;

  /** Returns a vector that starts with the rows of {@code vector}. */
  public FlatVector flatten(Vector vector) {
    if (vector instanceof FlatVector flat) {
      return flat;
    }
    if (buffer == null) {
      buffer = FlatVector.create(vector.getType());
    }
    Object constant = vector instanceof ConstantVector ? vector.getValue(0) : null;
    if (constant == null
        || !constant.equals(bufferedConstant)
        || buffer.getRowCount() < vector.getRowCount()) {
      buffer.clear();
      buffer.appendAll(vector);
      bufferedConstant = constant;
    }
    return buffer;
  }

  public long[] getLongs(Vector vector) {
    return ((LongVector) flatten(vector)).getValues();
  }

  public double[] getDoubles(Vector vector) {
    return ((DoubleVector) flatten(vector)).getValues();
  }

  /** Marks the rows of {@code result} that are NULL in {@code source}. */
  public static void mergeNulls(Vector source, FlatVector result) {
    if (!source.mayHaveNulls()) {
      return;
    }
    boolean[] nulls = result.getWritableNulls();
    int rowCount = result.getRowCount();
    if (source instanceof FlatVector flat) {
      boolean[] sourceNulls = requireNonNull(flat.getNulls());
      for (int row = 0; row < rowCount; row++) {
        nulls[row] |= sourceNulls[row];
      }
    } else if (source instanceof ConstantVector) {
      Arrays.fill(nulls, 0, rowCount, true);
    } else {
      for (int row = 0; row < rowCount; row++) {
        nulls[row] |= source.isNull(row);
      }
    }
  }
}
