package dev.convoy.storage.segment;

import dev.convoy.types.TypeKind;
import dev.convoy.types.io.BoxedValueCodec;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BinaryVector;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.ObjectVector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.UUID;

/** Encodes one column of a segment. */
final class ColumnWriter {
  // Integer keys closer than this on average come from a sequence, so their ranges prune well.
  private static final long MIN_RANDOM_KEY_DISTANCE = 2048;
  private static final int MAX_MEAN_KEY_BYTES = 40;

  private final RowLayout layout;
  private final boolean isIndexed;
  private final ByteWriter output;
  private final LongBlockCodec codec = new LongBlockCodec();
  private final long[] blockCodes = new long[Batch.MAX_ROW_COUNT];
  private final int[] nullRows = new int[Batch.MAX_ROW_COUNT];
  private final long[] hashes;
  private long[] columnCodes = new long[0];
  private double distinctCount;
  private long blockMinimum;
  private long blockMaximum;

  /**
   * @param isIndexed whether the segment may have position indexes, and the other encodings of that
   *     format version
   */
  ColumnWriter(RowLayout layout, boolean isIndexed, ByteWriter output) {
    this.isIndexed = isIndexed;
    this.layout = layout;
    this.output = output;
    this.hashes = new long[layout.rows().length];
  }

  /** The role of a column, which decides what is stored beside its values. */
  enum Role {
    VALUE,
    ROW_ID,
    VERSION
  }

  private record Encoding(ColumnFormat format, long[] codes, Chunk symbols) {}

  ColumnHeader writeColumn(FlatVector vector, Role role) {
    if (role == Role.VALUE) {
      VectorHasher.hashVector(vector, hashes);
    }
    int columnOffset = output.getSize();
    Encoding encoding = chooseEncoding(vector);
    columnCodes = encoding.codes();
    ByteWriter entries = new ByteWriter();
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    boolean hasNulls = false;
    int start = 0;
    for (int end : layout.blockEnds()) {
      int offset = output.getSize();
      int nullCount = writeNulls(vector, start, end - start);
      gatherCodes(encoding.codes(), nullCount, start, end - start);
      writeValues(vector, encoding.format(), role, start, end - start);
      Chunk chunk = Chunk.finish(output, offset);
      ColumnHeader.writeDirectoryEntry(blockMinimum, blockMaximum, chunk, nullCount, entries);
      minimum = Math.min(minimum, blockMinimum);
      maximum = Math.max(maximum, blockMaximum);
      hasNulls |= nullCount > 0;
      start = end;
    }
    Chunk directory = writeChunk(entries.toByteArray());
    if (role != Role.VALUE) {
      return new ColumnHeader(
          encoding.format(),
          minimum,
          maximum,
          hasNulls,
          columnOffset,
          directory,
          Chunk.NONE,
          Chunk.NONE,
          0,
          0);
    }
    DistinctSketch sketch = new DistinctSketch();
    if (isIndexed) {
      sketch.addHashesByRegister(hashes, hashes.length);
    } else {
      sketch.addHashes(hashes, hashes.length);
    }
    Chunk sketchChunk = writeChunk(sketch.toByteArray());
    distinctCount = sketch.getEstimate();
    int bloomOffset = output.getSize();
    boolean isRandomKey =
        distinctCount * 2 > hashes.length && isRandomKeyType(vector, (double) maximum - minimum);
    int bloomPageCount = isRandomKey ? BloomPages.write(hashes, hashes.length, output) : 0;
    return new ColumnHeader(
        encoding.format(),
        minimum,
        maximum,
        hasNulls,
        columnOffset,
        directory,
        encoding.symbols(),
        sketchChunk,
        bloomOffset,
        bloomPageCount);
  }

  /** Returns the code of each input row of the column that was written last. */
  long[] getColumnCodes() {
    return columnCodes;
  }

  /** Returns the estimated distinct count of the VALUE column that was written last. */
  double getDistinctCount() {
    return distinctCount;
  }

  private boolean isRandomKeyType(FlatVector vector, double codeRange) {
    if (vector instanceof BytesVector text) {
      return text.getOffsets()[hashes.length] <= (long) MAX_MEAN_KEY_BYTES * hashes.length;
    }
    return vector.getType().isInteger()
        ? codeRange > (double) MIN_RANDOM_KEY_DISTANCE * hashes.length
        : vector.getType().kind() == TypeKind.UUID;
  }

  private Encoding chooseEncoding(FlatVector vector) {
    if (vector instanceof LongVector longs) {
      return new Encoding(ColumnFormat.LONG, longs.getValues(), Chunk.NONE);
    }
    long[] codes = new long[hashes.length];
    return switch (vector) {
      case DoubleVector doubles -> {
        Arrays.setAll(codes, row -> Double.doubleToLongBits(doubles.getValues()[row]));
        yield new Encoding(ColumnFormat.DOUBLE, codes, Chunk.NONE);
      }
      case TextVector text -> chooseTextEncoding(text, codes);
      case BinaryVector _ -> new Encoding(ColumnFormat.BINARY, codes, Chunk.NONE);
      case NumericVector numerics -> {
        Arrays.setAll(
            codes,
            row ->
                numerics.getScales()[row] == NumericVector.WIDE ? 0 : numerics.getUnscaled()[row]);
        yield new Encoding(ColumnFormat.NUMERIC, codes, Chunk.NONE);
      }
      case ObjectVector uuids when uuids.getType().kind() == TypeKind.UUID -> {
        Arrays.setAll(
            codes,
            row -> uuids.getValue(row) instanceof UUID uuid ? uuid.getMostSignificantBits() : 0);
        yield new Encoding(ColumnFormat.UUID, codes, Chunk.NONE);
      }
      case ObjectVector _, IntervalVector _, LongVector _ ->
          new Encoding(ColumnFormat.BOXED, codes, Chunk.NONE);
    };
  }

