package dev.convoy.plan.catalog;

import dev.convoy.types.DefaultCollation;
import dev.convoy.types.Tag;
import dev.convoy.types.function.StringFunctions;
import dev.convoy.types.io.Appended;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An index: a copy of some columns of a table, partitioned by its first column. At every snapshot
 * in which it is ready, it holds exactly one row for each table row that satisfies its predicate.
 *
 * @param tableId the indexed table
 * @param storage the hidden sharded table that holds the copy. It has the name of the index, and
 *     its shard key is column 0. Its sort key is its time column, or else column 0. Each row has
 *     the id of its table row.
 * @param tableOrdinals the table column of each storage column: the key columns, then the included
 * @param predicateSql the WHERE clause of a partial index, over the table's column names
 * @param spreadKeys the values of the first column, possibly with NULL, whose rows may be on any
 *     shard. All rows of any other value are on the shard of its hash. The list only grows.
 * @param isReady false while the index is being built: writes maintain it, and queries ignore it
 * @param predicateVersion the version of the functions by which the predicate has selected the
 *     rows; null without a predicate, and for version 0
 * @param nonce a random number of CREATE INDEX that distinguishes the index from an earlier one of
 *     its name. Unlike the index id, it survives TRUNCATE and a rewrite of the table.
 * @param isConstraint whether a UNIQUE constraint owns the index; null unless it is unique
 * @param defaultCollation that of the cluster, with which the predicate is bound; null without a
 *     predicate, and for {@link DefaultCollation#LEGACY_C}
 */
@Tag("IndexDescriptor")
public record IndexDescriptor(
    long tableId,
    TableDescriptor storage,
    List<Integer> tableOrdinals,
    int keyColumnCount,
    @Nullable String predicateSql,
    List<@Nullable Object> spreadKeys,
    boolean isReady,
    @Appended @Nullable Integer predicateVersion,
    @Appended @Nullable Long nonce,
    @Appended @Nullable Boolean isConstraint,
    @Appended @Nullable DefaultCollation defaultCollation) {
  /** The schema of all storage tables. */
  public static final String STORAGE_SCHEMA = "convoy_index";

  /** Increases with each release that changes the result of a function or of an input format. */
  public static final int PREDICATE_VERSION = 3;

  public IndexDescriptor(
      long tableId,
      TableDescriptor storage,
      List<Integer> tableOrdinals,
      int keyColumnCount,
      @Nullable String predicateSql,
      List<@Nullable Object> spreadKeys,
      boolean isReady) {
    this(
        tableId,
        storage,
        tableOrdinals,
        keyColumnCount,
        predicateSql,
        spreadKeys,
        isReady,
        predicateSql == null ? null : PREDICATE_VERSION,
        null,
        null,
        null);
  }

  /**
   * The storage of a unique index has a primary key, and its predicate excludes the keys with a
   * NULL.
   */
  public boolean isUnique() {
    return isConstraint != null;
  }

  public boolean belongsToConstraint() {
    return Boolean.TRUE.equals(isConstraint);
  }

  public List<Integer> getKeyOrdinals() {
    return tableOrdinals.subList(0, keyColumnCount);
  }

  /** Returns the stored predicate of a unique index. */
  public static String formatUniquePredicate(List<String> keyNames, @Nullable String writtenSql) {
    return keyNames.stream()
            .map(name -> StringFunctions.quoteIdentifier(name) + " IS NOT NULL")
            .collect(Collectors.joining(" AND "))
        + (writtenSql == null ? "" : " AND (" + writtenSql + ")");
  }

  /** Returns the WHERE clause of CREATE INDEX. */
  public @Nullable String getWrittenPredicate() {
    if (predicateSql == null || !isUnique()) {
      return predicateSql;
    }
    String rest =
        predicateSql.substring(
            formatUniquePredicate(
                    storage.columns().stream()
                        .limit(keyColumnCount)
                        .map(ColumnDescriptor::name)
                        .toList(),
                    null)
                .length());
    return rest.isEmpty() ? null : rest.substring(" AND (".length(), rest.length() - 1);
  }

  public IndexDescriptor withPredicate(String sql) {
    return new IndexDescriptor(
        tableId,
        storage,
        tableOrdinals,
        keyColumnCount,
        sql,
        spreadKeys,
        isReady,
        predicateVersion,
        nonce,
        isConstraint,
        defaultCollation);
  }

  public DefaultCollation getDefaultCollation() {
    return Objects.requireNonNullElse(defaultCollation, DefaultCollation.LEGACY_C);
  }

  public long getIndexId() {
    return storage.tableId();
  }

  /** Returns the table columns that decide the shard of an index row: the key and the sort key. */
  public List<Integer> getRoutingOrdinals() {
    return List.of(tableOrdinals.getFirst(), tableOrdinals.get(storage.sortKey().getFirst()));
  }

  /** Returns whether this is a partial index whose predicate still selects exactly its rows. */
  public boolean hasCurrentPredicate() {
    return predicateSql != null
        && predicateVersion != null
        && PredicateVersions.isCurrent(predicateVersion, predicateSql);
  }

  /** Returns whether the values of a table row decide if the index has it. */
  public boolean hasKnownRows() {
    return isReady && (predicateSql == null || hasCurrentPredicate());
  }

  public IndexDescriptor withStorage(long newTableId, TableDescriptor newStorage) {
    return new IndexDescriptor(
        newTableId,
        newStorage,
        tableOrdinals,
        keyColumnCount,
        predicateSql,
        spreadKeys,
        isReady,
        predicateVersion,
        nonce,
        isConstraint,
        defaultCollation);
  }

  public IndexDescriptor withName(String name) {
    return withStorage(tableId, storage.withName(STORAGE_SCHEMA, name));
  }

  public IndexDescriptor withSpreadKeys(List<@Nullable Object> newSpreadKeys) {
    return new IndexDescriptor(
        tableId,
        storage,
        tableOrdinals,
        keyColumnCount,
        predicateSql,
        newSpreadKeys,
        isReady,
        predicateVersion,
        nonce,
        isConstraint,
        defaultCollation);
  }

  public IndexDescriptor withNonce(@Nullable Long newNonce) {
    return new IndexDescriptor(
        tableId,
        storage,
        tableOrdinals,
        keyColumnCount,
        predicateSql,
        spreadKeys,
        isReady,
        predicateVersion,
        newNonce,
        isConstraint,
        defaultCollation);
  }

  public IndexDescriptor withReadiness(boolean isReadyNow) {
    return new IndexDescriptor(
        tableId,
        storage,
        tableOrdinals,
        keyColumnCount,
        predicateSql,
        spreadKeys,
        isReadyNow,
        predicateVersion,
        nonce,
        isConstraint,
        defaultCollation);
  }

  public IndexDescriptor withTableOrdinals(List<Integer> ordinals) {
    return new IndexDescriptor(
        tableId,
        storage,
        ordinals,
        keyColumnCount,
        predicateSql,
        spreadKeys,
        isReady,
        predicateVersion,
        nonce,
        isConstraint,
        defaultCollation);
  }
}
