package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.CommitRequest.RequiredTable;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows tables through one transaction's rewrites and truncations, which assign new ids. */
final class TableOrigins {
  /** The id before all rewrites, by later id. Ids are never reused, so a rollback keeps these. */
  private final Map<Long, Long> rowOriginIds = new ConcurrentHashMap<>();

  /** The id before all rewrites and truncations, by later id. */
  private final Map<Long, Long> tableOriginIds = new ConcurrentHashMap<>();

  /** Each committed table as the transaction first read it, by id. */
  private final Map<Long, TableDescriptor> sourceTables = new ConcurrentHashMap<>();

  /** The committed tables at the transaction's first read. */
  private volatile @Nullable CatalogContents initialTables;

  /**
   * A committed table that the transaction drops, truncates or replaces.
   *
   * @param reassignsName whether another table or a view gets {@code name}
   * @param replacementId the row origin of the table that then has {@code name}, if any
   */
  record Removal(
      long tableId,
      CatalogContents.Name name,
      boolean deletesRows,
      boolean reassignsName,
      @Nullable Long replacementId) {}

  void recordSource(TableDescriptor table, CatalogContents committedSchema) {
    sourceTables.putIfAbsent(table.tableId(), table);
    if (initialTables == null) {
      initialTables = committedSchema;
    }
  }

  /**
   * Throws 40001 if another transaction has changed the columns of {@code table} since its read.
   */
  void checkColumns(TableDescriptor table) {
    TableDescriptor source = sourceTables.getOrDefault(table.tableId(), table);
    if (!source.columns().equals(table.columns())
        || !findStoredOrdinals(source).equals(findStoredOrdinals(table))) {
      throw CatalogContents.createConcurrentChangeFailure(table.name());
    }
  }

  private static Optional<List<Integer>> findStoredOrdinals(TableDescriptor table) {
    return Optional.ofNullable(table.history()).map(ColumnHistory::storedOrdinals);
  }

  /** Returns whether the removed table had the same id and name at the first read. */
  boolean isInitialTable(Removal removal) {
    CatalogContents tables = initialTables;
    TableDescriptor table = tables == null ? null : tables.findTable(removal.name()).orElse(null);
    return table != null && table.tableId() == removal.tableId();
  }

  void recordRewrite(long oldTableId, long newTableId) {
    rowOriginIds.put(newTableId, getRowOriginId(oldTableId));
    tableOriginIds.put(newTableId, getTableOriginId(oldTableId));
  }

  void recordTruncation(long oldTableId, long newTableId) {
    tableOriginIds.put(newTableId, getTableOriginId(oldTableId));
  }

  long getRowOriginId(long tableId) {
    return rowOriginIds.getOrDefault(tableId, tableId);
  }

  private long getTableOriginId(long tableId) {
    return tableOriginIds.getOrDefault(tableId, tableId);
  }

  /**
   * Compares the schemas without and with the transaction's changes. One of {@code sources} that
   * another transaction has renamed can also be replaced under its former name.
   */
  List<Removal> listRemovals(
      List<RequiredTable> sources, CatalogContents committedSchema, CatalogContents changedSchema) {
    Map<CatalogContents.Name, Long> tableIds = new HashMap<>();
    committedSchema
        .listTables()
        .forEach(table -> tableIds.put(CatalogContents.Name.of(table), table.tableId()));
    sources.stream()
        .filter(source -> !committedSchema.containsRelation(source.name()))
        .filter(source -> changedSchema.containsRelation(source.name()))
        .forEach(source -> tableIds.put(source.name(), source.tableId()));
    Set<Long> retainedIds =
        changedSchema.listTables().stream()
            .map(TableDescriptor::tableId)
            .map(this::getRowOriginId)
            .collect(Collectors.toSet());
    List<Removal> removals = new ArrayList<>();
    tableIds.forEach(
        (name, tableId) -> {
          TableDescriptor current = changedSchema.findTable(name).orElse(null);
          boolean deletesRows = !retainedIds.contains(tableId);
          boolean reassignsName =
              current == null
                  ? changedSchema.containsRelation(name)
                  : getTableOriginId(current.tableId()) != tableId;
          if (deletesRows || reassignsName) {
            Long replacementId = current == null ? null : getRowOriginId(current.tableId());
            removals.add(new Removal(tableId, name, deletesRows, reassignsName, replacementId));
          }
        });
    return removals;
  }
}
