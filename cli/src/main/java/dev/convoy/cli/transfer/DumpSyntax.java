package dev.convoy.cli.transfer;

import java.util.Locale;
import java.util.regex.Pattern;

/** Names and string literals as pg_dump writes them. */
final class DumpSyntax {
  static final String NAME = "(?:(?:\"[^\"]*+\")++|[\\p{L}_][\\p{L}\\p{N}_$]*)";

  /** Captures the schema, if there is one, and the name. */
  static final String QUALIFIED_NAME = "(?:(" + NAME + ")\\.)?(" + NAME + ")";

  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*+'|\"[^\"]*+\"");

  private DumpSyntax() {}

  static String unquoteName(String name) {
    return name.startsWith("\"")
        ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
        : name.toLowerCase(Locale.ROOT);
  }

  static Pattern compilePattern(String pattern) {
    return Pattern.compile(pattern, Pattern.DOTALL);
  }

  /**
   * Returns {@code sql} with each quoted character replaced by an underscore, so that no pattern
   * finds a keyword in a literal or a name. Offsets do not change.
   */
  static String maskQuotedText(String sql) {
    return QUOTED_TEXT
        .matcher(sql)
        .replaceAll(
            match -> {
              char quote = sql.charAt(match.start());
              return quote + "_".repeat(match.end() - match.start() - 2) + quote;
            });
  }
}
