package dev.convoy.types;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Operations that return an unmodifiable list, which may hold nulls. */
public final class ImmutableLists {
  private ImmutableLists() {}

  public static <T> List<T> concatenate(
      Collection<? extends T> first, Collection<? extends T> second) {
    List<T> elements = new ArrayList<>(first);
    elements.addAll(second);
    return Collections.unmodifiableList(elements);
  }

  /** Costs a fraction of a stream, which matters when a small query creates its operators. */
  public static <T, R> List<R> mapElements(
      List<T> elements, Function<? super T, ? extends R> mapper) {
    List<R> mapped = new ArrayList<>(elements.size());
    for (T element : elements) {
      mapped.add(mapper.apply(element));
    }
    return Collections.unmodifiableList(mapped);
  }
}
