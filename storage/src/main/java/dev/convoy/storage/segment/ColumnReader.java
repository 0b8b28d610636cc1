package dev.convoy.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.Vector;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/** Decodes one column, segment after segment, into vectors that it reuses. Not thread-safe. */
public final class ColumnReader {
  private static final byte[] NO_BYTES = new byte[0];
  // Reading one packed row costs about as much as unpacking this many in sequence.
  private static final int RANDOM_READ_COST = 6;

  private static final int BOXED_BYTES_PER_STORED_BYTE = 10;

  private final SqlType type;
  private final int storedOrdinal;
  // The value of every row of a segment from which the column is absent.
  private final @Nullable Object initialValue;
  private final LongBlockCodec codec = new LongBlockCodec();
  private final LongVector blockCodes;
  private final LongVector selectedCodes;
  private final FlatVector values;
  private final FlatVector blockValues;
  private int[] dictionaryIndexes = new int[0];
  private boolean[] nullScratch = new boolean[0];
  private byte[] directory = NO_BYTES;
  private byte[] chunk = NO_BYTES;

  private @Nullable Segment segment;
  private @Nullable ColumnHeader header;
  private ColumnFormat format = ColumnFormat.LONG;
  private boolean isAbsent;
  private boolean isDirectoryLoaded;
  private int loadedBlock;
  private int decodedBlock;
  private int decodedValuesBlock;
  // Not null if all selected rows of the segment are among these, which have a copy of the column.
  private @Nullable InversionReader inversions;
  private @Nullable TextVector dictionary;
  private @Nullable DigitPattern pattern;

  /** Creates a reader of a column that every segment has. */
  public ColumnReader(SqlType type, int storedOrdinal) {
    this(type, storedOrdinal, null);
  }

  private ColumnReader(SqlType type, int storedOrdinal, @Nullable Object initialValue) {
    this.initialValue = initialValue;
    this.type = type;
    this.storedOrdinal = storedOrdinal;
    SqlType codeType = type.getPhysicalType() == PhysicalType.LONG ? type : SqlType.BIGINT;
    blockCodes = new LongVector(codeType);
    selectedCodes = new LongVector(codeType);
    values = FlatVector.create(type);
    blockValues = FlatVector.create(type);
  }

  public static ColumnReader create(TableDescriptor table, int storedOrdinal) {
    return new ColumnReader(
        table.getStoredType(storedOrdinal),
        storedOrdinal,
        table.history() == null ? null : table.history().getInitialValue(storedOrdinal));
  }

  public void open(Segment newSegment) {
    segment = newSegment;
    header = newSegment.getColumn(storedOrdinal);
    isAbsent = storedOrdinal >= newSegment.getColumnCount();
    format = isAbsent && values instanceof LongVector ? ColumnFormat.LONG : header.format();
    isDirectoryLoaded = false;
    loadedBlock = -1;
    decodedBlock = -1;
    decodedValuesBlock = -1;
    inversions = null;
    dictionary = null;
    pattern = null;
  }

  public boolean isOpenOn(Segment other) {
    return segment == other;
  }

  /** Declares that all selections of the open segment are among the rows of {@code listed}. */
  public void restrictTo(InversionReader listed) {
    inversions =
        format == ColumnFormat.LONG && listed.tryReadCopy(storedOrdinal, blockCodes)
            ? listed
            : null;
  }

  /** Reads {@code selection} from each of {@code readers}. */
  public static Batch readBatch(ColumnReader[] readers, RowSelection selection) {
    Vector[] vectors = new Vector[readers.length];
    for (int i = 0; i < vectors.length; i++) {
      vectors[i] = readers[i].read(selection);
    }
    return new Batch(selection.getRowCount(), vectors);
  }

  public int getStoredOrdinal() {
    return storedOrdinal;
  }

  public SqlType getType() {
    return type;
  }

  public SqlType getCodeType() {
    return blockCodes.getType();
  }

  /** See {@link ColumnFormat#storesCodes}. */
  public boolean storesCodes() {
    return format.storesCodes();
  }

