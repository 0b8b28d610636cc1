package dev.convoy.cli.transfer;

import dev.convoy.types.SqlType;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the narrowest type that holds all values of a CSV column. Codes with leading zeros stay
 * text.
 */
final class TypeInference {
  private static final String DATE_PATTERN = "\\d{4}[-/]\\d{1,2}[-/]\\d{1,2}";
  private static final String TIME_PATTERN = "[ T]\\d{1,2}:\\d\\d(:\\d\\d(\\.\\d+)?)?";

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
  }

  private final CsvOptions options;
  private final boolean isPointAmbiguous;
  private final Set<Candidate> candidates = EnumSet.allOf(Candidate.class);
  private boolean hasValue;
  private int integerDigitCount;
  private int scale;

  TypeInference(CsvOptions options, boolean isPointAmbiguous) {
    this.options = options;
    this.isPointAmbiguous = isPointAmbiguous;
  }

  void addValue(String text) {
    if (candidates.isEmpty() || text.isBlank()) {
      return;
    }
    hasValue = true;
    String value = normalizeValue(text.strip());
    candidates.removeIf(candidate -> !candidate.pattern.matcher(value).matches());
    int point = value.indexOf('.');
    integerDigitCount = Math.max(integerDigitCount, point < 0 ? value.length() : point);
    scale = Math.max(scale, point < 0 ? 0 : value.length() - point - 1);
  }

  String getType() {
    Optional<Candidate> best = candidates.stream().findFirst().filter(_ -> hasValue);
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
