package dev.convoy.server.settings;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The units of a numeric parameter. Each list is in descending order of size. */
record Units(List<Unit> units, long defaultMultiplier) {
  record Unit(String suffix, long multiplier) {}

  static final Units COUNT = new Units(List.of(new Unit("", 1)), 1);
  static final Units BYTES =
      new Units(
          List.of(
              new Unit("TB", 1L << 40),
              new Unit("GB", 1 << 30),
              new Unit("MB", 1 << 20),
              new Unit("kB", 1 << 10),
              new Unit("B", 1)),
          1 << 10);
  static final Units MILLISECONDS =
      new Units(
          List.of(
              new Unit("d", 86_400_000),
              new Unit("h", 3_600_000),
              new Unit("min", 60_000),
              new Unit("s", 1000),
              new Unit("ms", 1)),
          1);

  private static final Pattern QUANTITY =
      Pattern.compile("\\s*(\\d{1,19}(?:\\.\\d{1,6})?)\\s*([A-Za-z]*)\\s*");

  /** Returns {@code text} in the smallest unit. Accepts every result of {@link #normalize}. */
  long parse(String text) {
    Matcher matcher = QUANTITY.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected a non-negative number");
    }
    BigInteger quantity =
        new BigDecimal(matcher.group(1))
            .multiply(BigDecimal.valueOf(getMultiplier(matcher.group(2))))
            .setScale(0, RoundingMode.HALF_UP)
            .toBigInteger();
    if (quantity.bitLength() >= Long.SIZE) {
      throw new IllegalArgumentException(
          "the maximum is " + Long.MAX_VALUE + units.getLast().suffix());
    }
    return quantity.longValue();
  }

  /** As {@link #parse}, for a result of {@link #normalize}. Sessions call this for each message. */
  long parseNormalized(String text) {
    int length = text.length();
    while (Character.isLetter(text.charAt(length - 1))) {
      length--;
    }
    return Long.parseLong(text, 0, length, 10) * getMultiplier(text.substring(length));
  }

  /** Returns {@code text} in the largest unit that expresses it exactly. */
  String normalize(String text) {
    long quantity = parse(text);
    if (quantity == 0) {
      return "0";
    }
    Unit unit =
        units.stream()
            .filter(candidate -> quantity % candidate.multiplier() == 0)
            .findFirst()
            .orElseThrow();
    return quantity / unit.multiplier() + unit.suffix();
  }

  private long getMultiplier(String suffix) {
    if (suffix.isEmpty()) {
      return defaultMultiplier;
    }
    for (Unit unit : units) {
      if (unit.suffix().equalsIgnoreCase(suffix)) {
        return unit.multiplier();
      }
    }
    throw new IllegalArgumentException(
        "valid units are " + units.stream().map(Unit::suffix).toList());
  }
}
