package dev.convoy.plan.catalog;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The layout of the values that name a row to delete or update: its id, its shard key (NULL in a
 * replicated table), the other columns of its primary key, and those that the table's indexes need.
 */
public final class RowAddress {
  /** The index of the first column that {@link #listOrdinals} lists. */
  public static final int FIRST_INDEXED_COLUMN = 2;

  private RowAddress() {}

  /**
   * Returns the table columns that lock a row and locate it in {@code indexes}. For an update,
   * their other columns follow, which tell whether an index changes.
   *
   * @param predicateOrdinals the columns of an index's predicate, ascending
   */
  public static List<Integer> listOrdinals(
      TableDescriptor table,
      List<IndexDescriptor> indexes,
      Function<IndexDescriptor, List<Integer>> predicateOrdinals,
      boolean isUpdate) {
    Set<Integer> ordinals = new LinkedHashSet<>(listOtherKeyOrdinals(table));
    for (IndexDescriptor index : indexes) {
      ordinals.addAll(index.getRoutingOrdinals());
      if (index.hasCurrentPredicate()) {
        ordinals.addAll(predicateOrdinals.apply(index));
      }
    }
    if (isUpdate) {
      indexes.forEach(index -> ordinals.addAll(index.tableOrdinals()));
    }
    return List.copyOf(ordinals);
  }

  /** Returns the index in an address of each column of the primary key. */
  public static int[] listKeyIndexes(TableDescriptor table) {
    List<Integer> others = listOtherKeyOrdinals(table);
    return table.primaryKey().stream()
        .mapToInt(
            ordinal ->
                ordinal == table.shardKey() ? 1 : FIRST_INDEXED_COLUMN + others.indexOf(ordinal))
        .toArray();
  }

  /** Returns how many leading columns of an address identify and lock its row. */
  public static int countKeyColumns(TableDescriptor table) {
    return FIRST_INDEXED_COLUMN + listOtherKeyOrdinals(table).size();
  }

  private static List<Integer> listOtherKeyOrdinals(TableDescriptor table) {
    return table.primaryKey().stream().filter(ordinal -> ordinal != table.shardKey()).toList();
  }
}
