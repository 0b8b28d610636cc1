package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.Strings;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.LikePattern;
import dev.convoy.types.kernel.TextPaths;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO and regular expressions. */
final class PatternFunctions {
  private static final SqlType TEXT_ARRAY = SqlType.createArray(TEXT);
  private static final List<SqlType> THREE_TEXTS = List.of(TEXT, TEXT, TEXT);
  private static final Pattern REFERENCE = Pattern.compile("\\\\([1-9&\\\\])");

  private PatternFunctions() {}

  static void register(FunctionTable table) {
    for (boolean ignoresCase : new boolean[] {false, true}) {
      for (SqlType type : List.of(TEXT, SqlType.BPCHAR)) {
        registerOperators(table, type, ignoresCase, false);
        registerOperators(table, type, ignoresCase, true); for (boolean isAll : new boolean[] {false, true}) {
        table
            .define(
                (ignoresCase ? "ilike" : "like") + (isAll ? "_all" : "_any"),
                BOOLEAN,
                List.of(type, TEXT_ARRAY),
                call ->
                    ArrayFunctions.quantify(
                        call,
                        isAll,
                        pattern ->
                            new LikePattern(foldCase((String) pattern, ignoresCase))
                                .matches(foldCase(call.getText(0), ignoresCase))))
            .acceptNulls()
            .markFailing();
      }}
    }
    table
        .define(
            "like_escape",
            TEXT,
            List.of(TEXT, TEXT),
            call -> normalizeEscapes(call.getText(0), call.getText(1)))
        .markFailing();
    table
        .define(
            "similar_to_escape",
            TEXT,
            List.of(TEXT, TEXT),
            call -> translateSimilar(normalizeEscapes(call.getText(0), call.getText(1, "\\"))))
        .requireOnly(1)
        .markFailing();
    table
        .define(
            "regexp_like",
            BOOLEAN,
            THREE_TEXTS,
            call -> compileRegex(call, call.getText(2, "")).hasMatch(call.getText(0)))
        .requireOnly(2)
        .markFailing();
    table
        .define(
            "regexp_count",
            INTEGER,
            List.of(TEXT, TEXT),
            call -> (long) findMatches(call, "", Integer.MAX_VALUE).size())
        .markFailing();
    table
        .define(
            "regexp_substr",
            TEXT,
            List.of(TEXT, TEXT),
            call -> mapFirstMatch(call, MatchResult::group))
        .markFailing();
    table
        .define(
            "regexp_match",
            TEXT_ARRAY,
            THREE_TEXTS,
            call -> mapFirstMatch(call, PatternFunctions::getGroups))
        .requireOnly(2)
        .markFailing();
    table
        .define(
            "substring",
            TEXT,
            List.of(TEXT, TEXT),
            call -> mapFirstMatch(call, match -> getGroups(match).getFirst()))
        .markFailing();
    table
        .define(
            "regexp_replace",
            TEXT,
            List.of(TEXT, TEXT, TEXT, TEXT),
            PatternFunctions::replaceMatches)
        .requireOnly(3)
        .markFailing();
    table
        .define("regexp_split_to_array", TEXT_ARRAY, THREE_TEXTS, PatternFunctions::splitAtMatches)
        .requireOnly(2)
        .markFailing();
  }

  private static void registerOperators(
      FunctionTable table, SqlType type, boolean ignoresCase, boolean isNegated) {
    String prefix = isNegated ? "!" : "";
    String suffix = ignoresCase ? "*" : "";
    table
        .define(
            prefix + "~~" + suffix,
            BOOLEAN,
            List.of(type, TEXT),
            call ->
                call.getCompiled(
                            foldCase(call.getText(1), ignoresCase),
                            LikePattern.class,
                            LikePattern::new)
                        .matches(foldCase(call.getText(0), ignoresCase))
                    != isNegated)
        .markFailingUnless(PatternFunctions::hasValidLikePattern)
        .withFastPath(
            call -> {
              if (!type.equals(TEXT) || !hasValidLikePattern(call)) {
                return null;
              }
              LikePattern pattern = new LikePattern(foldCase(call.getText(1), ignoresCase));
              FastPath path =
                  TextPaths.createMapping(
                      (bytes, start, end) ->
                          pattern.matches(bytes, start, end) != isNegated ? 1 : 0);
              return ignoresCase ? TextPaths.ignoreCase(path) : path;
            });
    table
        .define(
            prefix + "~" + suffix,
            BOOLEAN,
            List.of(type, TEXT),
            call ->
                compileRegex(call, ignoresCase ? "i" : "").hasMatch(call.getText(0)) != isNegated)
        .markFailingUnless(PatternFunctions::hasValidRegex);
  }

