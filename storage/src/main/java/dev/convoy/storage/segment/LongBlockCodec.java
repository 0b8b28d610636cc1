package dev.convoy.storage.segment;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;

/** Encodes the codes of one block in the smallest suitable encoding. Not thread-safe. */
final class LongBlockCodec {
  private static final byte PACKED = 0;
  // Packed differences between neighbours.
  private static final byte DELTA = 1;
  // Packed run values and run lengths.
  private static final byte RUNS = 2;
  // Several sequences that each count up by one: their starts, and for each row its sequence.
  private static final byte INTERLEAVED = 3;
  // Shorter runs decode slower than packed values, because each run costs a branch misprediction.
  private static final int MIN_MEAN_RUN_LENGTH = 64;
  // Deltas decode three times slower than packed values, and rule out reading single rows.
  private static final int MIN_DELTA_SAVING_BITS = 6;
  private static final int SEQUENCE_SLOT_COUNT = 4 * Batch.MAX_ROW_COUNT;

  private long[] first = new long[0];
  private long[] second = new long[0];

  void write(long[] codes, int count, ByteWriter output) {
    reserveScratch(count);
    PackedLongs packed = PackedLongs.fit(codes, count);
    if (packed.width() > 0
        && (tryWriteRuns(codes, count, output)
            || tryWriteDeltas(codes, count, packed.width(), output))) {
      return;
    }
    output.writeByte(PACKED);
    packed.write(codes, count, output);
  }

  /** Writes row ids. Merging segments interleaves their consecutive ids. */
  void writeRowIds(long[] rowIds, int count, ByteWriter output) {
    int consecutiveCount = 1;
    while (consecutiveCount < count && rowIds[consecutiveCount] == rowIds[0] + consecutiveCount) {
      consecutiveCount++;
    }
    if (consecutiveCount == count) {
      write(rowIds, count, output);
      return;
    }
    reserveScratch(count);
    // A collision only starts one more sequence.
    int[] sequenceBySlot = new int[SEQUENCE_SLOT_COUNT];
    long[] nextIds = new long[count];
    int sequenceCount = 0;
    for (int row = 0; row < count; row++) {
      int sequence = sequenceBySlot[getSequenceSlot(rowIds[row])];
      if (sequence >= sequenceCount || nextIds[sequence] != rowIds[row]) {
        sequence = sequenceCount++;
        first[sequence] = rowIds[row];
      }
      second[row] = sequence;
      nextIds[sequence] = rowIds[row] + 1;
      sequenceBySlot[getSequenceSlot(rowIds[row] + 1)] = sequence;
    }
    if (sequenceCount > count / 2) {
      write(rowIds, count, output);
      return;
    }
    output.writeByte(INTERLEAVED);
    output.writeVarLong(sequenceCount);
    writePacked(first, sequenceCount, output);
    writePacked(second, count, output);
  }

  private static int getSequenceSlot(long rowId) {
    return (int) VectorHasher.hashLong(rowId) & (SEQUENCE_SLOT_COUNT - 1);
  }

  private boolean tryWriteRuns(long[] codes, int count, ByteWriter output) {
    int maxRunCount = count / MIN_MEAN_RUN_LENGTH;
    int runCount = 0;
    for (int start = 0, end; start < count; start = end) {
      if (runCount == maxRunCount) {
        return false;
      }
      end = start + 1;
      while (end < count && codes[end] == codes[start]) {
        end++;
      }
      first[runCount] = codes[start];
      second[runCount++] = (long) end - start;
    }
    output.writeByte(RUNS);
    output.writeVarLong(runCount);
    writePacked(first, runCount, output);
    writePacked(second, runCount, output);
    return true;
  }

  private boolean tryWriteDeltas(long[] codes, int count, int packedWidth, ByteWriter output) {
    if (count < 16 || packedWidth < MIN_DELTA_SAVING_BITS) {
      return false;
    }
    long[] deltas = first;
    for (int i = 1; i < count; i++) {
      deltas[i] = codes[i] - codes[i - 1];
    }
    deltas[0] = deltas[1];
    PackedLongs packed = PackedLongs.fit(deltas, count);
    if (packedWidth - packed.width() < MIN_DELTA_SAVING_BITS) {
      return false;
    }
    output.writeByte(DELTA);
    output.writeVarLong(codes[0] - deltas[0]);
    packed.write(deltas, count, output);
    return true;
  }

  private static void writePacked(long[] values, int count, ByteWriter output) {
    PackedLongs.fit(values, count).write(values, count, output);
  }

  /** Reads {@code count} codes into the start of {@code codes}. */
  void read(ByteReader input, long[] codes, int count) {
    byte encoding = input.readByte();
    switch (encoding) {
      case PACKED -> readPacked(input, codes, count);
      case DELTA -> readDeltas(input, codes, count);
      case RUNS -> readRuns(input, codes);
      case INTERLEAVED -> readInterleaved(input, codes, count);
      default ->
          throw new SqlException(SqlState.DATA_CORRUPTED, "unknown block encoding " + encoding);
    }
  }

  /** Returns whether {@link #readSelected} can read the next block. */
  static boolean isPacked(ByteReader input) {
    return input.getBuffer()[input.getPosition()] == PACKED;
  }

  /** See {@link PackedLongs#readSelected}. */
  static void readSelected(
      ByteReader input, int totalCount, int[] rows, int offset, int count, long[] codes) {
    input.skip(1);
    PackedLongs.readParameters(input).readSelected(input, totalCount, rows, offset, count, codes);
  }

  private static void readPacked(ByteReader input, long[] values, int count) {
    PackedLongs.readParameters(input).read(input, values, count);
  }

  private static void readDeltas(ByteReader input, long[] codes, int count) {
    long code = input.readVarLong();
    readPacked(input, codes, count);
    for (int i = 0; i < count; i++) {
      code += codes[i];
      codes[i] = code;
    }
  }

  private void readRuns(ByteReader input, long[] codes) {
    int runCount = input.readVarInt();
    reserveScratch(runCount);
    readPacked(input, first, runCount);
    readPacked(input, second, runCount);
    for (int run = 0, start = 0; run < runCount; run++) {
      int end = start + (int) second[run];
      Arrays.fill(codes, start, end, first[run]);
      start = end;
    }
  }

  private void readInterleaved(ByteReader input, long[] codes, int count) {
    int sequenceCount = input.readVarInt();
    reserveScratch(sequenceCount);
    long[] nextIds = first;
    readPacked(input, nextIds, sequenceCount);
    readPacked(input, codes, count);
    for (int i = 0; i < count; i++) {
      codes[i] = nextIds[(int) codes[i]]++;
    }
  }

  private void reserveScratch(int count) {
    if (first.length < count) {
      first = new long[count];
      second = new long[count];
    }
  }
}
