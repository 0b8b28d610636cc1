package dev.convoy.cli.transfer.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * How a CSV file is written, and the conversion of its values to the spelling that the server
 * expects.
 */
public final class CsvOptions {
  static final Pattern DECIMAL_COMMA_NUMBER =
      Pattern.compile("[+-]?(\\d+|[1-9]\\d{0,2}([.\\h]\\d{3})+)(,\\d+)?");
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[+-]?[1-9]\\d{0,2}(,\\d{3})+(\\.\\d+)?");

  @Option(
      names = "--delimiter",
      description =
          "The field separator, or 'tab'. Default: comma, semicolon, tab or bar, whichever fits the header.")
  @Nullable String delimiter;

  @Option(
      names = "--encoding",
      description = "The character set of a file without a byte-order mark.")
  Charset encoding = UTF_8;

  @Option(
      names = "--null",
      description = "The unquoted text that stands for NULL, besides an empty field.")
  String nullText = "";

  @Option(
      names = "--header",
      description = "The file has a header, even if it looks like a row of data.")
  boolean hasHeader;

  @Option(
      names = "--no-header",
      description =
          "The file has no header, and its fields are in the order of the table's columns.")
  boolean hasNoHeader;

  @Option(names = "--skip-lines", description = "Lines to ignore at the start of the file.")
  int skippedLineCount;

  @Option(names = "--decimal-comma", description = "Numbers are written as 1.234,5.")
  boolean usesDecimalComma;

  @Option(names = "--decimal-point", description = "Numbers are written as 1,234.5.")
  boolean usesDecimalPoint;

  /**
   * {@code isPointAmbiguous} says that 1.234 may be a whole number, as in a file with semicolons.
   */
  String normalizeNumber(String value, boolean isPointAmbiguous) {
    if (usesDecimalComma) {
      if (!DECIMAL_COMMA_NUMBER.matcher(value).matches()) {
        throw new IllegalArgumentException("not a number of the form that --decimal-comma expects");
      }
      return value.replaceAll("[.\\h]", "").replace(',', '.');
    }
    if (value.indexOf(',') < 0
        && !(isPointAmbiguous
            && !usesDecimalPoint
            && value.indexOf('.') >= 0
            && DECIMAL_COMMA_NUMBER.matcher(value).matches())) {
      return value;
    }
    if (usesDecimalPoint && GROUPED_NUMBER.matcher(value).matches()) {
      return value.replace(",", "");
    }
    throw new IllegalArgumentException(
        "the decimal separator is unclear; use --decimal-comma for 1.234,5 or --decimal-point for 1,234.5");
  }

  /** Also removes a fraction of zeros, as in 1001.0. Without an option, 1.000 is ambiguous. */
  String normalizeInteger(String value) {
    String number = normalizeNumber(value, true);
    return number.indexOf('.') < 0 ? number : number.replaceFirst("(?<=\\d)\\.0+$", "");
  }

  static boolean isNumberWithComma(String value) {
    return DECIMAL_COMMA_NUMBER.matcher(value).matches() || GROUPED_NUMBER.matcher(value).matches();
  }
}
