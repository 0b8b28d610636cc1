package dev.convoy.optimizer.index;

import dev.convoy.optimizer.rewrite.Implication;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;

/**
 * What a search has found for one set of parameter values: whether {@code conjuncts} imply the
 * {@code predicate} of a partial index. With values that have another outcome, its plan either
 * loses rows or misses the index.
 */
public record IndexAssumption(Expression predicate, List<Expression> conjuncts, boolean isImplied) {
  public boolean holdsFor(List<Constant> values, EvaluationContext context) {
    return isImplied == testImplication(predicate, conjuncts, values, context);
  }

  static boolean testImplication(
      Expression predicate,
      List<Expression> conjuncts,
      List<Constant> values,
      EvaluationContext context) {
    List<Expression> bound = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      bound.addAll(Expressions.getConjuncts(ParameterValues.bindValues(conjunct, values, context)));
    }
    return Implication.isImplied(predicate, bound);
  }
}
