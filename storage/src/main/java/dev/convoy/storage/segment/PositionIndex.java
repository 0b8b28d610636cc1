package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;

/**
 * Describes an immutable B+tree from the values of one column to their positions in a segment. A
 * node is a chunk: its entry count, its ascending keys, and its pointers. A leaf's pointers are
 * positions. Another node has the last key of each child, and the bounds of the children's chunks.
 *
 * @param hashBits a key is this many leading bits of {@link SearchKeys#hashRows}; if 0, the value
 * @param height 0 if the root is a leaf
 * @param bloomLineCount 0 if the tree has no {@link BloomLines}
 */
record PositionIndex(
    int storedOrdinal, int hashBits, int height, Chunk root, int bloomOffset, int bloomLineCount) {
  static final int FANOUT = 128;

  void write(ByteWriter output) {
    output.writeVarLong(storedOrdinal);
    output.writeVarLong(hashBits);
    output.writeVarLong(height);
    root.write(output);
    output.writeVarLong(bloomOffset);
    output.writeVarLong(bloomLineCount);
  }

  static PositionIndex read(ByteReader input) {
    return new PositionIndex(
        input.readVarInt(),
        input.readVarInt(),
        input.readVarInt(),
        Chunk.read(input),
        input.readVarInt(),
        input.readVarInt());
  }
}
