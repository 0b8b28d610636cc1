package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.util.zip.CRC32C;

/** A checksummed byte range of a segment. {@code length} excludes the checksum. */
public record Chunk(int offset, int length) {
  static final Chunk NONE = new Chunk(0, 0);

  /** Appends the checksum of the bytes from {@code offset} on, and returns them as a chunk. */
  static Chunk finish(ByteWriter output, int offset) {
    int length = output.getSize() - offset;
    output.writeInt(computeChecksum(output.getBuffer(), offset, length));
    return new Chunk(offset, length);
  }

  /** Returns the chunk from {@code offset} whose checksum ends before {@code end}. */
  static Chunk ofBounds(long offset, long end) {
    return new Chunk((int) offset, (int) (end - offset) - Integer.BYTES);
  }

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Returns the offset after the checksum. */
  int getEnd() {
    return offset + length + Integer.BYTES;
  }

  void write(ByteWriter output) {
    output.writeVarLong(offset);
    output.writeVarLong(length);
  }

  static Chunk read(ByteReader input) {
    Chunk chunk = new Chunk(input.readVarInt(), input.readVarInt());
    return chunk.equals(NONE) ? NONE : chunk;
  }
}
