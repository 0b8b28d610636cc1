package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Constant values of a table's primary key, which are distinct by SQL's equality. */
final class PrimaryKeySet {
  private final BindingContext context;
  private final TableDescriptor table;
  private final Set<List<Object>> keys = new TreeSet<>(BoxedValues::compare);

  PrimaryKeySet(BindingContext context, TableDescriptor table) {
    this.context = context;
    this.table = table;
  }

  /** Returns false unless {@code key} is new, and consists of constants other than NULL. */
  boolean tryAddKey(List<? extends Expression> key) {
    return addKey(key) == WriteSetBinder.Membership.ADDED;
  }

  WriteSetBinder.Membership addKey(List<? extends Expression> key) {
    List<Object> values = new ArrayList<>(key.size());
    for (Expression part : key) {
      if (!(part instanceof Constant(_, Object value)) || value == null) {
        return WriteSetBinder.Membership.REFUSED;
      }
      values.add(value);
    }
    return values.isEmpty()
        ? WriteSetBinder.Membership.REFUSED
        : keys.add(values) ? WriteSetBinder.Membership.ADDED : WriteSetBinder.Membership.DEFERRED;
  }

  /**
   * Removes an equality with a constant for each key column of {@code row} from {@code conjuncts},
   * and returns the constants in the columns' types. Returns null if one is missing.
   */
  @Nullable List<Expression> extractKey(List<Expression> conjuncts, List<Column> row) {
    List<Expression> key = new ArrayList<>();
    for (int ordinal : table.primaryKey()) {
      Constant value = extractValue(conjuncts, row.get(ordinal));
      if (value == null) {
        return null;
      }
      key.add(value);
    }
    return key.isEmpty() ? null : List.copyOf(key);
  }

  /**
   * Adds and returns the distinct keys that {@code matches} select; none if one tests anything
   * else.
   */
  List<List<Expression>> extractKeyList(List<Expression> matches, List<Column> row) {
    List<List<Expression>> distinctKeys = new ArrayList<>();
    for (Expression match : matches) {
      List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(match));
      List<Expression> key = extractKey(conjuncts, row);
      if (key == null || !conjuncts.isEmpty()) {
        return List.of();
      }
      if (tryAddKey(key)) {
        distinctKeys.add(key);
      }
    }
    return List.copyOf(distinctKeys);
  }

  /** Returns the condition that {@code row} has the primary key {@code key}. */
  Expression createMatch(List<Column> key, List<Column> row) {
    List<Expression> equalities = new ArrayList<>();
    for (int ordinal : table.primaryKey()) {
      equalities.add(
          new Comparison(ComparisonOperator.EQUAL, key.get(equalities.size()), row.get(ordinal)));
    }
    return Expressions.createConjunction(equalities);
  }

  private @Nullable Constant extractValue(List<Expression> conjuncts, Column column) {
    for (int index = 0; index < conjuncts.size(); index++) {
      if (conjuncts.get(index)
              instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
          && operator == ComparisonOperator.EQUAL
          && (left.equals(column) || right.equals(column))
          && (left.equals(column) ? right : left) instanceof Constant compared
          && compared.value() != null
          && TypeCoercion.canCoerce(compared.type(), column.type(), CoercionContext.ASSIGNMENT)
          && context.coerce(compared, column.type(), CoercionContext.ASSIGNMENT)
              instanceof Constant converted
          && compared.value().getClass().isInstance(converted.value())
          && BoxedValues.compare(compared.value(), converted.value()) == 0) {
        conjuncts.remove(index);
        return converted;
      }
    }
    return null;
  }
}
