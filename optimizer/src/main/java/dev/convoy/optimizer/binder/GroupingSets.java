package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.GroupingItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  /**
   * Raises 0A000 if one of {@code readers} contains a computed key that its text does not show, as
   * {@code n >= 5} in {@code n BETWEEN 5 AND 9} or an implicit cast, and a set has the key without
   * its columns or the reverse. Whether PostgreSQL reads the key there depends on the operators
   * that it has for mixed types.
   */
  static void rejectImplicitKeys(
      List<Set<Column>> sets, Map<Expression, Column> computedKeys, List<Expression> readers) {
    List<Expression> explicitReaders =
        readers.stream().map(GroupingSets::makeCastsExplicit).toList();
    computedKeys.forEach(
        (value, key) -> {
          Set<Column> columns = Expressions.getColumns(value);
          Expression explicitValue = makeCastsExplicit(value);
          if (!columns.isEmpty()
              && sets.stream().anyMatch(set -> set.contains(key) != set.containsAll(columns))
              && explicitReaders.stream()
                  .anyMatch(reader -> Expressions.containsMatch(reader, explicitValue::equals))) {
            throw SqlException.createUnsupported(
                "a key of a grouping set that is an implicit part of another expression over \""
                    + columns.iterator().next().name()
                    + "\"");
          }
        });
  }

  private static Expression makeCastsExplicit(Expression value) {
    return Expressions.rewrite(
        value,
        part -> part instanceof Cast cast ? new Cast(cast.operand(), cast.type(), true) : part);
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
