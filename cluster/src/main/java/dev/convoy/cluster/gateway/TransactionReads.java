package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The tables that one transaction has read. A query takes no lock, so the transaction may hold a
 * copy that lacks later commits. It must then not remove the original. After a migration, which
 * PostgreSQL would have delayed until the end of the transaction, it may remove only what it has
 * read in its current state.
 */
final class TransactionReads {
  private final Gateway gateway;
  private final TransactionContext context;

  /**
   * Each table at its first read, without own changes, by relation id. No rollback undoes a read.
   */
  private final Map<Long, RelationDescriptor.Table> definitions = new HashMap<>();

  /** The snapshot version of the first read of each table's rows, by relation id. */
  private final Map<Long, Long> rowVersions = new HashMap<>();

  /** The entry of {@link CatalogMap#EXCLUSIVE_WRITERS} at that read, by relation id. */
  private final Map<Long, Optional<TransactionId>> exclusiveWriters = new HashMap<>();

  /** The first table that was read under each name, which another may have taken since. */
  private final Map<CatalogContents.Name, Long> relationIdsByName = new HashMap<>();

  private final List<RelationDescriptor> removedRelations = new ArrayList<>();

  TransactionReads(Gateway gateway, TransactionContext context) {
    this.gateway = gateway;
    this.context = context;
  }

  void recordRead(long relationId, boolean includesRows) {
    if (context.getCommittedSchema().findRelation(relationId).orElse(null)
        instanceof RelationDescriptor.Table table) {
      definitions.putIfAbsent(relationId, table);
      relationIdsByName.putIfAbsent(getName(table), relationId);
      if (includesRows) {
        rowVersions.putIfAbsent(relationId, context.getMetadata().version());
        exclusiveWriters.putIfAbsent(
            relationId,
            context.getCommittedSchema().find(CatalogMap.EXCLUSIVE_WRITERS, relationId));
      }
    }
  }

  void recordRemoval(long relationId) {
    context
        .getCommittedSchema()
        .findRelation(relationId)
        .ifPresent(
            relation -> {
              checkReads(relation);
              checkMigrations(relation, gateway.getMetadataReader().getLatestMetadata());
              removedRelations.add(relation);
            });
  }

  /** Under REPEATABLE READ, a delete conflicts with every change since the read by itself. */
  void checkDelete(long tableId) {
    if (!context.isRepeatableRead()) {
      context
          .getCommittedSchema()
          .findRelationOfTable(tableId)
          .ifPresent(target -> checkMigrations(target, context.getMetadata()));
    }
  }

  /** Returns false only if {@link #checkDelete} would pass. */
  boolean mayRefuseDelete(long tableId) {
    try {
      checkDelete(tableId);
      return false;
    } catch (SqlException _) {
      return true;
    }
  }

  private void checkMigrations(RelationDescriptor target, MetadataSnapshot latest) {
    if (rowVersions.containsKey(target.relationId())
        && !hasChanged(requireNonNull(definitions.get(target.relationId())), latest)) {
      return;
    }
    for (long relationId : rowVersions.keySet()) {
      RelationDescriptor.Table table = requireNonNull(definitions.get(relationId));
      if (isMigrated(table, latest)) {
        throw createStaleReadFailure(table);
      }
    }
  }

  /**
   * A client that deletes rows and inserts what it has read would lose the values of a later
   * column.
   */
  void checkAddedColumns(long tableId) {
    RelationDescriptor.Table target =
        context.getCommittedSchema().findRelationOfTable(tableId).orElse(null);
    RelationDescriptor.Table table = target == null ? null : definitions.get(target.relationId());
    if (target != null
        && table != null
        && !table.equals(target)
        && !table.columnIds().containsAll(target.columnIds())
        && (hasChangedRows(table, context.getMetadata())
            || (rowVersions.containsKey(table.relationId()) && !appendsOnlyNulls(table, target)))) {
      throw createStaleReadFailure(table);
    }
  }

