package dev.convoy.optimizer.binder;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;

/** The part of a block that is being bound, which decides the kinds of call that may appear. */
enum Clause {
  FROM("FROM clause of their own query level"),
  JOIN_CONDITION("JOIN conditions"),
  WHERE("WHERE"),
  GROUP_BY("GROUP BY"),
  HAVING("HAVING"),
  /** The select list, ORDER BY and DISTINCT ON. */
  SELECT("SELECT"),
  /** The arguments and the definition of a window function. */
  WINDOW("window function arguments and definitions"),
  LIMIT("LIMIT and OFFSET"),
  VALUES("VALUES"),
  UPDATE("UPDATE"),
  RETURNING("RETURNING");

  private final String description;

  Clause(String description) {
    this.description = description;
  }

  boolean allowsAggregates() {
    return this == HAVING || this == SELECT || this == WINDOW;
  }

  SqlException createMisplacedCall(SqlState state, String callKind) {
    return new SqlException(state, callKind + " functions are not allowed in " + description);
  }
}
