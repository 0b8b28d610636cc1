package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.LongVector;

/**
 * Describes one column of a segment.
 *
 * @param minimum the smallest code; above {@code maximum} if every row is NULL
 * @param offset where the column starts: its symbols, its blocks and its directory follow
 * @param directory one entry of {@link #DIRECTORY_ENTRY_BYTES} per block: minimum, maximum, chunk
 *     offset, chunk length and NULL count
 * @param symbols the dictionary, or the digit count and prefix
 * @param bloomPageCount 0 if the column has no Bloom filter
 */
public record ColumnHeader(
    ColumnFormat format,
    long minimum,
    long maximum,
    boolean hasNulls,
    int offset,
    Chunk directory,
    Chunk symbols,
    Chunk distinctSketch,
    int bloomOffset,
    int bloomPageCount) {
  static final int DIRECTORY_ENTRY_BYTES = 28;

  /** A column that was added after the segment was written. Only a reader knows its value. */
  static final ColumnHeader ABSENT =
      new ColumnHeader(
          ColumnFormat.BOXED,
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          true,
          0,
          Chunk.NONE,
          Chunk.NONE,
          Chunk.NONE,
          0,
          0);

  /** Returns whether the code of every row is in {@code codes}. */
  public boolean isWithin(ValueSet codes) {
    return (!hasNulls || codes.containsNull()) && codes.containsAll(minimum, maximum);
  }

  /** Returns whether all rows have one code. */
  public boolean isConstant() {
    return minimum == maximum && !hasNulls;
  }

  /** Returns the code of NULL in summaries and in the copies of inversions. */
  public long getNullCode() {
    return maximum + 1;
  }

  /** Makes the rows of {@code codes} NULL that hold {@link #getNullCode}. */
  public void decodeNulls(LongVector codes) {
    if (!hasNulls) {
      return;
    }
    long[] values = codes.getValues();
    boolean[] nulls = codes.getWritableNulls();
    long nullCode = getNullCode();
    for (int row = 0, rowCount = codes.getRowCount(); row < rowCount; row++) {
      nulls[row] = values[row] == nullCode;
    }
  }

  /** Returns the range of all chunks that a scan of the column reads. */
  public Chunk getExtent() {
    return new Chunk(offset, directory.offset() + directory.length() - offset);
  }

  void write(ByteWriter output) {
    output.writeByte(format.ordinal());
    output.writeVarLong(minimum);
    output.writeVarLong(maximum);
    output.writeBoolean(hasNulls);
    output.writeVarLong(offset);
    directory.write(output);
    symbols.write(output);
    distinctSketch.write(output);
    output.writeVarLong(bloomOffset);
    output.writeVarLong(bloomPageCount);
  }

  static ColumnHeader read(ByteReader input) {
    return new ColumnHeader(
        ColumnFormat.ofOrdinal(input.readByte()),
        input.readVarLong(),
        input.readVarLong(),
        input.readBoolean(),
        input.readVarInt(),
        Chunk.read(input),
        Chunk.read(input),
        Chunk.read(input),
        input.readVarInt(),
        input.readVarInt());
  }

  static void writeDirectoryEntry(
      long minimum, long maximum, Chunk chunk, int nullCount, ByteWriter output) {
    output.writeLong(minimum);
    output.writeLong(maximum);
    output.writeInt(chunk.offset());
    output.writeInt(chunk.length());
    output.writeInt(nullCount);
  }
}
