package dev.convoy.cli.transfer.csv;

import dev.convoy.cli.transfer.table.AmbiguousValueException;
import dev.convoy.cli.transfer.table.DateNormalizer;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.ValueOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the values of one CSV file to the spelling that the server expects. */
final class ValueConverter {
  interface ValueConsumer {
    void acceptValue(int columnIndex, String text, long line);
  }

  /** Reads the whole file. */
  interface ValueReader {
    void readValues(ValueConsumer consumer) throws IOException;
  }

  private final CsvOptions options;
  private final ValueOptions valueOptions;
  private final String delimiter;
  private final int fieldCount;
  private final ValueReader reader;

  /** Read at the first ambiguous value, so that other files need no further pass. */
  private @Nullable List<ColumnConventions> conventions;

  ValueConverter(
      CsvOptions options,
      ValueOptions valueOptions,
      String delimiter,
      int fieldCount,
      ValueReader reader) {
    this.options = options;
    this.valueOptions = valueOptions;
    this.delimiter = delimiter;
    this.fieldCount = fieldCount;
    this.reader = reader;
  }

  private ColumnConventions getConventions(int columnIndex) {
    if (conventions == null) {
      boolean acceptsComma = !delimiter.startsWith(",");
      List<ColumnConventions> columns =
          Stream.generate(() -> new ColumnConventions(isPointAmbiguous(), acceptsComma))
              .limit(fieldCount)
              .toList();
      try {
        reader.readValues((index, text, _) -> columns.get(index).addValue(text));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      conventions = columns;
    }
    return conventions.get(columnIndex);
  }

  /**
   * Returns {@code converter}'s result under {@code option}. If no option is given and the value is
   * ambiguous, the convention is the one that the column's values prove.
   */
  private <T> String convertValue(
      int columnIndex,
      @Nullable T option,
      Function<ColumnConventions, @Nullable T> finder,
      Function<@Nullable T, String> converter) {
    try {
      return converter.apply(option);
    } catch (AmbiguousValueException failure) {
      T convention = option == null ? finder.apply(getConventions(columnIndex)) : null;
      if (convention == null) {
        throw failure;
      }
      return converter.apply(convention);
    }
  }

  private String normalizeNumber(String value, int columnIndex, boolean isInteger) {
    return convertValue(
        columnIndex,
        options.findDecimalSeparator(),
        ColumnConventions::findSeparator,
        separator ->
            isInteger
                ? DecimalSeparator.normalizeInteger(value, separator)
                : DecimalSeparator.normalizeNumber(value, separator, isPointAmbiguous()));
  }

  private String normalizeDate(String value, int columnIndex) {
    return convertValue(
        columnIndex,
        valueOptions.dateOrder,
        ColumnConventions::findDateOrder,
        order -> DateNormalizer.normalizeDate(value, order).toString());
  }

  /**
   * An ambiguous value counts as a number or a date, so that loading it names the option that is
   * needed.
   */
  String normalizeUntypedValue(String value, int columnIndex) {
    boolean isDate = DateNormalizer.isYearLastDate(value);
    try {
      if (isDate) {
        return normalizeDate(value, columnIndex);
      }
      return DecimalSeparator.isNumberWithComma(value)
          ? normalizeNumber(value, columnIndex, false)
          : value;
    } catch (IllegalArgumentException _) {
      return isDate ? "2000-01-01" : "0.5";
    }
  }

  Function<String, @Nullable String> createConverter(TableColumn column, int index) {
    if (column.isString()) {
      return valueOptions.createConverter(column);
    }
    if (!column.labels().isEmpty()) {
      return value ->
          column.labels().contains(value) ? value : value.isBlank() ? null : value.strip();
    }
    if (column.type().equals("json")) {
      return value -> value.isBlank() ? null : value;
    }
    UnaryOperator<String> converter = valueOptions.createConverter(column);
    if (column.isInteger() || column.isNumber()) {
      boolean isInteger = column.isInteger();
      return value ->
          value.isBlank()
              ? null
              : converter.apply(normalizeNumber(value.strip(), index, isInteger));
    }
    boolean isDate = column.isDateOrTimestamp();
    return value -> {
      try {
        return value.isBlank() ? null : converter.apply(value.strip());
      } catch (AmbiguousValueException failure) {
        if (!isDate) {
          throw failure;
        }
        return converter.apply(normalizeDate(value.strip(), index));
      }
    };
  }

  private boolean isPointAmbiguous() {
    return delimiter.startsWith(";");
  }
}
