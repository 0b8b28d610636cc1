package dev.convoy.parser;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;

/** Bounds the depth of a syntax tree, and so the recursion of every later phase. */
final class NestingLimit {
  /** An operator, call or pair of parentheses counts as one level. */
  static final int MAX_DEPTH = 400;

  /** The levels that a query counts as. */
  static final int QUERY_DEPTH = 4;

  private int depth;

  void enter(int levelCount) {
    Cancellation.checkCancellation();
    depth += levelCount;
    if (depth > MAX_DEPTH) {
      throw createFailure();
    }
  }

  void exit(int levelCount) {
    depth -= levelCount;
  }

  static SqlException createFailure() {
    return new SqlException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "statement exceeds the nesting limit of "
            + MAX_DEPTH
            + " levels (a subquery counts as "
            + QUERY_DEPTH
            + ")");
  }
}
