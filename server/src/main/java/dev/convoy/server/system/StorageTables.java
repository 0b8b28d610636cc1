package dev.convoy.server.system;

import dev.convoy.cluster.ShardSize;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The tables of the schema {@code convoy} that describe indexes and stored sizes. */
final class StorageTables {
  private static final String SCHEMA = "convoy";

  private record SizeRow(CatalogRelation relation, int shardId, long byteCount) {}

  private record IndexRow(CatalogRelation.Index relation, IndexDescriptor index, long byteCount) {}

  private StorageTables() {}

  static VirtualTable<?> createSizeTable() {
    return new VirtualTable<>(SCHEMA, "relation_sizes", StorageTables::listSizes)
        .addColumn("name", SqlType.TEXT, row -> row.relation().name())
        .addColumn("shard_id", SqlType.INTEGER, SizeRow::shardId)
        .addColumn("stored_bytes", SqlType.BIGINT, SizeRow::byteCount)
        .addColumn("oid", SqlType.OID, row -> row.relation().oid())
        .addColumn(
            "table_oid",
            SqlType.OID,
            row ->
                (row.relation() instanceof CatalogRelation.Index index
                        ? index.table()
                        : row.relation())
                    .oid())
        .addColumn("schema_name", SqlType.TEXT, row -> row.relation().schema().name());
  }

  static VirtualTable<?> createIndexTable() {
    return new VirtualTable<>(SCHEMA, "indexes", StorageTables::listIndexes)
        .addColumn("name", SqlType.TEXT, row -> row.relation().name())
        .addColumn("table_name", SqlType.TEXT, row -> row.relation().table().name())
        .addColumn("is_ready", SqlType.BOOLEAN, row -> row.index().isReady())
        .addContextColumn(
            "row_count",
            SqlType.BIGINT,
            context ->
                row ->
                    Math.max(
                        0, Math.round(RelationTables.estimateRowCount(context, row.relation()))))
        .addColumn("stored_bytes", SqlType.BIGINT, IndexRow::byteCount)
        .addColumn("spread_key_count", SqlType.INTEGER, row -> row.index().spreadKeys().size())
        .addColumn(
            "definition",
            SqlType.TEXT,
            row ->
                SchemaFormatter.formatCreateIndex(
                    row.relation().table().getDescriptor(),
                    row.index(),
                    SchemaFormatter::quoteName))
        .addColumn("schema_name", SqlType.TEXT, row -> row.relation().schema().name());
  }

  private static List<SizeRow> listSizes(SystemContext context) {
    List<ShardSize> shards = context.cluster().measureTableBytes();
    return CatalogRelation.listAll(context).stream()
        .filter(relation -> findStorageId(relation).isPresent())
        .flatMap(
            relation ->
                shards.stream()
                    .map(
                        shard ->
                            new SizeRow(relation, shard.shardId(), getByteCount(relation, shard))))
        .toList();
  }

  private static List<IndexRow> listIndexes(SystemContext context) {
    List<ShardSize> shards = context.cluster().measureTableBytes();
    List<IndexRow> rows = new ArrayList<>();
    for (CatalogRelation.Index relation :
        CatalogRelation.listAll(context, CatalogRelation.Index.class)) {
      IndexDescriptor index = relation.descriptor();
      if (index != null) {
        rows.add(
            new IndexRow(
                relation,
                index,
                shards.stream().mapToLong(shard -> getByteCount(relation, shard)).sum()));
      }
    }
    return rows;
  }

  private static long getByteCount(CatalogRelation relation, ShardSize shard) {
    return findStorageId(relation).map(shard.byteCounts()::get).orElse(0L);
  }

  private static Optional<Long> findStorageId(CatalogRelation relation) {
    return switch (relation) {
      case CatalogRelation.Table table -> Optional.of(table.getDescriptor().tableId());
      case CatalogRelation.Index index ->
          Optional.ofNullable(index.descriptor()).map(IndexDescriptor::getIndexId);
      case CatalogRelation.View _, CatalogRelation.Sequence _, CatalogRelation.SystemRelation _ ->
          Optional.empty();
    };
  }
}
