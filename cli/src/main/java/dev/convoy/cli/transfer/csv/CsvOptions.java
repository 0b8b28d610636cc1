package dev.convoy.cli.transfer.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a CSV file is written. */
public final class CsvOptions {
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

  /** Returns null unless an option names the separator. */
  @Nullable DecimalSeparator findDecimalSeparator() {
    return usesDecimalComma
        ? DecimalSeparator.COMMA
        : usesDecimalPoint ? DecimalSeparator.POINT : null;
  }
}
