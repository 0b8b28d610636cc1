package dev.convoy.simulation.workload;

import dev.convoy.simulation.history.Effect;
import dev.convoy.simulation.history.Key;
import dev.convoy.simulation.history.Row;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** One statement or JDBC batch, with its meaning. */
sealed interface Operation {
  Table table();

  String sql();

  /** Returns the rows of {@code keys} that {@code projection} keeps. */
  record Query(
      Table table, String sql, List<Object> arguments, List<Key> keys, Effect.Projection projection)
      implements Operation {}

  /**
   * Changes rows.
   *
   * @param argumentLists one for each execution; for COPY, the rows
   * @param isTotal whether every rule applies, whatever the table holds
   * @param sourceKey if not null, each row gets the amount of this row in the statement's snapshot
   * @param expectedStates the SQLSTATEs that this statement can cause by itself
   */
  record Write(
      Table table,
      String sql,
      List<List<Object>> argumentLists,
      Delivery delivery,
      List<Rule> rules,
      boolean isTotal,
      Key sourceKey,
      Set<String> expectedStates)
      implements Operation {
    /** Returns whether a replay knows its effect even if the result is lost. */
    boolean isPredictable() {
      return sourceKey == null && (isTotal || rules.size() == 1);
    }
  }

  /** How a write is sent, and what it reports. */
  enum Delivery {
    ROW_COUNT,
    RETURNING,
    /** One execution for each rule, each with its row count. */
    BATCH,
    COPY
  }

  /** What a write does to one row. An absent row is null. */
  record Rule(Key key, Predicate<Row> precondition, UnaryOperator<Row> update) {}
}
