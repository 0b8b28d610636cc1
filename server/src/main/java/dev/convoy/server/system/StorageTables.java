package dev.convoy.server.system;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.ShardSize;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;

/** The tables of the schema {@code convoy} that describe indexes and stored sizes. */
final class StorageTables {
  private static final String SCHEMA = "convoy";

  private record SizeRow(CatalogRelation relation, int shardId, long byteCount) {}

  private record IndexRow(CatalogRelation relation, IndexDescriptor index, long byteCount) {}

  private StorageTables() {}

  static VirtualTable<?> createSizeTable() {
    return new VirtualTable<>(SCHEMA, "relation_sizes", StorageTables::listSizes)
        .addColumn("name", SqlType.TEXT, row -> row.relation().name())
        .addColumn("shard_id", SqlType.INTEGER, SizeRow::shardId)
        .addColumn("stored_bytes", SqlType.BIGINT, SizeRow::byteCount)
        .addColumn("oid", SqlType.BIGINT, row -> row.relation().oid())
        .addColumn("table_oid", SqlType.BIGINT, row -> row.relation().tableOid());
  }

  static VirtualTable<?> createIndexTable() {
    return new VirtualTable<>(SCHEMA, "indexes", StorageTables::listIndexes)
        .addColumn("name", SqlType.TEXT, row -> row.relation().name())
        .addColumn("table_name", SqlType.TEXT, row -> requireNonNull(row.relation().table()).name())
        .addColumn("is_ready", SqlType.BOOLEAN, row -> row.index().isReady())
        .addColumn("row_count", SqlType.BIGINT, row -> Math.round(row.relation().rowCount()))
        .addColumn("stored_bytes", SqlType.BIGINT, IndexRow::byteCount)
        .addColumn("spread_key_count", SqlType.INTEGER, row -> row.index().spreadKeys().size())
        .addColumn("definition", SqlType.TEXT, row -> row.relation().definition());
  }

  private static List<SizeRow> listSizes(SystemContext context) {
    List<ShardSize> shards = context.cluster().measureTableBytes();
    return CatalogRelation.listAll(context).stream()
        .filter(relation -> relation.kind().equals("r") || relation.index() != null)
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
    for (CatalogRelation relation : CatalogRelation.listAll(context)) {
      IndexDescriptor index = relation.index();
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
    long tableId =
        relation.index() != null
            ? relation.index().getIndexId()
            : requireNonNull(relation.table()).tableId();
    return shard.byteCounts().getOrDefault(tableId, 0L);
  }
}
