package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;

/**
 * The result of an aggregate over a single row, with which rows and partial results can be merged
 * alike.
 */
public final class RowStates {
  private RowStates() {}

  public static boolean isSupported(AggregateCall call) {
    return call.findMergingName() != null && call.arguments().size() <= 1;
  }

  /** Returns the result of {@code call}, which is supported, over the current row. */
  public static Expression createState(AggregateCall call) {
    List<Expression> conditions = new ArrayList<>();
    if (call.filter() != null) {
      conditions.add(call.filter());
    }
    if (PartialAggregates.isCount(call)) {
      call.arguments().forEach(argument -> conditions.add(Predicates.createIsNotNull(argument)));
      return conditions.isEmpty()
          ? Predicates.createBigint(1)
          : new Case(
              List.of(
                  Expressions.createConjunction(conditions),
                  Predicates.createBigint(1),
                  Predicates.ZERO));
    }
    Column argument = call.arguments().getFirst();
    SqlType type = call.output().type();
    return Predicates.createGuarded(
        Expressions.createConjunction(conditions),
        argument.type().equals(type) ? argument : new Cast(argument, type, false));
  }
}
