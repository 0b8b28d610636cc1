package dev.convoy.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.format.ValueWriter;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;
import java.util.List;

/** Formats the rows of COPY TO as text or CSV. */
final class TextCopyFormatter implements CopyFormatter {
  private static final byte VERTICAL_TAB = 0x0B;
  private static final ByteSearch CONTROL_CHARACTERS =
      new ByteSearch('\t', '\b', '\f', VERTICAL_TAB);

  private final CopyOptions options;
  private final List<String> columnNames;
  private final ValueWriter[] writers;
  private final byte[] nullBytes;
  private final ByteSearch specials;
  private final ByteWriter value = new ByteWriter();

  /** Whether the next value starts the output, where COPY FROM would skip a byte-order mark. */
  private boolean isAtStart;

  TextCopyFormatter(
      CopyOptions options,
      List<String> columnNames,
      List<SqlType> types,
      ObjectNames objectNames,
      EvaluationContext context) {
    this.columnNames = columnNames;
    this.options = options;
    if (!options.encoding().equals(UTF_8)) {
      throw SqlException.createUnsupported("COPY TO in an encoding other than UTF8");
    }
    writers =
        types.stream()
            .map(type -> objectNames.createWriter(type, context))
            .toArray(ValueWriter[]::new);
    nullBytes = options.nullText().getBytes(UTF_8);
    specials =
        new ByteSearch(options.delimiter(), '\n', '\r', options.isCsv() ? options.quote() : '\\');
  }

  @Override
  public void startOutput(MessageSink sink) {
    isAtStart = true;
    if (options.header() != CopyOptions.Header.ABSENT) {
      sink.writeCopyData(this::writeHeader);
    }
  }

  private void writeHeader(ByteWriter output) {
    for (int column = 0; column < writers.length; column++) {
      byte[] name = columnNames.get(column).getBytes(UTF_8);
      writeDelimiter(column, output);
      value.clear();
      value.writeBytes(name, 0, name.length);
      writeValue(false, output);
    }
    output.writeByte('\n');
  }

  @Override
  public void writeRow(FlatVector[] vectors, int row, ByteWriter output) {
    for (int column = 0; column < writers.length; column++) {
      writeDelimiter(column, output);
      if (vectors[column].isNull(row)) {
        isAtStart = false;
        output.writeBytes(nullBytes, 0, nullBytes.length);
      } else {
        value.clear();
        writers[column].writeValue(vectors[column], row, value);
        writeValue(
            !options.forceQuote().isEmpty()
                && options.forceQuote().contains(columnNames.get(column)),
            output);
      }
    }
    output.writeByte('\n');
  }

  private void writeDelimiter(int column, ByteWriter output) {
    if (column > 0) {
      output.writeByte(options.delimiter());
    }
  }

  private void writeValue(boolean isQuoteForced, ByteWriter output) {
    byte[] bytes = value.getBuffer();
    int length = value.getSize();
    boolean hasSpecial = specials.findNext(bytes, 0, length) < length;
    boolean hasMark = isAtStart && ChunkReader.startsWithByteOrderMark(bytes, length);
    isAtStart = false;
    if (options.isCsv() && (hasSpecial || hasMark || isQuoteForced || isAmbiguous(bytes, length))) {
      writeQuoted(bytes, length, output);
    } else if (hasMark) {
      output.writeByte('\\');
      writeEscaped(bytes, length, output);
    } else if (hasSpecial
        || (!options.isCsv() && CONTROL_CHARACTERS.findNext(bytes, 0, length) < length)) {
      writeEscaped(bytes, length, output);
    } else {
      output.writeBytes(bytes, 0, length);
    }
  }

  /** Returns whether the unquoted value would be read as NULL or as the end-of-copy marker. */
  private boolean isAmbiguous(byte[] bytes, int length) {
    return Arrays.equals(bytes, 0, length, nullBytes, 0, nullBytes.length)
        || (writers.length == 1 && length == 2 && bytes[0] == '\\' && bytes[1] == '.');
  }

  private void writeQuoted(byte[] bytes, int length, ByteWriter output) {
    output.writeByte(options.quote());
    for (int i = 0; i < length; i++) {
      if (bytes[i] == options.quote() || bytes[i] == options.escape()) {
        output.writeByte(options.escape());
      }
      output.writeByte(bytes[i]);
    }
    output.writeByte(options.quote());
  }

  private void writeEscaped(byte[] bytes, int length, ByteWriter output) {
    for (int i = 0; i < length; i++) {
      int escaped =
          switch (bytes[i]) {
            case '\n' -> 'n';
            case '\r' -> 'r';
            case '\t' -> 't';
            case '\b' -> 'b';
            case '\f' -> 'f';
            case VERTICAL_TAB -> 'v';
            default -> bytes[i];
          };
      if (escaped != bytes[i] || escaped == '\\' || escaped == options.delimiter()) {
        output.writeByte('\\');
      }
      output.writeByte(escaped);
    }
  }
}
