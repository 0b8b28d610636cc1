package dev.convoy.plan.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An index: a copy of some columns of a table, partitioned by its first column. At every snapshot
 * in which it is ready, it holds exactly one row for each table row that satisfies its predicate.
 *
 * @param tableId the indexed table
 * @param storage the hidden sharded table that holds the copy. It has the name of the index, and
 *     its shard key is column 0. Columns after those of {@code tableOrdinals} are internal.
 * @param tableOrdinals the table column of each storage column: the key columns, then the included
 * @param predicateSql the WHERE clause of a partial index, over the table's column names
 * @param spreadKeys the values of the first column, possibly with NULL, whose rows may be on any
 *     shard. All rows of any other value are on the shard of its hash. The list only grows.
 * @param isReady false while the index is being built: writes maintain it, and queries ignore it
 */
public record IndexDescriptor(
    long tableId,
    TableDescriptor storage,
    List<Integer> tableOrdinals,
    int keyColumnCount,
    @Nullable String predicateSql,
    List<@Nullable Object> spreadKeys,
    boolean isReady) {}
