package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresLexer;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CommonToken;

/**
 * The Unicode escapes of an E string that lack hexadecimal digits. In the definitions that earlier
 * releases stored, such an escape stands for its letter.
 */
public final class UnicodeEscapes {
  /** Matches each escape. Group 1 is the letter of an incomplete Unicode escape. */
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:(u(?!\\p{XDigit}{4})|U(?!\\p{XDigit}{8}))|.)", Pattern.DOTALL);

  private UnicodeEscapes() {}

  /** Raises 22025 if {@code tokens} contain such an escape. */
  static void rejectIncompleteEscapes(List<CommonToken> tokens) {
    for (CommonToken token : tokens) {
      if (token.getType() == PostgresLexer.ESCAPE_STRING
          && ESCAPE.matcher(token.getText()).results().anyMatch(match -> match.group(1) != null)) {
        throw new SqlException(
            SqlState.INVALID_ESCAPE_SEQUENCE,
            "invalid Unicode escape: it must be \\uXXXX or \\UXXXXXXXX");
      }
    }
  }

  /** Returns the statement {@code sql} with the letter of each such escape in its place. */
  public static String replaceIncompleteEscapes(String sql) {
    StringBuilder text = new StringBuilder(sql);
    for (CommonToken token : new StatementTokenizer(sql).readStatement().reversed()) {
      if (token.getType() == PostgresLexer.ESCAPE_STRING) {
        int start = sql.offsetByCodePoints(0, token.getStartIndex());
        text.replace(
            start,
            start + token.getText().length(),
            ESCAPE
                .matcher(token.getText())
                .replaceAll(
                    match ->
                        match.group(1) != null
                            ? match.group(1)
                            : Matcher.quoteReplacement(match.group())));
      }
    }
    return text.toString();
  }
}
