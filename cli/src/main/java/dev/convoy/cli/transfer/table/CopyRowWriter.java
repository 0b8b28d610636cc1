package dev.convoy.cli.transfer.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes rows in the CSV format of COPY. */
public final class CopyRowWriter {
  private static final int FLUSH_THRESHOLD = 64 << 10;

  private final OutputStream output;
  private final StringBuilder buffer = new StringBuilder();
  private final int[] loadedIndexes;
  private long nextLine = 1;

  /** {@code fileColumns} has the column of each value of a row. */
  public CopyRowWriter(OutputStream output, List<TableColumn> fileColumns) {
    loadedIndexes =
        IntStream.range(0, fileColumns.size())
            .filter(index -> !fileColumns.get(index).equals(TableColumn.IGNORED))
            .toArray();
    this.output = output;
  }

  /**
   * Writes a row, after as many blank lines as make the server's errors name {@code line}. With a
   * single column a blank line would be a value, so none is written.
   */
  public void writeRow(@Nullable String[] values, long line) throws IOException {
    for (; nextLine < line && loadedIndexes.length > 1; nextLine++) {
      buffer.append('\n');
    }
    for (int index = 0; index < loadedIndexes.length; index++) {
      String value = values[loadedIndexes[index]];
      if (value != null) {
        writeValue(value);
      }
      buffer.append(index + 1 < loadedIndexes.length ? ',' : '\n');
    }
    nextLine++;
    if (buffer.length() > FLUSH_THRESHOLD) {
      flush();
    }
  }

  /** Returns the start of a message about one value. */
  public static String formatLocation(long line, String columnName, String value) {
    return "line %d, column %s, value \"%s\"".formatted(line, columnName, value);
  }

  public void flush() throws IOException {
    output.write(buffer.toString().getBytes(UTF_8));
    buffer.setLength(0);
  }

  private void writeValue(String value) {
    for (int index = value.indexOf('\n'); index >= 0; index = value.indexOf('\n', index + 1)) {
      nextLine++;
    }
    buffer.append('"').append(value.replace("\"", "\"\"")).append('"');
  }
}