  private static boolean hasValidLikePattern(Arguments call) {
    return call.hasValue(1) && !new LikePattern(call.getText(1)).canFail();
  }

  private static boolean hasValidRegex(Arguments call) {
    try {
      return call.hasValue(1) && compileRegex(call, "").findMatches("", 0).isEmpty();
    } catch (SqlException invalid) {
      return false;
    }
  }

  

  private static String foldCase(String text, boolean ignoresCase) {
    return ignoresCase ? StringFunctions.toLowerCase(text) : text;
  }

  private static Regex compileRegex(Arguments call, String flags) {
    return call.getCompiled(
        List.of(call.getText(1), flags), Regex.class, key -> new Regex(key.get(0), key.get(1)));
  }

  private static List<MatchResult> findMatches(Arguments call, String flags, int limit) {
    return compileRegex(call, flags).findMatches(call.getText(0), limit);
  }

  private static @Nullable Object mapFirstMatch(
      Arguments call, Function<MatchResult, @Nullable Object> mapper) {
    List<MatchResult> matches = findMatches(call, call.getText(2, ""), 1);
    return matches.isEmpty() ? null : mapper.apply(matches.getFirst());
  }

  /** Returns the capture groups, or the whole match if there is none. */
  private static List<String> getGroups(MatchResult match) {
    return IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount())
        .mapToObj(match::group)
        .toList();
  }

  private static String replaceMatches(Arguments call) {
    String flags = call.getText(3, "");
    StringBuilder result = new StringBuilder();
    int start = 0;
    for (MatchResult match :
        findMatches(call, flags, flags.contains("g") ? Integer.MAX_VALUE : 1)) {
      result.append(call.getText(0), start, match.start());
      result.append(
          REFERENCE
              .matcher(call.getText(2))
              .replaceAll(
                  reference ->
                      Matcher.quoteReplacement(
                          expandReference(reference.group(1).charAt(0), match))));
      start = match.end();
    }
    return result.append(call.getText(0).substring(start)).toString();
  }

  private static String expandReference(char reference, MatchResult match) {
    if (reference == '\\') {
      return "\\";
    }
    int group = reference == '&' ? 0 : reference - '0';
    return group > match.groupCount() ? "" : Objects.requireNonNullElse(match.group(group), "");
  }

  static List<List<String>> findGroups(Arguments call) {
    String flags = call.getText(2, "");
    return findMatches(call, flags, flags.contains("g") ? Integer.MAX_VALUE : 1).stream()
        .map(PatternFunctions::getGroups)
        .toList();
  }

  static List<String> splitAtMatches(Arguments call) {
    String text = call.getText(0);
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (MatchResult match : findMatches(call, call.getText(2, ""), Integer.MAX_VALUE)) {
      if (match.end() > start && match.start() < text.length()) {
        parts.add(text.substring(start, match.start()));
        start = match.end();
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  /** Rewrites {@code pattern} so that its escape character is the backslash. */
  private static String normalizeEscapes(String pattern, String escape) {
    if (Strings.getLength(escape) > 1) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "invalid escape string \"" + escape + "\": it must be empty or one character");
    }
    StringBuilder result = new StringBuilder();
    boolean isEscaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      boolean isEscape = !isEscaped && escape.indexOf(codePoint) == 0;
      if (isEscape || (codePoint == '\\' && !isEscaped)) {
        result.append('\\');
      }
      if (!isEscape) {
        result.appendCodePoint(codePoint);
      }
      isEscaped = isEscape;
    }
    return result.toString();
  }

  private static String translateSimilar(String pattern) {
    StringBuilder regex = new StringBuilder("^(?:");
    boolean isInBrackets = false;
    for (int i = 0; i < pattern.length(); i++) {
      char character = pattern.charAt(i);
      if (character == '\\') {
        if (++i < pattern.length()) {
          regex.append('\\').append(pattern.charAt(i));
        }
      } else if (isInBrackets || character == '[') {
        isInBrackets = character != ']';
        regex.append(character);
      } else {
        regex.append(
            switch (character) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '.', '^', '$' -> "\\" + character;
              default -> String.valueOf(character);
            });
      }
    }
    return regex.append(")$").toString();
  }
}
