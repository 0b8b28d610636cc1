package dev.convoy.types.format;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text form of one-dimensional arrays. */
public final class ArrayText {
  private static final Pattern VECTOR_ELEMENT = Pattern.compile("\\S+");
  private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[\\s{},\"\\\\]");

  private ArrayText() {}

  static List<@Nullable Object> parse(SqlType elementType, String text, EvaluationContext context) {
    try (ParsedElements elements = new ParsedElements()) {
      parseElements(elementType, text, context, elements);
      return elements.toList();
    }
  }

  private static void parseElements(
      SqlType elementType, String text, EvaluationContext context, ParsedElements elements) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (start < end && isSpace(text.charAt(end - 1))) {
      end--;
    }
    String input = text.substring(start, end);
    if (input.startsWith("[")) {
      throw SqlException.createUnsupported("an array with explicit bounds");
    }
    if (input.length() < 2 || !input.startsWith("{") || !input.endsWith("}")) {
      throw createSyntaxError(text);
    }
    String body = input.substring(1, input.length() - 1);
    if (body.chars().allMatch(ArrayText::isSpace)) {
      return;
    }
    StringBuilder element = new StringBuilder();
    int significantLength = 0;
    boolean isInQuotes = false;
    boolean isLiteral = false;
    boolean isAfterQuotes = false;
    for (int i = 0; i <= body.length(); i++) {
      char character = i < body.length() ? body.charAt(i) : ',';
      if (isAfterQuotes && character != ',' && !isSpace(character)) {
        throw createSyntaxError(text);
      } else if (character == '\\' && i + 1 < body.length()) {
        significantLength = element.append(body.charAt(++i)).length();
        isLiteral = true;
      } else if (character == '"') {
        if (!isInQuotes && !element.isEmpty()) {
          throw createSyntaxError(text);
        }
        isAfterQuotes = isInQuotes;
        isInQuotes = !isInQuotes;
        isLiteral = true;
      } else if (isInQuotes) {
        significantLength = element.append(character).length();
      } else if (character == '{') {
        throw SqlException.createUnsupported("a multidimensional array");
      } else if (character == '}' || (character == ',' && element.isEmpty() && !isLiteral)) {
        throw createSyntaxError(text);
      } else if (character == ',') {
        String value = element.substring(0, significantLength);
        elements.add(
            !isLiteral && value.equalsIgnoreCase("NULL")
                ? null
                : TextFormat.parse(elementType, value, context));
        element.setLength(0);
        significantLength = 0;
        isLiteral = false;
        isAfterQuotes = false;
      } else if (!isSpace(character)) {
        significantLength = element.append(character).length();
      } else if (!element.isEmpty()) {
        element.append(character);
      }
    }
    if (isInQuotes) {
      throw createSyntaxError(text);
    }
  }

  /** Parses an int2vector or oidvector. */
  static List<@Nullable Object> parseVector(
      SqlType elementType, String text, EvaluationContext context) {
    return ParsedElements.collectElements(
        VECTOR_ELEMENT
            .matcher(text)
            .results()
            .map(match -> TextFormat.parse(elementType, match.group(), context)));
  }

  /** Returns the first subscript of the arrays of {@code type}. Raises 0A000 if it varies. */
  public static int getLowerBound(SqlType type) {
    return switch (type.kind()) {
      case VECTOR, ZERO_BASED_ARRAY -> 0;
      case MIXED_BASE_ARRAY ->
          throw SqlException.createUnsupported(
              "subscripting or printing an array whose lower bound may be 0 or 1");
      default -> 1;
    };
  }

  static String format(SqlType type, List<?> elements, EvaluationContext context) {
    SqlType elementType = type.getScalarType();
    String bounds =
        elements.isEmpty() || getLowerBound(type) == 1 ? "" : "[0:" + (elements.size() - 1) + "]=";
    Iterable<String> texts =
        Iterables.transform(
            elements,
            element ->
                element == null ? "NULL" : quote(TextFormat.format(elementType, element, context)));
    return type.kind() == TypeKind.VECTOR
        ? Joiner.on(' ').join(texts)
        : Joiner.on(',')
            .appendTo(new StringBuilder(bounds).append('{'), texts)
            .append('}')
            .toString();
  }

  /** Only these spaces are quoted on output, so any other one is part of its element. */
  private static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static String quote(String text) {
    boolean needsQuotes =
        text.isEmpty() || text.equalsIgnoreCase("NULL") || SPECIAL_CHARACTER.matcher(text).find();
    return needsQuotes ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : text;
  }

  private static SqlException createSyntaxError(String text) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
  }
}
