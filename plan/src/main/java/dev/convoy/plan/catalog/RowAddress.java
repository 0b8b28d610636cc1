package dev.convoy.plan.catalog;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The layout of the values that name a row to delete or update: its id, its shard key (NULL in a
 * replicated table), and the columns that the table's indexes need.
 */
public final class RowAddress {
  /** The index of the first column that {@link #listOrdinals} lists. */
  public static final int FIRST_INDEXED_COLUMN = 2;

  private RowAddress() {}

  /**
   * Returns the table columns that locate a row in {@code indexes}. For an update, their other
   * columns follow, which tell whether an index changes.
   *
   * @param predicateOrdinals the columns of an index's predicate, ascending
   */
  public static List<Integer> listOrdinals(
      List<IndexDescriptor> indexes,
      Function<IndexDescriptor, List<Integer>> predicateOrdinals,
      boolean isUpdate) {
    Set<Integer> ordinals = new LinkedHashSet<>();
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
}
