package dev.convoy.types.format;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A number template of {@code to_char}, in locale C. */
public final class NumberTemplate {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?i:FM|MI|PL|SG|PR|TH|RN|EEEE|[SDGLV])|\\\\\"|\"(?:\\\\.|[^\"])*+\"?|(?s:.)");

  private final List<String> tokens = new ArrayList<>();
  private final boolean isPadded;
  private final int integerDigitCount;
  private final int fractionDigitCount;

  /** The index of the first digit that is shown even as a leading zero. */
  private final int firstZeroIndex;

  /** The count of fraction digits that are shown even as trailing zeros. */
  private final int fixedFractionCount;

  public NumberTemplate(String template) {
    TOKEN.matcher(template).results().forEach(token -> tokens.add(normalizeToken(token.group())));
    isPadded = !tokens.removeIf("FM"::equals);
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
    firstZeroIndex = digits.contains("0") ? digits.indexOf('0') : Integer.MAX_VALUE;
    fixedFractionCount =
        isPadded ? fractionDigitCount : Math.max(0, digits.lastIndexOf('0') - integerDigitCount);
  }

  public String formatDecimal(BigDecimal value) {
BigDecimal rounded = value.setScale(fractionDigitCount, RoundingMode.HALF_UP);
return formatRounded(rounded, rounded.signum() < 0);
}

/** Rounds the exact binary value, to no more fraction digits than give {@code precision} digits in all. */
public String formatFloat(double value, int precision) {
if (!Double.isFinite(value)) { throw SqlException.createUnsupported("to_char of " + value); }
BigDecimal exact = new BigDecimal(value);
int scale = Math.clamp((long) precision - exact.setScale(0, RoundingMode.HALF_EVEN).precision(), 0, fractionDigitCount);
return formatRounded(exact.setScale(scale, RoundingMode.HALF_EVEN), Math.copySign(1, value) < 0);
}

private String formatRounded(BigDecimal rounded, boolean isNegative) {
String digits = layOutDigits(rounded.abs().setScale(fractionDigitCount, RoundingMode.UNNECESSARY));
boolean isOverflow = digits.startsWith("#");
    boolean hasTrailingSign =
        tokens.indexOf("S") > Math.max(tokens.lastIndexOf("9"), tokens.lastIndexOf("0"));
    StringBuilder result = new StringBuilder();
    boolean hasStarted = false;
    int digitIndex = 0;
    for (String token : tokens) {
      if (isDigit(token) || token.equals(".")) {
        boolean isBeyondScale = token.equals(".") ? rounded.scale() == 0 && !isOverflow : digitIndex >= integerDigitCount + rounded.scale() && (isPadded || isOverflow || token.equals("0"));
if (isBeyondScale) {
// PostgreSQL ends the output at the first position for which the number has no character.
String bracket = isNegative ? ">" : getBlank();
return result + (tokens.contains("PR") ? bracket : hasTrailingSign ? getSign(isNegative) : "");
}
char digit = token.equals(".") ? '.' : digits.charAt(digitIndex++);
        if (digit != ' ' && !hasStarted) {
          result.append(hasTrailingSign ? "" : getLeadingSign(isNegative));
          hasStarted = true;
        }
        result.append(digit == ' ' ? getBlank() : String.valueOf(digit));
        continue;
      }
      result.append(
          switch (token) {
            case "," -> hasStarted ? "," : getBlank();
            case "L" -> " ";
            case "S" -> hasTrailingSign ? getSign(isNegative) : "";
            case "SG" -> getSign(isNegative);
            case "MI" -> isNegative ? "-" : getBlank();
            case "PL" -> isNegative ? getBlank() : "+";
            case "PR" -> isNegative ? ">" : getBlank();
            case "TH" ->
                isNegative || fractionDigitCount > 0
                    ? ""
                    : DateTimeTemplate.getOrdinalSuffix(rounded.longValue());
            case "th" ->
                isNegative || fractionDigitCount > 0
                    ? ""
                    : DateTimeTemplate.getOrdinalSuffix(rounded.longValue())
                        .toLowerCase(Locale.ROOT);
            default ->
                token.length() == 1
                    ? token.replace("\"", "")
                    : token.replaceAll("\\\\(.)|\"", "$1");
          });
    }
    return result.toString();
  }

  /** Returns one character per digit position, a space where none is shown. */
  private String layOutDigits(BigDecimal magnitude) {
    String integer =
        magnitude.toBigInteger().signum() == 0 ? "" : magnitude.toBigInteger().toString();
    if (integer.length() > integerDigitCount) {
      return "#".repeat(integerDigitCount + fractionDigitCount);
    }
    int shownFractionCount = Math.max(fixedFractionCount, magnitude.stripTrailingZeros().scale());
    int firstShownIndex =
        Math.min(
            firstZeroIndex, shownFractionCount == 0 ? integerDigitCount - 1 : integerDigitCount);
    StringBuilder digits = new StringBuilder();
    for (int i = 0; i < integerDigitCount - integer.length(); i++) {
      digits.append(i >= firstShownIndex ? '0' : ' ');
    }
    String plain = magnitude.toPlainString();
    int fractionStart = plain.length() - fractionDigitCount;
    return digits
        .append(integer)
        .append(plain, fractionStart, fractionStart + shownFractionCount)
        .repeat(' ', fractionDigitCount - shownFractionCount)
        .toString();
  }

  private String getLeadingSign(boolean isNegative) {
    if (tokens.contains("S")) {
      return getSign(isNegative);
    }
    if (tokens.contains("MI") || tokens.contains("SG")) {
      return "";
    }
    if (!isNegative) {
      return getBlank();
    }
    return tokens.contains("PR") ? "<" : "-";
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
      case "FM", "MI", "PL", "SG", "PR", "RN", "EEEE", "S", "L", "V" -> keyword;
      default -> token;
    };
  }
}
