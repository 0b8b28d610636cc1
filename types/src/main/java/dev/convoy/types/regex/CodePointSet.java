package dev.convoy.types.regex;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** An immutable set of code points. */
final class CodePointSet {
  static final CodePointSet EMPTY = new CodePointSet(new int[0]);
  static final CodePointSet ALL = EMPTY.complement();

  private static final Map<String, CodePointSet> UNICODE_CLASSES = new ConcurrentHashMap<>();

  /** No later code point has another case. */
  private static final int LAST_CASED_CODE_POINT = 0x1E943;

  /** Ascending code points at which membership changes; the first is a member. */
  private final int[] boundaries;

  private CodePointSet(int[] boundaries) {
    this.boundaries = boundaries;
  }

  static CodePointSet createRange(int first, int last) {
    return new CodePointSet(new int[] {first, last + 1});
  }

  /** Returns the POSIX class {@code name}. Raises 2201B. */
  static CodePointSet createClass(String name, boolean isUnicode) {
    CodePointSet ascii = createAsciiClass(name);
    return !isUnicode
        ? ascii
        : UNICODE_CLASSES.computeIfAbsent(
            name,
            _ ->
                ascii.create(
                    IntStream.rangeClosed(0x80, Character.MAX_CODE_POINT),
                    codePoint ->
                        ascii.contains(codePoint)
                            || (codePoint >= 0x80 && isInUnicodeClass(name, codePoint))));
  }

  private static boolean isInUnicodeClass(String name, int codePoint) {
    return switch (name) {
      case "alnum", "alpha", "word" ->
          Character.isAlphabetic(codePoint) || Character.isDigit(codePoint);
      // As in glibc, a titlecase letter is in the classes that its case mappings imply.
      case "lower" ->
          Character.isLowerCase(codePoint) || Character.toUpperCase(codePoint) != codePoint;
      case "upper" ->
          Character.isUpperCase(codePoint) || Character.toLowerCase(codePoint) != codePoint;
      case "space" -> Character.isWhitespace(codePoint);
      case "print" -> Character.isDefined(codePoint) && !Character.isISOControl(codePoint);
      case "graph" -> isInUnicodeClass("print", codePoint) && !isInUnicodeClass("space", codePoint);
      case "punct" -> isInUnicodeClass("graph", codePoint) && !isInUnicodeClass("alnum", codePoint);
      default -> false;
    };
  }

  private static CodePointSet createAsciiClass(String name) {
    String ranges =
        switch (name) {
          case "alnum" -> "09AZaz";
          case "alpha" -> "AZaz";
          case "ascii" -> "\0\177";
          case "blank" -> "\t\t  ";
          case "cntrl" -> "\0\37\177\237";
          case "digit" -> "09";
          case "graph" -> "!~";
          case "lower" -> "az";
          case "print" -> " ~";
          case "punct" -> "!/:@[`{~";
          case "space" -> "\t\r  ";
          case "upper" -> "AZ";
          case "word" -> "09AZ__az";
          case "xdigit" -> "09AFaf";
          default -> throw RegexScanner.createError("invalid character class \"" + name + "\"");
        };
    return new CodePointSet(
        IntStream.range(0, ranges.length()).map(i -> ranges.charAt(i) + i % 2).toArray());
  }

  IntStream getBoundaries() {
    return Arrays.stream(boundaries);
  }

  boolean contains(int codePoint) {
    return countBoundariesUpTo(boundaries, codePoint) % 2 == 1;
  }

  static int countBoundariesUpTo(int[] boundaries, int codePoint) {
    return Math.abs(Arrays.binarySearch(boundaries, codePoint) + 1);
  }

  CodePointSet complement() {
    return create(IntStream.of(0), codePoint -> !contains(codePoint));
  }

  CodePointSet union(CodePointSet other) {
    return create(
        other.getBoundaries(), codePoint -> contains(codePoint) || other.contains(codePoint));
  }

  /** Adds the other case of each letter of ASCII or Unicode. */
  CodePointSet addOtherCases(boolean isUnicode) {
    if (isUnicode) {
      Set<Integer> added = new HashSet<>();
      for (int index = 0; index < boundaries.length; index += 2) {
        int last =
            Math.min(
                LAST_CASED_CODE_POINT,
                index + 1 < boundaries.length ? boundaries[index + 1] - 1 : Integer.MAX_VALUE);
        IntStream.rangeClosed(boundaries[index], last)
            .flatMap(
                member ->
                    IntStream.of(Character.toLowerCase(member), Character.toUpperCase(member)))
            .filter(other -> !contains(other))
            .forEach(added::add);
      }
      return create(
          added.stream().flatMapToInt(other -> IntStream.of(other, other + 1)),
          codePoint -> contains(codePoint) || added.contains(codePoint));
    }
    return create(
        IntStream.rangeClosed('A', 'z' + 1),
        codePoint -> contains(codePoint) || (isLetter(codePoint) && contains(codePoint ^ 0x20)));
  }

  static boolean isLetter(int codePoint) {
    return (codePoint | 0x20) >= 'a' && (codePoint | 0x20) <= 'z';
  }

  /** {@code isMember} may change only at this set's boundaries and at {@code otherBoundaries}. */
  private CodePointSet create(IntStream otherBoundaries, IntPredicate isMember) {
    return new CodePointSet(
        IntStream.concat(getBoundaries(), otherBoundaries)
            .sorted()
            .distinct()
            .filter(
                codePoint ->
                    isMember.test(codePoint) != (codePoint > 0 && isMember.test(codePoint - 1)))
            .toArray());
  }
}
