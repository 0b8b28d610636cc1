package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import java.util.Optional;

/**
 * Finds the grouping keys in the parts that PostgreSQL adds to a term: the comparisons of BETWEEN,
 * and implicit casts.
 */
record ImplicitKeys(ExpressionFactory factory, Grouping grouping, Term term) {
  /** Returns {@code value}, to which {@code term} binds, with the columns of those keys. */
  Expression replaceKeys(Expression value) {
    Expression replaced = grouping.replaceKey(value);
    if (!grouping.hasOptionalComputedKeys() || replaced.getOperands().isEmpty()) {
      return replaced;
    }
    boolean isExpansion =
        term instanceof Term.Between && (value instanceof And || value instanceof Or);
    boolean isConcatenation =
        term instanceof Term.Operator operator
            && operator.symbol().equals("||")
            && value.type().equals(SqlType.TEXT);
    List<Expression> operands =
        value.getOperands().stream()
            .map(
                operand ->
                    isExpansion
                        ? replaceKeys(operand)
                        : isConcatenation
                            ? findCastKey(operand, SqlType.TEXT).orElse(operand)
                            : replaceCast(operand))
            .toList();
    if (operands.equals(value.getOperands())) {
      return value;
    }
    return isConcatenation ? factory.createCall("||", operands) : value.withOperands(operands);
  }

  private Expression replaceCast(Expression operand) {
    if (!(operand instanceof Cast cast) || cast.isExplicit() || !isAddedByPostgres(cast)) {
      return operand;
    }
    return findCastKey(cast.operand(), cast.type())
        .map(key -> cast.withOperands(List.of(key)))
        .orElse(cast);
  }

  private Optional<Expression> findCastKey(Expression operand, SqlType type) {
    Expression cast = new Cast(operand, TypeCoercion.removeModifiers(type), true);
    return Optional.of(grouping.replaceKey(cast)).filter(key -> !key.equals(cast));
  }

  /**
   * Returns whether PostgreSQL is known to add {@code cast} too. Its operators take mixed integers
   * and mixed times, and it converts strings and modifiers in other places.
   */
  private boolean isAddedByPostgres(Cast cast) {
    SqlType source = cast.operand().type();
    boolean isArgument = term instanceof Term.FunctionCall || term instanceof Term.CaseWhen;
    return source.isInteger()
        ? isArgument || !cast.type().isInteger()
        : isArgument && source.kind() == TypeKind.DATE;
  }
}
