package dev.convoy.cli.transfer.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits SQL text without parsing it. */
public final class SqlText {
  public static final String QUOTED_NAME = "(?:\"[^\"]*+\")++";

  /** A literal, a quoted name, a comment, a bracket or a separator. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\b[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|\"[^\"]*+\"|(\\$\\w*\\$).*?\\1|--[^\n]*+|/\\*.*?\\*/|[()\\[\\],;]");

  private SqlText() {}

  public static String unquoteName(String name) {
    return name.startsWith("\"")
        ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
        : name.toLowerCase(Locale.ROOT);
  }

  /** Splits by tokens alone, because the parser may refuse one of the statements. */
  public static List<String> splitStatements(String sql) {
    return splitElements(sql, ";");
  }

  public static List<String> splitElements(String text, String separator) {
    List<String> elements = new ArrayList<>();
    int start = 0;
    int depth = 0;
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      switch (token.group()) {
        case "(", "[" -> depth++;
        case ")", "]" -> depth--;
        default -> {
          if (depth == 0 && token.group().equals(separator)) {
            elements.add(text.substring(start, token.start()).strip());
            start = token.end();
          }
        }
      }
    }
    elements.add(text.substring(start).strip());
    return elements;
  }
}
