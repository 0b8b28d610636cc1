package dev.convoy.optimizer.binder;

import com.google.common.cache.Cache;
import java.util.function.Function;

/** Fills the caches that sessions share. */
final class SharedCaches {
  private SharedCaches() {}

  /**
   * Calls {@code loader} without a lock, so several threads may load one key. A loader can yield
   * its CPU permit or be cancelled, and no other session may wait for it.
   */
  static <K, V> V getOrLoad(Cache<K, V> cache, K key, Function<K, V> loader) {
    V value = cache.getIfPresent(key);
    if (value == null) {
      value = loader.apply(key);
      cache.put(key, value);
    }
    return value;
  }
}
