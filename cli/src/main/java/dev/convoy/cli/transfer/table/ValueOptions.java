package dev.convoy.cli.transfer.table;

import com.google.common.base.Utf8;
import dev.convoy.types.format.IntervalParser;
import dev.convoy.types.format.Strings;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Refuses the values of any file that the server would round, truncate or have to guess at. */
public final class ValueOptions {
  private static final String ROUND_HINT = "; change the column's type, or use --round";
  private static final int EXACT_REAL_DIGIT_COUNT = 6;
  private static final int EXACT_DOUBLE_DIGIT_COUNT = 15;
  private static final int ISO_DATE_LENGTH = 10;
  private static final int MAX_FRACTION_DIGIT_COUNT = 6;

  private static final Pattern NUMERIC_TYPE = Pattern.compile("numeric\\(\\d+, ?(\\d+)\\)");
  private static final Pattern ARRAY_ELEMENT =
      Pattern.compile("\"([^\"]*)\"|(?!(?i:null)\\s*[,}])(?<=[{,\\s])[^{},\"\\s][^{},\"]*");
  private static final Pattern ARRAY_ESCAPE = Pattern.compile("\\\\(?:\\\\[0-7]{3}|.)");
  private static final Pattern OCTAL_BYTE = Pattern.compile("\\\\[0-7]{3}");
  private static final Pattern NANOSECONDS = Pattern.compile("\\.\\d{6}0*[1-9]");
  private static final Pattern BARE_NUMBER = Pattern.compile("[+-]?[\\d.]*[1-9][\\d.]*([eE].*)?");
  private static final Pattern MIDNIGHT =
      Pattern.compile(
          "(?i)(\\s+bc)?([t,\\s]+(0[0:.]*|12:00[0:.]*\\s*am))?\\s*([+-][\\d:]+|(?!t\\d)[a-z][\\w/+:-]*)?(?<!pm)(\\s*(bc|ad))?");
  private static final Pattern LOCAL_OR_UTC_TIME =
      Pattern.compile(
          "(?i)(\\s+bc)?([t,\\s]+[\\d:.]+\\s*([ap]m)?)?\\s*(z|utc|gmt)?([+-][0:]+)?(\\s*(bc|ad))?");

  @Option(
      names = "--date-order",
      description = "dmy or mdy: how to read a date such as 01/02/2026.")
  public DateNormalizer.@Nullable DateOrder dateOrder;

  @Option(
      names = "--round",
      description =
          "Round a value to the precision of its column, and drop a time of day or an offset that the column cannot hold.")
  boolean roundsValues;

  /**
   * Returns the function that prepares a value for {@code column}. It raises
   * IllegalArgumentException; a value of another type passes, for the server to refuse.
   */
  public UnaryOperator<String> createConverter(TableColumn column) {
    String type = column.type();
    if (type.matches("(name|\"char\")(\\[])?")) {
      return value -> checkLength(value, type);
    }
    if (type.endsWith("[]")) {
      TableColumn element = new TableColumn(column.name(), type.replace("[]", ""));
      return element.isString() || element.type().startsWith("json")
          ? value -> value
          : createArrayConverter(createConverter(element));
    }
    if (column.isDateOrTimestamp()) {
      boolean isDate = type.equals("date");
      boolean hasZone = type.equals("timestamptz") || type.endsWith(" with time zone");
      return value -> convertDate(value.strip(), isDate, hasZone);
    }
    if (column.isTime() && !roundsValues) {
      return this::checkTime;
    }
    if (type.equals("interval")) {
      return this::checkInterval;
    }
    if (!roundsValues && (type.equals("real") || type.equals("double precision"))) {
      return value -> checkDigits(value, type);
    }
    Matcher numeric = NUMERIC_TYPE.matcher(type);
    if (numeric.matches() && !roundsValues) {
      int scale = Integer.parseInt(numeric.group(1));
      return value -> checkScale(value, scale, type);
    }
    return value -> value;
  }

  /** The input functions of name and "char" truncate, whereas that of varchar raises an error. */
  private static String checkLength(String value, String type) {
    int maxByteCount = type.startsWith("name") ? Strings.MAX_NAME_BYTES : 1;
    Stream<String> elements =
        type.endsWith("[]")
            ? ARRAY_ELEMENT
                .matcher(ARRAY_ESCAPE.matcher(value).replaceAll("_"))
                .results()
                .map(match -> match.group(1) != null ? match.group(1) : match.group().strip())
            : Stream.of(value);
    if (elements
        .filter(element -> maxByteCount > 1 || !OCTAL_BYTE.matcher(element).matches())
        .anyMatch(element -> Utf8.encodedLength(element) > maxByteCount)) {
      throw new IllegalArgumentException(
          "the type %s holds only %d byte(s) in a value; change the column's type"
              .formatted(type, maxByteCount));
    }
    return value;
  }

