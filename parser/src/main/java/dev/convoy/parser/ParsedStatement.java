package dev.convoy.parser;

import dev.convoy.parser.syntax.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * A statement and its text, without the terminating semicolon.
 *
 * @param fromAndJoinCount how often the text has the keywords FROM and JOIN
 * @param parameterNumbers the number of each parameter reference, in the order of the text
 * @param longNames the identifiers that exceed 63 bytes
 */
public record ParsedStatement(
    Statement statement,
    String sql,
    int tokenCount,
    int fromAndJoinCount,
    List<Integer> parameterNumbers,
    Set<String> longNames) {
  /** Returns the statement that PREPARE or DECLARE contains, with the text of the whole. */
  public ParsedStatement withStatement(Statement inner) {
    return new ParsedStatement(
        inner, sql, tokenCount, fromAndJoinCount, parameterNumbers, longNames);
  }

  /**
   * Returns the highest parameter number. The parameters in PREPARE belong to the inner statement.
   */
  public int getParameterCount() {
    return statement instanceof Statement.Prepare || parameterNumbers.isEmpty()
        ? 0
        : Collections.max(parameterNumbers);
  }
}
