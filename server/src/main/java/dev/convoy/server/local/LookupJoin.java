package dev.convoy.server.local;

import dev.convoy.cluster.LockedRows;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.node.Scan;
import dev.convoy.server.local.LocalEnvironment.Locking;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.KeyIndex;
import dev.convoy.types.vector.RowSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Joins each row with at most one row of a table.
 *
 * @param scan starts with the columns of the primary key
 * @param keys computes the primary key for each input row
 * @param residual the rest of the join condition, if there is one
 */
record LookupJoin(
    Scan scan, LocalPlan.Step keys, LookupJoin.@Nullable Condition residual, boolean isOuter)
    implements LocalPlan.Step {
  /** A compiled predicate. */
  interface Condition {
    int[] selectRows(Batch rows, LocalRun run);
  }

  /**
   * The keys of several batches.
   *
   * @param distinctKeys without NULL
   * @param keyIndexes for each batch and row, the index of its key, or {@link KeyIndex#NOT_FOUND}
   */
  private record Probe(
      List<Batch> inputs, Batch distinctKeys, List<int[]> keyIndexes, int repeatedKeyCount) {}

  /** The rows that were found for a {@link Probe}. */
  private final class Matches {
    final Probe probe;
    final KeyIndex keyIndex;
    final BatchBuilder found = new BatchBuilder(ColumnLayout.getTypes(scan.columns()));

    /** The index in {@link #found} for each distinct key. */
    final int[] foundIndexes;

    Matches(Probe probe) {
      this.probe = probe;
      keyIndex = new KeyIndex(probe.distinctKeys());
      foundIndexes = new int[probe.distinctKeys().getRowCount()];
      Arrays.fill(foundIndexes, KeyIndex.NOT_FOUND);
    }

    void addRows(Batch batch, LocalRun run) {
      run.reserveRows(batch);
      // Each repetition of a key copies its row.
      LocalRun.declineUnless(
          probe.repeatedKeyCount() == 0
              || BatchSizes.measureWidestRow(batch) * probe.repeatedKeyCount()
                  <= BatchSizes.TARGET_BYTES);
      int[] keyRows = keyIndex.findMatches(batch);
      int[] newRows = selectRows(keyRows.length, row -> keyRows[row] != KeyIndex.NOT_FOUND);
      for (int index = 0; index < newRows.length; index++) {
        // See Snapshot.getRepeatedKeyTableIds.
        LocalRun.declineUnless(foundIndexes[keyRows[newRows[index]]] == KeyIndex.NOT_FOUND);
        foundIndexes[keyRows[newRows[index]]] = found.getRowCount() + index;
      }
      found.appendSelected(batch, newRows, 0, newRows.length);
    }

    /** Returns the index in {@link #found} for each row of one input. */
    int[] listMatches(int inputIndex) {
      int[] keyIndexes = probe.keyIndexes().get(inputIndex);
      int[] matches = new int[keyIndexes.length];
      Arrays.setAll(
          matches,
          row ->
              keyIndexes[row] == KeyIndex.NOT_FOUND
                  ? KeyIndex.NOT_FOUND
                  : foundIndexes[keyIndexes[row]]);
      return matches;
    }

    int[] selectMatchedRows(int inputIndex, int[] matches, LocalRun run) {
      int[] rows = selectRows(matches.length, row -> matches[row] != KeyIndex.NOT_FOUND);
      return residual == null || rows.length == 0
          ? rows
          : selectElements(
              rows,
              residual.selectRows(
                  createPairs(probe.inputs().get(inputIndex), rows, found.toBatch(), matches),
                  run));
    }
  }

  @Override
  public Batch apply(Batch rows, LocalRun run) {
    run.recordSnapshotRead();
    return joinRows(lookUpRows(createProbe(List.of(rows), run), run), 0, run);
  }

  /**
   * Joins each of {@code inputs}, and passes on what {@code laterSteps} make of the result. Locks
   * the keys if the statement asks for that.
   */
  void joinAll(
      List<Batch> inputs, LocalRun run, UnaryOperator<Batch> laterSteps, Consumer<Batch> consumer) {
    Probe probe = createProbe(inputs, run);
    Locking locking = run.getEnvironment().selectLocking(scan);
    Matches matches;
    if (probe.distinctKeys().getRowCount() > 0 && locking != Locking.NONE) {
      matches = lockRows(probe, locking, laterSteps, run);
    } else {
      run.recordSnapshotRead();
      matches = lookUpRows(probe, run);
    }
    for (int index = 0; index < inputs.size(); index++) {
      consumer.accept(laterSteps.apply(joinRows(matches, index, run)));
    }
  }

  private Probe createProbe(List<Batch> inputs, LocalRun run) {
    List<SqlType> keyTypes =
        ColumnLayout.getTypes(scan.columns().subList(0, scan.table().primaryKey().size()));
    BatchBuilder allKeys = new BatchBuilder(keyTypes);
    List<int[]> keyIndexes = new ArrayList<>();
    for (Batch rows : inputs) {
      Batch rowKeys = keys.apply(rows, run);
      int[] keyedRows = selectRows(rows.getRowCount(), row -> !hasNull(rowKeys, row));
      int[] indexes = new int[rows.getRowCount()];
      Arrays.fill(indexes, KeyIndex.NOT_FOUND);
      for (int i = 0; i < keyedRows.length; i++) {
        indexes[keyedRows[i]] = allKeys.getRowCount() + i;
      }
      allKeys.appendSelected(rowKeys, keyedRows, 0, keyedRows.length);
      keyIndexes.add(indexes);
    }
    Batch all = allKeys.toBatch();
    KeyIndex index = all.getRowCount() <= 1 ? null : new KeyIndex(all);
    if (index == null || index.getDuplicateRow() == KeyIndex.NOT_FOUND) {
      return new Probe(inputs, all, keyIndexes, 0);
    }
    int[] firstRows = index.findMatches(all);
    int[] distinctRows = selectRows(firstRows.length, row -> firstRows[row] == row);
    for (int[] indexes : keyIndexes) {
      Arrays.setAll(
          indexes,
          row ->
              indexes[row] == KeyIndex.NOT_FOUND
                  ? KeyIndex.NOT_FOUND
                  : Arrays.binarySearch(distinctRows, firstRows[indexes[row]]));
    }
    return new Probe(
        inputs,
        copyRows(all, keyTypes, distinctRows),
        keyIndexes,
        firstRows.length - distinctRows.length);
  }

  private Matches lookUpRows(Probe probe, LocalRun run) {
    Matches matches = new Matches(probe);
    if (probe.distinctKeys().getRowCount() > 0) {
      run.getEnvironment()
          .lookUpRows(scan, probe.distinctKeys(), batch -> matches.addRows(batch, run));
    }
    return matches;
  }

  private Matches lockRows(
      Probe probe, Locking locking, UnaryOperator<Batch> laterSteps, LocalRun run) {
    Matches matches = new Matches(probe);
    Supplier<Batch> neededKeys =
        switch (locking) {
          case NONE, CHANGE -> () -> findChangedKeys(matches, laterSteps, run);
          case UPSERT ->
              () -> {
                checkProposedRows(probe, laterSteps, run);
                return probe.distinctKeys();
              };
          case INSERT ->
              () -> {
                checkProposedRows(probe, laterSteps, run);
                return findAbsentKeys(matches, run);
              };
        };
    LockedRows rows = run.getEnvironment().lockRows(scan, probe.distinctKeys(), neededKeys);
    if (rows == null) {
      throw new LocalRun.DeclinedException();
    }
    run.recordLocks(probe.distinctKeys().getRowCount(), rows.hasChanged());
    if (matches.found.getRowCount() > 0) {
      run.recordSnapshotRead();
    }
    rows.rowsByRead().getFirst().forEach(batch -> matches.addRows(batch, run));
    return matches;
  }

  /** As in PostgreSQL, an invalid proposed row fails without a wait for the existing one. */
  private void checkProposedRows(Probe probe, UnaryOperator<Batch> laterSteps, LocalRun run) {
    Matches none = new Matches(probe);
    for (int index = 0; index < probe.inputs().size(); index++) {
      Batch rows = laterSteps.apply(joinRows(none, index, run));
      if (rows.getRowCount() > 0) {
        run.getEnvironment().checkProposedRows(rows);
      }
    }
    run.clearSeenHashes();
  }

  /**
   * Adds the rows of the snapshot to {@code matches}, and returns the other keys. A statement that
   * skips a row must not keep its writers waiting while it waits for another.
   */
  private Batch findAbsentKeys(Matches matches, LocalRun run) {
    Batch distinctKeys = matches.probe.distinctKeys();
    run.getEnvironment().lookUpRows(scan, distinctKeys, batch -> matches.addRows(batch, run));
    return copyRows(
        distinctKeys,
        distinctKeys.getTypes(),
        selectRows(
            distinctKeys.getRowCount(), key -> matches.foundIndexes[key] == KeyIndex.NOT_FOUND));
  }

  /**
   * As in PostgreSQL, a statement waits only for the rows that it would change in its snapshot.
   * Returns their keys, and adds the other rows of the snapshot to {@code unchanged}.
   */
  private Batch findChangedKeys(Matches unchanged, UnaryOperator<Batch> laterSteps, LocalRun run) {
    Probe probe = unchanged.probe;
    Matches snapshot = lookUpRows(probe, run);
    BitSet changed = new BitSet();
    for (int index = 0; index < probe.inputs().size(); index++) {
      run.startTracking(probe.keyIndexes().get(index));
      var _ = laterSteps.apply(joinRows(snapshot, index, run));
      Arrays.stream(run.finishTracking())
          .filter(key -> key != KeyIndex.NOT_FOUND)
          .forEach(changed::set);
    }
    run.clearSeenHashes();
    int[] unchangedKeys =
        selectRows(
            snapshot.foundIndexes.length,
            key -> !changed.get(key) && snapshot.foundIndexes[key] != KeyIndex.NOT_FOUND);
    if (unchangedKeys.length > 0) {
      Batch found = snapshot.found.toBatch();
      unchanged.addRows(
          copyRows(found, found.getTypes(), selectElements(snapshot.foundIndexes, unchangedKeys)),
          run);
    }
    Batch distinctKeys = probe.distinctKeys();
    return copyRows(distinctKeys, distinctKeys.getTypes(), changed.stream().toArray());
  }

  private Batch joinRows(Matches all, int inputIndex, LocalRun run) {
    Batch rows = all.probe.inputs().get(inputIndex);
    BatchBuilder found = all.found;
    int[] matches = all.listMatches(inputIndex);
    int[] matchedRows = all.selectMatchedRows(inputIndex, matches, run);
    if (!isOuter || matchedRows.length == matches.length) {
      run.retainRows(matchedRows);
      return createPairs(rows, matchedRows, found.toBatch(), matches);
    }

    List<SqlType> types = ColumnLayout.getTypes(scan.columns());
    int[] paddedMatches = new int[matches.length];
    Arrays.fill(paddedMatches, found.getRowCount());
    for (int row : matchedRows) {
      paddedMatches[row] = matches[row];
    }
    found.appendValues(Collections.nCopies(types.size(), null));
    return rows.appendColumns(copyRows(found.toBatch(), types, paddedMatches));
  }

  private static Batch createPairs(Batch rows, int[] selectedRows, Batch found, int[] matches) {
    return selectAscending(rows, selectedRows)
        .appendColumns(
            found.getRowCount() == 1 && selectedRows.length == 1
                ? found
                : copyRows(found, found.getTypes(), selectElements(matches, selectedRows)));
  }

  private static Batch selectAscending(Batch batch, int[] rows) {
    return rows.length == batch.getRowCount()
        ? batch
        : new RowSelector(batch.getTypes()).selectRows(batch, rows, rows.length);
  }

  private static Batch copyRows(Batch batch, List<SqlType> types, int[] rows) {
    BatchBuilder copy = new BatchBuilder(types);
    copy.appendSelected(batch, rows, 0, rows.length);
    return copy.toBatch();
  }

  private static int[] selectRows(int rowCount, IntPredicate isSelected) {
    int[] rows = new int[rowCount];
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (isSelected.test(row)) {
        rows[count++] = row;
      }
    }
    return Arrays.copyOf(rows, count);
  }

  static int[] selectElements(int[] values, int[] indexes) {
    int[] selected = new int[indexes.length];
    Arrays.setAll(selected, index -> values[indexes[index]]);
    return selected;
  }

  private static boolean hasNull(Batch batch, int row) {
    for (int column = 0; column < batch.getColumnCount(); column++) {
      if (batch.getVector(column).isNull(row)) {
        return true;
      }
    }
    return false;
  }
}
