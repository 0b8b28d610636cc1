package dev.convoy.cluster.loss;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.PendingLoss;
import dev.convoy.cluster.schema.TableDamage;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.LossFinding;
import dev.convoy.storage.TableInventory;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Compares the catalog with the shards' tables. In doubt, it takes a table for damaged. */
final class DamageDetector {
  private final Gateway gateway;
  private final Snapshot snapshot;
  private final ShardInventories inventories;
  private final boolean isMetadataLoss;

  /** The stored tables that the catalog lacks, by the id of each table that they may belong to. */
  private final Multimap<Long, UnknownTable> relatedTables = ArrayListMultimap.create();

  private record UnknownTable(long tableId, Set<Integer> shardIds) {}

  DamageDetector(Gateway gateway, Snapshot snapshot, ShardInventories inventories) {
    this.gateway = gateway;
    this.snapshot = snapshot;
    this.inventories = inventories;
    Map<Integer, PendingLoss> newLosses =
        Maps.filterValues(inventories.getLosses(), loss -> !loss.isInspected());
    isMetadataLoss = newLosses.values().stream().anyMatch(PendingLoss::isMetadataLoss);
    for (Map<Integer, TableInventory> parts : inventories.listParts(LossFinding.UNKNOWN_TABLE)) {
      TableDescriptor stored = ShardInventories.getWidestPart(parts).descriptor();
      for (long tableId : listRelatedTableIds(snapshot.getContents(), stored)) {
        relatedTables.put(
            tableId,
            new UnknownTable(
                stored.tableId(), Sets.intersection(parts.keySet(), newLosses.keySet())));
      }
    }
  }

  /** A relation's id is its first table id. */
  private static List<Long> listRelatedTableIds(CatalogContents contents, TableDescriptor stored) {
    if (contents.findRelation(stored.tableId()).orElse(null)
        instanceof RelationDescriptor.Table table) {
      return List.of(table.descriptor().tableId());
    }
    TableDescriptor named = contents.findTable(CatalogContents.Name.of(stored)).orElse(null);
    if (named != null && named.tableId() > stored.tableId()) {
      return List.of(named.tableId());
    }
    List<Long> tableIds = new ArrayList<>();
    for (RelationDescriptor relation : contents.getMap(CatalogMap.RELATIONS).values()) {
      if (relation instanceof RelationDescriptor.Table table && mayBeRelated(table, stored)) {
        tableIds.add(table.descriptor().tableId());
      }
    }
    return tableIds;
  }

  /**
   * Shards do not learn of a rename. So a newer table also counts if its relation is older than
   * {@code stored}, or if it has half of the column names and may be a copy.
   */
  private static boolean mayBeRelated(RelationDescriptor.Table table, TableDescriptor stored) {
    if (!table.schema().equals(stored.schema())) {
      return false;
    }
    Set<String> names = Set.copyOf(table.columnNames());
    long sharedCount =
        stored.columns().stream().filter(column -> names.contains(column.name())).count();
    return table.name().equals(stored.name())
        || (table.descriptor().tableId() > stored.tableId()
            && (table.relationId() < stored.tableId()
                || 2 * sharedCount >= stored.columns().size()));
  }

  Optional<TableDamage.Cause> findDamage(TableDescriptor table) {
    Map<Integer, TableInventory> parts = inventories.getParts(table.tableId());
    if (hasMissedReplacement(table, parts.keySet())) {
      return Optional.of(TableDamage.Cause.MISSED_REPLACEMENT);
    }
    if (!isMetadataLoss) {
      return Optional.empty();
    }
    if (hasForgottenDrop(table.tableId(), parts.values())) {
      return Optional.of(TableDamage.Cause.FORGOTTEN_DROP);
    }
    TableDescriptor knownColumns = StoredColumns.describe(table);
    if (!parts.values().stream()
        .allMatch(part -> StoredColumns.startsWith(knownColumns, part.descriptor()))) {
      return Optional.of(TableDamage.Cause.FORGOTTEN_COLUMNS);
    }
    return violatesNotNull(table, parts.keySet())
        ? Optional.of(TableDamage.Cause.VIOLATED_NOT_NULL)
        : Optional.empty();
  }

  /** A shard with a commit in a table has the commit that created it. */
  private boolean hasMissedReplacement(TableDescriptor table, Set<Integer> committedShardIds) {
    if (table.distribution() == TableDistribution.REPLICATED
        && (!committedShardIds.isEmpty()
            || inventories.getLosses().size() < snapshot.getShardMap().shardCount())) {
      // One copy that has the replacement restores the others.
      return false;
    }
    return relatedTables.get(table.tableId()).stream()
        .anyMatch(
            stored ->
                stored.tableId() < table.tableId()
                    && !committedShardIds.containsAll(stored.shardIds()));
  }

  private boolean hasForgottenDrop(long tableId, Collection<TableInventory> parts) {
    return parts.stream().anyMatch(part -> part.finding() == LossFinding.CANCELLED_DROP)
        || relatedTables.get(tableId).stream().anyMatch(stored -> stored.tableId() > tableId)
        || (parts.isEmpty() && snapshot.getCatalog().getStatistics(tableId).rowCount() > 0);
  }

  /** The lost entries may have dropped the constraint or its column, and plans rely on it. */
  private boolean violatesNotNull(TableDescriptor table, Set<Integer> shardIds) {
    ShardScanner scanner =
        new ShardScanner(gateway, snapshot, RecoveredColumns.removeConstraints(table));
    try {
      // Dropping a key column gives the table a new id.
      return IntStream.range(0, table.columns().size())
          .filter(ordinal -> !table.columns().get(ordinal).isNullable())
          .filter(ordinal -> !table.primaryKey().contains(ordinal))
          .anyMatch(ordinal -> scanner.hasNull(shardIds, ordinal));
    } catch (SqlException e) {
      if (e.getState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      // Its queries fail too. One corrupt file must not keep all tables unavailable.
      return false;
    }
  }
}