  /**
   * Returns whether {@code latest} has the columns of {@code table} at their positions, and its
   * further columns are NULL both in the old rows and in an inserted row that omits them.
   */
  private static boolean appendsOnlyNulls(
      RelationDescriptor.Table table, RelationDescriptor.Table latest) {
    TableDescriptor descriptor = latest.descriptor();
    return latest.columnIds().containsAll(table.columnIds())
        && descriptor.tableId() == table.descriptor().tableId()
        && IntStream.range(table.columnIds().size(), descriptor.columns().size())
            .allMatch(
                ordinal ->
                    descriptor.columns().get(ordinal).defaultSql() == null
                        && descriptor.columns().get(ordinal).domainId() == null
                        && descriptor
                                .getHistory()
                                .getInitialValue(descriptor.getStoredOrdinal(ordinal))
                            == null);
  }

  /** Adding or dropping a column is no migration by itself. */
  private boolean isMigrated(RelationDescriptor.Table table, MetadataSnapshot latest) {
    CatalogContents schema = latest.catalog().schema();
    long relationId = table.relationId();
    return !(schema.findRelation(relationId).orElse(null)
            instanceof RelationDescriptor.Table latestTable)
        || latestTable.descriptor().tableId() != table.descriptor().tableId()
        || isRenamed(table, latestTable)
        || (!schema
                .find(CatalogMap.EXCLUSIVE_WRITERS, relationId)
                .equals(exclusiveWriters.get(relationId))
            && hasChanged(table, latest));
  }

  /** Returns whether a name of {@code table} or of its columns has moved in {@code latest}. */
  private static boolean isRenamed(
      RelationDescriptor.Table table, RelationDescriptor.Table latest) {
    if (table.equals(latest)) {
      return false;
    }
    List<Integer> latestIds = latest.columnIds();
    List<String> latestNames = latest.columnNames();
    return !getName(table).equals(getName(latest))
        || Streams.zip(
                table.columnIds().stream(),
                table.columnNames().stream(),
                (id, name) -> latestIds.indexOf(id) != latestNames.indexOf(name))
            .anyMatch(hasMoved -> hasMoved);
  }

  private boolean hasChanged(RelationDescriptor.Table table, MetadataSnapshot latest) {
    return !latest.catalog().schema().findRelation(table.relationId()).equals(Optional.of(table))
        || hasChangedRows(table, latest);
  }

  private boolean hasChangedRows(RelationDescriptor.Table table, MetadataSnapshot latest) {
    return latest.tableVersions().getOrDefault(table.descriptor().tableId(), 0L)
        > rowVersions.getOrDefault(table.relationId(), Long.MAX_VALUE);
  }

  int getRemovalCount() {
    return removedRelations.size();
  }

  void retainRemovals(int removalCount) {
    removedRelations.subList(removalCount, removedRelations.size()).clear();
  }

  /** Under REPEATABLE READ, even a read after the removal can lack commits. */
  void checkRemovals() {
    if (context.isRepeatableRead()) {
      removedRelations.forEach(this::checkReads);
    }
  }

  private void checkReads(RelationDescriptor removed) {
    checkRead(removed.relationId());
    Optional.ofNullable(relationIdsByName.get(getName(removed))).ifPresent(this::checkRead);
  }

  /** This node has read the metadata since the lock for the removal was granted. */
  private void checkRead(long relationId) {
    MetadataSnapshot latest = gateway.getMetadataReader().getLatestMetadata();
    RelationDescriptor.Table table = definitions.get(relationId);
    if (table != null && hasChanged(table, latest)) {
      throw createStaleReadFailure(table);
    }
  }

  /** If the end of the epoch has released the transaction's locks, that is the cause to report. */
  private SqlException createStaleReadFailure(RelationDescriptor.Table table) {
    long epoch = context.getParticipants().getTransaction().epoch();
    if (Futures.await(gateway.getLockClient().hasEpochEnded(epoch))) {
      return gateway.getLease().handleEndedEpoch(epoch);
    }
    return SqlException.createConflict(
        ConflictReason.STALE_READ,
        "could not serialize access due to a concurrent change of \"%s\" since this transaction read it"
            .formatted(table.name()),
        null);
  }

  private static CatalogContents.Name getName(RelationDescriptor relation) {
    return new CatalogContents.Name(relation.schema(), relation.name());
  }
}
