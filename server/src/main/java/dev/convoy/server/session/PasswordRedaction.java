package dev.convoy.server.session;

import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.regex.Pattern;

/**
 * Removes passwords from the statements and errors that other sessions and the status page can see.
 */
final class PasswordRedaction {
  private static final Pattern AFTER_KEYWORD =
      Pattern.compile("(?is)\\b(password|connection(?!\\s+limit\\b)|postgres(?:ql)?(?=://))\\b.*");
  // A mistyped statement can have its password anywhere after the role's name.
  private static final Pattern AFTER_ROLE_NAME =
      Pattern.compile(
          "(?is)\\b(password|connection|(?:subscription|role|user|group(?!\\s+by\\b))\\s+(?:\"[^\"]*\"|\\w++)?).*");

  // The search cannot be cancelled. The rest of a text is removed as if it had a password.
  private static final int MAX_SEARCHED_LENGTH = 1 << 15;

  private PasswordRedaction() {}

  static String redactStatement(ParsedStatement parsed) {
    Statement statement =
        parsed.statement() instanceof Statement.Explain explain
            ? explain.statement()
            : parsed.statement();
    // The body of a function can have any statement.
    return statement instanceof Statement.Bindable
            && !(statement instanceof Statement.CreateFunction)
        ? parsed.sql()
        : AFTER_KEYWORD.matcher(parsed.sql()).replaceFirst("$1 ...");
  }

  static String redactUnparsedText(String sql) {
    return AFTER_ROLE_NAME
        .matcher(StatementTrace.truncateText(sql, MAX_SEARCHED_LENGTH))
        .replaceFirst("$1 ...");
  }

  /** Returns {@code failure} without its message, which may quote the redacted text. */
  static SqlException redactFailure(SqlException failure) {
    if (failure.getState() == SqlState.OUT_OF_MEMORY
        || failure.getState() == SqlState.QUERY_CANCELED) {
      return failure;
    }
    return new SqlException(
        failure.getState(), "the message is not logged, because it may contain a password");
  }
}
