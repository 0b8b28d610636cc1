package dev.convoy.cluster.loss;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.PendingLoss;
import dev.convoy.cluster.schema.TableDamage;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares the catalog with the shards' tables. In doubt, it takes a table for damaged. */
final class DamageDetector {
  private final Gateway gateway;
  private final Snapshot snapshot;
  private final ShardInventories inventories;
  private final boolean isMetadataLoss;

  private final List<UnknownTable> unknownTables = new ArrayList<>();

  /**
   * A stored table that the catalog lacks. {@code version} is the oldest last commit of its shards.
   */
  private record UnknownTable(TableDescriptor descriptor, long version, Set<Integer> shardIds) {}

  DamageDetector(Gateway gateway, Snapshot snapshot, ShardInventories inventories) {
    this.gateway = gateway;
    this.snapshot = snapshot;
    this.inventories = inventories;
    Map<Integer, PendingLoss> newLosses =
        Maps.filterValues(inventories.getLosses(), loss -> !loss.isInspected());
    isMetadataLoss = newLosses.values().stream().anyMatch(PendingLoss::isMetadataLoss);
    for (Map<Integer, TableInventory> parts : inventories.listParts(LossFinding.UNKNOWN_TABLE)) {
      TableDescriptor stored = ShardInventories.getWidestPart(parts).descriptor();
      long version =
          parts.values().stream().mapToLong(TableInventory::lastCommitVersion).min().orElseThrow();
      Set<Integer> shardIds = Sets.intersection(parts.keySet(), newLosses.keySet());
      if (!shardIds.isEmpty()) {
        unknownTables.add(new UnknownTable(stored, version, shardIds));
      }
    }
  }

  Optional<TableDamage.Cause> findDamage(TableDescriptor table) {
    if (inventories.getLosses().values().stream()
        .allMatch(loss -> table.tableId() > loss.maxTableId())) {
      return Optional.empty();
    }
    Map<Integer, TableInventory> parts = inventories.getParts(table.tableId());
    if (isMetadataLoss && hasForgottenDrop(table, parts.values())) {
      return Optional.of(TableDamage.Cause.FORGOTTEN_DROP);
    }
    if (hasMissedReplacement(table, parts.keySet())) {
      return Optional.of(TableDamage.Cause.MISSED_REPLACEMENT);
    }
    if (!isMetadataLoss) {
      return Optional.empty();
    }
    int droppedCount = table.getHistory().types().size() - table.columns().size();
    TableDescriptor knownColumns = StoredColumns.describe(table);
    if (!parts.values().stream()
        .allMatch(
            part ->
                StoredColumns.startsWith(knownColumns, part.descriptor())
                    && part.droppedColumnCount() <= droppedCount)) {
      return Optional.of(TableDamage.Cause.FORGOTTEN_COLUMNS);
    }
    ShardScanner scanner =
        new ShardScanner(gateway, snapshot, RecoveredColumns.removeConstraints(table));
    try {
      if (!LostLabels.findIn(scanner, parts.keySet()).ordinals().isEmpty()) {
        return Optional.of(TableDamage.Cause.FORGOTTEN_COLUMNS);
      }
      return violatesNotNull(table, scanner, parts.keySet())
          ? Optional.of(TableDamage.Cause.VIOLATED_NOT_NULL)
          : Optional.empty();
    } catch (SqlException e) {
      if (e.getState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      // Its queries fail too. One corrupt file must not keep all tables unavailable.
      return Optional.empty();
    }
  }

  /** A shard with a commit in a table has the commit that created it. */
  private boolean hasMissedReplacement(TableDescriptor table, Set<Integer> committedShardIds) {
    if (table.distribution() == TableDistribution.REPLICATED
        && (!committedShardIds.isEmpty()
            || inventories.getLosses().size() < snapshot.getShardMap().shardCount())) {
      // One copy that has the replacement restores the others.
      return false;
    }
    return unknownTables.stream()
        .anyMatch(unknown -> mayBeSource(unknown, table, committedShardIds));
  }

  /**
   * A relation's id is one of its table ids, and later ones ascend. Shards do not learn of a
   * rename, and nothing records a copy, so a table with later writes and half of the column names
   * counts too.
   */
  private boolean mayBeSource(
      UnknownTable unknown, TableDescriptor table, Set<Integer> committedShardIds) {
    TableDescriptor stored = unknown.descriptor();
    boolean hasLaterWrite = snapshot.getTableVersion(table.tableId()) > unknown.version();
    if (committedShardIds.containsAll(unknown.shardIds())) {
      return hasSameName(table, stored) && table.tableId() < stored.tableId() && hasLaterWrite;
    }
    CatalogContents contents = snapshot.getContents();
    long relationId = contents.findRelationOfTable(table.tableId()).orElseThrow().relationId();
    if (contents.findRelation(stored.tableId()).isPresent()) {
      return relationId == stored.tableId();
    }
    return hasSameName(table, stored)
        || (table.schema().equals(stored.schema())
            && ((relationId < stored.tableId() && stored.tableId() < table.tableId())
                || (hasLaterWrite && hasHalfOfColumnNames(table, stored))));
  }

  private static boolean hasSameName(TableDescriptor table, TableDescriptor stored) {
    return CatalogContents.Name.of(table).equals(CatalogContents.Name.of(stored));
  }

  private static boolean hasHalfOfColumnNames(TableDescriptor table, TableDescriptor stored) {
    Set<String> names =
        table.columns().stream().map(ColumnDescriptor::name).collect(Collectors.toSet());
    return 2 * stored.columns().stream().filter(column -> names.contains(column.name())).count()
        >= stored.columns().size();
  }

  private boolean hasForgottenDrop(TableDescriptor table, Collection<TableInventory> parts) {
    long tableId = table.tableId();
    return parts.stream().anyMatch(part -> part.finding() == LossFinding.CANCELLED_DROP)
        || unknownTables.stream()
            .map(UnknownTable::descriptor)
            // A temporary table replaces no table of another schema.
            .filter(
                stored ->
                    SchemaNames.isUserSchema(stored.schema())
                        || stored.schema().equals(table.schema()))
            .anyMatch(
                stored ->
                    stored.tableId() > tableId
                        && (hasSameName(table, stored)
                            || (parts.isEmpty() && hasHalfOfColumnNames(table, stored))))
        // The row count of a table without writes is a default.
        || (parts.isEmpty()
            && snapshot.getTableVersion(tableId) > 0
            && snapshot.getCatalog().getStatistics(tableId).rowCount() > 0);
  }

  /** The lost entries may have dropped the constraint or its column, and plans rely on it. */
  private static boolean violatesNotNull(
      TableDescriptor table, ShardScanner scanner, Set<Integer> shardIds) {
    // Dropping a key column gives the table a new id.
    return IntStream.range(0, table.columns().size())
        .filter(ordinal -> !table.columns().get(ordinal).isNullable())
        .filter(ordinal -> !table.primaryKey().contains(ordinal))
        .anyMatch(ordinal -> scanner.hasNull(shardIds, ordinal));
  }
}
