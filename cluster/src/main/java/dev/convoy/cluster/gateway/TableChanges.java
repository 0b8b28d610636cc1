package dev.convoy.cluster.gateway;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.convoy.cluster.metadata.CommitRequest.TableChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The row counts that the statements of one transaction have reported. Not thread-safe. */
final class TableChanges {
  private final Map<Long, TableChange> totals = new TreeMap<>();
  private final NavigableMap<Integer, List<TableChange>> changesByStatement = new TreeMap<>();

  /** The number of recorded changes that {@link #totals} sums, by table id. */
  private final Multiset<Long> changeCounts = HashMultiset.create();

  void addChange(int statementNumber, TableChange change) {
    changesByStatement.computeIfAbsent(statementNumber, _ -> new ArrayList<>(1)).add(change);
    changeCounts.add(change.tableId());
    totals.merge(change.tableId(), change, TableChange::add);
  }

  void removeStatements(int firstStatement) {
    Map<Integer, List<TableChange>> removed = changesByStatement.tailMap(firstStatement);
    for (TableChange change : Iterables.concat(removed.values())) {
      long tableId = change.tableId();
      changeCounts.remove(tableId);
      if (changeCounts.contains(tableId)) {
        totals.merge(
            tableId,
            new TableChange(tableId, -change.insertedRowCount(), -change.deletedRowCount()),
            TableChange::add);
      } else {
        totals.remove(tableId);
      }
    }
    removed.clear();
  }

  void removeTable(long tableId) {
    changeCounts.setCount(tableId, 0);
    totals.remove(tableId);
  }

  /** Returns a view of the totals, in the order of their table ids. */
  Map<Long, TableChange> getTotals() {
    return Collections.unmodifiableMap(totals);
  }
}
