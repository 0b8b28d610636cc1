package dev.convoy.cli.transfer;

import dev.convoy.types.SqlType;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the narrowest type that holds all values of a CSV column. Codes with leading zeros stay
 * text. A column of mostly numbers or dates with a few other values is refused, because those are
 * usually a total row, a row of units or a marker for missing values.
 */
final class TypeInference {
  private static final String MONTH_PATTERN =
      "(?i:jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?|oct(ober)?|nov(ember)?|dec(ember)?)";
  private static final String DATE_PATTERN =
      "(\\d{4}[-/]\\d{1,2}[-/]\\d{1,2}|\\d{1,2}[ -]%1$s[ -]\\d{4}|%1$s \\d{1,2},? \\d{4})"
          .formatted(MONTH_PATTERN);
  private static final String TIME_PATTERN = "[ T]\\d{1,2}:\\d\\d(:\\d\\d(\\.\\d+)?)?";

  private static final Pattern CODE = Pattern.compile("0\\d+");

  /**
   * With this many more untyped than typed values, a column is text and the rest is not examined.
   */
  private static final int MAX_UNTYPED_EXCESS = 1000;

  private enum Candidate {
    BOOLEAN("(?i)true|false"),
    BIGINT("[+-]?(0|[1-9]\\d{0,17})"),
    NUMERIC("[+-]?(0|[1-9]\\d*)(\\.\\d+)?"),
    FLOAT8("[+-]?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]\\d{1,3})?"),
    DATE(DATE_PATTERN),
    TIMESTAMP(DATE_PATTERN + "(" + TIME_PATTERN + ")?"),
    TIMESTAMPTZ(DATE_PATTERN + TIME_PATTERN + "(Z|[+-]\\d\\d(:?\\d\\d)?)");

    private final Pattern pattern;

    Candidate(String pattern) {
      this.pattern = Pattern.compile(pattern);
    }

    boolean acceptsValue(String value) {
      return pattern.matcher(value).matches();
    }
  }

  private final CsvOptions options;
  private final boolean isPointAmbiguous;
  private final Set<Candidate> candidates = EnumSet.allOf(Candidate.class);
  private long typedCount;
  private long untypedCount;
  private boolean hasCode;
  private String firstUntypedValue = "";
  private long firstUntypedLine;

  private int integerDigitCount;
  private int scale;

  TypeInference(CsvOptions options, boolean isPointAmbiguous) {
    this.options = options;
    this.isPointAmbiguous = isPointAmbiguous;
  }

  void addValue(String text, long line) {
    if (hasCode || untypedCount - typedCount > MAX_UNTYPED_EXCESS || text.isBlank()) {
      return;
    }

    String value = normalizeValue(text.strip());
    candidates.removeIf(candidate -> !candidate.acceptsValue(value));
    if (!candidates.isEmpty()
        || Stream.of(Candidate.values()).anyMatch(type -> type.acceptsValue(value))) {
      typedCount++;
    } else {
      hasCode = CODE.matcher(value).matches();
      if (untypedCount++ == 0) {
        firstUntypedValue = text;
        firstUntypedLine = line;
      }
    }

    int point = value.indexOf('.');
    integerDigitCount = Math.max(integerDigitCount, point < 0 ? value.length() : point);
    scale = Math.max(scale, point < 0 ? 0 : value.length() - point - 1);
  }

  TableColumn createColumn(String name) {
    if (options.textColumnNames.stream().map(TableColumn::normalizeName).anyMatch(name::equals)) {
      return new TableColumn(name, "text");
    }
    if (!hasCode && untypedCount > 0 && typedCount > untypedCount) {
      throw new IllegalArgumentException(
          ("line %d, column %s, value \"%s\": %d of the column's %d values are numbers, dates or booleans, but not this one;"
                  + " correct it, remove its row, name it with --null, or use --text %2$s")
              .formatted(
                  firstUntypedLine,
                  name,
                  firstUntypedValue,
                  typedCount,
                  typedCount + untypedCount));
    }
    return new TableColumn(name, getType());
  }

  private String getType() {
    Optional<Candidate> best = candidates.stream().findFirst().filter(_ -> typedCount > 0);
    if (best.equals(Optional.of(Candidate.NUMERIC))
        && integerDigitCount + scale <= SqlType.MAX_LONG_PRECISION) {
      return "numeric(" + SqlType.MAX_LONG_PRECISION + "," + scale + ")";
    }
    return best.map(candidate -> candidate.name().toLowerCase(Locale.ROOT)).orElse("text");
  }

  /**
   * An ambiguous value counts as a number or a date, so that loading it names the option that is
   * needed.
   */
  private String normalizeValue(String value) {
    boolean isDate = CsvOptions.LOCAL_DATE.matcher(value).matches();
    try {
      if (isDate) {
        return options.normalizeDate(value);
      }
      return CsvOptions.isNumberWithComma(value)
          ? options.normalizeNumber(value, isPointAmbiguous)
          : value;
    } catch (IllegalArgumentException _) {
      return isDate ? "2000-01-01" : "0.0";
    }
  }
}
