package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.GroupingItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Column;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Expands ROLLUP, CUBE and GROUPING SETS into lists of keys. */
final class GroupingSets {
  private static final int MAX_SET_COUNT = 4096;

  private GroupingSets() {}

  /** Returns the grouping sets of a GROUP BY clause. An empty clause has one empty set. */
  static List<Set<Column>> expandItems(List<GroupingItem> items, Function<Term, Column> bindKey) {
    List<Set<Column>> sets = List.of(Set.of());
    for (GroupingItem item : items) {
      sets = multiplySets(sets, expandItem(item, bindKey));
    }
    return sets;
  }

  private static List<Set<Column>> expandItem(GroupingItem item, Function<Term, Column> bindKey) {
    return switch (item) {
      case GroupingItem.Keys keys -> List.of(bindKeys(keys, bindKey));
      case GroupingItem.Sets(List<GroupingItem> elements) ->
          elements.stream().flatMap(element -> expandItem(element, bindKey).stream()).toList();
      case GroupingItem.Rollup(List<GroupingItem.Keys> elements) -> {
        List<Set<Column>> sets = new ArrayList<>(List.of(Set.of()));
        elements.forEach(
            element -> sets.add(uniteKeys(sets.getLast(), bindKeys(element, bindKey))));
        yield sets.reversed();
      }
      case GroupingItem.Cube(List<GroupingItem.Keys> elements) -> {
        List<Set<Column>> sets = List.of(Set.of());
        for (GroupingItem.Keys element : elements) {
          sets = multiplySets(sets, List.of(bindKeys(element, bindKey), Set.of()));
        }
        yield sets;
      }
    };
  }

  private static Set<Column> bindKeys(GroupingItem.Keys keys, Function<Term, Column> bindKey) {
    return keys.terms().stream().map(bindKey).collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static List<Set<Column>> multiplySets(
      List<Set<Column>> leftSets, List<Set<Column>> rightSets) {
    if ((long) leftSets.size() * rightSets.size() > MAX_SET_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets present (maximum " + MAX_SET_COUNT + ")");
    }
    return leftSets.stream()
        .flatMap(left -> rightSets.stream().map(right -> uniteKeys(left, right)))
        .toList();
  }

  static Set<Column> uniteKeys(Set<Column> first, Set<Column> second) {
    Set<Column> keys = new LinkedHashSet<>(first);
    keys.addAll(second);
    return keys;
  }
}
