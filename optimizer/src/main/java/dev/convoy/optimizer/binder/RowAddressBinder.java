package dev.convoy.optimizer.binder;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the columns of a {@link RowAddress}. */
public final class RowAddressBinder {
  private record PredicateKey(TableDescriptor table, @Nullable String sql) {}

  private static final Cache<PredicateKey, List<Integer>> PREDICATE_ORDINALS =
      CacheBuilder.newBuilder().maximumSize(1024).build();

  private RowAddressBinder() {}

  /** See {@link RowAddress#listOrdinals}. */
  public static List<Integer> listOrdinals(
      TableDescriptor table, List<IndexDescriptor> indexes, boolean isUpdate) {
    return RowAddress.listOrdinals(
        table,
        indexes,
        index ->
            SharedCaches.getOrLoad(
                PREDICATE_ORDINALS,
                new PredicateKey(table, index.predicateSql()),
                _ -> listPredicateOrdinals(table, index)),
        isUpdate);
  }

  private static List<Integer> listPredicateOrdinals(TableDescriptor table, IndexDescriptor index) {
    return IndexBinder.listUsedOrdinals(table, index.withTableOrdinals(List.of())).stream()
        .sorted()
        .toList();
  }
}
