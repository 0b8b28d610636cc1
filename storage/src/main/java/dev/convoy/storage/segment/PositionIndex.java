package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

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
    int storedOrdinal,
    int hashBits,
    int height,
    Chunk root,
    int bloomOffset,
    int bloomLineCount,
    AtomicReference<@Nullable LeafDirectory> cachedLeaves) {
  static final int FANOUT = 128;

  PositionIndex(
      int storedOrdinal,
      int hashBits,
      int height,
      Chunk root,
      int bloomOffset,
      int bloomLineCount) {
    this(
        storedOrdinal,
        hashBits,
        height,
        root,
        bloomOffset,
        bloomLineCount,
        new AtomicReference<>());
  }

  /**
   * The result takes one bit for each row, for as long as {@code segment} keeps its decoded header.
   */
  LeafDirectory getLeaves(Segment segment) {
    LeafDirectory leaves = cachedLeaves.get();
    if (leaves == null) {
      leaves = new LeafDirectory(segment, root, height);
      cachedLeaves.set(leaves);
    }
    return leaves;
  }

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
