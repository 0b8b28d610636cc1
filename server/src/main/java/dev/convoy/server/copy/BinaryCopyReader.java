package dev.convoy.server.copy;

import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.BinaryFormat;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.format.ValueParser;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the input of COPY FROM in the binary format. */
final class BinaryCopyReader {
  private static final int CRITICAL_FLAGS = 0xFFFF_0000;
  private static final int BUFFER_BYTES = 64 << 10;

  private final BoundStatement.CopyFrom copy;
  private final DataInputStream input;
  private final TaskContext task;
  private final CopyMemory memory;
  private final RowAssembler rows;
  private final ValueParser[] parsers;
  private final ByteWriter fieldBytes = new ByteWriter();
  private long rowCount;

  BinaryCopyReader(
      BoundStatement.CopyFrom copy,
      ObjectNames objectNames,
      EvaluationContext context,
      InputStream source,
      TaskContext task,
      CopyMemory memory) {
    this.task = task;
    this.memory = memory;
    this.copy = copy;
    InputStream blockSource =
        new FilterInputStream(source) {
          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            task.releasePermit();
            // Clients may send one message per row.
            int byteCount = source.readNBytes(target, offset, length);
            task.acquirePermit();
            return byteCount == 0 ? -1 : byteCount;
          }
        };
    input = new DataInputStream(new BufferedInputStream(blockSource, BUFFER_BYTES));
    rows = new RowAssembler(copy, context);
    parsers =
        copy.ordinals().stream()
            .map(copy.table().getColumnTypes()::get)
            .map(type -> memory.addBudget(type, BinaryFormat.createParser(type, objectNames)))
            .toArray(ValueParser[]::new);
  }

  /** Lends batches of the table's columns to {@code sink}, and returns the row count. */
  long readRows(Consumer<Batch> sink) throws IOException {
    memory.reserveInput(Chunk.INITIAL_CAPACITY);
    try {
      readHeader();
      for (boolean hasMoreRows = true; hasMoreRows; ) {
        hasMoreRows = readBatch(sink);
      }
      if (input.read() >= 0) {
        throw createFormatError("received copy data after EOF marker");
      }
      return rowCount;
    } catch (EOFException _) {
      throw createFormatError("unexpected EOF in COPY data");
    } finally {
      task.releasePermit();
    }
  }

  private void readHeader() throws IOException {
    if (!Arrays.equals(
        input.readNBytes(BinaryCopyFormatter.SIGNATURE.length), BinaryCopyFormatter.SIGNATURE)) {
      throw createFormatError("COPY file signature not recognized");
    }
    if ((input.readInt() & CRITICAL_FLAGS) != 0) {
      throw createFormatError("unrecognized critical flags in COPY file header");
    }
    input.skipNBytes(Integer.toUnsignedLong(input.readInt()));
  }

  /** Returns false at the end of the rows. */
  private boolean readBatch(Consumer<Batch> sink) throws IOException {
    rows.clearFields();
    int batchRowCount = 0;
    long byteCount = 0;
    boolean isFull = false;
    while (!isFull && startRow()) {
      byteCount += readFields();
      rowCount++;
      isFull = ++batchRowCount == Batch.MAX_ROW_COUNT || byteCount >= Chunk.INITIAL_CAPACITY;
    }
    if (batchRowCount > 0) {
      Batch batch = rows.createBatch(batchRowCount);
      task.runWithoutPermit(() -> sink.accept(batch));
    }
    return isFull;
  }

  /** Reads the field count. Returns false at the trailer, which is optional. */
  private boolean startRow() throws IOException {
    int highByte = input.read();
    int fieldCount =
        highByte < 0
            ? BinaryCopyFormatter.TRAILER
            : (short) (highByte << 8 | input.readUnsignedByte());
    if (fieldCount != BinaryCopyFormatter.TRAILER && fieldCount != parsers.length) {
      throw createFormatError("row field count is " + fieldCount + ", expected " + parsers.length);
    }
    return fieldCount != BinaryCopyFormatter.TRAILER;
  }

  /** Returns the size of the row's values. */
  private int readFields() throws IOException {
    fieldBytes.clear();
    for (int field = 0; field < parsers.length; field++) {
      int length = input.readInt();
      if (length == Tuples.NULL_LENGTH) {
        rows.getFieldVectors()[field].appendNull();
      } else if (length < 0) {
        throw createFormatError("invalid field size " + length);
      } else if (length > memory.getMaxInputRowBytes() - fieldBytes.getSize()) {
        throw createError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            null,
            "the row exceeds " + memory.getMaxInputRowBytes() + " bytes");
      } else {
        readValue(field, length);
      }
    }
    return fieldBytes.getSize();
  }

  private void readValue(int field, int length) throws IOException {
    memory.reserveInput(fieldBytes.getSize() + length);
    int offset = fieldBytes.extend(length);
    input.readFully(fieldBytes.getBuffer(), offset, length);
    try {
      parsers[field].parseValue(
          fieldBytes.getBuffer(), offset, length, rows.getFieldVectors()[field]);
    } catch (SqlException failure) {
      throw createError(
          failure.getState(),
          "column " + copy.table().columns().get(copy.ordinals().get(field)).name(),
          failure.getMessage());
    }
  }

  private SqlException createFormatError(String message) {
    return createError(SqlState.BAD_COPY_FILE_FORMAT, null, message);
  }

  private SqlException createError(SqlState state, @Nullable String field, String message) {
    return new CopyException(state, 1, field, message)
        .toSqlException(copy.table().name(), rowCount);
  }
}
