package dev.convoy.plan.catalog;

import dev.convoy.types.SqlType;
import java.util.List;

/**
 * A table. Keys are column ordinals; {@code shardKey} is -1 unless the table is sharded.
 *
 * @param tableId identifies the stored data and is never reused: TRUNCATE assigns a new one
 */
public record TableDescriptor(
    long tableId,
    String schema,
    String name,
    List<ColumnDescriptor> columns,
    TableDistribution distribution,
    int shardKey,
    List<Integer> primaryKey,
    List<Integer> sortKey) {
  /** The ordinal of the hidden bigint column that holds a row's immutable id. */
  public static final int ROW_ID_ORDINAL = -1;

  public List<SqlType> getColumnTypes() {
    return columns.stream().map(ColumnDescriptor::type).toList();
  }

  public TableDescriptor withTableId(long newTableId) {
    return new TableDescriptor(
        newTableId, schema, name, columns, distribution, shardKey, primaryKey, sortKey);
  }

  public boolean isIndexStorage() {
    return schema.equals(IndexDescriptor.STORAGE_SCHEMA);
  }

  public TableDescriptor withSchema(String newSchema) {
    return new TableDescriptor(
        tableId, newSchema, name, columns, distribution, shardKey, primaryKey, sortKey);
  }
}
