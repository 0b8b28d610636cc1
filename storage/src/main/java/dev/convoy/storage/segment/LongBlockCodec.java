package dev.convoy.storage.segment;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Encodes the codes of one block in the smallest suitable encoding. Not thread-safe. */
final class LongBlockCodec {
  private static final byte PACKED = 0;
  // Packed differences between neighbours.
  private static final byte DELTA = 1;
  // Packed run values and run lengths.
  private static final byte RUNS = 2;
  // Several sequences that each count up by one: their starts, and for each row its sequence.
  private static final byte INTERLEAVED = 3;
  // As DELTA, but the few negative or large differences are stored apart: their rows and values.
  private static final byte PATCHED_DELTA = 4;
  // A few groups of close values: their minimums, and for each row its distance and its group.
  private static final byte GROUPED = 5;
  private static final int MAX_GROUP_COUNT = 256;
  private static final int GROUP_RANGE_BITS = 32;
  // Shorter runs decode slower than packed values, because each run costs a branch misprediction.
  private static final int MIN_MEAN_RUN_LENGTH = 12;
  // Deltas decode three times slower than packed values, and a single row needs all earlier ones.
  private static final int MIN_DELTA_SAVING_BITS = 6;
  private static final int MAX_SUMMED_ROW_COUNT = 16;
  private static final int ROW_INDEX_BITS = Integer.numberOfTrailingZeros(Batch.MAX_ROW_COUNT);
  private static final int SEQUENCE_SLOT_COUNT = 4 * Batch.MAX_ROW_COUNT;

  private long[] first = new long[0];
  private long[] second = new long[0];

  void write(long[] codes, int count, ByteWriter output) {
    reserveScratch(count);
    PackedLongs packed = PackedLongs.fit(codes, count);
    if (packed.width() > 0
        && (tryWriteRuns(codes, count, output) || tryWriteDeltas(codes, count, packed, output))) {
      return;
    }
    output.writeByte(PACKED);
    packed.write(codes, count, output);
  }

