package dev.convoy.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlState;
import java.util.Arrays;

/** Splits the rows of a chunk into fields. Quotes and escapes are removed in place. */
final class RowTokenizer {
  private static final int MAX_FIELD_COUNT = 4096;
  private static final String DATA_AFTER_MARKER = "data follows the end-of-copy marker \\.";
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private final CopyOptions options;
  private final byte[] nullBytes;
  private final ByteSearch specials;
  private final ByteSearch quotedSpecials;
  private final int[] starts = new int[MAX_FIELD_COUNT];
  private final int[] ends = new int[MAX_FIELD_COUNT];
  private final boolean[] nulls = new boolean[MAX_FIELD_COUNT];
  private final boolean[] quoted = new boolean[MAX_FIELD_COUNT];
  private byte[] bytes = new byte[0];
  private int position;
  private int limit;
  private int fieldCount;
  private int lineCount;
  private int rowLine;

  RowTokenizer(CopyOptions options) {
    this.options = options;
    nullBytes = options.nullText().getBytes(UTF_8);
    specials =
        new ByteSearch(options.delimiter(), '\n', '\r', options.isCsv() ? options.quote() : '\\');
    quotedSpecials = new ByteSearch(options.quote(), options.escape(), '\n', '\n');
  }

  void reset(Chunk chunk) {
    bytes = chunk.bytes;
    position = chunk.start;
    limit = chunk.end;
    lineCount = 0;
    if (!options.encoding().equals(UTF_8)) {
      convertToUtf8();
    }
    if (!options.isCsv()) {
      removeEndMarker();
    }
  }

