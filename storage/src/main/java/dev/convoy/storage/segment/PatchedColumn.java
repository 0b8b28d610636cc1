package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.LongPacking;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import java.util.Arrays;

/**
 * The values that the entries of a {@link PatchLog} give one LONG or text column. The code of a
 * text is its index in a list.
 */
public final class PatchedColumn {
  private static final byte ABSENT = 0;
  private static final byte VALUE = 1;
  private static final byte NULL = 2;
  private static final byte REMOVED_FLAG = Byte.MIN_VALUE;
  // Only the first texts are stored once.
  static final int MAX_SHARED_TEXT_COUNT = 32;
  private static final int TEXT_OVERHEAD_BYTES = 24;

  // By entry.
  private byte[] states = new byte[0];
  private long[] codes = new long[0];
  private byte[][] texts = new byte[0][];
  private int textCount;
  private long textBytes;
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;
  private boolean hasNulls;

  /** Returns a column that shares the arrays of this one, and may set later entries. */
  PatchedColumn copyForAppend(int capacity) {
    PatchedColumn copy = new PatchedColumn();
    copy.states = capacity > states.length ? Arrays.copyOf(states, capacity) : states;
    copy.codes = capacity > codes.length ? Arrays.copyOf(codes, capacity) : codes;
    copy.texts = texts;
    copy.textCount = textCount;
    copy.textBytes = textBytes;
    copy.minimum = minimum;
    copy.maximum = maximum;
    copy.hasNulls = hasNulls;
    return copy;
  }

  void setValue(int entry, FlatVector source, int row) {
    if (source.isNull(row)) {
      states[entry] = NULL;
      hasNulls = true;
    } else {
      setCode(
          entry,
          source instanceof TextVector text
              ? addText(text.getBytes(), text.getOffsets()[row], text.getOffsets()[row + 1])
              : ((LongVector) source).getValues()[row]);
    }
  }

  void copyValue(int entry, PatchedColumn source, int sourceEntry) {
    if (source.isNull(sourceEntry)) {
      states[entry] = NULL;
      hasNulls = true;
    } else if (source.textCount > 0) {
      byte[] text = source.getText((int) source.codes[sourceEntry]);
      setCode(entry, addText(text, 0, text.length));
    } else {
      setCode(entry, source.codes[sourceEntry]);
    }
  }

  private void setCode(int entry, long code) {
    states[entry] = VALUE;
    codes[entry] = code;
    minimum = Math.min(minimum, code);
    maximum = Math.max(maximum, code);
  }

  private int addText(byte[] bytes, int start, int end) {
    for (int code = 0; code < Math.min(textCount, MAX_SHARED_TEXT_COUNT); code++) {
      if (Arrays.equals(texts[code], 0, texts[code].length, bytes, start, end)) {
        return code;
      }
    }
    texts = textCount < texts.length ? texts : Arrays.copyOf(texts, 2 * textCount + 4);
    texts[textCount] = Arrays.copyOfRange(bytes, start, end);
    textBytes += TEXT_OVERHEAD_BYTES + end - start;
    return textCount++;
  }

  /**
   * The value stays for {@link #write}: a checkpoint may have been captured before its patch was
   * aborted.
   */
  void removeValue(int entry) {
    states[entry] |= REMOVED_FLAG;
  }

  public boolean hasValue(int entry) {
    return states[entry] > ABSENT;
  }

  public boolean isNull(int entry) {
    return states[entry] == NULL;
  }

  public long getCode(int entry) {
    return codes[entry];
  }

  int getTextCount() {
    return textCount;
  }

  byte[] getText(int code) {
    return texts[code];
  }

  /**
   * Returns a header whose statistics hold with any of the patches. Text that has no dictionary
   * codes has none at all.
   */
  ColumnHeader widenHeader(ColumnHeader stored) {
    long lastCode = Math.max(-1, stored.maximum()) + textCount;
    boolean hasAnyNulls = hasNulls || stored.hasNulls();
    if (stored.format() == ColumnFormat.LONG) {
      return stored.withStatistics(
          ColumnFormat.LONG,
          Math.min(minimum, stored.minimum()),
          Math.max(maximum, stored.maximum()),
          hasAnyNulls);
    }
    return stored.format() == ColumnFormat.DICTIONARY
            && textCount <= MAX_SHARED_TEXT_COUNT
            && lastCode < TextCodes.MAX_DICTIONARY_SIZE
        ? stored.withStatistics(ColumnFormat.DICTIONARY, 0, lastCode, hasAnyNulls)
        : stored.withStatistics(ColumnFormat.BOXED, Long.MIN_VALUE, Long.MAX_VALUE, hasAnyNulls);
  }

  long estimateHeapBytes() {
    return (1L + Long.BYTES) * states.length + textBytes;
  }

  void write(int entryCount, ByteWriter output) {
    output.writeVarLong(textCount);
    Arrays.stream(texts, 0, textCount).forEach(output::writeByteArray);
    output.writeBytes(states, 0, entryCount);
    LongPacking.write(codes, null, entryCount, output);
  }

  static PatchedColumn read(int entryCount, ByteReader input) {
    PatchedColumn column = new PatchedColumn().copyForAppend(entryCount);
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      byte[] text = input.readByteArray();
      var _ = column.addText(text, 0, text.length);
    }
    System.arraycopy(input.getBuffer(), input.skip(entryCount), column.states, 0, entryCount);
    LongPacking.read(input, column.codes, entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      column.states[entry] &= ~REMOVED_FLAG;
      column.hasNulls |= column.isNull(entry);
      if (column.states[entry] == VALUE) {
        column.setCode(entry, column.codes[entry]);
      }
    }
    return column;
  }
}
