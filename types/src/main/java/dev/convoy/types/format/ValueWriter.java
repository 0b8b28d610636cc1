package dev.convoy.types.format;

import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.FlatVector;

/** Encodes the values of one type. */
public interface ValueWriter {
  /** Appends the encoding of a non-NULL row to {@code output}, without a length. */
  void writeValue(FlatVector vector, int row, ByteWriter output);
}
