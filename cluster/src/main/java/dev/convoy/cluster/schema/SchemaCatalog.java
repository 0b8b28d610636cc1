package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** A schema and its statistics, by table id, as the optimizer's catalog. */
public record SchemaCatalog(CatalogContents schema, Map<Long, Supplier<TableStatistics>> statistics)
    implements Catalog {
  @Override
  public Optional<TableDescriptor> findTable(String schemaName, String name) {
    if (schemaName.equals(IndexDescriptor.STORAGE_SCHEMA)) {
      return schema.findIndexByStorageName(name).map(SchemaCatalog::describeContents);
    }
    TableDescriptor table =
        schema.findTable(new CatalogContents.Name(schemaName, name)).orElse(null);
    if (table != null && schema.find(CatalogMap.DAMAGED_COPIES, table.tableId()).isPresent()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "the copies of table \"" + name + "\" are being restored after a loss of data");
    }

    return Optional.ofNullable(table);
  }

  @Override
  public Optional<ViewDescriptor> findView(String schemaName, String name) {
    return schema.findView(new CatalogContents.Name(schemaName, name));
  }

  @Override
  public Optional<RelationDescriptor> findRelation(String schemaName, String name) {
    return schema.findRelation(new CatalogContents.Name(schemaName, name));
  }

  @Override
  public Optional<RelationDescriptor> findRelation(long relationId) {
    return schema.findRelation(relationId);
  }

  @Override
  public boolean isConverted(long relationId) {
    return schema.find(CatalogMap.FIXED_OIDS, relationId).isPresent();
  }

  @Override
  public List<TableDescriptor> getTables() {
    return schema.listTables();
  }

  @Override
  public Optional<TableDescriptor> findTableById(long tableId) {
    return schema.findRelationOfTable(tableId).map(RelationDescriptor.Table::descriptor);
  }

  @Override
  public List<TableDescriptor> listTables(String schemaName) {
    return schema.listTables(SecondaryIndex.RELATIONS_BY_SCHEMA, schemaName);
  }

  @Override
  public List<TableDescriptor> listTablesWithPrimaryKey(String schemaName, String keyName) {
    return schema.listTables(
        SecondaryIndex.TABLES_BY_PRIMARY_KEY_NAME, new CatalogContents.Name(schemaName, keyName));
  }

  @Override
  public List<ViewDescriptor> getViews() {
    return schema.listViews();
  }

  @Override
  public List<IndexDescriptor> getIndexes(long tableId) {
    return schema.listIndexes(tableId).stream().map(IndexState::descriptor).toList();
  }

  @Override
  public Optional<IndexDescriptor> findIndex(String schemaName, String name) {
    return schema.findIndex(new CatalogContents.Name(schemaName, name));
  }

  @Override
  public List<RelationDescriptor> listMembers(String schemaName) {
    return schema.listMembers(schemaName);
  }

  @Override
  public List<Long> listDependentIds(long relationId) {
    return schema.listDependentIds(relationId);
  }

  @Override
  public TableStatistics getStatistics(long tableId) {
    TableStatistics stored = statistics.getOrDefault(tableId, () -> TableStatistics.UNKNOWN).get();
    return schema
        .findTable(tableId)
        .map(TableDescriptor::history)
        .map(stored::selectCurrentColumns)
        .orElse(stored);
  }

  /**
   * Returns the table by which SQL names the rows of an index. Spread keys leave it no shard key.
   */
  private static TableDescriptor describeContents(IndexDescriptor index) {
    TableDescriptor storage = index.storage();
    if (!index.isReady()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "index \"" + storage.name() + "\" is still being built");
    }
    return new TableDescriptor(
        storage.tableId(),
        storage.schema(),
        storage.name(),
        storage.columns(),
        storage.distribution(),
        -1,
        List.of(),
        storage.sortKey());
  }

  @Override
  public List<RelationDescriptor.Sequence> listOwnedSequences(long relationId) {
    return schema.listOwnedSequences(relationId);
  }

  @Override
  public List<RelationDescriptor.Table> listTablesWithDefault(RelationDescriptor sequence) {
    return schema.listTablesWithDefault(sequence);
  }

  @Override
  public List<FunctionDescriptor> listFunctions(String name) {
    return schema.listFunctions(name);
  }

  @Override
  public List<Long> listReferencingIds(long relationId) {
    return schema.listReferencingIds(relationId);
  }

  @Override
  public DefaultCollation getDefaultCollation() {
    return DefaultCollations.getDefault(schema);
  }
}
