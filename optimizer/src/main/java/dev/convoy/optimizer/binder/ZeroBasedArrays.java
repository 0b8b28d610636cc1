package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.util.List;

/**
 * Converts between the subscripts of a {@linkplain SqlType#isZeroBasedArray zero-based array} and
 * those of the array functions, which start at 1.
 */
final class ZeroBasedArrays {
  private static final Constant ONE = new Constant(SqlType.INTEGER, 1L);

  private ZeroBasedArrays() {}

  static Expression convertSubscript(
      BindingContext context, Expression array, Expression subscript) {
    Expression index = context.coerceArgument("a subscript", subscript, SqlType.INTEGER);
    return array.type().isZeroBasedArray()
        ? context.factory.createCall("+", List.of(index, ONE))
        : index;
  }

  /** Returns {@code result} itself, unless it is a subscript of a zero-based argument. */
  static Expression convertResult(
      BindingContext context, String functionName, List<Expression> arguments, Expression result) {
    if (arguments.isEmpty() || !arguments.getFirst().type().isZeroBasedArray()) {
      return result;
    }
    return switch (functionName) {
      case "array_lower", "array_upper", "array_position", "generate_subscripts" ->
          context.factory.createCall("-", List.of(result, ONE));
      case "array_dims", "array_positions" ->
          throw SqlException.createUnsupported(functionName + " of a vector of pg_index");
      default -> result;
    };
  }
}
