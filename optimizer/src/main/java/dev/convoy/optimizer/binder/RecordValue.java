package dev.convoy.optimizer.binder;

import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A whole row, or a row constructor that is compared with one. Unlike two row constructors, records
 * treat NULL fields as equal to each other and greater than any value.
 *
 * @param isPresent false where the record itself is NULL, because an outer join supplied no row
 */
record RecordValue(List<Expression> fields, Expression isPresent) {
  Expression compareWith(
      ComparisonOperator operator, RecordValue other, ExpressionFactory factory) {
    if (fields.size() != other.fields.size()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot compare record types with "
              + fields.size()
              + " and "
              + other.fields.size()
              + " columns");
    }
    List<Expression> equalities =
        IntStream.range(0, fields.size())
            .mapToObj(
                index ->
                    factory.createComparison(
                        ComparisonOperator.NOT_DISTINCT,
                        fields.get(index),
                        other.fields.get(index)))
            .toList();
    Expression result =
        switch (operator) {
          case EQUAL, NOT_DISTINCT, IDENTICAL -> Expressions.createConjunction(equalities);
          case NOT_EQUAL -> new Not(Expressions.createConjunction(equalities));
          case LESS -> createLess(other, equalities, factory);
          case GREATER -> other.createLess(this, equalities, factory);
          case GREATER_OR_EQUAL -> new Not(createLess(other, equalities, factory));
          case LESS_OR_EQUAL -> new Not(other.createLess(this, equalities, factory));
        };
    return new Case(
        List.of(
            new And(List.of(isPresent, other.isPresent)),
            result,
            operator.isNullSafe()
                ? new Not(new Or(List.of(isPresent, other.isPresent)))
                : new Constant(SqlType.BOOLEAN, null)));
  }

  /** The first pair of fields for which its element of {@code equalities} is false decides. */
  private Expression createLess(
      RecordValue other, List<Expression> equalities, ExpressionFactory factory) {
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      Expression otherField = other.fields.get(index);
      operands.add(new Not(equalities.get(index)));
      operands.add(
          new Coalesce(
              List.of(
                  factory.createComparison(ComparisonOperator.LESS, fields.get(index), otherField),
                  new IsNull(otherField))));
    }
    operands.add(Constant.FALSE);
    return new Case(List.copyOf(operands));
  }
}