  /** As in PostgreSQL, the conversion comes first, so an escape denotes a byte of UTF-8. */
  private void convertToUtf8() {
    String text = new String(bytes, position, limit - position, options.encoding());
    int undefinedIndex = text.indexOf(REPLACEMENT_CHARACTER);
    if (undefinedIndex >= 0) {
      // The supported encodings have one byte for each character.
      throw new CopyException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          (int) text.substring(0, undefinedIndex + 1).lines().count(),
          null,
          "the byte 0x%02x is no character of the encoding %s"
              .formatted(bytes[position + undefinedIndex], options.encoding()));
    }
    byte[] converted = text.getBytes(UTF_8);
    // ByteSearch reads past the end.
    bytes = Arrays.copyOf(converted, converted.length + Long.BYTES);
    position = 0;
    limit = converted.length;
  }

  /** In the text format, the end-of-copy marker may directly follow the last value. */
  private void removeEndMarker() {
    int last = limit - 1;
    while (last > position && isLineBreak(bytes[last])) {
      last--;
    }
    if (last > position && bytes[last] == '.' && ChunkReader.isEscaped(bytes, last)) {
      limit = last - 1;
    }
  }

  /** Advances to the next row, or returns false at the end of the chunk. */
  boolean readRow() {
    rowLine = lineCount + 1;
    if (position >= limit || isAtEndMarker()) {
      return false;
    }
    fieldCount = 0;
    do {
      readField();
    } while (position++ < limit && bytes[position - 1] == options.delimiter());
    if (position < limit && bytes[position - 1] == '\r' && bytes[position] == '\n') {
      position++;
    }
    lineCount++;
    return true;
  }

  int getPosition() {
    return position;
  }

  /** Skips {@code rowCount} rows of one line each, which end at {@code endPosition}. */
  void skipRows(int rowCount, int endPosition) {
    position = endPosition;
    lineCount += rowCount;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getFieldCount() {
    return fieldCount;
  }

  int getStart(int field) {
    return starts[field];
  }

  int getLength(int field) {
    return ends[field] - starts[field];
  }

  /** Returns whether the field is the NULL text as it was written, without quotes. */
  boolean isNull(int field) {
    return nulls[field];
  }

  boolean isQuotedNullText(int field) {
    return quoted[field] && isNullText(starts[field], ends[field]);
  }

  boolean isBlankLine() {
    return fieldCount == 1 && getLength(0) == 0 && !quoted[0];
  }

  String getText(int field) {
    return new String(bytes, starts[field], getLength(field), UTF_8);
  }

  /** Returns the line of the chunk on which the row starts. */
  int getRowLine() {
    return rowLine;
  }

  int getLineCount() {
    return lineCount;
  }

  private boolean isAtEndMarker() {
    int end = position + 2;
    if (bytes[position] != '\\'
        || end > limit
        || bytes[position + 1] != '.'
        || (end < limit ? !isLineBreak(bytes[end]) : options.isCsv())) {
      return false;
    }
    while (end < limit && isLineBreak(bytes[end])) {
      end++;
    }
    if (end < limit) {
      throw createFormatError(DATA_AFTER_MARKER);
    }
    return true;
  }

  private static boolean isLineBreak(byte value) {
    return value == '\n' || value == '\r';
  }

  /** Reads up to the delimiter or the line break that ends the field. */
  private void readField() {
    if (fieldCount == MAX_FIELD_COUNT) {
      throw createFormatError("row has more than " + MAX_FIELD_COUNT + " fields");
    }
    int start = position;
    position = specials.findNext(bytes, start, limit);
    int end = position;
    boolean isPlain = isAtFieldEnd();
    boolean isNull;
    if (isPlain) {
      isNull = isNullText(start, end);
    } else if (options.isCsv()) {
      isNull = false;
      end = removeQuotes();
    } else {
      isNull = isEscapedNullText(start);
      end = removeEscapes();
    }
    starts[fieldCount] = start;
    ends[fieldCount] = end;
    nulls[fieldCount] = isNull;
    quoted[fieldCount++] = !isPlain;
  }

  private boolean isAtFieldEnd() {
    return isFieldEnd(position);
  }

  private boolean isFieldEnd(int index) {
    return index == limit || bytes[index] == options.delimiter() || isLineBreak(bytes[index]);
  }

  boolean isNullText(int start, int end) {
    return end - start == nullBytes.length
        && Arrays.equals(bytes, start, end, nullBytes, 0, nullBytes.length);
  }

  private boolean isEscapedNullText(int start) {
    int end = start + nullBytes.length;
    return end <= limit && isNullText(start, end) && isFieldEnd(end);
  }

  /**
   * Moves the bytes before the next match of {@code search} to {@code target}, and returns their
   * end.
   */
  private int moveRun(ByteSearch search, int target) {
    int length = search.findNext(bytes, position, limit) - position;
    System.arraycopy(bytes, position, bytes, target, length);
    position += length;
    return target + length;
  }

  private int removeQuotes() {
    int end = position;
    while (!isAtFieldEnd()) {
      position++;
      while (true) {
        end = moveRun(quotedSpecials, end);
        if (position == limit) {
          throw createFormatError("unterminated CSV quoted field");
        }
        byte value = bytes[position++];
        if (value == options.escape()
            && position < limit
            && (bytes[position] == options.quote() || bytes[position] == value)) {
          value = bytes[position++];
        } else if (value == options.quote()) {
          break;
        } else if (value == '\n') {
          lineCount++;
        }
        bytes[end++] = value;
      }
      end = moveRun(specials, end);
    }
    return end;
  }

  private int removeEscapes() {
    int end = position;
    while (!isAtFieldEnd()) {
      if (++position == limit) {
        throw createFormatError("the data ends with a backslash");
      }
      byte value = readEscape();
      bytes[end] = value;
      end = moveRun(specials, end + 1);
    }
    return end;
  }

  private byte readEscape() {
    if (Character.digit(bytes[position], 8) >= 0) {
      return readNumber(8, 3);
    }
    byte value = bytes[position++];
    return switch (value) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0B;
      case '.' -> throw createFormatError(DATA_AFTER_MARKER);
      case 'x' ->
          position < limit && Character.digit(bytes[position], 16) >= 0 ? readNumber(16, 2) : value;
      default -> value;
    };
  }

  private byte readNumber(int radix, int maxDigitCount) {
    int value = 0;
    int end = Math.min(limit, position + maxDigitCount);
    while (position < end && Character.digit(bytes[position], radix) >= 0) {
      value = value * radix + Character.digit(bytes[position++], radix);
    }
    return (byte) value;
  }

  private CopyException createFormatError(String message) {
    return new CopyException(SqlState.BAD_COPY_FILE_FORMAT, rowLine, null, message);
  }
}
