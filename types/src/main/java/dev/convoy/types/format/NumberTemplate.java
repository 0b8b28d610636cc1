package dev.convoy.types.format;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A number template of {@code to_char}, in locale C. */
public final class NumberTemplate {
  private static final Pattern TOKEN =
      Pattern.compile(
          "FM|MI|PL|SG|SP|PR|TH|RN|EEEE|fm|mi|pl|sg|sp|pr|th|rn|eeee|"
              + "\\\\\"|\"(?:\\\\.|[^\"])*+\"?|(?s:.)");

  private final List<String> tokens = new ArrayList<>();
  private final boolean isPadded;
  private final int integerDigitCount;
  private final int fractionDigitCount;

  private final boolean hasPoint;
  private final boolean hasTrailingSign;

  /** The index of the first integer digit that is shown even as a leading zero. */
  private final int firstZeroIndex;

  /** The count of digits up to the last one that is shown even as a trailing zero. */
  private final int fixedDigitCount;

  public NumberTemplate(String template) {
    TOKEN
        .matcher(template)
        .results()
        .forEach(
            token -> {
              Cancellation.checkCancellation();
              tokens.add(normalizeToken(token.group()));
            });
    isPadded = !tokens.removeIf("FM"::equals);
    checkSigns(template);
    if (tokens.contains("RN") || tokens.contains("EEEE") || tokens.contains("V")) {
      throw SqlException.createUnsupported("RN, EEEE or V in a number template");
    }
    String digits =
        tokens.stream()
            .filter(token -> isDigit(token) || token.equals("."))
            .collect(Collectors.joining());
    if (digits.indexOf('.') != digits.lastIndexOf('.')) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "multiple decimal points in \"" + template + "\"");
    }
    integerDigitCount = digits.contains(".") ? digits.indexOf('.') : digits.length();
    fractionDigitCount = Math.max(0, digits.length() - integerDigitCount - 1);
    hasPoint = digits.contains(".");
    hasTrailingSign =
        tokens.contains("S")
            && tokens.subList(0, tokens.indexOf("S")).stream()
                    .filter(NumberTemplate::isDigit)
                    .count()
                >= integerDigitCount;
    firstZeroIndex =
        digits.substring(0, integerDigitCount).contains("0")
            ? digits.indexOf('0')
            : Integer.MAX_VALUE;
    fixedDigitCount = digits.replace(".", "").lastIndexOf('0') + 1;
  }

  private void checkSigns(String template) {
    List<String> signs =
        tokens.stream().filter(Set.of("S", "MI", "PL", "SG", "PR")::contains).toList();
    if (signs.size() > 1 && signs.getFirst().equals("PR") && !signs.contains("S")) {
      throw SqlException.createUnsupported("a sign after PR in a number template");
    }
    if (signs.size() > 1 && (signs.contains("S") || signs.contains("PR"))) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "cannot use \"S\" or \"PR\" with another sign in \"" + template + "\"");
    }
    if (tokens.stream().dropWhile(token -> !token.equals("PR")).anyMatch(NumberTemplate::isDigit)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "digits must be ahead of \"PR\" in \"" + template + "\"");
    }
  }

  public String formatDecimal(BigDecimal value) {
    BigDecimal rounded = value.setScale(fractionDigitCount, RoundingMode.HALF_UP);
    return new Layout(rounded.abs().toPlainString(), fractionDigitCount, rounded.signum() < 0)
        .formatTokens();
  }

  /**
   * Rounds the exact binary value, to no more fraction digits than give {@code precision} digits in
   * all.
   */
  public String formatFloat(double value, int precision) {
    int scale =
        Math.clamp((long) precision - formatMagnitude(value, 0).length(), 0, fractionDigitCount);
    return new Layout(formatMagnitude(value, scale), scale, Double.compare(value, 0) < 0)
        .formatTokens();
  }

  private static String formatMagnitude(double value, int scale) {
    return Double.isFinite(value)
        ? new BigDecimal(Math.abs(value)).setScale(scale, RoundingMode.HALF_EVEN).toPlainString()
        : Double.toString(Math.abs(value));
  }

  /** The output for one number. A <i>position</i> is a digit or the point of the template. */
  private final class Layout {
    private final StringBuilder result = new StringBuilder();
    private final String number;
    private final boolean isNegative;

    /** The positions before the first character of the number. */
    private final int leadingCount;

    /** The index of the last character that fill mode shows; -1 if all are shown. */
    private final int lastShownIndex;

    /** Whether the number starts with a zero before its point that is not shown. */
    private final boolean hidesZero;

    /** The count of positions before a trailing sign. */
    private final int signPosition;

    private boolean needsLeadingSign;
    private boolean isAfterDigit;
    private int position;

    Layout(String magnitude, int scale, boolean isNegative) {
      this.isNegative = isNegative;
      int integerLength = magnitude.contains(".") ? magnitude.indexOf('.') : magnitude.length();
      number =
          integerLength > integerDigitCount
              ? "#".repeat(integerDigitCount) + "." + "#".repeat(scale)
              : magnitude;
      leadingCount = Math.max(0, integerDigitCount - integerLength);
      int lastIndex = isPadded || !hasPoint || !number.contains(".") ? -1 : number.length() - 1;
      while (lastIndex > Math.max(0, fixedDigitCount - leadingCount)
          && number.charAt(lastIndex) == '0') {
        lastIndex--;
      }
      lastShownIndex = lastIndex;
      hidesZero = firstZeroIndex == Integer.MAX_VALUE && number.startsWith("0") && scale > 0;
      needsLeadingSign =
          !tokens.contains("MI")
              && !tokens.contains("SG")
              && (isNegative || isPadded || tokens.contains("S"));
      signPosition =
          integerDigitCount
              + scale
              + (hasPoint ? 1 : 0)
              - (needsLeadingSign || leadingCount > 0 ? 0 : 1);
    }

    String formatTokens() {
      for (String token : tokens) {
        switch (token) {
          case "9", "0", "." -> appendPosition(token);
          case "," -> result.append(isAfterDigit ? "," : getBlank());
          case "L" -> result.append(' ');
          case "S", "PR", "B", "C", "SP" -> {}
          case "SG" -> result.append(getSign(isNegative));
          case "MI" -> result.append(isNegative ? "-" : getBlank());
          case "PL" -> result.append(isNegative ? getBlank() : "+");
          case "TH" -> result.append(getOrdinalSuffix());
          case "th" -> result.append(getOrdinalSuffix().toLowerCase(Locale.ROOT));
          default ->
              result.append(
                  token.length() == 1
                      ? token.replace("\"", "")
                      : token.replaceAll("\\\\(.)|\"", "$1"));
        }
      }
      // PostgreSQL ends the output at the first position for which the number has no character.
      return result.substring(0, result.append('\0').indexOf("\0"));
    }

    private void appendPosition(String token) {
      int index = position - leadingCount;
      boolean isHiddenZero = hidesZero && index <= 0;
      boolean endsAtPoint = lastShownIndex >= 0 && number.charAt(lastShownIndex) == '.';
      if (needsLeadingSign
          && !hasTrailingSign
          && (index >= 0 || position == firstZeroIndex)
          && (!isHiddenZero || endsAtPoint)) {
        result.append(
            tokens.contains("S")
                ? getSign(isNegative)
                : !isNegative ? getBlank() : tokens.contains("PR") ? "<" : "-");
        needsLeadingSign = false;
      }
      char character = index < 0 ? '0' : index < number.length() ? number.charAt(index) : '\0';
      boolean isShown =
          index < 0
              ? position >= firstZeroIndex
              : !isHiddenZero
                  && (lastShownIndex < 0 || index <= lastShownIndex || token.equals("0"));
      result.append(
          isShown || (index == 0 && endsAtPoint) ? String.valueOf(character) : getBlank());
      isAfterDigit = isShown && character != '.';
      if (++position == signPosition) {
        result.append(
            hasTrailingSign
                ? getSign(isNegative)
                : needsLeadingSign || !tokens.contains("PR") ? "" : isNegative ? ">" : getBlank());
      }
    }

    private String getOrdinalSuffix() {
      if (isNegative || hasPoint || number.startsWith("#")) {
        return "";
      }
      if (!Character.isDigit(number.charAt(0))) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION, "\"" + number + "\" is not a number");
      }
      return DateTimeTemplate.getOrdinalSuffix(
          Long.parseLong(number.substring(Math.max(0, number.length() - 2))));
    }
  }

  private String getBlank() {
    return isPadded ? " " : "";
  }

  private static String getSign(boolean isNegative) {
    return isNegative ? "-" : "+";
  }

  private static boolean isDigit(String token) {
    return token.equals("9") || token.equals("0");
  }

  private static String normalizeToken(String token) {
    String keyword = token.toUpperCase(Locale.ROOT);
    return switch (keyword) {
      case "D" -> ".";
      case "G" -> ",";
      case "FM", "MI", "PL", "SG", "PR", "RN", "EEEE", "S", "SP", "L", "V", "B", "C" -> keyword;
      default -> token;
    };
  }
}