  private static UnaryOperator<String> createArrayConverter(UnaryOperator<String> converter) {
    return value ->
        ARRAY_ELEMENT
            .matcher(value)
            .replaceAll(
                element ->
                    Matcher.quoteReplacement(
                        '"'
                            + converter.apply(
                                element.group(1) != null
                                    ? element.group(1)
                                    : element.group().strip())
                            + '"'));
  }

  private String convertDate(String value, boolean isDate, boolean hasZone) {
    if (isPlainIsoText(value, isDate, hasZone)) {
      return value;
    }
    DateNormalizer.DateTime dateTime = DateNormalizer.normalizeDate(value, dateOrder);
    if (!roundsValues && isDate && !MIDNIGHT.matcher(dateTime.suffix()).matches()) {
      throw new IllegalArgumentException("a date column cannot hold a time of day" + ROUND_HINT);
    }
    if (!roundsValues
        && !isDate
        && !hasZone
        && !LOCAL_OR_UTC_TIME.matcher(dateTime.suffix()).matches()) {
      throw new IllegalArgumentException(
          "a column of type timestamp cannot hold a time zone" + ROUND_HINT);
    }
    checkFraction(dateTime.suffix());
    return dateTime.toString();
  }

  /** Recognizes the usual spellings, in which no check can fail, without a regular expression. */
  private static boolean isPlainIsoText(String value, boolean isDate, boolean hasZone) {
    if (value.length() < ISO_DATE_LENGTH
        || value.charAt(4) != '-'
        || value.charAt(7) != '-'
        || !Character.isDigit(value.charAt(1))
        || !Character.isDigit(value.charAt(2))) {
      return false;
    }
    if (isDate) {
      return value.length() == ISO_DATE_LENGTH;
    }
    int end = ISO_DATE_LENGTH + 1;
    while (end < value.length() && "0123456789:.".indexOf(value.charAt(end)) >= 0) {
      end++;
    }
    int point = value.lastIndexOf('.');
    return (point < 0 || (point < end && end - point - 1 <= MAX_FRACTION_DIGIT_COUNT))
        && (hasZone
            || value.length() == ISO_DATE_LENGTH
            || (end == value.length() && " T".indexOf(value.charAt(ISO_DATE_LENGTH)) >= 0));
  }

  private String checkTime(String value) {
    if (!LOCAL_OR_UTC_TIME.matcher(" " + value.strip()).matches()) {
      throw new IllegalArgumentException(
          "a time column holds only a time of day, without a date or a time zone" + ROUND_HINT);
    }
    checkFraction(value);
    return value;
  }

  private String checkInterval(String value) {
    if (BARE_NUMBER.matcher(value.strip()).matches()) {
      throw new IllegalArgumentException(
          "an interval needs a unit; write it as text such as \"90 seconds\", or load it into a column of numbers");
    }
    checkFraction(value);
    if (!roundsValues && value.contains(".") && IntervalParser.needsRounding(value)) {
      throw new IllegalArgumentException(
          "an interval stores years in whole months, and times in whole microseconds; use --round");
    }
    return value;
  }

  private void checkFraction(String value) {
    if (!roundsValues && NANOSECONDS.matcher(value).find()) {
      throw new IllegalArgumentException("times are stored in whole microseconds; use --round");
    }
  }

  private static String checkDigits(String value, String type) {
    boolean isReal = type.equals("real");
    if (value.length() <= (isReal ? EXACT_REAL_DIGIT_COUNT : EXACT_DOUBLE_DIGIT_COUNT)) {
      return value;
    }
    try {
      if (fitsFloatingPoint(new BigDecimal(value.strip()), isReal)) {
        return value;
      }
    } catch (NumberFormatException _) {
      return value;
    }
    throw new IllegalArgumentException(
        "the type " + type + " cannot hold all of these digits" + ROUND_HINT);
  }

  /** Returns whether the nearest {@code real} or {@code double precision} has the same digits. */
  static boolean fitsFloatingPoint(BigDecimal number, boolean isReal) {
    double nearest = isReal ? number.floatValue() : number.doubleValue();
    if (!Double.isFinite(nearest)) {
      return false;
    }
    String shortestText = isReal ? Float.toString((float) nearest) : Double.toString(nearest);
    return new BigDecimal(shortestText).compareTo(number) == 0
        || new BigDecimal(nearest)
                .round(new MathContext(number.stripTrailingZeros().precision()))
                .compareTo(number)
            == 0;
  }

  private static String checkScale(String value, int scale, String type) {
    int point = value.indexOf('.');
    if ((point < 0 || value.length() - point - 1 <= scale)
        && value.indexOf('e') < 0
        && value.indexOf('E') < 0) {
      return value;
    }
    BigDecimal number;
    try {
      number = new BigDecimal(value.strip());
    } catch (NumberFormatException _) {
      return value;
    }
    if (number.stripTrailingZeros().scale() > scale) {
      throw new IllegalArgumentException(
          "the type " + type + " holds only " + scale + " decimal places" + ROUND_HINT);
    }
    return value;
  }
}
