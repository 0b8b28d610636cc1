package dev.convoy.bench.freight;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The share of one of {@code count} driver machines; {@code index} counts from 0. */
record DriverPart(int index, int count) {
  static final DriverPart WHOLE = new DriverPart(0, 1);

  /** Parses {@code I/N}, where I counts from 1. */
  static final class Converter implements ITypeConverter<DriverPart> {
    @Override
    public DriverPart convert(String text) {
      Matcher matcher = Pattern.compile("([1-9]\\d{0,3})/([1-9]\\d{0,3})").matcher(text);
      if (!matcher.matches()
          || Integer.parseInt(matcher.group(1)) > Integer.parseInt(matcher.group(2))) {
        throw new TypeConversionException(
            "expected I/N with 1 <= I <= N, such as 2/8, not " + text);
      }
      return new DriverPart(
          Integer.parseInt(matcher.group(1)) - 1, Integer.parseInt(matcher.group(2)));
    }
  }

  @Override
  public String toString() {
    return (index + 1) + "/" + count;
  }
}
