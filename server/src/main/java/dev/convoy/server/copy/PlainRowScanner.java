package dev.convoy.server.copy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Finds the fields of <em>plain</em> rows: those with the expected field count and no quote or
 * escape. It locates all special bytes of a window first, so that no search has to wait for the one
 * before it.
 */
final class PlainRowScanner {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long LOW_SEVEN_BITS = 0x7F7F_7F7F_7F7F_7F7FL;
  // Moves the lowest bit of each byte into the highest byte.
  private static final long GATHER_BITS = 0x0102_0408_1020_4080L;
  // A window and its index stay in the first-level cache while its columns are parsed.
  private static final int WINDOW_BYTES = 16 << 10;

  private final int fieldCount;
  private final int delimiter;
  private final int quoteOrEscape;
  private final long[] wordMasks = new long[WINDOW_BYTES / Long.BYTES];
  private final int[] specials = new int[WINDOW_BYTES];
  private int specialCount;
  private int cursor;
  private int windowEnd;
  // For each row, the position before its first field and the end of each field.
  private final int[] boundaries;
  private int endPosition;

  PlainRowScanner(CopyOptions options, int fieldCount) {
    this.fieldCount = fieldCount;
    delimiter = options.delimiter();
    quoteOrEscape = options.isCsv() ? options.quote() : '\\';
    boundaries = new int[2 * WINDOW_BYTES + fieldCount + 1];
  }

  /** Forgets the window, because a new chunk starts. */
  void reset() {
    windowEnd = 0;
  }

  /**
   * Scans at most {@code maxRowCount} plain rows from {@code position}, the start of a row, and
   * returns their count.
   */
  int scanRows(Chunk chunk, int position, int maxRowCount) {
    while (position < windowEnd && cursor < specialCount && specials[cursor] < position) {
      cursor++;
    }
    if (position >= windowEnd || specialCount - cursor < fieldCount) {
      indexWindow(chunk.bytes, position, chunk.end);
    }
    endPosition = position;
    int rowCount = 0;
    while (rowCount < maxRowCount
        && specialCount - cursor >= fieldCount
        && scanRow(chunk.bytes, rowCount * (fieldCount + 1))) {
      rowCount++;
    }
    return rowCount;
  }

  private boolean scanRow(byte[] bytes, int offset) {
    int mismatches = 0;
    boundaries[offset] = endPosition - 1;
    for (int field = 0; field < fieldCount - 1; field++) {
      int end = specials[cursor + field];
      boundaries[offset + field + 1] = end;
      mismatches |= bytes[end] ^ delimiter;
    }
    int next = cursor + fieldCount;
    int end = specials[next - 1];
    boundaries[offset + fieldCount] = end;
    if (bytes[end] == '\r' && next < specialCount && specials[next] == end + 1) {
      end = specials[next++];
    }
    if (mismatches != 0 || bytes[end] != '\n') {
      return false;
    }
    cursor = next;
    endPosition = end + 1;
    return true;
  }

  /**
   * Indexes the whole 64-byte groups from {@code start}. The few bytes after the last are left to
   * the tokenizer.
   */
  private void indexWindow(byte[] bytes, int start, int limit) {
    int wordCount = Math.min(WINDOW_BYTES, (limit - start) & -Long.SIZE) / Long.BYTES;
    maskWords(bytes, start, wordCount, delimiter * LOW_BITS, quoteOrEscape * LOW_BITS, wordMasks);
    int count = 0;
    for (int word = 0; word < wordCount; word += Long.BYTES) {
      long bits = 0;
      for (int i = 0; i < Long.BYTES; i++) {
        bits |= wordMasks[word + i] << (i * Byte.SIZE);
      }
      for (; bits != 0; bits &= bits - 1) {
        specials[count++] = start + word * Long.BYTES + Long.numberOfTrailingZeros(bits);
      }
    }
    specialCount = count;
    cursor = 0;
    windowEnd = start + wordCount * Long.BYTES;
  }

  /** Sets one bit for each special byte of a word. The JIT vectorizes this loop. */
  private static void maskWords(
      byte[] bytes, int start, int wordCount, long delimiters, long quotes, long[] masks) {
    for (int i = 0; i < wordCount; i++) {
      long word = (long) LONGS.get(bytes, start + i * Long.BYTES);
      long ascii = word & LOW_SEVEN_BITS;
      // The sum sets the high bit of each byte that differs from the pattern.
      long ordinary =
          ((ascii ^ delimiters) + LOW_SEVEN_BITS)
              & ((ascii ^ quotes) + LOW_SEVEN_BITS)
              & ((ascii ^ ('\n' * LOW_BITS)) + LOW_SEVEN_BITS)
              & ((ascii ^ ('\r' * LOW_BITS)) + LOW_SEVEN_BITS);
      masks[i] = (((~(ordinary | word) >>> 7) & LOW_BITS) * GATHER_BITS) >>> 56;
    }
  }

  /** Returns the position after the scanned rows. */
  int getEndPosition() {
    return endPosition;
  }

  int getStart(int row, int field) {
    return boundaries[row * (fieldCount + 1) + field] + 1;
  }

  int getEnd(int row, int field) {
    return boundaries[row * (fieldCount + 1) + field + 1];
  }
}
