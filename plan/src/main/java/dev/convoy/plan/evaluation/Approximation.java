package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.Casts;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.Set;

/**
 * Evaluates numeric arithmetic in doubles, with a bound on the distance from the exact result. The
 * bound is not finite if a value overflows or a divisor may be zero, also for a NULL result.
 *
 * <p>Each step adds {@code |value| * 2^-50}. That covers five roundings of a double (2^-53 each)
 * and the rounding of a numeric quotient, which keeps at least 16 digits (2^-54).
 */
final class Approximation {
  private static final double RELATIVE_ERROR = 0x1p-50;

  /** Covers underflow. It is far above the subnormal range, in which arithmetic is slow. */
  private static final double ABSOLUTE_ERROR = 0x1p-400;

  private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/");

  /** How a node obtains its values. */
  private sealed interface Source {}

  private record Exact(CompiledExpression expression, FlatOperand operand) implements Source {}

  private record Operation(char symbol, Approximation left, Approximation right)
      implements Source {}

  private final Source source;
  private final boolean isConstant;
  private final DoubleVector result = new DoubleVector(SqlType.DOUBLE);
  private final Decimal128 wideValue = new Decimal128();
  private double[] errors = new double[0];

  Approximation(Expression expression, ExpressionCompiler compiler) {
    Expression node = expression;
    while (node instanceof Cast cast && preservesValue(cast)) {
      node = cast.operand();
    }
    isConstant = node instanceof Constant;
    source =
        node instanceof Call call
                && call.type().getPhysicalType() == PhysicalType.NUMERIC
                && call.arguments().size() == 2
                && OPERATORS.contains(call.function().name())
            ? new Operation(
                call.function().name().charAt(0),
                new Approximation(call.arguments().get(0), compiler),
                new Approximation(call.arguments().get(1), compiler))
            : new Exact(compiler.compileValue(node), new FlatOperand());
  }

  double[] getErrors() {
    return errors;
  }

  /** Returns a vector that starts with the approximate values of the rows. */
  DoubleVector evaluate(Batch batch) {
    int rowCount = batch.getRowCount();
    if (isConstant && result.getRowCount() >= rowCount) {
      return result;
    }
    result.reset(rowCount);
    if (errors.length < rowCount) {
      errors = new double[result.getValues().length];
    }
    switch (source) {
      case Exact(CompiledExpression expression, FlatOperand operand) ->
          load(expression.evaluate(batch), operand);
      case Operation(char symbol, Approximation left, Approximation right) -> {
        FlatOperand.mergeNulls(left.evaluate(batch), result);
        FlatOperand.mergeNulls(right.evaluate(batch), result);
        switch (symbol) {
          case '*' ->
              multiply(
                  left.result.getValues(), left.errors, right.result.getValues(), right.errors);
          case '/' ->
              divide(left.result.getValues(), left.errors, right.result.getValues(), right.errors);
          default ->
              add(
                  left.result.getValues(),
                  left.errors,
                  symbol == '+' ? 1 : -1,
                  right.result.getValues(),
                  right.errors);
        }
      }
    }
    return result;
  }

  private static boolean preservesValue(Cast cast) {
    SqlType type = cast.operand().type();
    return (type.isInteger() || type.kind() == TypeKind.NUMERIC)
        && cast.type().kind() == TypeKind.NUMERIC
        && !Casts.canFail(type, cast.type())
        && (cast.type().precision() < 0 || cast.type().scale() >= type.scale());
  }

  private void load(Vector vector, FlatOperand operand) {
    FlatOperand.mergeNulls(vector, result);
    int rowCount = result.getRowCount();
    if (vector instanceof ConstantVector constant && rowCount > 0) {
      convert(constant.getSingleRow(), 1);
      Arrays.fill(result.getValues(), 1, rowCount, result.getValues()[0]);
      Arrays.fill(errors, 1, rowCount, errors[0]);
    } else {
      convert(operand.flatten(vector), rowCount);
    }
  }

  private void convert(FlatVector vector, int rowCount) {
    double[] values = result.getValues();
    if (vector instanceof NumericVector numerics) {
      long[] unscaled = numerics.getUnscaled();
      byte[] scales = numerics.getScales();
      for (int row = 0; row < rowCount; row++) {
        values[row] =
            scales[row] == NumericVector.WIDE
                ? convertWide(numerics, row)
                : unscaled[row] / ScaledLongs.getDoublePowerOfTen(scales[row]);
      }
    } else {
      long[] unscaled = ((LongVector) vector).getValues();
      double factor = 1 / ScaledLongs.getDoublePowerOfTen(vector.getType().scale());
      for (int row = 0; row < rowCount; row++) {
        values[row] = unscaled[row] * factor;
      }
    }
    for (int row = 0; row < rowCount; row++) {
      errors[row] = getRoundingError(values[row]);
    }
  }

  private double convertWide(NumericVector numerics, int row) {
    return numerics.tryLoad(row, wideValue)
        ? wideValue.toApproximateDouble()
        : numerics.getDecimal(row).doubleValue();
  }

  private void add(
      double[] left, double[] leftErrors, double sign, double[] right, double[] rightErrors) {
    double[] values = result.getValues();
    for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
      values[row] = left[row] + sign * right[row];
      errors[row] = leftErrors[row] + rightErrors[row] + getRoundingError(values[row]);
    }
  }

  private void multiply(double[] left, double[] leftErrors, double[] right, double[] rightErrors) {
    double[] values = result.getValues();
    for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
      values[row] = left[row] * right[row];
      errors[row] =
          Math.abs(left[row]) * rightErrors[row]
              + (Math.abs(right[row]) + rightErrors[row]) * leftErrors[row]
              + getRoundingError(values[row]);
    }
  }

  private void divide(double[] left, double[] leftErrors, double[] right, double[] rightErrors) {
    double[] values = result.getValues();
    for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
      if (result.isNull(row)) {
        values[row] = 0;
        errors[row] = leftErrors[row] + rightErrors[row];
      } else if (Math.abs(right[row]) > 2 * rightErrors[row]) {
        // The exact divisor is at least half of the approximate one.
        double reciprocal = 1 / right[row];
        values[row] = left[row] * reciprocal;
        errors[row] =
            2 * Math.abs(reciprocal) * (leftErrors[row] + Math.abs(values[row]) * rightErrors[row])
                + getRoundingError(values[row]);
      } else {
        errors[row] = Double.NaN;
      }
    }
  }

  private static double getRoundingError(double value) {
    return Math.abs(value) * RELATIVE_ERROR + ABSOLUTE_ERROR;
  }
}
