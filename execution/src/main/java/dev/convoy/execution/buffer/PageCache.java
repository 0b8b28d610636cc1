package dev.convoy.execution.buffer;

import java.util.LinkedHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps a value for each of the pages that were used last. */
public final class PageCache<T> {
  /** Enough for the current row and the ends of the frames of several window calls. */
  private static final int CAPACITY = 16;

  private final IntFunction<T> loader;
  private final LinkedHashMap<Integer, T> values = new LinkedHashMap<>(2 * CAPACITY, 1, true);
  private @Nullable T lastValue;
  private int lastPageIndex;

  public PageCache(IntFunction<T> loader) {
    this.loader = loader;
  }

  public T get(int pageIndex) {
    if (lastValue == null || pageIndex != lastPageIndex) {
      lastValue = values.computeIfAbsent(pageIndex, loader::apply);
      lastPageIndex = pageIndex;
      if (values.size() > CAPACITY) {
        values.pollFirstEntry();
      }
    }
    return lastValue;
  }
}
