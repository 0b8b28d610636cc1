package dev.convoy.server.copy;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Cuts an input stream at row boundaries. */
final class ChunkReader {

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final InputStream input;
  private final CopyOptions options;
  private final CopyMemory memory;
  private final ByteSearch quotes;
  private byte[] remainder = new byte[0];
  private boolean isFirst = true;
  private boolean isAtEnd;

  ChunkReader(InputStream input, CopyOptions options, CopyMemory memory) {
    this.memory = memory;
    this.input = input;
    this.options = options;
    quotes = new ByteSearch(options.quote(), options.quote(), options.escape(), options.escape());
  }

  boolean isAtEnd() {
    return isAtEnd;
  }

  /** Fills {@code chunk}, or returns false at the end of the input. */
  boolean readChunk(Chunk chunk) throws IOException {
    if (isAtEnd) {
      return false;
    }
    memory.reserveInput(chunk.getCapacity());
    int size = remainder.length;
    chunk.ensureCapacity(size + Chunk.INITIAL_CAPACITY / 2);
    System.arraycopy(remainder, 0, chunk.bytes, 0, size);
    while (true) {
      size += input.readNBytes(chunk.bytes, size, chunk.getCapacity() - size);
      isAtEnd = size < chunk.getCapacity();
      chunk.end = isAtEnd ? size : findLastRowEnd(chunk.bytes, size);
      if (isAtEnd || chunk.end > 0) {
        break;
      }
      growChunk(chunk);
    }
    remainder = Arrays.copyOfRange(chunk.bytes, chunk.end, size);
    chunk.isFirst = isFirst;
    chunk.start = isFirst ? skipByteOrderMark(chunk) : 0;
    isFirst = false;
    return chunk.start < chunk.end;
  }

  /** Grows a large chunk in small steps, so that it holds little more than one row. */
  private void growChunk(Chunk chunk) {
    int size = chunk.getCapacity();
    String hint = options.isCsv() ? "; check for an unterminated quote" : "";
    if (size >= memory.getMaxInputRowBytes()) {
      throw new CopyException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          1,
          null,
          "row is longer than " + memory.getMaxInputRowBytes() + " bytes" + hint);
    }
    int capacity =
        Math.min(memory.getMaxInputRowBytes(), size + (chunk.isLarge() ? size / 4 : size));
    try {
      memory.reserveInput(capacity);
    } catch (SqlException failure) {
      throw new CopyException(
          failure.getState(),
          1,
          null,
          failure.getMessage() + ", for a row of over " + size + " bytes" + hint);
    }
    chunk.ensureCapacity(capacity);
  }

  private static int skipByteOrderMark(Chunk chunk) {
    byte[] bytes = chunk.bytes;
    if (chunk.end >= 2
        && ((bytes[0] == -1 && bytes[1] == -2) || (bytes[0] == -2 && bytes[1] == -1))) {
      throw new CopyException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          1,
          null,
          "the input is UTF-16; convert it to UTF-8");
    }
    return startsWithByteOrderMark(bytes, chunk.end) ? BYTE_ORDER_MARK.length : 0;
  }

  static boolean startsWithByteOrderMark(byte[] bytes, int size) {
    int length = BYTE_ORDER_MARK.length;
    return size >= length && Arrays.equals(bytes, 0, length, BYTE_ORDER_MARK, 0, length);
  }

  /** Returns the end of the last complete row in {@code bytes[0, size)}, or 0. */
  private int findLastRowEnd(byte[] bytes, int size) {
    // The last byte is left out: a carriage return there may be the first half of a line break.
    return options.isCsv()
        ? findLastCsvRowEnd(bytes, size - 1)
        : findLastTextRowEnd(bytes, size - 1);
  }

  private static int findLastTextRowEnd(byte[] bytes, int limit) {
    int rowEnd = findLastLineEnd(bytes, 0, limit);
    while (rowEnd > 0 && isEscaped(bytes, rowEnd - 1)) {
      rowEnd = findLastLineEnd(bytes, 0, rowEnd - 1);
    }
    return rowEnd;
  }

  static boolean isEscaped(byte[] bytes, int position) {
    int first = position;
    while (first > 0 && bytes[first - 1] == '\\') {
      first--;
    }
    return (position - first) % 2 == 1;
  }

  private int findLastCsvRowEnd(byte[] bytes, int limit) {
    int rowEnd = 0;
    int unquotedStart = 0;
    boolean isQuoted = false;
    for (int position = quotes.findNext(bytes, 0, limit);
        position < limit;
        position = quotes.findNext(bytes, position + 1, limit)) {
      byte next = bytes[position + 1];
      if (isQuoted
          && bytes[position] == options.escape()
          && (next == options.quote() || next == options.escape())) {
        position++;
      } else if (bytes[position] == options.quote()) {
        if (!isQuoted) {
          rowEnd = Math.max(rowEnd, findLastLineEnd(bytes, unquotedStart, position));
        }
        isQuoted = !isQuoted;
        unquotedStart = position + 1;
      }
    }
    return isQuoted ? rowEnd : Math.max(rowEnd, findLastLineEnd(bytes, unquotedStart, limit));
  }

  private static int findLastLineEnd(byte[] bytes, int start, int end) {
    for (int position = end - 1; position >= start; position--) {
      if (bytes[position] == '\n' || (bytes[position] == '\r' && bytes[position + 1] != '\n')) {
        return position + 1;
      }
    }
    return 0;
  }
}
