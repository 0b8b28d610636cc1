package dev.convoy.cli.transfer.csv;

import static java.util.Objects.requireNonNull;

import dev.convoy.cli.transfer.client.ProgressBar;
import dev.convoy.cli.transfer.table.CopyRowWriter;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.TableFile;
import dev.convoy.cli.transfer.table.TypeInference;
import dev.convoy.cli.transfer.table.ValueOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file as people save it: with any common separator, a title above the header, and empty
 * rows.
 */
public final class CsvFile implements TableFile {
  private final Path path;
  private final CsvOptions options;
  private final ValueOptions valueOptions;
  private @Nullable CsvHeader header;
  private @Nullable ValueConverter converter;

  /** Whether the header was chosen by its width, and not by the names of a table. */
  private boolean namesNewTable;

  public CsvFile(Path path, CsvOptions options, ValueOptions valueOptions) {
    if (options.hasHeader && options.hasNoHeader) {
      throw new IllegalArgumentException("--header contradicts --no-header");
    }
    this.path = path;
    this.options = options;
    this.valueOptions = valueOptions;
  }

  @Override
  public Path path() {
    return path;
  }

  @Override
  public List<String> readColumnNames() throws IOException {
    // The header is the first row that is as wide as any.
    CsvHeader found =
        CsvHeader.findHeader(path, options, List::size, CsvHeader.BY_FIT)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "no header in the first "
                            + CsvHeader.SAMPLE_ROW_COUNT
                            + " rows; use --skip-lines or --no-header"));
    header = found;
    namesNewTable = true;
    if (options.hasNoHeader) {
      return IntStream.rangeClosed(1, found.row().fields().length)
          .mapToObj(number -> "column" + number)
          .toList();
    }
    found.checkPrecedingRows(CsvHeader.Evidence.TYPES);
    List<String> names = found.row().getNames().stream().map(TableColumn::createName).toList();
    if (names.stream().anyMatch(name -> !name.matches(".*\\p{L}.*"))
        || Set.copyOf(names).size() < names.size()) {
      throw new IllegalArgumentException(
          "line "
              + found.row().line()
              + " is not a header with distinct names: "
              + found.row().getNames()
              + "; give every column a name, or use --skip-lines or --no-header");
    }
    return names;
  }

  @Override
  public List<TableColumn> matchColumns(List<TableColumn> tableColumns, boolean ignoresExtraColumns)
      throws IOException {
    if (!namesNewTable) {
      header = findHeaderOfTable(tableColumns);
    }
    CsvHeader found = requireNonNull(header);
    if (options.hasNoHeader) {
      converter = createConverter(tableColumns.size());
      return tableColumns;
    }
    found.checkPrecedingRows(CsvHeader.Evidence.TABLE_NAMES);
    if (!found.precedingRows().isEmpty()) {
      System.out.println(
          path
              + ": the header is on line "
              + found.row().line()
              + "; the lines above it are ignored");
    }
    List<TableColumn> columns =
        TableColumn.resolveNames(tableColumns, found.row().getNames(), ignoresExtraColumns);
    converter = createConverter(columns.size());
    return columns;
  }

  private ValueConverter createConverter(int fieldCount) {
    return new ValueConverter(
        options,
        valueOptions,
        requireNonNull(header).delimiter(),
        fieldCount,
        consumer -> readValues(fieldCount, consumer));
  }

  private CsvHeader findHeaderOfTable(List<TableColumn> tableColumns) throws IOException {
    ToLongFunction<List<String>> matchCounter =
        names ->
            names.stream()
                .filter(name -> !TableColumn.listMatches(tableColumns, name).isEmpty())
                .count();
    CsvHeader found =
        (options.hasNoHeader
                ? CsvHeader.findHeader(path, options, List::size, CsvHeader.BY_FIT)
                : CsvHeader.findHeader(
                    path, options, matchCounter, Comparator.comparingLong(CsvHeader::score)))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "none of the first %d rows names a column of %s; if the file has no header, use --no-header"
                            .formatted(
                                CsvHeader.SAMPLE_ROW_COUNT,
                                tableColumns.stream().map(TableColumn::name).toList())));
    for (CsvRecords.Row row : found.precedingRows()) {
      if (!options.hasNoHeader && matchCounter.applyAsLong(row.getNames()) > 1) {
        throw new IllegalArgumentException(
            "lines %d and %d both name columns; split the file, or use --skip-lines %d"
                .formatted(row.line(), found.row().line(), found.row().line() - 1));
      }
    }
    return found;
  }

  @Override
  public List<TypeInference> inferTypes(List<TableColumn> columns) throws IOException {
    List<TypeInference> inferences = columns.stream().map(_ -> new TypeInference()).toList();
    readValues(
        columns.size(),
        (index, text, line) -> {
          TypeInference inference = inferences.get(index);
          if (inference.needsValues()) {
            String value = requireNonNull(converter).normalizeUntypedValue(text, index);
            inference.addValue(text, value, path, line, columns.get(index).name());
          }
        });
    return inferences;
  }

  /** Passes each value that is not blank to {@code consumer}, without its outer spaces. */
  private void readValues(int fieldCount, ValueConverter.ValueConsumer consumer)
      throws IOException {
    try (CsvRecords records = openRecords(input -> input)) {
      for (CsvRecords.Row row = readDataRow(records, fieldCount);
          row != null;
          row = readDataRow(records, fieldCount)) {
        for (int index = 0; index < fieldCount; index++) {
          String field = row.fields()[index];
          if (field != null && !field.isBlank()) {
            consumer.acceptValue(index, field.strip(), row.line());
          }
        }
      }
    }
  }

  @Override
  public void checkInferredColumns(List<TableColumn> columns) throws IOException {
    if (namesNewTable && !options.hasNoHeader && columns.stream().allMatch(TableColumn::isText)) {
      requireNonNull(header).checkPrecedingRows(CsvHeader.Evidence.NONE);
    }
    writeRows(columns, new CopyRowWriter(OutputStream.nullOutputStream(), columns), input -> input);
    if (namesNewTable && !options.hasNoHeader && !options.hasHeader) {
      HeaderEvidence.requireEvidentHeader(requireNonNull(header));
    }
  }

  @Override
  public void writeRows(List<TableColumn> columns, CopyRowWriter writer, ProgressBar progress)
      throws IOException {
    writeRows(columns, writer, progress::trackInput);
  }

  private void writeRows(
      List<TableColumn> columns, CopyRowWriter writer, UnaryOperator<InputStream> tracker)
      throws IOException {
    List<Function<String, @Nullable String>> converters =
        IntStream.range(0, columns.size())
            .mapToObj(index -> requireNonNull(converter).createConverter(columns.get(index), index))
            .toList();
    @Nullable String[] values = new String[columns.size()];
    try (CsvRecords records = openRecords(tracker)) {
      for (CsvRecords.Row row = readDataRow(records, values.length);
          row != null;
          row = readDataRow(records, values.length)) {
        if (isQuotedEmptyRow(row, columns)) {
          continue;
        }
        for (int index = 0; index < values.length; index++) {
          String field = row.fields()[index];
          try {
            values[index] = field == null ? null : converters.get(index).apply(field);
          } catch (IllegalArgumentException failure) {
            throw new IllegalArgumentException(
                CopyRowWriter.formatLocation(
                        row.line(), columns.get(index).name(), String.valueOf(field))
                    + ": "
                    + failure.getMessage(),
                failure);
          }
        }
        writer.writeRow(values, row.line());
      }
    }
  }

  /**
   * Only text and bytea can be an empty string. If a row without values has one in another column,
   * its writer quotes every field, and the row is empty.
   */
  private static boolean isQuotedEmptyRow(CsvRecords.Row row, List<TableColumn> columns) {
    return !row.hasValue()
        && IntStream.range(0, columns.size())
            .anyMatch(
                index ->
                    "".equals(row.fields()[index])
                        && !columns.get(index).isString()
                        && !columns.get(index).labels().contains(""));
  }

  private CsvRecords openRecords(UnaryOperator<InputStream> tracker) throws IOException {
    return new CsvRecords(path, options, requireNonNull(header).delimiter(), tracker);
  }

  private CsvRecords.@Nullable Row readDataRow(CsvRecords records, int fieldCount) {
    CsvRecords.Row headerRow = requireNonNull(header).row();
    CsvRecords.Row row = records.readRowWithEmptyStrings();
    while (row != null
        && ((!options.hasNoHeader && row.line() <= headerRow.line())
            || (row.fields().length < fieldCount && row.getNames().isEmpty()))) {
      row = records.readRowWithEmptyStrings();
    }
    if (row == null) {
      return null;
    }
    if (row.hasByteOrderMark()) {
      throw new IllegalArgumentException(
          "line %d starts with a byte-order mark, as where files were joined; import them separately"
              .formatted(row.line()));
    }
    // In a file of one column, a trailing comma may be a part of the value.
    boolean isDelimiterKnown = fieldCount > 1 || options.delimiter != null;
    if (isDelimiterKnown ? !row.hasFieldCount(fieldCount) : row.fields().length > 1) {
      throw new IllegalArgumentException(
          "line %d has %d fields, but %d are expected: %s; check --delimiter, and that values with a separator are quoted"
              .formatted(row.line(), row.fields().length, fieldCount, row.getNames()));
    }
    if (!options.hasNoHeader && repeatsHeader(row, headerRow)) {
      throw new IllegalArgumentException("line " + row.line() + " repeats the header; remove it");
    }
    return row;
  }

  /** The names may have another order or letter case; with only two columns, not both. */
  private static boolean repeatsHeader(CsvRecords.Row row, CsvRecords.Row headerRow) {
    if (headerRow.fields().length == 1) {
      return Arrays.equals(row.fields(), headerRow.fields());
    }
    String firstName = headerRow.fields()[0];
    if (headerRow.fields().length == 2
        && firstName != null
        && !firstName.equalsIgnoreCase(row.fields()[0])
        && !firstName.equals(row.fields()[1])) {
      return false;
    }
    for (String name : headerRow.fields()) {
      if (name != null && !containsName(row, name)) {
        return false;
      }
    }
    return true;
  }

  private static boolean containsName(CsvRecords.Row row, String name) {
    for (String field : row.fields()) {
      if (name.equalsIgnoreCase(field)) {
        return true;
      }
    }
    return false;
  }
}
