package dev.convoy.cluster.schema;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/**
 * A persistent multimap from the keys that {@code keyFunction} derives from a value to the value's
 * id.
 */
record SecondaryIndex<K, V>(Function<V, List<K>> keyFunction, PMap<K, PSortedSet<Long>> idsByKey) {
  SecondaryIndex(Function<V, List<K>> keyFunction) {
    this(keyFunction, HashTreePMap.empty());
  }

  PSortedSet<Long> getIds(K key) {
    return idsByKey.getOrDefault(key, TreePSet.empty());
  }

  /** A null value is absent. The order of the changes to different ids does not matter. */
  SecondaryIndex<K, V> replaceValue(long id, @Nullable V oldValue, @Nullable V newValue) {
    SecondaryIndex<K, V> result = this;
    for (K key : listKeys(oldValue)) {
      result = result.withIds(key, result.getIds(key).minus(id));
    }
    for (K key : listKeys(newValue)) {
      result = result.withIds(key, result.getIds(key).plus(id));
    }
    return result;
  }

  private List<K> listKeys(@Nullable V value) {
    return value == null ? List.of() : keyFunction.apply(value);
  }

  private SecondaryIndex<K, V> withIds(K key, PSortedSet<Long> ids) {
    return new SecondaryIndex<>(
        keyFunction, ids.isEmpty() ? idsByKey.minus(key) : idsByKey.plus(key, ids));
  }
}
