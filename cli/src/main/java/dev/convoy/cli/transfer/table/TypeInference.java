package dev.convoy.cli.transfer.table;

import dev.convoy.types.SqlType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the narrowest type that holds all values of a column, in one or more files. Codes with
 * leading zeros or plus signs stay text. A column of mostly numbers or dates with a few other
 * values is refused, because those are usually a total row, a row of units or a marker for missing
 * values.
 */
public final class TypeInference {
  private static final String MONTH_PATTERN =
      "(?i:jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?|oct(ober)?|nov(ember)?|dec(ember)?)";
  private static final String DATE_PATTERN =
      "(\\d{4}[-/]\\d{1,2}[-/]\\d{1,2}|\\d{1,2}[ -]%1$s[ -]\\d{4}|%1$s \\d{1,2},? \\d{4})"
          .formatted(MONTH_PATTERN);
  private static final String TIME_PATTERN =
      "[ T]\\d{1,2}:\\d\\d(:\\d\\d(\\.\\d+)?)?( ?(?i:[ap]m))?";

  private static final Pattern PLAIN_DIGITS = Pattern.compile("[-+]?[\\d.]+");
  private static final Pattern CODE = Pattern.compile("0\\d+");

  /** Numbers with a sign or digits that the server does not read, as accountants write them. */
  private static final Pattern FORMATTED_NUMBER =
      Pattern.compile(
          "\\(%1$s\\)|[-+\u2212\u2013]?%1$s|%1$s-".formatted("\\p{Nd}+([.\uFF0E]\\p{Nd}+)?"));

  private static final Pattern DATE_COLUMN_NAME =
      Pattern.compile("(.*_)?date|day|date_.*|.*_(on|at)");

  /**
   * With this many more untyped than typed values, a column is text and the rest is not examined.
   */
  private static final int MAX_UNTYPED_EXCESS = 1000;

  /** The length of the shortest international telephone number, with its plus sign. */
  private static final int MIN_TELEPHONE_NUMBER_LENGTH = 8;

  private enum Candidate {
    BOOLEAN("(?i)true|false"),
    BIGINT("[+-]?(0|[1-9]\\d{0,17})(\\.0)?"),
    NUMERIC("[+-]?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]\\d{1,3})?"),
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

  /** A spelling that changes the meaning of a column if all of its values have it. */
  private enum Spelling {
    PLUS_SIGN("\\+\\d+"),
    UNSIGNED_DIGITS("\\+?\\d+"),
    IP_ADDRESS("([12]?\\d?\\d\\.){3}[12]?\\d?\\d"),
    CURRENCY("[+-]?\\p{Sc}\\h?[+-]?\\d[\\d.,]*|[+-]?\\d[\\d.,]*\\h?\\p{Sc}"),
    /**
     * A number, alone or before a unit. Without a space, only a usual unit is no part of a code.
     */
    QUANTITY(
        "[+-]?\\d[\\d.,]*(\\h[\\p{L}°][\\p{L}\\p{No}\\d/]{0,11}\\.?|\\h?%|°[CF]?|[kmµ]?g|lbs?|oz|[kcm]?m|mi|ft|ml|k?Wh?|min|ms|[hs]|[kMGT]i?B|pcs)?"),
    /** The days since 1900 of the years 1982 to 2064. */
    DATE_SERIAL("[345]\\d{4}(\\.\\d+)?");

    private final Pattern pattern;

    Spelling(String pattern) {
      this.pattern = Pattern.compile(pattern);
    }
  }

  private final Set<Candidate> candidates = EnumSet.allOf(Candidate.class);
  private final Set<Spelling> commonSpellings = EnumSet.allOf(Spelling.class);
  private final Set<String> declaredTypes = new LinkedHashSet<>();
  private long typedCount;
  private long untypedCount;
  private boolean hasCode;
  private boolean areUntypedValuesNumbers = true;
  private boolean hasTelephoneNumber;
  private boolean hasUnit;
  private String firstLocation = "";
  private String firstUntypedLocation = "";

  private int integerDigitCount;
  private int scale;
  private boolean hasExponent;
  private boolean exceedsDoublePrecision;

  public static boolean isBoolean(String value) {
    return Candidate.BOOLEAN.acceptsValue(value);
  }

  /** Returns whether {@code value} is a boolean, a number, a date or a timestamp. */
  public static boolean isTyped(String value) {
    return Stream.of(Candidate.values()).anyMatch(type -> type.acceptsValue(value));
  }

  /** Adds the type that a file declares for the column. */
  public void addDeclaredType(String type) {
    declaredTypes.add(type);
  }

  /** Returns false once further values cannot change the result. */
  public boolean needsValues() {
    return !hasCode && untypedCount - typedCount <= MAX_UNTYPED_EXCESS;
  }

  /** Adds {@code text} of a CSV file, which is {@code value} in the server's spelling. */
  public void addValue(String text, String value, Path file, long line, String columnName) {
    candidates.removeIf(candidate -> !candidate.acceptsValue(value));
    commonSpellings.removeIf(spelling -> !spelling.pattern.matcher(text).matches());
    hasTelephoneNumber |= text.startsWith("+") && text.length() >= MIN_TELEPHONE_NUMBER_LENGTH;
    if (firstLocation.isEmpty()) {
      firstLocation = file + ": " + CopyRowWriter.formatLocation(line, columnName, text);
    }
    if (!candidates.isEmpty() || isTyped(value)) {
      typedCount++;
    } else {
      hasUnit |= !PLAIN_DIGITS.matcher(text.replace(',', '.')).matches();
      hasCode = CODE.matcher(value).matches();
      areUntypedValuesNumbers &=
          FORMATTED_NUMBER.matcher(value).matches() && !PLAIN_DIGITS.matcher(value).matches();
      if (untypedCount++ == 0) {
        firstUntypedLocation = file + ": " + CopyRowWriter.formatLocation(line, columnName, text);
      }
    }
    if (candidates.contains(Candidate.NUMERIC)) {
      addNumber(value);
    }
  }

