package dev.convoy.correctness;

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
  private final Set<String> rewrittenTables = new HashSet<>();
  private final Set<String> tablesLockedSinceRead = new HashSet<>();
  private final Set<String> tablesRewrittenSinceRead = new HashSet<>();
  private final Set<String> tablesChangedSinceBegin = new HashSet<>();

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
    if (step.effects().contains(Effect.REMOVAL)
        || step.sql().endsWith("SET NOT NULL")
        || (step.effects().contains(Effect.CHANGE) && updateCount > 0)) {
      rewrittenTables.add(step.table());
    }
    if (step.sql().startsWith("CREATE INDEX")) {
      indexedTables.add(step.table());
    }
  }

  void recordCommitOf(ConflictModel other) {
    tablesChangedSinceBegin.addAll(other.changedTables);
    tablesChangedSinceBegin.addAll(other.indexedTables);
    other.changedTables.stream().filter(readTables::contains).forEach(tablesChangedSinceRead::add);
    other.lockedTables.stream().filter(readTables::contains).forEach(tablesLockedSinceRead::add);
    other.rewrittenTables.stream()
        .filter(readTables::contains)
        .forEach(tablesRewrittenSinceRead::add);
  }

  /** Returns whether {@code step} can overwrite a migration that PostgreSQL would have delayed. */
  boolean canOverwriteMigration(Step step) {
    return step.canRemoveRows()
        && !Collections.disjoint(tablesLockedSinceRead, tablesRewrittenSinceRead);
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