  /** Returns about the mean size of a value of the open segment in a flat vector. */
  public long estimateValueBytes() {
    if (isAbsent) {
      return BoxedValues.estimateFlatBytes(initialValue);
    }
    if (format == ColumnFormat.DICTIONARY) {
      return Long.BYTES + getHeader().symbols().length() / Math.max(1, getHeader().maximum() + 1);
    }
    long storedBytes =
        format.hasCodes() ? 0 : getHeader().getExtent().length() / getSegment().getRowCount();
    return Long.BYTES
        + storedBytes * (type.kind() == TypeKind.ARRAY ? BOXED_BYTES_PER_STORED_BYTE : 1);
  }

  public ColumnHeader getHeader() {
    return requireNonNull(header);
  }

  private Segment getSegment() {
    return requireNonNull(segment);
  }

  /** Returns the smallest code of a block. It is above the maximum if every row is NULL. */
  public long getMinimum(int block) {
    return (long) PackedLongs.LONGS.get(getDirectory(), block * ColumnHeader.DIRECTORY_ENTRY_BYTES);
  }

  public long getMaximum(int block) {
    return (long)
        PackedLongs.LONGS.get(getDirectory(), block * ColumnHeader.DIRECTORY_ENTRY_BYTES + 8);
  }

  public int getNullCount(int block) {
    return getDirectoryInt(block, 24);
  }

  /**
   * Writes the ascending NULL rows of a block that also has other rows to {@code rows}, and returns
   * their count.
   */
  public int readNullRows(int block, int[] rows) {
    var _ = loadBlock(block);
    NullRows.readIndexes(chunk, getNullCount(block), getSegment().getBlockRowCount(block), rows);
    return getNullCount(block);
  }

  private int getDirectoryInt(int block, int offset) {
    return (int)
        PackedLongs.INTS.get(getDirectory(), block * ColumnHeader.DIRECTORY_ENTRY_BYTES + offset);
  }

  private byte[] getDirectory() {
    if (!isDirectoryLoaded) {
      Chunk location = getHeader().directory();
      directory =
          isAbsent
              ? createAbsentDirectory()
              : getSegment().readChunk(location.offset(), location.length(), directory);
      isDirectoryLoaded = true;
    }
    return directory;
  }

  private byte[] createAbsentDirectory() {
    boolean hasCode = initialValue != null && format == ColumnFormat.LONG;
    long code =
        initialValue != null && hasCode ? LongVector.toLong(type, initialValue) : Long.MAX_VALUE;
    ByteWriter entries = new ByteWriter();
    for (int block = 0; block < getSegment().getBlockCount(); block++) {
      ColumnHeader.writeDirectoryEntry(
          code,
          hasCode ? code : Long.MIN_VALUE,
          Chunk.NONE,
          initialValue == null ? getSegment().getBlockRowCount(block) : 0,
          entries);
    }
    return entries.toByteArray();
  }

