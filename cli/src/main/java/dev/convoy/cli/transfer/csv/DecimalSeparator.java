package dev.convoy.cli.transfer.csv;

import dev.convoy.cli.transfer.table.AmbiguousValueException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a file writes numbers, and their conversion to the spelling that the server expects. */
enum DecimalSeparator {
  COMMA,
  POINT;

  static final Pattern DECIMAL_COMMA_NUMBER =
      Pattern.compile("[+-]?(\\d+|[1-9]\\d{0,2}([.\\h]\\d{3})+)(,\\d+)?");
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[+-]?[1-9]\\d{0,2}(,\\d{3})+(\\.\\d+)?");

  /**
   * {@code separator} is null if it is unknown. {@code isPointAmbiguous} says that 1.234 may then
   * be a whole number, as in a file with semicolons.
   */
  static String normalizeNumber(
      String value, @Nullable DecimalSeparator separator, boolean isPointAmbiguous) {
    if (separator == COMMA) {
      if (!COMMA.canRead(value)) {
        throw new IllegalArgumentException("not a number of the form that --decimal-comma expects");
      }
      return value.replaceAll("[.\\h]", "").replace(',', '.');
    }
    if (value.indexOf(',') < 0 && !(isPointAmbiguous && separator == null && hasGroups(value))) {
      return value;
    }
    if (separator == POINT && POINT.canRead(value)) {
      return value.replace(",", "");
    }
    throw new AmbiguousValueException(
        "the decimal separator is unclear; use --decimal-comma for 1.234,5 or --decimal-point for 1,234.5");
  }

  /** Also removes a fraction of zeros, as in 1001.0. Without a separator, 1.000 is ambiguous. */
  static String normalizeInteger(String value, @Nullable DecimalSeparator separator) {
    String number = normalizeNumber(value, separator, true);
    return number.indexOf('.') < 0 ? number : number.replaceFirst("(?<=\\d)\\.0+$", "");
  }

  /** Returns whether the points in {@code value} could separate thousands. */
  static boolean hasGroups(String value) {
    return value.indexOf('.') >= 0 && COMMA.canRead(value);
  }

  static boolean isNumberWithComma(String value) {
    return COMMA.canRead(value) || GROUPED_NUMBER.matcher(value).matches();
  }

  /** Returns false if the separators in the number {@code value} contradict this one. */
  boolean canRead(String value) {
    return switch (this) {
      case COMMA -> DECIMAL_COMMA_NUMBER.matcher(value).matches();
      case POINT ->
          value.indexOf(',') < 0
              ? value.indexOf('.') == value.lastIndexOf('.')
              : GROUPED_NUMBER.matcher(value).matches();
    };
  }
}
