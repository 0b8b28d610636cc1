package dev.convoy.cluster.schema;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Identifies an entry in all versions of the catalog. */
public record CatalogKey<K extends Comparable<K>, V>(CatalogMap<K, V> map, K key) {
  public Optional<V> findValue(CatalogContents contents) {
    return contents.find(map, key);
  }

  public CatalogEntry createEntry(@Nullable V value) {
    return map.createEntry(key, value);
  }

  /** The result has no value if {@code contents} lacks this key. */
  public CatalogEntry readEntry(CatalogContents contents) {
    return createEntry(findValue(contents).orElse(null));
  }
}