  /** Returns the entries of a DICTIONARY column, followed by NULL if the column has one. */
  public TextVector getDictionary() {
    if (dictionary == null) {
      ByteReader input = new ByteReader(getSegment().readChunk(getHeader().symbols()));
      TextVector entries = new TextVector(type);
      for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
        int length = input.readVarInt();
        entries.appendBytes(input.getBuffer(), input.skip(length), length);
      }
      if (getHeader().hasNulls()) {
        entries.appendNull();
      }
      dictionary = entries;
    }
    return dictionary;
  }

  /** Returns the pattern of a DIGITS column. */
  public DigitPattern getPattern() {
    if (pattern == null) {
      pattern = DigitPattern.read(new ByteReader(getSegment().readChunk(getHeader().symbols())));
    }
    return pattern;
  }

  /** Returns the values of {@code selection}, valid until the next read. */
  public Vector read(RowSelection selection) {
    if (isAbsent) {
      return ConstantVector.of(type, initialValue, selection.getRowCount());
    }
    if (!format.hasCodes()) {
      return readUncoded(selection);
    }
    if (!isConstant(selection)) {
      return convertCodes(readCodes(selection));
    }
    selectedCodes.reset(1);
    selectedCodes.getValues()[0] = getMinimum(selection.getBlock(0));
    FlatVector singleRow = FlatVector.create(type);
    singleRow.appendRow(convertCodes(selectedCodes), 0);
    return new ConstantVector(singleRow, selection.getRowCount());
  }

  private boolean isConstant(RowSelection selection) {
    long code = getMinimum(selection.getBlock(0));
    for (int piece = 0; piece < selection.getPieceCount(); piece++) {
      int block = selection.getBlock(piece);
      if (getMinimum(block) != code || getMaximum(block) != code || getNullCount(block) > 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the codes of {@code selection}, valid until the next read. The format must store codes.
   */
  public LongVector readCodes(RowSelection selection) {
    if (isAbsent) {
      return (LongVector) read(selection).flatten();
    }
    if (inversions != null) {
      inversions.selectCopiedCodes(blockCodes, selection, selectedCodes);
      getHeader().decodeNulls(selectedCodes);
      return selectedCodes;
    }
    if (selection.isDense()) {
      int block = selection.getBlock(0);
      if (decodedBlock != block) {
        decodeCodes(block, loadBlock(block));
      }
      return selection.removeGaps(blockCodes, selectedCodes);
    }
    selectedCodes.clear();
    for (int piece = 0; piece < selection.getPieceCount(); piece++) {
      int start = selection.getPieceStart(piece);
      appendCodes(
          selection.getBlock(piece),
          selection.getRows(),
          start,
          selection.getPieceStart(piece + 1) - start);
    }
    return selectedCodes;
  }

  /**
   * If {@code selection} is a whole block that stores runs, keeps the runs that {@code selectCodes}
   * selects, and returns true.
   *
   * @param selectCodes writes the ascending indexes of the matching codes, and returns their count
   */
  public boolean tryFilterRuns(
      RowSelection selection, ToIntBiFunction<LongVector, int[]> selectCodes, int[] scratch) {
    long[] runLengths =
        isStoredBlockWithoutNulls(selection)
            ? codec.tryReadRuns(loadBlock(selection.getBlock(0)), selectedCodes)
            : null;
    if (runLengths == null) {
      return false;
    }
    int count = selectCodes.applyAsInt(selectedCodes, scratch);
    if (count < selectedCodes.getRowCount()) {
      selection.retainRuns(runLengths, scratch, count);
    }
    return true;
  }

  /**
   * If {@code selection} is a whole block of narrow codes without NULLs, keeps the rows with {@code
   * code}, and returns true.
   */
  public boolean tryFilterEqual(RowSelection selection, long code, int[] scratch) {
    int count =
        isStoredBlockWithoutNulls(selection)
            ? LongBlockCodec.trySelectEqual(
                loadBlock(selection.getBlock(0)), selection.getRowCount(), code, scratch)
            : -1;
    if (count >= 0) {
      selection.retainRows(scratch, count);
    }
    return count >= 0;
  }

  private boolean isStoredBlockWithoutNulls(RowSelection selection) {
    return !isAbsent && selection.isWholeBlock() && getNullCount(selection.getBlock(0)) == 0;
  }

  private void appendCodes(int block, int[] rows, int start, int count) {
    if (decodedBlock == block) {
      selectedCodes.appendSelected(blockCodes, rows, start, count);
      return;
    }
    ByteReader input = loadBlock(block);
    if (count * RANDOM_READ_COST < getSegment().getBlockRowCount(block)
        && LongBlockCodec.canReadSelected(input, count)) {
      selectedCodes.extend(count);
      codec.readSelected(
          input,
          getSegment().getBlockRowCount(block),
          rows,
          start,
          count,
          selectedCodes.getValues());
      if (getNullCount(block) > 0) {
        nullScratch = nullScratch.length == 0 ? new boolean[Batch.MAX_ROW_COUNT] : nullScratch;
        NullRows.readSelected(
            chunk,
            getNullCount(block),
            getSegment().getBlockRowCount(block),
            rows,
            start,
            count,
            selectedCodes.getWritableNulls(),
            nullScratch);
      }
      return;
    }
    decodeCodes(block, input);
    selectedCodes.appendSelected(blockCodes, rows, start, count);
  }

  /** Copies a block to {@code chunk}, and returns a reader after its NULL rows. */
  private ByteReader loadBlock(int block) {
    int length = getDirectoryInt(block, 20);
    if (loadedBlock != block) {
      chunk = getSegment().readChunk(getDirectoryInt(block, 16), length, chunk);
      loadedBlock = block;
    }
    int nullBytes =
        NullRows.getByteCount(getNullCount(block), getSegment().getBlockRowCount(block));
    return new ByteReader(chunk, nullBytes, length - nullBytes);
  }

  private void decodeCodes(int block, ByteReader input) {
    resetToBlock(blockCodes, block);
    codec.read(input, blockCodes.getValues(), blockCodes.getRowCount());
    decodedBlock = block;
  }

  /** Gives {@code vector} the row count and the NULLs of the loaded block. */
  private void resetToBlock(FlatVector vector, int block) {
    int rowCount = getSegment().getBlockRowCount(block);
    vector.reset(rowCount);
    if (getNullCount(block) > 0) {
      NullRows.read(chunk, getNullCount(block), rowCount, vector.getWritableNulls());
    }
  }

  /** Returns the values of {@code codes} of the open segment, valid until the next read. */
  public Vector convertCodes(LongVector codes) {
    if (format == ColumnFormat.LONG) {
      return codes;
    }
    if (format == ColumnFormat.DICTIONARY) {
      return createDictionaryVector(codes);
    }
    int rowCount = codes.getRowCount();
    values.reset(rowCount);
    boolean[] nulls = codes.getNulls();
    if (nulls != null) {
      System.arraycopy(nulls, 0, values.getWritableNulls(), 0, rowCount);
    }
    if (values instanceof DoubleVector doubles) {
      for (int row = 0; row < rowCount; row++) {
        doubles.getValues()[row] = Double.longBitsToDouble(codes.getValues()[row]);
      }
    } else {
      getPattern().formatRows(codes.getValues(), (TextVector) values);
    }
    return values;
  }

  private DictionaryVector createDictionaryVector(LongVector codes) {
    int rowCount = codes.getRowCount();
    if (dictionaryIndexes.length < rowCount) {
      dictionaryIndexes = new int[codes.getValues().length];
    }
    int[] indexes = dictionaryIndexes;
    long[] source = codes.getValues();
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = (int) source[row];
    }
    boolean[] nulls = codes.getNulls();
    if (nulls != null) {
      int nullIndex = getDictionary().getRowCount() - 1;
      for (int row = 0; row < rowCount; row++) {
        indexes[row] = nulls[row] ? nullIndex : indexes[row];
      }
    }
    return new DictionaryVector(getDictionary(), indexes, rowCount);
  }

  private FlatVector readUncoded(RowSelection selection) {
    if (selection.isDense()) {
      return selection.removeGaps(decodeValues(selection.getBlock(0)), values);
    }
    values.clear();
    for (int piece = 0; piece < selection.getPieceCount(); piece++) {
      int start = selection.getPieceStart(piece);
      int count = selection.getPieceStart(piece + 1) - start;
      int block = selection.getBlock(piece);
      int blockRowCount = getSegment().getBlockRowCount(block);
      boolean readsSingleRows =
          getNullCount(block) == 0
              && count * RANDOM_READ_COST < blockRowCount
              && decodedValuesBlock != block;
      if (readsSingleRows && values instanceof BytesVector text) {
        blockCodes.reset(blockRowCount);
        decodedBlock = -1;
        UncodedBlocks.appendTexts(
            codec, loadBlock(block), blockCodes, selection.getRows(), start, count, text);
      } else if (readsSingleRows && format == ColumnFormat.UUID) {
        UncodedBlocks.appendUuids(
            codec, loadBlock(block), blockRowCount, selection.getRows(), start, count, values);
      } else {
        values.appendSelected(decodeValues(block), selection.getRows(), start, count);
      }
    }
    return values;
  }

  private FlatVector decodeValues(int block) {
    if (decodedValuesBlock == block) {
      return blockValues;
    }
    ByteReader input = loadBlock(block);
    resetToBlock(blockValues, block);
    int rowCount = blockValues.getRowCount();
    // The codes serve as scratch space.
    blockCodes.reset(rowCount);
    decodedBlock = -1;
    UncodedBlocks.decodeBlock(format, codec, input, blockValues, blockCodes.getValues());
    decodedValuesBlock = block;
    return blockValues;
  }
}
