package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.SortItem;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.BoxedValues;
import java.util.List;

/** A bound ORDER BY item. */
record Ordering(Expression value, boolean isDescending, boolean isNullsFirst) {
  Ordering(Expression value, SortItem item) {
    this(value, item.isDescending(), item.isNullsFirst());
    BoxedValues.checkComparable(value.type());
  }

  static List<Ordering> fromKeys(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new Ordering(key.column(), key.isDescending(), key.isNullsFirst()))
        .toList();
  }

  Ordering withValue(Expression newValue) {
    return new Ordering(newValue, isDescending, isNullsFirst);
  }
}