  /**
   * Writes row ids. Merging segments interleaves their consecutive ids, and those of different
   * gateways and generations are far apart.
   */
  void writeRowIds(long[] rowIds, int count, boolean mayGroup, ByteWriter output) {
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
    if (mayGroup && sequenceCount > count / 8 && tryWriteGroups(rowIds, count, output)) {
      return;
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

  private static boolean tryWriteGroups(long[] codes, int count, ByteWriter output) {
    // A group plus 1, or 0 for an empty slot.
    int[] slots = new int[4 * MAX_GROUP_COUNT];
    long[] minimums = new long[MAX_GROUP_COUNT];
    long[] entries = new long[count];
    int groupCount = 0;
    for (int row = 0; row < count; row++) {
      long prefix = codes[row] >> GROUP_RANGE_BITS;
      int slot = (int) VectorHasher.hashLong(prefix) & (slots.length - 1);
      while (slots[slot] != 0 && minimums[slots[slot] - 1] >> GROUP_RANGE_BITS != prefix) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        if (groupCount == MAX_GROUP_COUNT) {
          return false;
        }
        minimums[groupCount] = codes[row];
        slots[slot] = ++groupCount;
      }
      int group = slots[slot] - 1;
      minimums[group] = Math.min(minimums[group], codes[row]);
      entries[row] = group;
    }
    if (groupCount == 1) {
      return false;
    }
    int groupBits = getGroupBits(groupCount);
    for (int row = 0; row < count; row++) {
      entries[row] |= (codes[row] - minimums[(int) entries[row]]) << groupBits;
    }
    output.writeByte(GROUPED);
    output.writeVarLong(groupCount);
    writePacked(minimums, groupCount, output);
    writePacked(entries, count, output);
    return true;
  }

  private static int getGroupBits(int groupCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(groupCount - 1);
  }

  /**
   * Reads the minimums of the groups into {@code first}, and returns the width of a group's number.
   */
  private int readGroups(ByteReader input) {
    int groupCount = input.readVarInt();
    reserveScratch(groupCount);
    readPacked(input, first, groupCount);
    return getGroupBits(groupCount);
  }

  private void addGroupMinimums(int groupBits, long[] codes, int start, int end) {
    for (int i = start; i < end; i++) {
      codes[i] = first[(int) codes[i] & ((1 << groupBits) - 1)] + (codes[i] >>> groupBits);
    }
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

  private boolean tryWriteDeltas(long[] codes, int count, PackedLongs packed, ByteWriter output) {
    if (count < 16 || packed.width() < MIN_DELTA_SAVING_BITS) {
      return false;
    }
    long[] deltas = first;
    for (int i = 1; i < count; i++) {
      deltas[i] = codes[i] - codes[i - 1];
    }
    deltas[0] = deltas[1];
    PackedLongs packedDeltas = PackedLongs.fit(deltas, count);
    int maxWidth = packed.width() - MIN_DELTA_SAVING_BITS;
    long limit =
        choosePatchLimit(deltas, count, packed, Math.min(maxWidth, packedDeltas.width() - 1));
    if (limit == 0 && packedDeltas.width() > maxWidth) {
      return false;
    }
    output.writeByte(limit == 0 ? DELTA : PATCHED_DELTA);
    output.writeVarLong(codes[0] - deltas[0]);
    if (limit == 0) {
      packedDeltas.write(deltas, count, output);
    } else {
      writePatched(deltas, count, limit, output);
    }
    return true;
  }

  /**
   * Returns the limit from which differences are best stored apart, or 0 if a row would take more
   * than {@code maxWidth} bits.
   */
  private static long choosePatchLimit(long[] deltas, int count, PackedLongs packed, int maxWidth) {
    long negativeCount = 0;
    for (int i = 0; i < count; i++) {
      negativeCount += deltas[i] >>> 63;
    }
    int stepWidth = Long.SIZE - Long.numberOfLeadingZeros(packed.step());
    if (negativeCount > count / 8 || packed.width() + stepWidth >= Long.SIZE) {
      return 0;
    }
    // Rounding makes the histogram approximate, which affects only the size.
    int[] countsByWidth = new int[Long.SIZE + 1];
    double reciprocal = 1.000001 / (double) packed.step();
    for (int i = 0; i < count; i++) {
      countsByWidth[
          Long.SIZE - Long.numberOfLeadingZeros((long) ((double) deltas[i] * reciprocal))]++;
    }
    long limit = 0;
    for (int width = 0, patchCount = count, fewestBits = maxWidth * count;
        width <= maxWidth;
        width++) {
      patchCount -= countsByWidth[width];
      int bitCount = width * count + patchCount * (ROW_INDEX_BITS + packed.width() + 1);
      if (bitCount <= fewestBits) {
        fewestBits = bitCount;
        limit = packed.step() << width;
      }
    }
    return limit;
  }

  private void writePatched(long[] deltas, int count, long limit, ByteWriter output) {
    long[] patches = new long[count];
    int patchCount = 0;
    for (int i = 0; i < count; i++) {
      if (deltas[i] < 0 || deltas[i] >= limit) {
        second[patchCount] = i;
        patches[patchCount++] = deltas[i];
        deltas[i] = 0;
      }
    }
    writePacked(deltas, count, output);
    output.writeVarLong(patchCount);
    writePacked(patches, patchCount, output);
    writePacked(second, patchCount, output);
  }

  static void writePacked(long[] values, int count, ByteWriter output) {
    PackedLongs.fit(values, count).write(values, count, output);
  }

  /** Reads {@code count} codes into the start of {@code codes}. */
  void read(ByteReader input, long[] codes, int count) {
    byte encoding = input.readByte();
    switch (encoding) {
      case PACKED -> readPacked(input, codes, count);
      case DELTA, PATCHED_DELTA -> readDeltas(input, codes, count, encoding == PATCHED_DELTA);
      case RUNS -> readRuns(input, codes);
      case GROUPED -> {
        int groupBits = readGroups(input);
        readPacked(input, codes, count);
        addGroupMinimums(groupBits, codes, 0, count);
      }
      case INTERLEAVED -> readInterleaved(input, codes, count);
      default ->
          throw new SqlException(SqlState.DATA_CORRUPTED, "unknown block encoding " + encoding);
    }
  }

  /** Skips {@code count} codes, and returns them by row. Packed codes are decoded only on use. */
  IntToLongFunction readLazily(ByteReader input, int count) {
    if (input.getBuffer()[input.getPosition()] == PACKED) {
      input.skip(1);
      return PackedLongs.readView(input, count)::getValue;
    }
    long[] codes = new long[count];
    read(input, codes, count);
    return row -> codes[row];
  }

  /**
   * Returns whether {@link #readSelected} can read {@code count} rows of the next block faster than
   * all.
   */
  static boolean canReadSelected(ByteReader input, int count) {
    byte encoding = input.getBuffer()[input.getPosition()];
    return encoding == PACKED
        || encoding == RUNS
        || encoding == GROUPED
        || ((encoding == DELTA || encoding == PATCHED_DELTA) && count <= MAX_SUMMED_ROW_COUNT);
  }

  /** See {@link PackedLongs#readSelected}. */
  void readSelected(
      ByteReader input, int totalCount, int[] rows, int offset, int count, long[] codes) {
    byte encoding = input.readByte();
    switch (encoding) {
      case PACKED ->
          PackedLongs.readParameters(input)
              .readSelected(input, totalCount, rows, offset, count, codes);
      case GROUPED -> {
        int groupBits = readGroups(input);
        PackedLongs.readParameters(input)
            .readSelected(input, totalCount, rows, offset, count, codes);
        addGroupMinimums(groupBits, codes, offset, offset + count);
      }
      case DELTA, PATCHED_DELTA -> {
        long firstCode = input.readVarLong();
        PackedLongs.View deltas = PackedLongs.readView(input, totalCount);
        int patchCount = encoding == PATCHED_DELTA ? readPairs(input) : 0;
        sumDeltas(firstCode, deltas, patchCount, rows, offset, count, codes);
      }
      default -> readSelectedRuns(input, rows, offset, count, codes);
    }
  }

  private void readSelectedRuns(ByteReader input, int[] rows, int offset, int count, long[] codes) {
    var _ = readPairs(input);
    for (int i = offset, run = 0, runEnd = (int) second[0]; i < offset + count; i++) {
      while (rows[i] >= runEnd) {
        runEnd += (int) second[++run];
      }
      codes[i] = first[run];
    }
  }

  private void sumDeltas(
      long firstCode,
      PackedLongs.View deltas,
      int patchCount,
      int[] rows,
      int offset,
      int count,
      long[] codes) {
    long code = firstCode;
    for (int i = offset, start = 0, patch = 0; i < offset + count; start = rows[i++] + 1) {
      code += deltas.sumValues(start, rows[i] + 1);
      for (; patch < patchCount && second[patch] <= rows[i]; patch++) {
        code += first[patch];
      }
      codes[i] = code;
    }
  }

  /** See {@link PackedLongs#trySelectEqual}. */
  static int trySelectEqual(ByteReader input, int count, long code, int[] rows) {
    return input.readByte() == PACKED
        ? PackedLongs.readParameters(input).trySelectEqual(input, count, code, rows)
        : -1;
  }

  private static void readPacked(ByteReader input, long[] values, int count) {
    PackedLongs.readParameters(input).read(input, values, count);
  }

  private void readDeltas(ByteReader input, long[] codes, int count, boolean isPatched) {
    long firstCode = input.readVarLong();
    readPacked(input, codes, count);
    int patchCount = isPatched ? readPairs(input) : 0;
    for (int i = 0; i < patchCount; i++) {
      codes[(int) second[i]] = first[i];
    }
    accumulateDeltas(firstCode, codes, count);
  }

  private static void accumulateDeltas(long firstCode, long[] codes, int count) {
    long code = firstCode;
    for (int i = 0; i < count; i++) {
      code += codes[i];
      codes[i] = code;
    }
  }

  /** Reads a count, and that many values into each scratch array. */
  private int readPairs(ByteReader input) {
    int count = input.readVarInt();
    reserveScratch(count);
    readPacked(input, first, count);
    readPacked(input, second, count);
    return count;
  }

  /**
   * If the next block is stored as runs, reads their codes into {@code runCodes} and returns their
   * lengths, valid until the next read.
   */
  long @Nullable [] tryReadRuns(ByteReader input, LongVector runCodes) {
    if (input.getBuffer()[input.getPosition()] != RUNS) {
      return null;
    }
    input.skip(1);
    runCodes.reset(readPairs(input));
    System.arraycopy(first, 0, runCodes.getValues(), 0, runCodes.getRowCount());
    return second;
  }

  /**
   * Writes any number of {@code values} as one chunk of <em>pages</em>, each encoded like a block.
   */
  Chunk writePages(long[] values, int count, ByteWriter output) {
    int offset = output.getSize();
    for (int start = 0; start < count; start += Batch.MAX_ROW_COUNT) {
      long[] page = Arrays.copyOfRange(values, start, Math.min(count, start + Batch.MAX_ROW_COUNT));
      write(page, page.length, output);
    }
    return Chunk.finish(output, offset);
  }

  private void readRuns(ByteReader input, long[] codes) {
    int runCount = readPairs(input);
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
