package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A position index on all columns of a composite key. Its {@code tree} is a hashed one, of a
 * notional column that holds {@link SearchKeys#hashWholeKeys}.
 */
record WholeKeyIndex(List<Integer> storedOrdinals, PositionIndex tree) {
  /** The stored ordinal of that column. */
  static final int HASH_ORDINAL = -3;

  void write(ByteWriter output) {
    output.writeVarLong(storedOrdinals.size());
    storedOrdinals.forEach(output::writeVarLong);
    tree.write(output);
  }

  static WholeKeyIndex read(ByteReader input) {
    return new WholeKeyIndex(
        IntStream.range(0, input.readLength()).mapToObj(_ -> input.readVarInt()).toList(),
        PositionIndex.read(input));
  }
}
