package dev.convoy.server.local;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.KeyIndex;
import dev.convoy.types.vector.RowSelector;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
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

  @Override
  public Batch apply(Batch rows, LocalRun run) {
    run.startLookup(this, rows.getRowCount());
    Batch rowKeys = keys.apply(rows, run);
    List<SqlType> types = ColumnLayout.getTypes(scan.columns());
    int[] keyedRows = selectRows(rows.getRowCount(), row -> !hasNull(rowKeys, row));
    BatchBuilder found = new BatchBuilder(types);
    int[] matches = new int[rows.getRowCount()];
    Arrays.fill(matches, KeyIndex.NOT_FOUND);
    if (keyedRows.length > 0) {
      int[] keyMatches =
          findRows(
              copyRows(rowKeys, types.subList(0, rowKeys.getColumnCount()), keyedRows), found, run);
      for (int index = 0; index < keyedRows.length; index++) {
        matches[keyedRows[index]] = keyMatches[index];
      }
    }
    int[] matchedRows = selectRows(matches.length, row -> matches[row] != KeyIndex.NOT_FOUND);
    if (residual != null && matchedRows.length > 0) {
      matchedRows =
          selectElements(
              matchedRows,
              residual.selectRows(createPairs(rows, matchedRows, found.toBatch(), matches), run));
    }
    if (!isOuter || matchedRows.length == matches.length) {
      run.retainRows(matchedRows);
      return createPairs(rows, matchedRows, found.toBatch(), matches);
    }
    int[] paddedMatches = new int[matches.length];
    Arrays.fill(paddedMatches, found.getRowCount());
    for (int row : matchedRows) {
      paddedMatches[row] = matches[row];
    }
    found.appendValues(Collections.nCopies(types.size(), null));
    return rows.appendColumns(copyRows(found.toBatch(), types, paddedMatches));
  }

  /**
   * Adds the rows with {@code probeKeys} to {@code found}, and returns the index there for each
   * key.
   */
  private int[] findRows(Batch probeKeys, BatchBuilder found, LocalRun run) {
    KeyIndex probeIndex = new KeyIndex(probeKeys);
    int[] firstRows = probeIndex.findMatches(probeKeys);
    int[] distinctRows = selectRows(firstRows.length, row -> firstRows[row] == row);
    int[] matches = new int[firstRows.length];
    Arrays.fill(matches, KeyIndex.NOT_FOUND);
    run.getEnvironment()
        .lookUpRows(
            scan,
            selectAscending(probeKeys, distinctRows),
            batch -> {
              run.reserveRows(batch);
              // Each repetition of a key copies its row.
              LocalRun.declineUnless(
                  distinctRows.length == firstRows.length
                      || BatchSizes.measureWidestRow(batch)
                              * (firstRows.length - distinctRows.length)
                          <= BatchSizes.TARGET_BYTES);
              int[] probeRows = probeIndex.findMatches(batch);
              int[] newRows =
                  selectRows(probeRows.length, row -> probeRows[row] != KeyIndex.NOT_FOUND);
              for (int index = 0; index < newRows.length; index++) {
                // See Snapshot.getRepeatedKeyTableIds.
                LocalRun.declineUnless(matches[probeRows[newRows[index]]] == KeyIndex.NOT_FOUND);
                matches[probeRows[newRows[index]]] = found.getRowCount() + index;
              }
              found.appendSelected(batch, newRows, 0, newRows.length);
            });
    return selectElements(matches, firstRows);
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
