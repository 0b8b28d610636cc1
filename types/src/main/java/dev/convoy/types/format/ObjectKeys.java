package dev.convoy.types.format;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the spellings of an object's name one form, its <em>key</em>: the identifiers without
 * quotes, joined by periods. A type has its name in pg_type, which {@code []} follows for its
 * array. The key of a regprocedure ends with the unqualified keys of its argument types in
 * parentheses.
 */
public final class ObjectKeys {
  private static final String SYSTEM_SCHEMA = "pg_catalog";
  private static final int MAX_REAL_BIT_COUNT = 24;
  private static final Pattern IDENTIFIER =
      Pattern.compile(
          "\\G\\s*+(?:\"((?:[^\"]|\"\")*+)\"|([^\\s.\"][^\\s.]*+))\\s*+(?:\\.(?=.)|\\z)");
  private static final Pattern DELIMITER = Pattern.compile("[\\\\.\\[(]");
  private static final Pattern ARRAY_SUFFIX =
      Pattern.compile("(?i)(?:\\sarray\\b|\\[[\\d\\s]*+])[\\[\\]\\d\\s]*+\\z");
  private static final Pattern MODIFIERS =
      Pattern.compile("\\(\\s*+(\\d{1,9})[\\d\\s,-]*+\\)(?=[\\w\\s]*+\\z)");
  private static final Pattern SIGNATURE = Pattern.compile("(?s)([^(]*+)\\((.*)\\)\\s*+");
  private static final Pattern ARGUMENT = Pattern.compile("[^,\\s](?:[^,(]|\\([^)]*+\\))*+");
  private static final Pattern INTERVAL_FIELDS =
      Pattern.compile("interval( (year|month|day|hour|minute|second|to)){1,3}");

  /** The name in pg_type for each type name that consists of key words. */
  private static final Map<String, String> KEYWORD_TYPES =
      Map.ofEntries(
          Map.entry("boolean", "bool"),
          Map.entry("smallint", "int2"),
          Map.entry("int", "int4"),
          Map.entry("integer", "int4"),
          Map.entry("bigint", "int8"),
          Map.entry("dec", "numeric"),
          Map.entry("decimal", "numeric"),
          Map.entry("real", "float4"),
          Map.entry("float", "float8"),
          Map.entry("double precision", "float8"),
          Map.entry("char", "bpchar"),
          Map.entry("character", "bpchar"),
          Map.entry("char varying", "varchar"),
          Map.entry("character varying", "varchar"),
          Map.entry("bit varying", "varbit"),
          Map.entry("time without time zone", "time"),
          Map.entry("time with time zone", "timetz"),
          Map.entry("timestamp without time zone", "timestamp"),
          Map.entry("timestamp with time zone", "timestamptz"));

  private ObjectKeys() {}

  /** Returns the key of the name that consists of {@code identifiers}. */
  public static String createKey(List<String> identifiers) {
    return identifiers.stream()
        .map(identifier -> DELIMITER.matcher(identifier).replaceAll("\\\\$0"))
        .collect(Collectors.joining("."));
  }

  /**
   * Returns the name in pg_type of the type that the lower-case {@code keywords} and {@code
   * modifiers} denote, or else {@code keywords}.
   */
  public static String getInternalTypeName(String keywords, List<Integer> modifiers) {
    return keywords.equals("float")
            && !modifiers.isEmpty()
            && modifiers.getFirst() <= MAX_REAL_BIT_COUNT
        ? "float4"
        : KEYWORD_TYPES.getOrDefault(keywords, keywords);
  }

  /** Returns the key of {@code text}, after {@code truncation} of each identifier. */
  static String parseKey(TypeKind kind, String text, UnaryOperator<String> truncation) {
    return switch (kind) {
      case REGTYPE -> parseType(text, truncation);
      case REGPROCEDURE -> parseSignature(text, truncation);
      default -> parseName(text, truncation, SqlState.INVALID_NAME);
    };
  }

  /** Returns the one or two identifiers of a name. Raises 42602. */
  public static List<String> splitName(String text) {
    return splitName(text, SqlState.INVALID_NAME);
  }

  /** The inverse of {@link #splitName(String)}. */
  public static String formatName(String schema, String name) {
    return Stream.of(schema, name)
        .map(part -> '"' + part.replace("\"", "\"\"") + '"')
        .collect(Collectors.joining("."));
  }

  private static String parseName(
      String text, UnaryOperator<String> truncation, SqlState errorState) {
    return createKey(splitName(text, errorState).stream().map(truncation).toList());
  }

  private static List<String> splitName(String text, SqlState errorState) {
    List<String> identifiers = new ArrayList<>();
    Matcher matcher = IDENTIFIER.matcher(text);
    int end = -1;
    while (matcher.find()) {
      // A fourth identifier already causes the error below.
      if (identifiers.size() < 4) {
        identifiers.add(
            matcher.group(1) != null
                ? matcher.group(1).replace("\"\"", "\"")
                : Ascii.toLowerCase(matcher.group(2)));
      }
      end = matcher.end();
    }
    if (end != text.length()) {
      throw new SqlException(errorState, "invalid name syntax: \"" + text + "\"");
    }
    if (identifiers.size() == 3 && identifiers.getFirst().equals("convoy")) {
      identifiers.removeFirst();
    }
    if (identifiers.size() > 2) {
      throw SqlException.createUnsupported("the database name in \"" + text + "\"");
    }
    return identifiers;
  }

  public static String removeArraySuffix(String typeName) {
    return ARRAY_SUFFIX.matcher(typeName).replaceFirst("");
  }

  private static String parseType(String text, UnaryOperator<String> truncation) {
    String element = removeArraySuffix(text);
    Matcher modifiers = MODIFIERS.matcher(element);
    List<Integer> precision =
        modifiers.find() ? List.of(Integer.valueOf(modifiers.group(1))) : List.of();
    String name = modifiers.replaceFirst(" ");
    String keywords =
        Ascii.toLowerCase(name)
            .strip()
            .replaceAll("\\s+", " ")
            .replaceFirst("^(national |n)(?=char(acter)?( varying)?$)", "");
    String internalName =
        INTERVAL_FIELDS.matcher(keywords).matches()
            ? "interval"
            : getInternalTypeName(keywords, precision);
    return (internalName.equals(keywords)
            ? parseName(name, truncation, SqlState.SYNTAX_ERROR)
            : createKey(List.of(SYSTEM_SCHEMA, internalName)))
        + (element.length() < text.length() ? "[]" : "");
  }

  private static String parseSignature(String text, UnaryOperator<String> truncation) {
    Matcher signature = SIGNATURE.matcher(text);
    if (!signature.matches()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "expected a list of argument types in \"" + text + "\"");
    }
    return parseName(signature.group(1), truncation, SqlState.INVALID_NAME)
        + "("
        + Joiner.on(',')
            .join(
                ARGUMENT
                    .matcher(signature.group(2))
                    .results()
                    .map(
                        argument -> {
                          Cancellation.checkCancellation();
                          return parseType(argument.group(), truncation)
                              .replace(SYSTEM_SCHEMA + ".", "");
                        })
                    .iterator())
        + ")";
  }
}
