package dev.convoy.server.local;

import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.function.Casts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A condition that selects at most one row of a table.
 *
 * @param key the value of each column of the primary key
 * @param residual what must also hold for the row with that key
 */
record KeyMatch(List<Expression> key, Expression residual) {
  /**
   * Declines unless {@code conjuncts} equate each key column of {@code scan} with a value that does
   * not read the table.
   */
  static KeyMatch create(Scan scan, List<Expression> conjuncts) {
    List<Expression> residual = new ArrayList<>(conjuncts);
    List<Expression> key = new ArrayList<>();
    for (Column column : getKeyColumns(scan)) {
      key.add(extractValue(column, scan, residual));
    }
    return new KeyMatch(key, Expressions.createConjunction(residual));
  }

  static List<Column> getKeyColumns(Scan scan) {
    List<Integer> keyOrdinals = scan.table().primaryKey();
    LocalRun.declineUnless(
        !keyOrdinals.isEmpty()
            && scan.table().distribution() != TableDistribution.VIRTUAL
            && scan.ordinals().containsAll(keyOrdinals)
            && scan.filter().equals(Constant.TRUE));
    return keyOrdinals.stream()
        .map(ordinal -> scan.columns().get(scan.ordinals().indexOf(ordinal)))
        .toList();
  }

  /**
   * Removes the equality from {@code conjuncts}, unless the conversion to the column's type may
   * change the value.
   */
  private static Expression extractValue(Column column, Scan scan, List<Expression> conjuncts) {
    for (int index = 0; index < conjuncts.size(); index++) {
      if (conjuncts.get(index)
              instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
          && operator == ComparisonOperator.EQUAL
          && (left.equals(column) || right.equals(column))) {
        Expression value = left.equals(column) ? right : left;
        if (Expressions.isVolatile(value)
            || !Collections.disjoint(Expressions.getColumns(value), scan.columns())) {
          continue;
        }
        if (!Casts.isIdentity(value.type(), column.type())) {
          LocalRun.declineUnless(!ExpressionFailures.canFail(value));
          return DeferredErrors.createTry(new Cast(value, column.type(), false));
        }
        conjuncts.remove(index);
        return value;
      }
    }
    throw new LocalRun.DeclinedException();
  }
}
