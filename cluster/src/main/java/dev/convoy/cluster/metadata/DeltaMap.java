package dev.convoy.cluster.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable ordered map that stores only its differences from a base, which other versions
 * share.
 */
final class DeltaMap<K, V> extends AbstractMap<K, V> {
  private static final int MIN_SHARED_SIZE = 64;

  private final Map<K, V> base;
  private final Map<K, V> replaced = new HashMap<>();
  private final Set<K> removedKeys = new HashSet<>();

  /** Also has the keys that have moved, which count as removed from the base. */
  private final Map<K, V> appended = new LinkedHashMap<>();

  private DeltaMap(Map<K, V> base, Map<K, V> current) {
    this.base = base;
    PeekingIterator<Entry<K, V>> entries = Iterators.peekingIterator(current.entrySet().iterator());
    base.forEach(
        (key, baseValue) -> {
          if (entries.hasNext() && requireNonNull(entries.peek()).getKey().equals(key)) {
            V value = requireNonNull(entries.next()).getValue();
            if (!value.equals(baseValue)) {
              replaced.put(key, value);
            }
          } else {
            removedKeys.add(key);
          }
        });
    entries.forEachRemaining(entry -> appended.put(entry.getKey(), entry.getValue()));
  }

  /**
   * Returns a map with the entries and the order of {@code current}. It shares the base of {@code
   * previous}, unless the differences exceed twice the square root of its size.
   */
  static <K, V> Map<K, V> shareBase(Map<K, V> previous, Map<K, V> current) {
    if (current.size() < MIN_SHARED_SIZE) {
      return current;
    }
    DeltaMap<K, V> delta = new DeltaMap<>(getBase(previous), current);
    int differenceCount = delta.replaced.size() + delta.removedKeys.size() + delta.appended.size();
    return differenceCount > 2 * Math.sqrt(current.size()) ? current : delta;
  }

  /** Returns the map that holds most entries of {@code map}. */
  static <K, V> Map<K, V> getBase(Map<K, V> map) {
    return map instanceof DeltaMap<K, V> delta ? delta.base : map;
  }

  @Override
  public @Nullable V get(Object key) {
    V value = removedKeys.contains(key) ? null : base.get(key);
    return value == null ? appended.get(key) : replaced.getOrDefault(key, value);
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<K, V>> iterator() {
        Map<K, V> retained = Maps.filterKeys(base, key -> !removedKeys.contains(key));
        return Iterators.unmodifiableIterator(
            Iterators.transform(
                Iterators.concat(retained.entrySet().iterator(), appended.entrySet().iterator()),
                entry ->
                    Map.entry(
                        entry.getKey(), replaced.getOrDefault(entry.getKey(), entry.getValue()))));
      }

      @Override
      public int size() {
        return base.size() - removedKeys.size() + appended.size();
      }
    };
  }
}
