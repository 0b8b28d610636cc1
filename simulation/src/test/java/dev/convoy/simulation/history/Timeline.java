package dev.convoy.simulation.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** The states of a replay so far. It grows and shrinks at its end. */
final class Timeline {
  private static final int MAX_SHOWN_VALUE_COUNT = 8;

  private final List<State> states = new ArrayList<>();

  /** The rows after {@code transaction}, whose version is one of the given ones. */
  private record State(
      long minVersion, long maxVersion, @Nullable Transaction transaction, PMap<Key, Row> rows) {
    @Override
    public String toString() {
      return transaction == null ? "at the start of the round" : "after " + transaction;
    }
  }

  /** A result that the replay contradicts. */
  static final class Violation extends Exception {
    private static final long serialVersionUID = 1L;

    Violation(String message) {
      super(message, null, false, false);
    }
  }

  Timeline(Map<Key, Row> initialRows) {
    states.add(new State(0, 0, null, HashTreePMap.from(initialRows)));
  }

  int getLength() {
    return states.size();
  }

  void truncate(int length) {
    states.subList(length, states.size()).clear();
  }

  /** Checks {@code transaction}, and appends its result. */
  void commit(Transaction transaction, long minVersion, long maxVersion) throws Violation {
    if (maxVersion <= transaction.minVersion()) {
      throw new Violation(
          "%s began its commit after version %d was acknowledged"
              .formatted(transaction, transaction.minVersion()));
    }
    PMap<Key, Row> rows = states.getLast().rows();
    Map<Key, Row> changedRows = new HashMap<>();
    for (Effect effect : transaction.effects()) {
      if (effect instanceof Effect.Change change) {
        Row row = applyChange(transaction, change, rows.get(change.key()));
        rows = row == null ? rows.minus(change.key()) : rows.plus(change.key(), row);
        changedRows.put(change.key(), row);
      } else {
        checkObservation(transaction, effect, changedRows);
      }
    }
    if (changedRows.values().stream().anyMatch(row -> row != null && row.code() != null)) {
      checkUniqueKeys(transaction, rows);
    }
    states.add(new State(minVersion, maxVersion, transaction, rows));
  }

  /** Checks what {@code transaction} has read outside the rows that it has changed. */
  void checkUnstored(Transaction transaction) throws Violation {
    for (Effect effect : transaction.effects()) {
      if (effect instanceof Effect.Change) {
        return;
      }
      checkObservation(transaction, effect, Map.of());
    }
  }

  void checkFinalRows(Map<Key, Row> finalRows) throws Violation {
    Map<Key, Row> rows = states.getLast().rows();
    for (Map<Key, Row> side : List.of(rows, finalRows)) {
      for (Key key : side.keySet()) {
        if (!Objects.equals(rows.get(key), finalRows.get(key))) {
          throw createViolation(key, "in the end, row %s is %s".formatted(key, finalRows.get(key)));
        }
      }
    }
  }

  private Row applyChange(Transaction transaction, Effect.Change change, Row oldRow)
      throws Violation {
    String problem;
    if (!change.precondition().test(oldRow)) {
      problem =
          "changed row %s, to whose value %s it does not apply".formatted(change.key(), oldRow);
    } else {
      Row newRow = change.update().apply(oldRow);
      Row expected = newRow == null ? oldRow : newRow;
      if (change.returnedRow() == null || change.returnedRow().equals(expected)) {
        return newRow;
      }
      problem =
          "returned %s for row %s; expected %s"
              .formatted(change.returnedRow(), change.key(), expected);
    }
    throw createViolation(change.key(), transaction + " " + problem + ", in " + change.statement());
  }

  private void checkObservation(Transaction transaction, Effect effect, Map<Key, Row> changedRows)
      throws Violation {
    switch (effect) {
      case Effect.Change _ -> {}
      case Effect.Read read -> checkRead(transaction, read, changedRows);
      case Effect.Duplicate duplicate -> {
        for (State state : listStates(duplicate.window())) {
          if (duplicate.keys().stream()
              .anyMatch(key -> changedRows.getOrDefault(key, state.rows().get(key)) != null)) {
            return;
          }
        }
        throw new Violation(
            "%s got 23505 although none of %s existed in %s, in %s"
                .formatted(
                    transaction, duplicate.keys(), duplicate.window(), duplicate.statement()));
      }
    }
  }

  private void checkRead(Transaction transaction, Effect.Read read, Map<Key, Row> changedRows)
      throws Violation {
    List<String> differences = new ArrayList<>();
    Key lastKey = null;
    for (State state : listStates(read.window())) {
      Function<Key, Object> expected =
          key -> read.projection().project(changedRows.getOrDefault(key, state.rows().get(key)));
      Optional<Key> differingKey =
          read.keys().stream()
              .filter(key -> !Objects.equals(read.values().get(key), expected.apply(key)))
              .findFirst();
      if (differingKey.isEmpty()) {
        return;
      }
      lastKey = differingKey.get();
      differences.add(
          "%s, row %s gives %s, not %s"
              .formatted(state, lastKey, expected.apply(lastKey), read.values().get(lastKey)));
    }
    throw createViolation(
        lastKey,
        "%s found no possible snapshot, in %s%s"
            .formatted(transaction, read.statement(), formatLastLines(differences)));
  }

  private List<State> listStates(Window window) {
    int first = states.size() - 1;
    while (states.get(first).maxVersion() > window.minVersion() && first > 0) {
      first--;
    }
    int end = first + 1;
    while (end < states.size()
        && states.get(end).minVersion() <= window.maxVersion()
        && states.get(end).transaction().commitNanos() <= window.replyNanos()) {
      end++;
    }
    return states.subList(first, end);
  }

  private static void checkUniqueKeys(Transaction transaction, Map<Key, Row> rows)
      throws Violation {
    Map<Key, Key> keysByCode = new HashMap<>();
    for (Map.Entry<Key, Row> entry : rows.entrySet()) {
      Key key = entry.getKey();
      Long code = entry.getValue().code();
      Key other = code == null ? null : keysByCode.put(new Key(key.tableName(), code), key);
      if (other != null) {
        throw new Violation(
            "after %s, rows %s and %s have the code %d".formatted(transaction, key, other, code));
      }
    }
  }

  private Violation createViolation(Key key, String problem) {
    return new Violation(problem + describeValues(key));
  }

  private String describeValues(Key key) {
    List<String> lines = new ArrayList<>();
    Row previous = null;
    for (State state : states) {
      Row row = state.rows().get(key);
      if (lines.isEmpty() || !Objects.equals(row, previous)) {
        lines.add(row + " " + state);
      }
      previous = row;
    }
    return "\nrow " + key + " in the replay:" + formatLastLines(lines);
  }

  private static String formatLastLines(List<String> lines) {
    return lines.stream()
        .skip(Math.max(0, lines.size() - MAX_SHOWN_VALUE_COUNT))
        .collect(Collectors.joining("\n  ", "\n  ", ""));
  }
}
