package dev.convoy.cli.transfer.csv;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The row of a CSV file that is most likely the header under {@code delimiter}.
 *
 * @param fittingRowCount the sampled rows that have its width; 0 for a single column, which fits
 *     any file
 * @param precedingRows the rows above it, which are taken for a title
 * @param followingRows the sampled rows below it
 */
record CsvHeader(
    String delimiter,
    CsvRecords.Row row,
    long score,
    long fittingRowCount,
    List<CsvRecords.Row> precedingRows,
    List<CsvRecords.Row> followingRows) {
  static final int SAMPLE_ROW_COUNT = 30;

  /**
   * One row of text that contains another delimiter can be wider than the header, but few rows fit
   * it.
   */
  static final Comparator<CsvHeader> BY_FIT =
      Comparator.comparingLong(CsvHeader::fittingRowCount).thenComparingLong(CsvHeader::score);

  private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");

  /** What shows that the row is a header. */
  enum Evidence {
    TABLE_NAMES,
    /** It has names above numbers or dates. */
    TYPES,
    /** Only a first cell that is padded with delimiters is then safely a title. */
    NONE
  }

  /** Refuses a row above the header that could be data, or the real header. */
  void checkPrecedingRows(Evidence evidence) {
    int width = row.getNames().size();
    for (CsvRecords.Row other : precedingRows) {
      List<String> names = other.getNames();
      if (names.isEmpty()) {
        // An empty row of a writer that quotes every field.
        continue;
      }
      long filledCount = names.stream().filter(name -> !name.isEmpty()).count();
      boolean isWide = other.fields().length >= width;
      boolean resemblesData = isWide && filledCount > 1 && 2 * filledCount > width;
      if (switch (evidence) {
        case TABLE_NAMES -> resemblesData;
        case TYPES ->
            resemblesData
                || (filledCount >= Math.max(2, width - 1)
                    && names.stream().allMatch(name -> name.matches("(?s).*\\p{L}.*")));
        case NONE -> !isWide || names.size() > 1 || width <= 2;
      }) {
        throw new IllegalArgumentException(
            "the header is unclear: it could be %s on line %d or %s on line %d; for the first, %s; for the second, use --skip-lines %d"
                .formatted(
                    names,
                    other.line(),
                    row.getNames(),
                    row.line(),
                    isWide
                        ? "give every column a name"
                        : "quote the values that contain \"%s\" or use another --delimiter"
                            .formatted(delimiter.charAt(0)),
                    row.line() - 1));
      }
    }
  }

  List<String> listSampledValues(int columnIndex) {
    return followingRows.stream()
        .flatMap(other -> other.getNames().stream().skip(columnIndex).limit(1))
        .filter(value -> !value.isEmpty())
        .toList();
  }

  /**
   * Takes the first row with the highest positive score under each delimiter, and returns the first
   * of those that {@code order} ranks highest.
   */
  static Optional<CsvHeader> findHeader(
      Path path,
      CsvOptions options,
      ToLongFunction<List<String>> scorer,
      Comparator<CsvHeader> order)
      throws IOException {
    List<CsvHeader> candidates = new ArrayList<>();
    IllegalArgumentException firstFailure = null;

    for (String delimiter :
        options.delimiter == null
            ? listDelimiters(path, options)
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
      CsvHeader candidate = findBestRow(delimiter, rows, scorer);
      if (candidate != null) {
        candidates.add(candidate);
      }
    }
    Optional<CsvHeader> best = candidates.stream().reduce(BinaryOperator.maxBy(order));
    if (firstFailure != null && best.filter(chosen -> chosen.fittingRowCount() > 0).isEmpty()) {
      throw firstFailure;
    }
    best.ifPresent(chosen -> rejectTie(chosen, candidates, order));
    return best;
  }

  /**
   * Returns the candidates. A comma or semicolon may have a space after it, but then usually has,
   * also in the header.
   */
  private static List<String> listDelimiters(Path path, CsvOptions options) throws IOException {
    String sample =
        CsvRecords.readFirstLines(path, options, SAMPLE_ROW_COUNT).replaceAll("\"[^\"]*+\"", "_");
    return DELIMITERS.stream()
        .map(
            delimiter -> {
              // The header is the first of the widest lines.
              String header =
                  sample
                      .lines()
                      .reduce(
                          BinaryOperator.maxBy(
                              Comparator.comparingLong(line -> countOccurrences(line, delimiter))))
                      .orElse("");
              return ",;".contains(delimiter)
                      && isSpaced(sample, delimiter)
                      && isSpaced(header, delimiter)
                  ? delimiter + " "
                  : delimiter;
            })
        .toList();
  }

  private static boolean isSpaced(String text, String delimiter) {
    return 2 * countOccurrences(text, delimiter + " ") > countOccurrences(text, delimiter);
  }

  private static long countOccurrences(String text, String part) {
    return Pattern.compile(part, Pattern.LITERAL).matcher(text).results().count();
  }

  private static void rejectTie(
      CsvHeader best, List<CsvHeader> candidates, Comparator<CsvHeader> order) {
    for (CsvHeader other : candidates) {
      if (order.compare(other, best) == 0
          && other.delimiter().charAt(0) != best.delimiter().charAt(0)
          && !other.row().getNames().equals(best.row().getNames())) {
        throw new IllegalArgumentException(
            "the separator is unclear: the header could be %s or %s; use --delimiter"
                .formatted(best.row().getNames(), other.row().getNames()));
      }
    }
  }

  private static @Nullable CsvHeader findBestRow(
      String delimiter, List<CsvRecords.Row> rows, ToLongFunction<List<String>> scorer) {
    CsvHeader best = null;
    for (CsvRecords.Row row : rows) {
      long score = scorer.applyAsLong(row.getNames());
      if (score > (best == null ? 0 : best.score())) {
        int width = row.getNames().size();
        best =
            new CsvHeader(
                delimiter,
                row,
                score,
                width == 1 ? 0 : rows.stream().filter(other -> other.hasFieldCount(width)).count(),
                rows.subList(0, rows.indexOf(row)),
                rows.subList(rows.indexOf(row) + 1, rows.size()));
      }
    }
    return best;
  }
}
