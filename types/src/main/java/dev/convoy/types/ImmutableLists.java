package dev.convoy.types;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** Operations that return an unmodifiable list, which may hold nulls. */
public final class ImmutableLists {
  private ImmutableLists() {}

  public static <T> List<T> concatenate(
      Collection<? extends T> first, Collection<? extends T> second) {
    List<T> elements = new ArrayList<>(first);
    elements.addAll(second);
    return Collections.unmodifiableList(elements);
  }
}
