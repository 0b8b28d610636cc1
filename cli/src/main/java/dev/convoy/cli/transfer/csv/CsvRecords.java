package dev.convoy.cli.transfer.csv;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;

/** Reads the records of a CSV file, except for the empty ones. */
final class CsvRecords implements Closeable {
  /**
   * A field is null if it is NULL.
   *
   * @param hasValue whether a field has more than unquoted white space, or is the only one and
   *     quoted
   * @param hasByteOrderMark whether the line starts with one
   */
  record Row(long line, @Nullable String[] fields, boolean hasValue, boolean hasByteOrderMark) {
    /** Further fields do not count if they are empty. */
    boolean hasFieldCount(int fieldCount) {
      return fields.length == fieldCount
          || (fields.length > fieldCount && getNames().size() <= fieldCount);
    }

    /** Returns the fields without the empty ones at the end, and with "" for NULL. */
    List<String> getNames() {
      List<String> names =
          new ArrayList<>(
              Arrays.stream(fields).map(field -> field == null ? "" : field.strip()).toList());
      while (!names.isEmpty() && names.getLast().isEmpty()) {
        names.removeLast();
      }
      return names;
    }
  }

  private final CsvReader<Row> reader;
  private final Iterator<Row> rows;
  private final Charset charset;

  CsvRecords(Path path, CsvOptions options, String delimiter, UnaryOperator<InputStream> tracker)
      throws IOException {
    BOMInputStream input = openFile(path, tracker);
    charset = getCharset(input, options);
    boolean isSpaced = delimiter.length() == 2 && delimiter.endsWith(" ");
    reader =
        CsvReader.builder()
            .fieldSeparator(isSpaced ? delimiter.substring(0, 1) : delimiter)
            .trimWhitespacesAroundQuotes(isSpaced)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .build(
                new RowBuilder(options.nullText, isSpaced),
                blankLines(
                    new InputStreamReader(input, charset.newDecoder()), options.skippedLineCount));
    rows = reader.iterator();
  }

  /** Empties the first lines, so that a quote in them opens no field, and line numbers stay. */
  private Reader blankLines(Reader input, int lineCount) throws IOException {
    BufferedReader text = new BufferedReader(input);
    int blankedCount = 0;
    try {
      while (blankedCount < lineCount && text.readLine() != null) {
        blankedCount++;
      }
    } catch (CharacterCodingException failure) {
      text.close();
      throw new IllegalArgumentException(formatEncodingError(), failure);
    }
    return new SequenceReader(new StringReader("\n".repeat(blankedCount)), text);
  }

  private String formatEncodingError() {
    return "the file is not valid "
        + charset
        + "; name its character set with --encoding, such as windows-1252";
  }

  /** Returns the first lines after the skipped ones. Invalid bytes become U+FFFD. */
  static String readFirstLines(Path path, CsvOptions options, int lineCount) throws IOException {
    BOMInputStream input = openFile(path, file -> file);
    try (BufferedReader text =
        new BufferedReader(new InputStreamReader(input, getCharset(input, options)))) {
      return text.lines()
          .skip(options.skippedLineCount)
          .limit(lineCount)
          .collect(Collectors.joining("\n"));
    } catch (UncheckedIOException failure) {
      throw new IOException(path + ": " + failure.getMessage(), failure);
    }
  }

  private static BOMInputStream openFile(Path path, UnaryOperator<InputStream> tracker)
      throws IOException {
    InputStream file = tracker.apply(Files.newInputStream(path));
    return BOMInputStream.builder()
        .setInputStream(path.toString().endsWith(".gz") ? openGzip(file) : file)
        .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
        .get();
  }

  /** Unlike the JDK's stream, this one fails if a further member is truncated or corrupt. */
  private static InputStream openGzip(InputStream file) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(new BufferedInputStream(file, 1 << 16))
        .setDecompressConcatenated(true)
        .get();
  }

  private static Charset getCharset(BOMInputStream input, CsvOptions options) throws IOException {
    return input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : options.encoding;
  }

  /** Returns the next row that has a value. */
  @Nullable Row readRow() {
    return readMatchingRow(Row::hasValue);
  }

  /** As {@link #readRow}, but also returns a row that has only quoted empty strings and NULLs. */
  @Nullable Row readRowWithEmptyStrings() {
    return readMatchingRow(row -> row.hasValue() || Arrays.asList(row.fields()).contains(""));
  }

  private @Nullable Row readMatchingRow(Predicate<Row> filter) {
    try {
      while (rows.hasNext()) {
        Row row = rows.next();
        if (filter.test(row)) {
          return row;
        }
      }
      return null;
    } catch (CsvParseException | UncheckedIOException failure) {
      throw new IllegalArgumentException(
          failure.getCause() instanceof CharacterCodingException
              ? formatEncodingError()
              : failure.getMessage()
                  + (failure.getCause() == null ? "" : ": " + failure.getCause().getMessage()),
          failure);
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private static final class RowBuilder extends AbstractBaseCsvCallbackHandler<Row> {
    private final String nullText;
    private final boolean isSpaced;
    private final List<@Nullable String> fields = new ArrayList<>();
    private boolean hasValue;
    private boolean isLastFieldQuoted;
    private boolean hasByteOrderMark;

    RowBuilder(String nullText, boolean isSpaced) {
      this.isSpaced = isSpaced;
      this.nullText = nullText;
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
      fields.clear();
      hasValue = false;
      isLastFieldQuoted = false;
      hasByteOrderMark = false;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
      int spaceCount =
          isSpaced && !isQuoted && index > 0 && length > 0 && buffer[offset] == ' ' ? 1 : 0;
      String field = new String(buffer, offset + spaceCount, length - spaceCount);
      fields.add(!isQuoted && (field.isEmpty() || field.equals(nullText)) ? null : field);
      hasValue = hasValue || !(isQuoted ? field.isEmpty() : field.isBlank());
      isLastFieldQuoted = isQuoted;
      hasByteOrderMark |= index == 0 && !isQuoted && field.startsWith("\uFEFF");
    }

    @Override
    protected Row buildRecord() {
      return new Row(
          getStartingLineNumber(),
          fields.toArray(new String[0]),
          hasValue || (fields.size() == 1 && isLastFieldQuoted),
          hasByteOrderMark);
    }
  }
}
