package dev.convoy.plan.expression;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The DO UPDATE of an upsert that writes every proposed row, and that cannot fail because of a
 * stored one. It reads nothing of the session, so it can be evaluated at any later time.
 *
 * @param inputColumns the proposed row, and then the other values that the statement has computed
 * @param storedRow the columns of the row that has the proposed key
 * @param updatedRow the row that replaces it, over the columns of both lists. It has the same key.
 */
public record UpsertAction(
    List<Column> inputColumns, List<Column> storedRow, List<Expression> updatedRow) {
  /** A smaller upsert locks its rows at once. */
  public static final int MIN_DEFERRED_ROW_COUNT = 8;

  /** Returns the ordinals of the stored columns that {@link #updatedRow} reads, ascending. */
  public List<Integer> listReadOrdinals() {
    Set<Column> readColumns = new HashSet<>();
    updatedRow.forEach(value -> Expressions.collectColumns(value, readColumns));
    return IntStream.range(0, storedRow.size())
        .filter(ordinal -> readColumns.contains(storedRow.get(ordinal)))
        .boxed()
        .toList();
  }
}
