package dev.convoy.cli.transfer.dump;

import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Names and string literals as pg_dump writes them. */
final class DumpSyntax {
  static final String NAME = "(?:(?:\"[^\"]*+\")++|[\\p{L}_][\\p{L}\\p{N}_$]*)";

  /** Captures the schema, if there is one, and the name. */
  static final String QUALIFIED_NAME = "(?:(" + NAME + ")\\.)?(" + NAME + ")";

  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*+'|\"[^\"]*+\"");

  /** Captures the schema, the table, and the rest. */
  static final Pattern COPY = compilePattern("COPY " + QUALIFIED_NAME + " (.*FROM stdin)");

  /** Captures the schema, the table, and the rest. */
  static final Pattern INSERT = compilePattern("INSERT INTO " + QUALIFIED_NAME + " (.*)");

  private DumpSyntax() {}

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

  /** Returns the part of {@code sql} that {@code group} matched in its masked form, or "". */
  static String getGroup(String sql, MatchResult match, String group) {
    return match.start(group) < 0 ? "" : sql.substring(match.start(group), match.end(group));
  }
}
