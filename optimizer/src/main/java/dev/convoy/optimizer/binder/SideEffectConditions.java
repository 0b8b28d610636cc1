package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The conditions that call a function with a side effect. */
record SideEffectConditions(BindingContext context) {
  /**
   * Returns the conjuncts of {@code predicate}. Those with a side effect are guarded by the others
   * if these have a subquery, because they would be evaluated below that subquery.
   */
  List<Expression> listGuardedConjuncts(Expression predicate) {
    List<Expression> conjuncts = Expressions.getConjuncts(predicate);
    List<Expression> calls = conjuncts.stream().filter(Expressions::hasSideEffect).toList();
    List<Expression> others = new ArrayList<>(conjuncts);
    if (!others.removeAll(calls)
        || others.stream().noneMatch(context.deferredValues::containsDeferredValue)) {
      return conjuncts;
    }
    Expression guard = Expressions.createConjunction(others);
    // The guard is the only evaluation of a volatile conjunct.
    others.removeIf(Expressions::isVolatile);
    others.add(PlanBuilder.createGuarded(guard, Expressions.createConjunction(calls)));
    return others;
  }

  /**
   * Returns whether the side effects of {@code predicate} can differ between the rows of {@code
   * input}.
   */
  boolean hasVaryingArguments(Expression predicate, PlanBuilder input) {
    List<Expression> conjuncts = Expressions.getConjuncts(predicate);
    Set<Expression> columns = new HashSet<>();
    conjuncts.stream()
        .filter(
            conjunct ->
                Expressions.hasSideEffect(conjunct)
                    || context.deferredValues.containsVolatileValue(conjunct))
        .forEach(conjunct -> columns.addAll(listInputColumns(conjunct, input)));
    for (Expression conjunct : conjuncts) {
      if (conjunct
              instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
          && operator == ComparisonOperator.EQUAL) {
        if (listInputColumns(right, input).isEmpty()) {
          columns.remove(left);
        } else if (listInputColumns(left, input).isEmpty()) {
          columns.remove(right);
        }
      }
    }
    return !columns.isEmpty();
  }

  private List<Column> listInputColumns(Expression value, PlanBuilder input) {
    return context.deferredValues.getBaseColumns(List.of(value)).stream()
        .filter(input::containsColumn)
        .toList();
  }
}
