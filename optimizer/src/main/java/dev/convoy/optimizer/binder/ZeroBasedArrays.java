package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ArrayText;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import java.util.Set;

/**
 * Converts between the subscripts of a zero-based array, such as an int2vector, and those of the
 * array functions, which start at 1.
 */
final class ZeroBasedArrays {
  private static final Constant ONE = new Constant(SqlType.INTEGER, 1L);
  private static final Constant ZERO = new Constant(SqlType.INTEGER, 0L);
  private static final Set<String> DIMENSION_FUNCTIONS =
      Set.of("array_length", "array_lower", "array_upper", "array_ndims");

  private ZeroBasedArrays() {}

  static Expression convertSubscript(
      BindingContext context, Expression array, Expression subscript) {
    Expression index = context.coerceArgument("a subscript", subscript, SqlType.INTEGER);
    return ArrayText.getLowerBound(array.type()) == 0
        ? context.factory.createCall("+", List.of(index, ONE))
        : index;
  }

  /** Returns {@code target} with the lower bound of {@code source}, if both are arrays. */
  static SqlType keepLowerBound(SqlType source, SqlType target) {
    return source.elementType() != null && target.kind() == TypeKind.ARRAY
        ? target.withArrayKind(TypeCoercion.getConvertedArrayKind(source.kind()))
        : target;
  }

  /** Returns {@code result} itself, unless it depends on the bounds of a zero-based argument. */
  static Expression convertResult(
      BindingContext context, String functionName, List<Expression> arguments, Expression result) {
    SqlType type =
        arguments.stream()
            .map(Expression::type)
            .filter(ZeroBasedArrays::mayBeZeroBased)
            .findFirst()
            .orElse(null);
    if (type == null) {
      return result;
    }
    if (type.kind() == TypeKind.VECTOR && DIMENSION_FUNCTIONS.contains(functionName)) {
      return measureVector(context, functionName, arguments);
    }
    return switch (functionName) {
      case "array_lower", "array_upper", "array_position", "generate_subscripts" ->
          context.factory.createCall(
              "-",
              List.of(result, new Constant(SqlType.INTEGER, 1L - ArrayText.getLowerBound(type))));
      case "array_remove", "array_replace" ->
          context.coerce(result, keepLowerBound(type, result.type()));
      // The lower bound of a concatenation depends on which operands are empty.
      case "||", "array_cat", "array_append", "array_prepend" ->
          context.coerce(result, result.type().withArrayKind(TypeKind.MIXED_BASE_ARRAY));
      case "array_dims", "array_positions" ->
          throw SqlException.createUnsupported(functionName + " of a zero-based array");
      default -> result;
    };
  }

  /** Unlike an empty array, an empty vector has one dimension. */
  private static Expression measureVector(
      BindingContext context, String functionName, List<Expression> arguments) {
    Expression length = context.factory.createCall("cardinality", List.of(arguments.getFirst()));
    Expression zeroOrNull = context.factory.createCall("*", List.of(length, ZERO));
    if (functionName.equals("array_ndims")) {
      return context.factory.createCall("+", List.of(zeroOrNull, ONE));
    }
    return PlanBuilder.createGuarded(
        context.factory.createComparison(ComparisonOperator.EQUAL, arguments.getLast(), ONE),
        switch (functionName) {
          case "array_lower" -> zeroOrNull;
          case "array_upper" -> context.factory.createCall("-", List.of(length, ONE));
          default -> length;
        });
  }

  static boolean mayBeZeroBased(SqlType type) {
    return type.elementType() != null && type.kind() != TypeKind.ARRAY;
  }

  /** Raises 0A000 if a column of {@code columnType} would lose the lower bound of a value. */
  static void checkStorable(SqlType valueType, SqlType columnType) {
    if (mayBeZeroBased(valueType)
        && columnType.elementType() != null
        && columnType.kind() != TypeKind.VECTOR) {
      throw SqlException.createUnsupported("storing a zero-based array as " + columnType);
    }
  }
}
