package dev.convoy.cluster.gateway;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogEntry;
import dev.convoy.cluster.schema.CatalogKey;
import dev.convoy.cluster.schema.CatalogLimit;
import dev.convoy.cluster.schema.SchemaChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The schema changes and preconditions of one transaction, in order. Each parameter {@code
 * committed} is a catalog without them.
 */
final class PendingSchemaChanges {
  private final WriteMemory.Account memory;
  private final List<SchemaChange> changes = new ArrayList<>();
  private final SchemaOverlay snapshotOverlay = new SchemaOverlay();
  private final SchemaOverlay latestOverlay = new SchemaOverlay();
  private final List<SchemaChange.ReplaceStorage> rewrites = new ArrayList<>();

  /** The keys that {@link #changes} already compares. Repeating that adds nothing. */
  private final Set<CatalogKey<?, ?>> requiredKeys = new HashSet<>();

  private final Set<String> countedRoleNames = new HashSet<>();
  private CatalogLimit.ChangeSize size = CatalogLimit.ChangeSize.ZERO;
  private long maxCatalogBytes = CatalogLimit.getMaxBytes(false);

  PendingSchemaChanges(WriteMemory.Account memory) {
    this.memory = memory;
  }

  /** Returns an unmodifiable live list. */
  List<SchemaChange> getChanges() {
    return Collections.unmodifiableList(changes);
  }

  List<SchemaChange.ReplaceStorage> getRewrites() {
    return Collections.unmodifiableList(rewrites);
  }

  synchronized void raiseCatalogLimit() {
    maxCatalogBytes = CatalogLimit.getMaxBytes(true);
  }

  /**
   * Adds nothing if {@code change} fails on {@code committed}, the catalog of the statement's
   * snapshot.
   */
  synchronized void addChange(SchemaChange change, CatalogContents committed) {
    if (change instanceof SchemaChange.CountRoleReference(String roleName)
        && countedRoleNames.contains(roleName)) {
      return;
    }
    boolean addsDefinitions = size.addChange(change).definitionBytes() > size.definitionBytes();
    CatalogContents changed = SchemaOverlay.applyChange(applyToSnapshot(committed), change);
    CatalogLimit.checkEnumVersions(change, changed);
    if (addsDefinitions) {
      CatalogLimit.requireSize(committed, changed, maxCatalogBytes);
    }
    appendChange(change);
  }

  /** {@code latest} is the result of {@link #applyToLatest}. */
  synchronized void addPrecondition(
      SchemaChange.Precondition precondition, CatalogContents latest) {
    precondition.checkContents(latest);
    appendChange(precondition);
  }

  /** Requires {@code key} to keep the value that it has in {@code latest}. */
  synchronized void requireUnchangedEntry(CatalogKey<?, ?> key, CatalogContents latest) {
    if (!requiredKeys.contains(key)) {
      appendChange(new SchemaChange.Require(key.readEntry(latest)));
      requiredKeys.add(key);
    }
  }

  synchronized CatalogContents applyToSnapshot(CatalogContents committed) {
    return snapshotOverlay.applyChanges(committed, changes);
  }

  /**
   * As {@link #applyToSnapshot}, with a cache of its own for a catalog that is newer than the
   * snapshot.
   */
  synchronized CatalogContents applyToLatest(CatalogContents committed) {
    return latestOverlay.applyChanges(committed, changes);
  }

  /** Returns the changes, followed by a check of the limit if they can add definitions. */
  synchronized List<SchemaChange> listCommitSteps() {
    List<SchemaChange> steps = new ArrayList<>(changes);
    if (size.definitionBytes() > 0) {
      steps.add(new SchemaChange.RequireDefinitionSize(maxCatalogBytes));
    }
    return steps;
  }

  /** Discards all but the first {@code count} changes. */
  synchronized void retainChanges(int count) {
    if (count < changes.size()) {
      replaceChanges(List.copyOf(changes.subList(0, count)));
    }
  }

  private void replaceChanges(List<SchemaChange> newChanges) {
    Stream.of(changes, rewrites, requiredKeys, countedRoleNames).forEach(Collection::clear);
    size = CatalogLimit.ChangeSize.ZERO;
    snapshotOverlay.discardChanges();
    latestOverlay.discardChanges();
    newChanges.forEach(this::recordChange);
    reserveMemory(size);
  }

  private void appendChange(SchemaChange change) {
    reserveMemory(size.addChange(change));
    recordChange(change);
  }

  private void reserveMemory(CatalogLimit.ChangeSize newSize) {
    memory.resizeSchemaChanges(newSize.definitionBytes() + newSize.smallChangeBytes());
  }

  private void recordChange(SchemaChange change) {
    size = size.addChange(change);
    changes.add(change);
    switch (change) {
      case SchemaChange.ReplaceStorage rewrite when !rewrite.isTruncation() ->
          rewrites.add(rewrite);
      case SchemaChange.CountRoleReference(String roleName) -> countedRoleNames.add(roleName);
      case SchemaChange.Put(CatalogEntry.RoleReferences entry) ->
          countedRoleNames.remove(entry.key());
      default -> {}
    }
  }
}
