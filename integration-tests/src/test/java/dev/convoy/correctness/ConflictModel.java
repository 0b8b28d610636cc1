package dev.convoy.correctness;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.convoy.correctness.MigrationGenerator.Effect;
import dev.convoy.correctness.MigrationGenerator.Step;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Decides from the history of one transaction where it gets 40001 without a deadlock. */
final class ConflictModel {
  private final boolean isRepeatableRead;
  private final Set<String> usedTables = new HashSet<>();
  private final Set<String> readTables = new HashSet<>();
  private final Set<String> changedTables = new HashSet<>();
  private final Set<String> indexedTables = new HashSet<>();
  private final Set<String> tablesChangedSinceRead = new HashSet<>();
  private final Set<String> lockedTables = new HashSet<>();
  private final SetMultimap<String, Change> changesByTable = HashMultimap.create();
  private final SetMultimap<String, Change> changesSinceRead = HashMultimap.create();
  private final Set<String> tablesChangedSinceBegin = new HashSet<>();

  private enum Change {
    ROWS,
    NEW_COLUMN,
    /** A drop, a rename, a rewrite, or a change of rows under ACCESS EXCLUSIVE. */
    MIGRATION
  }

  ConflictModel(boolean isRepeatableRead) {
    this.isRepeatableRead = isRepeatableRead;
  }

  void recordSuccess(Step step, long updateCount) {
    usedTables.add(step.table());
    if (step.effects().contains(Effect.READ)) {
      readTables.add(step.table());
    }
    if (step.effects().contains(Effect.CHANGE) && (updateCount > 0 || !step.isWrite())) {
      changedTables.add(step.table());
    }
    if (step.takesAccessExclusiveLock()) {
      lockedTables.add(step.table());
    }
    if (step.isWrite() && step.effects().contains(Effect.CHANGE) && updateCount > 0) {
      changesByTable.put(step.table(), Change.ROWS);
    } else if (step.sql().contains(" ADD ")) {
      changesByTable.put(step.table(), Change.NEW_COLUMN);
    } else if (step.effects().contains(Effect.REMOVAL) || step.sql().endsWith("SET NOT NULL")) {
      changesByTable.put(step.table(), Change.MIGRATION);
    } else if (step.sql().endsWith("SET SCHEMA public")) {
      changesByTable.remove(step.table(), Change.MIGRATION);
    }
    if (step.sql().startsWith("CREATE INDEX")) {
      indexedTables.add(step.table());
    }
  }

  void recordCommitOf(ConflictModel other) {
    tablesChangedSinceBegin.addAll(other.changedTables);
    tablesChangedSinceBegin.addAll(other.indexedTables);
    other.changedTables.stream().filter(readTables::contains).forEach(tablesChangedSinceRead::add);
    for (String table : readTables) {
      changesSinceRead.putAll(table, other.changesByTable.get(table));
      if (other.lockedTables.contains(table)
          && other.changesByTable.containsEntry(table, Change.ROWS)) {
        changesSinceRead.put(table, Change.MIGRATION);
      }
    }
  }

  /**
   * Returns whether {@code step} can overwrite a migration that PostgreSQL would have delayed. It
   * must then fail, unless it is a write that finds no row.
   */
  boolean canOverwriteMigration(Step step) {
    boolean isTableCurrent =
        readTables.contains(step.table()) && !tablesChangedSinceRead.contains(step.table());
    boolean isChecked =
        isRepeatableRead ? step.effects().contains(Effect.REMOVAL) : step.canRemoveRows();
    return (isChecked && !isTableCurrent && changesSinceRead.containsValue(Change.MIGRATION))
        || (step.sql().startsWith("DELETE")
            && changesSinceRead
                .get(step.table())
                .containsAll(Set.of(Change.NEW_COLUMN, Change.ROWS)));
  }

  boolean mustFail(Step step) {
    return step.effects().contains(Effect.REMOVAL) && tablesChangedSinceRead.contains(step.table());
  }

  /**
   * Returns whether the snapshot lacks a commit to the table of {@code step}, or to any used table
   * at COMMIT.
   */
  boolean hasStaleSnapshot(Step step) {
    return isRepeatableRead
        && !Collections.disjoint(
            tablesChangedSinceBegin, step.endsTransaction() ? usedTables : Set.of(step.table()));
  }
}
