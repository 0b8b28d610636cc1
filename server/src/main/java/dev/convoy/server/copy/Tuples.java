package dev.convoy.server.copy;

import dev.convoy.types.format.ValueWriter;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;

/**
 * The form of a row in a DataRow message and in binary COPY: the field count, then each field's
 * length and bytes.
 */
public final class Tuples {
  static final int NULL_LENGTH = -1;

  private Tuples() {}

  public static void writeTuple(
      FlatVector[] vectors, ValueWriter[] writers, int row, ByteWriter output) {
    writeShort(vectors.length, output);
    for (int column = 0; column < vectors.length; column++) {
      if (vectors[column].isNull(row)) {
        output.writeInt(NULL_LENGTH);
      } else {
        int lengthOffset = output.extend(Integer.BYTES);
        writers[column].writeValue(vectors[column], row, output);
        output.setInt(
            lengthOffset, Integer.reverseBytes(output.getSize() - lengthOffset - Integer.BYTES));
      }
    }
  }

  /** Writes the low 16 bits of {@code value} in big-endian order. */
  public static void writeShort(int value, ByteWriter output) {
    output.writeByte(value >> 8);
    output.writeByte(value);
  }

  public static FlatVector[] flattenVectors(Batch batch) {
    FlatVector[] vectors = new FlatVector[batch.getColumnCount()];
    Arrays.setAll(vectors, column -> batch.getVector(column).flatten());
    return vectors;
  }
}
