package dev.convoy.storage.segment;

import dev.convoy.types.vector.TextVector;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Codes for text columns. */
public final class TextCodes {
  // With its NULL entry, a dictionary fits one batch.
  private static final int MAX_DICTIONARY_SIZE = 2047;
  private static final int MIN_ROWS_PER_ENTRY = 4;

  private TextCodes() {}

  /** Returns the first 8 bytes of a row as a long. A smaller string never has a larger code. */
  public static long getPrefixCode(TextVector text, int row) {
    int start = text.getOffsets()[row];
    int end = text.getOffsets()[row + 1];
    long code = 0;
    for (int position = start; position < start + Long.BYTES; position++) {
      code = (code << 8) | (position < end ? text.getBytes()[position] & 0xFF : 0);
    }
    return code ^ Long.MIN_VALUE;
  }

  /**
   * Returns the sorted distinct values of {@code text} and writes each row's index to {@code
   * codes}, or returns null if there are too many.
   */
  static @Nullable TextVector buildDictionary(TextVector text, long[] hashes, long[] codes) {
    int rowCount = text.getRowCount();
    int maxSize = Math.min(MAX_DICTIONARY_SIZE, rowCount / MIN_ROWS_PER_ENTRY);
    int[] slots = new int[4 * (MAX_DICTIONARY_SIZE + 1)];
    int[] entryRows = new int[maxSize];
    int size = 0;
    for (int row = 0; row < rowCount; row++) {
      if (text.isNull(row)) {
        continue;
      }
      int slot = (int) hashes[row] & (slots.length - 1);
      while (slots[slot] != 0 && !areRowsEqual(text, row, entryRows[slots[slot] - 1])) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        if (size == maxSize) {
          return null;
        }
        entryRows[size++] = row;
        slots[slot] = size;
      }
      codes[row] = slots[slot] - 1L;
    }
    return sortDictionary(text, Arrays.copyOf(entryRows, size), codes);
  }

  private static boolean areRowsEqual(TextVector text, int row, int otherRow) {
    int[] offsets = text.getOffsets();
    return Arrays.equals(
        text.getBytes(),
        offsets[row],
        offsets[row + 1],
        text.getBytes(),
        offsets[otherRow],
        offsets[otherRow + 1]);
  }

  private static TextVector sortDictionary(TextVector text, int[] entryRows, long[] codes) {
    TextVector dictionary = new TextVector(text.getType());
    int[] ranks = new int[entryRows.length + 1];
    IntStream.range(0, entryRows.length)
        .boxed()
        .sorted((left, right) -> text.compareRows(entryRows[left], text, entryRows[right]))
        .forEachOrdered(
            entry -> {
              ranks[entry] = dictionary.getRowCount();
              dictionary.appendRow(text, entryRows[entry]);
            });
    for (int row = 0; row < text.getRowCount(); row++) {
      codes[row] = ranks[(int) codes[row]];
    }
    return dictionary;
  }
}
