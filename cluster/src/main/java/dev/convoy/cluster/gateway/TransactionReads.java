package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The tables that one transaction has read. A query takes no lock, so the transaction may hold a
 * copy that lacks later commits. It must then not remove the original.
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
              removedRelations.add(relation);
            });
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
    if (table != null
        && (!latest.catalog().schema().findRelation(relationId).equals(Optional.of(table))
            || latest.tableVersions().getOrDefault(table.descriptor().tableId(), 0L)
                > rowVersions.getOrDefault(relationId, Long.MAX_VALUE))) {
      throw SqlException.createConflict(
          ConflictReason.STALE_READ,
          "could not serialize access due to a concurrent change of \"%s\" since this transaction read it"
              .formatted(table.name()),
          null);
    }
  }

  private static CatalogContents.Name getName(RelationDescriptor relation) {
    return new CatalogContents.Name(relation.schema(), relation.name());
  }
}