  private void addNumber(String value) {
    BigDecimal number = new BigDecimal(value);
    integerDigitCount = Math.max(integerDigitCount, number.precision() - number.scale());
    scale = Math.max(scale, number.scale());
    boolean isScientific = value.indexOf('e') >= 0 || value.indexOf('E') >= 0;
    hasExponent |= isScientific;
    if (!exceedsDoublePrecision
        && (isScientific || number.precision() >= MathContext.DECIMAL64.getPrecision())) {
      exceedsDoublePrecision = !ValueOptions.fitsFloatingPoint(number, false);
    }
  }

  /** Adds what {@code later} has found in another file. */
  void addInference(TypeInference later) {
    candidates.retainAll(later.candidates);
    commonSpellings.retainAll(later.commonSpellings);
    declaredTypes.addAll(later.declaredTypes);
    typedCount += later.typedCount;
    untypedCount += later.untypedCount;
    hasCode |= later.hasCode;
    hasUnit |= later.hasUnit;
    areUntypedValuesNumbers &= later.areUntypedValuesNumbers;
    hasTelephoneNumber |= later.hasTelephoneNumber;
    firstLocation = firstLocation.isEmpty() ? later.firstLocation : firstLocation;
    firstUntypedLocation =
        firstUntypedLocation.isEmpty() ? later.firstUntypedLocation : firstUntypedLocation;
    integerDigitCount = Math.max(integerDigitCount, later.integerDigitCount);
    scale = Math.max(scale, later.scale);
    hasExponent |= later.hasExponent;
    exceedsDoublePrecision |= later.exceedsDoublePrecision;
  }

  boolean hasEvidence() {
    return typedCount + untypedCount > 0 || !declaredTypes.isEmpty();
  }

  TableColumn createColumn(String name) {
    Set<String> types = new LinkedHashSet<>(declaredTypes);
    if (typedCount + untypedCount > 0) {
      checkValues(name);
      types.add(getTypeOfValues());
    }
    return new TableColumn(name, findCommonType(name, types));
  }

  private void checkValues(String name) {
    if (!hasCode && untypedCount > 0 && typedCount > untypedCount) {
      throw new IllegalArgumentException(
          ("%s: %d of the column's %d values are numbers, dates or booleans, but not this one;"
                  + " correct it, remove its row, name it with --null, or use --text %s")
              .formatted(firstUntypedLocation, typedCount, typedCount + untypedCount, name));
    }
    if (untypedCount == 0 && candidates.isEmpty()) {
      throw new IllegalArgumentException(
          "%s: the column mixes numbers, dates or booleans, or times with and without an offset; create the table first, or use --text %s"
              .formatted(firstLocation, name));
    }
    if (untypedCount > 0 && areUntypedValuesNumbers) {
      throw new IllegalArgumentException(
          "%s: a number must have ASCII digits and a leading sign, as in -17.25; correct it, or use --text %s"
              .formatted(firstUntypedLocation, name));
    }
    if (commonSpellings.contains(Spelling.CURRENCY)) {
      throw new IllegalArgumentException(
          "%s: the amounts have a currency sign; remove it to load numbers, or use --text %s"
              .formatted(firstLocation, name));
    }
    if (!hasCode && untypedCount > 0 && hasUnit && commonSpellings.contains(Spelling.QUANTITY)) {
      throw new IllegalArgumentException(
          "%s: the numbers have a unit, and text would not sort or add up; remove it to load numbers, or use --text %s"
              .formatted(firstUntypedLocation, name));
    }
    if (commonSpellings.contains(Spelling.DATE_SERIAL)
        && DATE_COLUMN_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "%s: the values look like a spreadsheet's serial numbers of dates; save them as dates, or create the table with a column of numbers"
              .formatted(firstLocation));
    }
  }

  private String getTypeOfValues() {
    if (candidates.isEmpty()
        || commonSpellings.contains(Spelling.PLUS_SIGN)
        || commonSpellings.contains(Spelling.IP_ADDRESS)
        || (hasTelephoneNumber && commonSpellings.contains(Spelling.UNSIGNED_DIGITS))) {
      return "text";
    }
    Candidate best = candidates.iterator().next();
    if (best != Candidate.NUMERIC) {
      return best.name().toLowerCase(Locale.ROOT);
    }
    if (integerDigitCount + scale <= SqlType.MAX_LONG_PRECISION) {
      return "numeric(" + SqlType.MAX_LONG_PRECISION + "," + scale + ")";
    }
    return hasExponent && !exceedsDoublePrecision ? "double precision" : "numeric";
  }

  private static String findCommonType(String name, Set<String> types) {
    Predicate<String> coversAll = pattern -> types.stream().allMatch(type -> type.matches(pattern));
    if (types.size() <= 1) {
      return types.stream().findFirst().orElse("text");
    } else if (coversAll.test("integer|bigint")) {
      return "bigint";
    } else if (coversAll.test("integer|real|double precision")) {
      return "double precision";
    } else if (coversAll.test("integer|bigint|real|double precision|numeric.*")) {
      return "numeric";
    } else if (coversAll.test("date|timestamp")) {
      return "timestamp";
    }
    throw new IllegalArgumentException(
        "the files have the types %s in column %s; create the table first, or use --text %2$s"
            .formatted(types, name));
  }
}
