package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.WorkingMemory;
import dev.convoy.types.format.Strings;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.LikePattern;
import dev.convoy.types.kernel.TextPaths;
import dev.convoy.types.regex.Regex;
import dev.convoy.types.regex.RegexMatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO and regular expressions. */
final class PatternFunctions {
  private static final SqlType TEXT_ARRAY = SqlType.createArray(TEXT);
  private static final List<SqlType> THREE_TEXTS = List.of(TEXT, TEXT, TEXT);

  private PatternFunctions() {}

  static void register(FunctionTable table) {
    for (boolean ignoresCase : new boolean[] {false, true}) {
      for (SqlType type : List.of(TEXT, SqlType.BPCHAR)) {
        registerOperators(table, type, ignoresCase, false);
        registerOperators(table, type, ignoresCase, true);
        for (boolean isAll : new boolean[] {false, true}) {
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
                              compileLike(call, foldCase((String) pattern, ignoresCase))
                                  .matches(foldCase(call.getText(0), ignoresCase))))
              .acceptNulls()
              .markFailing();
        }
      }
    }
    table
        .define(
            "like_escape",
            TEXT,
            List.of(TEXT, TEXT),
            call -> {
              call.reserveResult(call.getText(0).length());
              return normalizeEscapes(call.getText(0), call.getText(1));
            })
        .markFailing();
    table
        .define(
            "similar_to_escape",
            TEXT,
            List.of(TEXT, TEXT),
            call -> {
              call.reserveResult(2L * call.getText(0).length());
              return translateSimilar(normalizeEscapes(call.getText(0), call.getText(1, "\\")));
            })
        .requireOnly(1)
        .markFailing();
    table
        .define(
            "regexp_like",
            BOOLEAN,
            THREE_TEXTS,
            call -> hasMatch(call, getFlagsWithoutGlobal(call)))
        .requireOnly(2)
        .markFailing();
    table
        .define(
            "regexp_count",
            INTEGER,
            List.of(TEXT, TEXT),
            call -> searchSubject(call, 1, text -> streamMatches(call, "", text).count()))
        .markFailing();
    table
        .define(
            "regexp_substr",
            TEXT,
            List.of(TEXT, TEXT),
            call -> mapFirstMatch(call, match -> match.getText(0)))
        .markFailing();
    table
        .define(
            "regexp_match",
            TEXT_ARRAY,
            THREE_TEXTS,
            call -> mapFirstMatch(call, match -> getGroups(call, match)))
        .requireOnly(2)
        .markFailing();
    table
        .define(
            "substring",
            TEXT,
            List.of(TEXT, TEXT),
            call -> mapFirstMatch(call, match -> match.getText(Math.min(1, match.getGroupCount()))))
        .markFailing();
    table
        .define(
            "regexp_replace",
            TEXT,
            List.of(TEXT, TEXT, TEXT, TEXT),
            call -> searchSubject(call, 2, text -> replaceMatches(call, text)))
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
    String flags = ignoresCase ? "i" : "";
    table
        .define(
            prefix + "~~" + suffix,
            BOOLEAN,
            List.of(type, TEXT),
            call ->
                call.getCompiled(
                            foldCase(call.getText(1), ignoresCase),
                            LikePattern.class,
                            pattern -> compileLike(call, pattern))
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
            call -> hasMatch(call, flags) != isNegated)
        .markFailingUnless(PatternFunctions::hasValidRegex)
        .withFastPath(
            call -> {
              if (!type.equals(TEXT) || !hasValidRegex(call)) {
                return null;
              }
              Regex regex = compileRegex(call, flags);
              return TextPaths.createCancellableMapping(
                  (bytes, start, end) -> regex.hasMatch(bytes, start, end) != isNegated ? 1 : 0);
            });
  }

  private static boolean hasValidLikePattern(Arguments call) {
    return call.hasValue(1) && !new LikePattern(call.getText(1)).canFail();
  }

  private static boolean hasValidRegex(Arguments call) {
    if (!call.hasValue(1)) {
      return false;
    }
    try {
      compileRegex(call, "");
      return true;
    } catch (SqlException invalid) {
      return false;
    }
  }

  private static String foldCase(String text, boolean ignoresCase) {
    return ignoresCase ? StringFunctions.toLowerCase(text) : text;
  }

  static LikePattern compileLike(Arguments call, String pattern) {
    call.reserveBytes((long) LikePattern.HEAP_BYTES_PER_BYTE * pattern.length());
    return new LikePattern(pattern);
  }

  private static Regex compileRegex(Arguments call, String flags) {
    return call.getCompiled(
        List.of(call.getText(1), flags),
        Regex.class,
        key -> {
          call.reserveElements(key.get(0).length());
          return new Regex(key.get(0), key.get(1));
        });
  }

  /**
   * Applies {@code search} to the encoded subject, and reserves {@code copyCount} copies meanwhile.
   */
  private static <T extends @Nullable Object> T searchSubject(
      Arguments call, int copyCount, Function<byte[], T> search) {
    try (WorkingMemory memory = new WorkingMemory()) {
      memory.addBytes((long) copyCount * call.getText(0).length());
      return search.apply(call.getText(0).getBytes(UTF_8));
    }
  }

  private static boolean hasMatch(Arguments call, String flags) {
    return searchSubject(call, 1, text -> compileRegex(call, flags).hasMatch(text, 0, text.length));
  }

  private static String getFlagsWithoutGlobal(Arguments call) {
    String flags = call.getText(2, "");
    if (flags.contains("g")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          call.getSignature().name() + "() does not support the \"global\" option");
    }
    return flags;
  }

  private static Stream<RegexMatch> streamMatches(Arguments call, String flags, byte[] text) {
    return Stream.generate(compileRegex(call, flags).findMatches(text)).takeWhile(Objects::nonNull);
  }

  private static @Nullable Object mapFirstMatch(
      Arguments call, Function<RegexMatch, @Nullable Object> mapper) {
    return PatternFunctions.<@Nullable Object>searchSubject(
        call,
        1,
        text -> {
          RegexMatch match =
              compileRegex(call, getFlagsWithoutGlobal(call)).findMatches(text).get();
          return match == null ? null : mapper.apply(match);
        });
  }

  /** Returns the capture groups, or the whole match if there is none. */
  private static List<String> getGroups(Arguments call, RegexMatch match) {
    int firstGroup = Math.min(1, match.getGroupCount());
    long byteCount = 0;
    for (int group = firstGroup; group <= match.getGroupCount(); group++) {
      byteCount += match.getEnd(group) - match.getStart(group);
    }
    call.reserveResult(byteCount);
    return IntStream.rangeClosed(firstGroup, match.getGroupCount())
        .mapToObj(match::getText)
        .toList();
  }

  private static String replaceMatches(Arguments call, byte[] text) {
    String flags = call.getText(3, "");
    byte[] replacement = call.getText(2).getBytes(UTF_8);
    Supplier<@Nullable RegexMatch> matches = compileRegex(call, flags).findMatches(text);
    ByteWriter result = new ByteWriter(text.length);
    int start = 0;
    for (RegexMatch match = matches.get();
        match != null;
        match = flags.contains("g") ? matches.get() : null) {
      result.writeBytes(text, start, match.getStart(0) - start);
      writeReplacement(call, replacement, text, match, result);
      call.reserveResult(result.getSize());
      start = match.getEnd(0);
    }
    result.writeBytes(text, start, text.length - start);
    return new String(result.getBuffer(), 0, result.getSize(), UTF_8);
  }

  private static void writeReplacement(
      Arguments call, byte[] replacement, byte[] text, RegexMatch match, ByteWriter result) {
    for (int i = 0; i < replacement.length; i++) {
      int escaped = replacement[i] == '\\' && i + 1 < replacement.length ? replacement[i + 1] : 0;
      if (escaped == '&' || (escaped >= '1' && escaped <= '9')) {
        int group = escaped == '&' ? 0 : escaped - '0';
        if (group <= match.getGroupCount() && match.getStart(group) >= 0) {
          int length = match.getEnd(group) - match.getStart(group);
          call.reserveResult((long) result.getSize() + length);
          result.writeBytes(text, match.getStart(group), length);
        }
        i++;
      } else {
        result.writeByte(replacement[i]);
        i += escaped == '\\' ? 1 : 0;
      }
    }
  }

  static Stream<List<String>> findGroups(Arguments call) {
    String flags = call.getText(2, "");
    // The stream keeps the encoded subject after this call.
    call.reserveBytes(call.getText(0).length());
    return streamMatches(call, flags, call.getText(0).getBytes(UTF_8))
        .limit(flags.contains("g") ? Long.MAX_VALUE : 1)
        .map(match -> getGroups(call, match));
  }

  static List<String> splitAtMatches(Arguments call) {
    return searchSubject(call, 1, text -> splitText(call, text));
  }

  private static List<String> splitText(Arguments call, byte[] text) {
    Supplier<@Nullable RegexMatch> matches =
        compileRegex(call, getFlagsWithoutGlobal(call)).findMatches(text);
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (RegexMatch match = matches.get(); match != null; match = matches.get()) {
      if (match.getEnd(0) > start && match.getStart(0) < text.length) {
        parts.add(new String(text, start, match.getStart(0) - start, UTF_8));
        call.reserveElements(parts.size());
        start = match.getEnd(0);
      }
    }
    parts.add(new String(text, start, text.length - start, UTF_8));
    return parts;
  }

  /** Rewrites {@code pattern} so that its escape character is the backslash. */
  static String normalizeEscapes(String pattern, String escape) {
    if (Strings.getLength(escape) > 1) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "invalid escape string \"" + escape + "\": it must be empty or one character");
    }
    StringBuilder result = new StringBuilder();
    boolean isEscaped = false;
    for (PrimitiveIterator.OfInt codePoints = pattern.codePoints().iterator();
        codePoints.hasNext(); ) {
      int codePoint = codePoints.nextInt();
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
    int bracketDepth = 0;
    int firstMemberIndex = 0;
    int separatorCount = 0;
    for (int i = 0; i < pattern.length(); i++) {
      char character = pattern.charAt(i);
      if (bracketDepth == 0 && pattern.startsWith("\\\"", i)) {
        if (++separatorCount > 2) {
          throw new SqlException(
              SqlState.INVALID_USE_OF_ESCAPE_CHARACTER,
              "SQL regular expression may not contain more than two escape-double-quote separators");
        }
        regex.append(separatorCount == 1 ? "){1,1}?(" : "){1,1}(?:");
        i++;
      } else if (character == '\\') {
        if (++i < pattern.length()) {
          regex.append('\\').append(pattern.charAt(i));
        }
      } else if (bracketDepth > 0 || character == '[') {
        if (bracketDepth == 0) {
          firstMemberIndex = i + (pattern.startsWith("[^", i) ? 2 : 1);
        }
        bracketDepth += character == '[' ? 1 : character == ']' && i > firstMemberIndex ? -1 : 0;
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
