package dev.convoy.simulation.history;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A part of a statement's result. An absent row is null. */
public sealed interface Effect {
  /** The statement's text, for messages. */
  String statement();

  /**
   * The statement has changed one row.
   *
   * @param returnedRow the new row, or the deleted one, if the statement has returned it
   */
  record Change(
      String statement,
      Key key,
      Predicate<Row> precondition,
      UnaryOperator<Row> update,
      @Nullable Row returnedRow)
      implements Effect {}

  /** In one snapshot, {@code projection} has mapped the rows of {@code keys} to {@code values}. */
  record Read(
      String statement, List<Key> keys, Projection projection, Map<Key, ?> values, Window window)
      implements Effect {}

  /** Returns null for a row that is not in the result. */
  interface Projection {
    @Nullable Object project(@Nullable Row row);
  }

  /** The statement has failed, because one of {@code keys} existed in a snapshot. */
  record Duplicate(String statement, List<Key> keys, Window window) implements Effect {}
}
