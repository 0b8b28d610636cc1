package dev.convoy.plan.catalog;

import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table. Keys are column ordinals; {@code shardKey} is -1 unless the table is sharded.
 *
 * @param tableId identifies the stored data and is never reused: TRUNCATE assigns a new one
 * @param history null unless a column has been added or dropped
 * @param primaryKeyName null if the primary key is named TABLE_pkey, or there is none
 */
@Tag("TableDescriptor")
public record TableDescriptor(
    long tableId,
    String schema,
    String name,
    List<ColumnDescriptor> columns,
    TableDistribution distribution,
    int shardKey,
    List<Integer> primaryKey,
    List<Integer> sortKey,
    @Appended @Nullable ColumnHistory history,
    @Appended @Nullable String primaryKeyName) {
  /** The ordinal of the hidden bigint column that holds a row's immutable id. */
  public static final int ROW_ID_ORDINAL = -1;

  public static final String PRIMARY_KEY_SUFFIX = "_pkey";

  public TableDescriptor(
      long tableId,
      String schema,
      String name,
      List<ColumnDescriptor> columns,
      TableDistribution distribution,
      int shardKey,
      List<Integer> primaryKey,
      List<Integer> sortKey) {
    this(tableId, schema, name, columns, distribution, shardKey, primaryKey, sortKey, null);
  }

  public TableDescriptor(
      long tableId,
      String schema,
      String name,
      List<ColumnDescriptor> columns,
      TableDistribution distribution,
      int shardKey,
      List<Integer> primaryKey,
      List<Integer> sortKey,
      @Nullable ColumnHistory history) {
    this(
        tableId, schema, name, columns, distribution, shardKey, primaryKey, sortKey, history, null);
  }

  public String getPrimaryKeyName() {
    return primaryKeyName != null ? primaryKeyName : name + PRIMARY_KEY_SUFFIX;
  }

  public boolean hasPrimaryKey(String keyName) {
    return !primaryKey.isEmpty() && getPrimaryKeyName().equals(keyName);
  }

  public TableDescriptor withPrimaryKeyName(String keyName) {
    boolean isImplied = primaryKey.isEmpty() || keyName.equals(name + PRIMARY_KEY_SUFFIX);
    return new TableDescriptor(
        tableId,
        schema,
        name,
        columns,
        distribution,
        shardKey,
        primaryKey,
        sortKey,
        history,
        isImplied ? null : keyName);
  }

  public TableDescriptor withoutPrimaryKey() {
    return new TableDescriptor(
        tableId, schema, name, columns, distribution, shardKey, List.of(), sortKey, history);
  }

  public ColumnHistory getHistory() {
    return history != null ? history : ColumnHistory.of(getColumnTypes(), List.of());
  }

  /** See {@link ColumnHistory}. A negative {@code ordinal} is returned as it is. */
  public int getStoredOrdinal(int ordinal) {
    return history == null || ordinal < 0 ? ordinal : history.storedOrdinals().get(ordinal);
  }

  /**
   * Returns the ordinal here of a column of {@code previous}, an earlier definition, or -1 if it
   * was dropped.
   */
  public int findOrdinal(TableDescriptor previous, int previousOrdinal) {
    return history == null
        ? previousOrdinal
        : history.storedOrdinals().indexOf(previous.getStoredOrdinal(previousOrdinal));
  }

  public List<SqlType> getColumnTypes() {
    return columns.stream().map(ColumnDescriptor::type).toList();
  }

  public TableDescriptor withTableId(long newTableId) {
    return new TableDescriptor(
        newTableId,
        schema,
        name,
        columns,
        distribution,
        shardKey,
        primaryKey,
        sortKey,
        history,
        primaryKeyName);
  }

  public boolean isIndexStorage() {
    return schema.equals(IndexDescriptor.STORAGE_SCHEMA);
  }

  public TableDescriptor withName(String newSchema, String newName) {
    return new TableDescriptor(
            tableId,
            newSchema,
            newName,
            columns,
            distribution,
            shardKey,
            primaryKey,
            sortKey,
            history)
        .withPrimaryKeyName(getPrimaryKeyName());
  }

  public TableDescriptor withSchema(String newSchema) {
    return withName(newSchema, name);
  }

  /** A negative {@code storedOrdinal} is that of a hidden column. */
  public SqlType getStoredType(int storedOrdinal) {
    if (storedOrdinal < 0) {
      return SqlType.BIGINT;
    }
    int ordinal =
        history == null
            ? storedOrdinal
            : Collections.binarySearch(history.storedOrdinals(), storedOrdinal);
    return ordinal >= 0 ? columns.get(ordinal).type() : getHistory().types().get(storedOrdinal);
  }

  public TableDescriptor withColumns(List<ColumnDescriptor> newColumns) {
    return new TableDescriptor(
        tableId,
        schema,
        name,
        newColumns,
        distribution,
        shardKey,
        primaryKey,
        sortKey,
        history,
        primaryKeyName);
  }
}
