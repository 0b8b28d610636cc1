package dev.convoy.types.function;

import dev.convoy.types.Collation;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectDirectory;
import dev.convoy.types.kernel.TextPaths;
import dev.convoy.types.regex.Regex;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * The functions that {@link Collation#C_UTF8} selects. As in PostgreSQL, they map one code point to
 * one.
 */
public final class UnicodeFunctions {
  public static final String NAME_PREFIX = "convoy_unicode_";

  private UnicodeFunctions() {}

  static void register(FunctionTable table) {
    defineCaseMapping(table, "lower", 'A', Character::toLowerCase);
    defineCaseMapping(table, "upper", 'a', Character::toUpperCase);
    Map.<String, UnaryOperator<String>>of(
            "initcap",
            text ->
                mapCodePoints(
                    text,
                    (previous, codePoint) ->
                        Character.isAlphabetic(previous) || Character.isDigit(previous)
                            ? Character.toLowerCase(codePoint)
                            : Character.toUpperCase(codePoint)),
            "regex",
            pattern -> Regex.UNICODE_PREFIX + pattern)
        .forEach(
            (name, function) ->
                table.define(
                    NAME_PREFIX + name,
                    SqlType.TEXT,
                    List.of(SqlType.TEXT),
                    call -> function.apply(call.getText(0))));
    table.define(
        NAME_PREFIX + "fold",
        SqlType.TEXT,
        List.of(SqlType.BPCHAR),
        call -> toLowerCase(call.getText(0)));
    SqlType texts = SqlType.createArray(SqlType.TEXT);
    table.define(
        NAME_PREFIX + "fold",
        texts,
        List.of(texts),
        call ->
            ObjectDirectory.mapElements(
                Objects.requireNonNull(call.getValue(0)), text -> toLowerCase((String) text)));
  }

  private static void defineCaseMapping(
      FunctionTable table, String name, char sourceBase, IntUnaryOperator mapping) {
    table
        .define(
            NAME_PREFIX + name,
            SqlType.TEXT,
            List.of(SqlType.TEXT),
            call -> mapCodePoints(call.getText(0), (_, codePoint) -> mapping.applyAsInt(codePoint)))
        .withFastPath(_ -> TextPaths.createCaseMapping(sourceBase, mapping));
  }

  private static String toLowerCase(String text) {
    return mapCodePoints(text, (_, codePoint) -> Character.toLowerCase(codePoint));
  }

  /** {@code mapper} receives the previous code point and the current one. */
  private static String mapCodePoints(String text, IntBinaryOperator mapper) {
    StringBuilder result = new StringBuilder(text.length());
    int previous = ' ';
    for (int index = 0; index < text.length(); index += Character.charCount(previous)) {
      int codePoint = text.codePointAt(index);
      result.appendCodePoint(mapper.applyAsInt(previous, codePoint));
      previous = codePoint;
    }
    return result.toString();
  }
}