  private Encoding chooseTextEncoding(TextVector text, long[] codes) {
    int offset = output.getSize();
    TextVector dictionary = TextCodes.buildDictionary(text, hashes, codes);
    if (dictionary != null) {
      output.writeVarLong(dictionary.getRowCount());
      for (int entry = 0; entry < dictionary.getRowCount(); entry++) {
        output.writeVarLong(getLength(dictionary, entry));
        output.writeBytes(
            dictionary.getBytes(), dictionary.getOffsets()[entry], getLength(dictionary, entry));
      }
      return new Encoding(ColumnFormat.DICTIONARY, codes, Chunk.finish(output, offset));
    }
    DigitPattern pattern = DigitPattern.find(text, codes);
    if (pattern != null) {
      pattern.write(output);
      return new Encoding(ColumnFormat.DIGITS, codes, Chunk.finish(output, offset));
    }
    Arrays.setAll(codes, row -> TextCodes.getPrefixCode(text, row));
    return new Encoding(ColumnFormat.TEXT, codes, Chunk.NONE);
  }

  private static int getLength(BytesVector text, int row) {
    return text.isNull(row) ? 0 : text.getOffsets()[row + 1] - text.getOffsets()[row];
  }

  /** Writes the NULL rows of a block, also to {@code nullRows}, and returns their count. */
  private int writeNulls(FlatVector vector, int start, int count) {
    boolean[] nulls = vector.getNulls();
    if (nulls == null) {
      return 0;
    }
    int[] rows = layout.rows();
    int nullCount = 0;
    for (int i = 0; i < count; i++) {
      nullRows[nullCount] = i;
      nullCount += nulls[rows[start + i]] ? 1 : 0;
    }
    NullRows.write(nullRows, nullCount, count, output);
    return nullCount;
  }

  /**
   * Fills {@code blockCodes} and the block's range. A NULL repeats its neighbour, which keeps runs
   * and ranges.
   */
  private void gatherCodes(long[] codes, int nullCount, int start, int count) {
    int[] rows = layout.rows();
    long[] gathered = blockCodes;
    for (int i = 0; i < count; i++) {
      gathered[i] = codes[rows[start + i]];
    }
    int leadingCount = 0;
    while (leadingCount < nullCount && nullRows[leadingCount] == leadingCount) {
      leadingCount++;
    }
    Arrays.fill(gathered, 0, leadingCount, leadingCount < count ? gathered[leadingCount] : 0);
    for (int i = leadingCount; i < nullCount; i++) {
      gathered[nullRows[i]] = gathered[nullRows[i] - 1];
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = leadingCount; i < count; i++) {
      minimum = Math.min(minimum, gathered[i]);
      maximum = Math.max(maximum, gathered[i]);
    }
    blockMinimum = minimum;
    blockMaximum = maximum;
  }

  private void writeValues(
      FlatVector vector, ColumnFormat format, Role role, int start, int count) {
    switch (format) {
      case LONG, DOUBLE, DICTIONARY, DIGITS -> {
        if (role == Role.ROW_ID) {
          codec.writeRowIds(blockCodes, count, isIndexed, output);
        } else {
          codec.write(blockCodes, count, output);
        }
      }
      case TEXT, BINARY -> writeText((BytesVector) vector, start, count);
      case NUMERIC -> writeNumerics((NumericVector) vector, start, count);
      case UUID -> {
        codec.write(blockCodes, count, output);
        for (int i = 0; i < count; i++) {
          blockCodes[i] =
              vector.getValue(layout.rows()[start + i]) instanceof UUID uuid
                  ? uuid.getLeastSignificantBits()
                  : 0;
        }
        codec.write(blockCodes, count, output);
      }
      case BOXED -> {
        for (int i = 0; i < count; i++) {
          BoxedValueCodec.write(vector.getValue(layout.rows()[start + i]), output);
        }
      }
    }
  }

  private void writeText(BytesVector text, int start, int count) {
    int[] rows = layout.rows();
    for (int i = 0; i < count; i++) {
      blockCodes[i] = getLength(text, rows[start + i]);
    }
    codec.write(blockCodes, count, output);
    for (int i = 0; i < count; i++) {
      output.writeBytes(text.getBytes(), text.getOffsets()[rows[start + i]], (int) blockCodes[i]);
    }
  }

  private void writeNumerics(NumericVector numerics, int start, int count) {
    int[] rows = layout.rows();
    codec.write(blockCodes, count, output);
    for (int i = 0; i < count; i++) {
      blockCodes[i] = numerics.isNull(rows[start + i]) ? 0 : numerics.getScales()[rows[start + i]];
    }
    codec.write(blockCodes, count, output);
    for (int i = 0; i < count; i++) {
      if (blockCodes[i] == NumericVector.WIDE) {
        BoxedValueCodec.write(numerics.getDecimal(rows[start + i]), output);
      }
    }
  }

  private Chunk writeChunk(byte[] bytes) {
    int offset = output.getSize();
    output.writeBytes(bytes, 0, bytes.length);
    return Chunk.finish(output, offset);
  }
}
