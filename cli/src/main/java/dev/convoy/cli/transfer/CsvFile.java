package dev.convoy.cli.transfer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file as people save it: with any common separator, a title above the header, and empty
 * rows.
 */
final class CsvFile implements TableFile {
  private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
  private static final int SAMPLE_ROW_COUNT = 30;

  /**
   * The row that is most likely the header under {@code delimiter}.
   *
   * @param fittingRowCount the sampled rows that have its width; 0 for a single column, which fits
   *     any file
   * @param precedingRows the rows above it, which are taken for a title
   */
  private record Header(
      String delimiter,
      CsvRecords.Row row,
      long score,
      long fittingRowCount,
      List<CsvRecords.Row> precedingRows) {}

  /**
   * One row of text that contains another delimiter can be wider than the header, but few rows fit
   * it.
   */
  private static final Comparator<Header> BY_FIT =
      Comparator.comparingLong(Header::fittingRowCount).thenComparingLong(Header::score);

  private final Path path;
  private final CsvOptions options;
  private @Nullable Header header;

  CsvFile(Path path, CsvOptions options) {
    this.path = path;
    this.options = options;
  }

  @Override
  public List<TableColumn> inferColumns() throws IOException {
    // The header is the first row that is as wide as any.

    Header found =
        findHeader(names -> names.contains("") && !options.hasNoHeader ? 0 : names.size(), BY_FIT)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "no header in the first "
                            + SAMPLE_ROW_COUNT
                            + " rows; use --skip-lines or --no-header"));
    header = found;
    List<String> names =
        options.hasNoHeader
            ? IntStream.rangeClosed(1, found.row().fields().length)
                .mapToObj(number -> "column" + number)
                .toList()
            : found.row().getNames().stream().map(TableColumn::normalizeName).toList();
    if (names.stream().anyMatch(name -> !name.matches(".*\\p{L}.*"))
        || Set.copyOf(names).size() < names.size()) {
      throw new IllegalArgumentException(
          "line "
              + found.row().line()
              + " is not a header with distinct names: "
              + found.row().getNames()
              + "; use --skip-lines or --no-header");
    }
    List<TypeInference> inferences =
        names.stream().map(_ -> new TypeInference(options, isPointAmbiguous())).toList();
    try (CsvRecords records = new CsvRecords(path, options, found.delimiter(), input -> input)) {
      for (CsvRecords.Row row = readDataRow(records, names.size());
          row != null;
          row = readDataRow(records, names.size())) {
        for (int index = 0; index < names.size(); index++) {
          inferences
              .get(index)
              .addValue(Objects.requireNonNullElse(row.fields()[index], ""), row.line());
        }
      }
    }
    List<TableColumn> columns =
        IntStream.range(0, names.size())
            .mapToObj(index -> inferences.get(index).createColumn(names.get(index)))
            .toList();
    if (!options.hasNoHeader && columns.stream().allMatch(TableColumn::isText)) {
      rejectNarrowTitle(found);
    }
    // A dry run, so that an ambiguous value is refused before the table exists.
    writeRows(columns, new CopyRowWriter(OutputStream.nullOutputStream(), columns), input -> input);
    return columns;
  }

  @Override
  public List<TableColumn> matchColumns(List<TableColumn> tableColumns, boolean ignoresExtraColumns)
      throws IOException {
    Header found =
        findHeader(
                names ->
                    options.hasNoHeader
                        ? names.size()
                        : names.stream()
                            .filter(name -> TableColumn.findByName(tableColumns, name).isPresent())
                            .count(),
                options.hasNoHeader ? BY_FIT : Comparator.comparingLong(Header::score))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "none of the first %d rows names a column of %s; if the file has no header, use --no-header"
                            .formatted(
                                SAMPLE_ROW_COUNT,
                                tableColumns.stream().map(TableColumn::name).toList())));
    header = found;
    if (options.hasNoHeader) {
      return tableColumns;
    }
    if (found.row().line() > options.skippedLineCount + 1) {
      System.out.println(
          path
              + ": the header is on line "
              + found.row().line()
              + "; the lines above it are ignored");
    }
    return TableColumn.resolveNames(tableColumns, found.row().getNames(), ignoresExtraColumns);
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
        columns.stream().map(this::createConverter).toList();
    @Nullable String[] values = new String[columns.size()];
    try (CsvRecords records =
        new CsvRecords(path, options, requireNonNull(header).delimiter(), tracker)) {
      for (CsvRecords.Row row = readDataRow(records, values.length);
          row != null;
          row = readDataRow(records, values.length)) {
        for (int index = 0; index < values.length; index++) {
          String field = row.fields()[index];
          try {
            values[index] = field == null ? null : converters.get(index).apply(field);
          } catch (IllegalArgumentException failure) {
            throw new IllegalArgumentException(
                "line %d, column %s, value \"%s\": %s"
                    .formatted(row.line(), columns.get(index).name(), field, failure.getMessage()),
                failure);
          }
        }
        writer.writeRow(values, row.line());
      }
    }
  }

  private Function<String, @Nullable String> createConverter(TableColumn column) {
    if (column.isText()) {
      return value -> value;
    }
    boolean isPointAmbiguous = isPointAmbiguous();
    UnaryOperator<String> normalizer =
        column.isNumber()
            ? value ->
                column.isInteger()
                    ? options.normalizeInteger(value)
                    : options.normalizeNumber(value, isPointAmbiguous)
            : column.isDateOrTimestamp() ? options::normalizeDate : value -> value;
    return value -> value.isBlank() ? null : normalizer.apply(value.strip());
  }

  private boolean isPointAmbiguous() {
    return requireNonNull(header).delimiter().startsWith(";");
  }

  private CsvRecords.@Nullable Row readDataRow(CsvRecords records, int fieldCount) {
    CsvRecords.Row headerRow = requireNonNull(header).row();
    CsvRecords.Row row = records.readRow();
    while (row != null && !options.hasNoHeader && row.line() <= headerRow.line()) {
      row = records.readRow();
    }
    if (row == null) {
      return null;
    }
    if (!row.hasFieldCount(fieldCount)) {
      throw new IllegalArgumentException(
          "line %d has %d fields, but %d are expected: %s; check --delimiter, and that values with a separator are quoted"
              .formatted(row.line(), row.fields().length, fieldCount, row.getNames()));
    }
    if (!options.hasNoHeader && Arrays.equals(row.fields(), headerRow.fields())) {
      throw new IllegalArgumentException("line " + row.line() + " repeats the header; remove it");
    }
    return row;
  }

  /**
   * Takes the first row with the highest positive score under each delimiter, and returns the first
   * of those that {@code order} ranks highest.
   */
  private Optional<Header> findHeader(ToLongFunction<List<String>> scorer, Comparator<Header> order)
      throws IOException {
    List<Header> candidates = new ArrayList<>();
    IllegalArgumentException firstFailure = null;

    for (String delimiter :
        options.delimiter == null
            ? listDelimiters()
            : List.of(options.delimiter.replaceAll("^(tab|\\\\t)$", "\t"))) {
      List<CsvRecords.Row> rows = new ArrayList<>();
      try (CsvRecords records = new CsvRecords(path, options, delimiter, input -> input)) {
        for (CsvRecords.Row row = records.readRow();
            row != null && rows.size() < SAMPLE_ROW_COUNT;
            row = records.readRow()) {
          rows.add(row);
        }
      } catch (IllegalArgumentException failure) {
        firstFailure = Objects.requireNonNullElse(firstFailure, failure);
      }
      // The rows before a quoting error count: if their delimiter wins, the load reports the error.
      Header candidate = findBestRow(delimiter, rows, scorer);
      if (candidate != null) {
        candidates.add(candidate);
      }
    }
    Optional<Header> best = candidates.stream().reduce(BinaryOperator.maxBy(order));
    if (firstFailure != null && best.filter(chosen -> chosen.fittingRowCount() > 0).isEmpty()) {
      throw firstFailure;
    }
    best.ifPresent(chosen -> rejectTie(chosen, candidates, order));
    return best;
  }

  /**
   * Without a column of numbers or dates, nothing distinguishes a title above the header from a
   * header above values that contain the delimiter. A title that is padded with delimiters is safe.
   */
  private static void rejectNarrowTitle(Header found) {
    if (found.precedingRows().stream()
        .anyMatch(row -> row.fields().length < found.row().getNames().size())) {
      CsvRecords.Row first = found.precedingRows().getFirst();
      throw new IllegalArgumentException(
          "the header is unclear: it could be %s on line %d or %s on line %d; for the first, quote the values that contain \"%s\" or use another --delimiter; for the second, use --skip-lines %d"
              .formatted(
                  first.getNames(),
                  first.line(),
                  found.row().getNames(),
                  found.row().line(),
                  found.delimiter().charAt(0),
                  found.row().line() - 1));
    }
  }

  /**
   * Returns the candidates. A comma or semicolon may have a space after it, but then usually has.
   */
  private List<String> listDelimiters() throws IOException {
    String sample =
        CsvRecords.readFirstLines(path, options, SAMPLE_ROW_COUNT).replaceAll("\"[^\"]*+\"", "_");
    ToLongFunction<String> counter =
        text -> Pattern.compile(text, Pattern.LITERAL).matcher(sample).results().count();
    return DELIMITERS.stream()
        .map(
            delimiter ->
                ",;".contains(delimiter)
                        && 2 * counter.applyAsLong(delimiter + " ") > counter.applyAsLong(delimiter)
                    ? delimiter + " "
                    : delimiter)
        .toList();
  }

  private static void rejectTie(Header best, List<Header> candidates, Comparator<Header> order) {
    for (Header other : candidates) {
      if (order.compare(other, best) == 0
          && other.delimiter().charAt(0) != best.delimiter().charAt(0)
          && !other.row().getNames().equals(best.row().getNames())) {
        throw new IllegalArgumentException(
            "the separator is unclear: the header could be %s or %s; use --delimiter"
                .formatted(best.row().getNames(), other.row().getNames()));
      }
    }
  }

  private static @Nullable Header findBestRow(
      String delimiter, List<CsvRecords.Row> rows, ToLongFunction<List<String>> scorer) {
    Header best = null;
    for (CsvRecords.Row row : rows) {
      long score = scorer.applyAsLong(row.getNames());
      if (score > (best == null ? 0 : best.score())) {
        int width = row.getNames().size();
        best =
            new Header(
                delimiter,
                row,
                score,
                width == 1 ? 0 : rows.stream().filter(other -> other.hasFieldCount(width)).count(),
                rows.subList(0, rows.indexOf(row)));
      }
    }
    return best;
  }
}
