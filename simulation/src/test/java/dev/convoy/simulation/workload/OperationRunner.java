package dev.convoy.simulation.workload;

import dev.convoy.simulation.history.Effect;
import dev.convoy.simulation.history.Key;
import dev.convoy.simulation.history.Row;
import dev.convoy.simulation.history.Window;
import dev.convoy.simulation.workload.Operation.Query;
import dev.convoy.simulation.workload.Operation.Rule;
import dev.convoy.simulation.workload.Operation.Write;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Sends one operation, and turns its result into effects. */
final class OperationRunner {
  private static final int MAX_SHOWN_LENGTH = 500;

  private final Operation operation;
  private final String description;

  OperationRunner(Operation operation, long tag) {
    this.operation = operation;
    String keys =
        switch (operation) {
          case Query query -> Arrays.deepToString(query.arguments().toArray());
          case Write write ->
              write.delivery() + " " + formatIds(write.rules().stream().map(Rule::key).toList());
        };
    description =
        "statement %d: %s -- %s"
            .formatted(tag, operation.sql().replaceAll("\\(\\?::.*\\?::text\\)", "(...)"), keys);
  }

  private static String formatIds(List<Key> keys) {
    String text = keys.stream().map(Key::id).toList().toString();
    return text.length() > MAX_SHOWN_LENGTH ? text.substring(0, MAX_SHOWN_LENGTH) + "..." : text;
  }

  String getDescription() {
    return description;
  }

  /** Calls {@code windowSource} once, when the result has arrived. */
  List<Effect> run(Session session, Supplier<Window> windowSource) throws SQLException {
    return switch (operation) {
      case Query query -> {
        Map<Key, Row> rows = session.queryRows(query.table(), query.sql(), query.arguments());
        require(query.keys().containsAll(rows.keySet()), "returned the rows " + rows.keySet());
        yield List.of(
            new Effect.Read(
                description, query.keys(), query.projection(), rows, windowSource.get()));
      }
      case Write write -> runWrite(session, write, windowSource);
    };
  }

  /** Returns the effects that a predictable write has if it is stored. */
  List<Effect> predictEffects() {
    return operation instanceof Write write
        ? write.rules().stream().map(rule -> createChange(rule, rule.update(), null)).toList()
        : List.of();
  }

  /** Returns what 23505 shows, which is nothing if a unique key can have caused it. */
  List<Effect> describeDuplicate(Window window) {
    return operation instanceof Write write && !write.table().usesCodes()
        ? List.of(
            new Effect.Duplicate(
                description, write.rules().stream().map(Rule::key).toList(), window))
        : List.of();
  }

  private List<Effect> runWrite(Session session, Write write, Supplier<Window> windowSource)
      throws SQLException {
    List<Object> arguments = write.argumentLists().getFirst();
    return switch (write.delivery()) {
      case ROW_COUNT -> checkRowCount(write, session.update(write.sql(), arguments));
      case COPY -> checkRowCount(write, session.copyRows(write.sql(), write.argumentLists()));
      case BATCH ->
          describeBatch(
              write, session.executeBatch(write.sql(), write.argumentLists()), windowSource.get());
      case RETURNING ->
          describeReturnedRows(
              write, session.queryRows(write.table(), write.sql(), arguments), windowSource.get());
    };
  }

  private List<Effect> checkRowCount(Write write, long rowCount) {
    require(
        rowCount == write.rules().size() && rowCount > 0,
        "reported " + rowCount + " rows; expected " + write.rules().size());
    return predictEffects();
  }

  private List<Effect> describeBatch(Write write, int[] rowCounts, Window window) {
    List<Effect> effects = new ArrayList<>();
    for (int index = 0; index < rowCounts.length; index++) {
      Rule rule = write.rules().get(index);
      require(
          rowCounts[index] == 1 || (rowCounts[index] == 0 && !write.isTotal()),
          "reported " + rowCounts[index] + " rows for " + rule.key());
      effects.add(
          rowCounts[index] == 1
              ? createChange(rule, rule.update(), null)
              : createSkip(rule, window));
    }
    return effects;
  }

  private List<Effect> describeReturnedRows(Write write, Map<Key, Row> rows, Window window) {
    Map<Key, Row> unmatchedRows = new HashMap<>(rows);
    List<Effect> effects = new ArrayList<>();
    long amount = rows.values().stream().mapToLong(Row::amount).findFirst().orElse(0);
    if (write.sourceKey() != null) {
      Key source = write.sourceKey();
      effects.add(
          new Effect.Read(
              description, List.of(source), Row::amount, Map.of(source, amount), window));
    }
    for (Rule rule : write.rules()) {
      Row returned = unmatchedRows.remove(rule.key());
      require(returned != null || !write.isTotal(), "did not return " + rule.key());
      UnaryOperator<Row> update =
          write.sourceKey() == null
              ? rule.update()
              : old -> rule.update().apply(old.withAmount(amount, old.tag()));
      effects.add(
          returned == null ? createSkip(rule, window) : createChange(rule, update, returned));
    }
    require(unmatchedRows.isEmpty(), "returned the rows " + unmatchedRows);
    return effects;
  }

  private Effect createChange(Rule rule, UnaryOperator<Row> update, Row returnedRow) {
    return new Effect.Change(description, rule.key(), rule.precondition(), update, returnedRow);
  }

  private Effect createSkip(Rule rule, Window window) {
    return new Effect.Read(
        description,
        List.of(rule.key()),
        row -> rule.precondition().test(row) ? "a row to change" : null,
        Map.of(),
        window);
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new AssertionError("the server " + problem + ", in " + description);
    }
  }
}
