package dev.convoy.storage.scan;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.storage.segment.TextCodes;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Translates predicates on one column to sets of codes. */
public final class PredicateSets {
  private PredicateSets() {}

  /**
   * Returns the values of the only column in {@code predicate}, a LONG column, for which it is
   * {@code expected}, or null if the predicate is more than comparisons with constants.
   */
  public static @Nullable ValueSet findValues(Expression predicate, boolean expected) {
    return switch (predicate) {
      case Column _ -> ValueSet.ofValues(expected ? 1 : 0);
      case IsNull(Column _) -> expected ? ValueSet.NULL : ValueSet.NOT_NULL;
      case Not(Expression operand) -> findValues(operand, !expected);
      case And(List<Expression> operands) ->
          combine(operands, expected, expected ? ValueSet::intersect : ValueSet::union);
      case Or(List<Expression> operands) ->
          combine(operands, expected, expected ? ValueSet::union : ValueSet::intersect);
      case Comparison(var operator, Constant constant, Column column) ->
          findValues(new Comparison(operator.commute(), column, constant), expected);
      case Comparison(var operator, Column column, Constant constant) ->
          compare(operator, column.type(), constant.value(), expected);
      case InList(Column column, List<Constant> constants) -> {
        long[] values =
            constants.stream()
                .map(Constant::value)
                .filter(Objects::nonNull)
                .mapToLong(value -> LongVector.toLong(column.type(), value))
                .toArray();
        yield expected
            ? ValueSet.ofValues(values)
            : values.length < constants.size() ? ValueSet.EMPTY : negate(ValueSet.ofValues(values));
      }
      default -> null;
    };
  }

  private static @Nullable ValueSet combine(
      List<Expression> operands, boolean expected, BinaryOperator<ValueSet> combiner) {
    ValueSet combined = null;
    for (Expression operand : operands) {
      ValueSet values = findValues(operand, expected);
      if (values == null) {
        return null;
      }
      combined = combined == null ? values : combiner.apply(combined, values);
    }
    return combined;
  }

  private static ValueSet compare(
      ComparisonOperator operator, SqlType type, @Nullable Object constant, boolean expected) {
    if (operator.isNullSafe()) {
      ValueSet equal =
          constant == null ? ValueSet.NULL : ValueSet.ofValues(LongVector.toLong(type, constant));
      return expected ? equal : equal.complement();
    }
    if (constant == null) {
      return ValueSet.EMPTY;
    }
    long value = LongVector.toLong(type, constant);
    ValueSet matches =
        switch (operator) {
          case EQUAL, NOT_DISTINCT, IDENTICAL -> ValueSet.ofValues(value);
          case NOT_EQUAL -> negate(ValueSet.ofValues(value));
          case LESS -> negate(ValueSet.ofRange(value, Long.MAX_VALUE));
          case LESS_OR_EQUAL -> ValueSet.ofRange(Long.MIN_VALUE, value);
          case GREATER -> negate(ValueSet.ofRange(Long.MIN_VALUE, value));
          case GREATER_OR_EQUAL -> ValueSet.ofRange(value, Long.MAX_VALUE);
        };
    return expected ? matches : negate(matches);
  }

  private static ValueSet negate(ValueSet values) {
    return values.union(ValueSet.NULL).complement();
  }

  /** Returns the constants that the only column in {@code predicate} must be among, or null. */
  static @Nullable FlatVector findKeys(Expression predicate) {
    return switch (predicate) {
      case Comparison(var operator, Constant constant, Column column) ->
          findKeys(new Comparison(operator.commute(), column, constant));
      case Comparison(var operator, Column column, Constant constant)
          when operator == ComparisonOperator.EQUAL ->
          findKeys(new InList(column, List.of(constant)));
      case InList(Column column, List<Constant> constants) ->
          FlatVector.of(
              column.type(),
              constants.stream().map(Constant::value).filter(Objects::nonNull).toList());
      default -> null;
    };
  }

  /**
   * Returns a superset of the prefix codes of the strings that satisfy the inequality {@code
   * predicate}, or null.
   */
  static @Nullable ValueSet findPrefixCodes(Expression predicate) {
    if (predicate instanceof Comparison(var operator, Constant constant, Column column)) {
      return findPrefixCodes(new Comparison(operator.commute(), column, constant));
    }
    if (!(predicate instanceof Comparison(var operator, Column column, Constant constant))
        || !(constant.value() instanceof String text)) {
      return null;
    }
    long code =
        TextCodes.getPrefixCode((TextVector) FlatVector.of(column.type(), List.of(text)), 0);
    return switch (operator) {
      case LESS, LESS_OR_EQUAL -> ValueSet.ofRange(Long.MIN_VALUE, code);
      case GREATER, GREATER_OR_EQUAL -> ValueSet.ofRange(code, Long.MAX_VALUE);
      case EQUAL, NOT_EQUAL, NOT_DISTINCT, IDENTICAL -> null;
    };
  }
}
