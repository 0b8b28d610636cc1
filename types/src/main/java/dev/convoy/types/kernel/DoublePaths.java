package dev.convoy.types.kernel;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import java.util.function.DoubleUnaryOperator;

/** Fast paths for floating-point arithmetic. */
public final class DoublePaths {
  private DoublePaths() {}

  /**
   * Returns the operator {@code symbol}, one of {@code + - * /}, declining overflow, underflow and
   * division by zero.
   */
  public static FastPath createArithmetic(char symbol, boolean isReal) {
    FlatOperand leftOperand = new FlatOperand();
    FlatOperand rightOperand = new FlatOperand();
    boolean canUnderflow = symbol == '*' || symbol == '/';
    return (arguments, result) -> {
      double[] left = leftOperand.getDoubles(arguments[0]);
      double[] right = rightOperand.getDoubles(arguments[1]);
      double[] values = ((DoubleVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        double exact = compute(symbol, left[row], right[row]);
        double value = isReal ? (float) exact : exact;
        boolean isValid =
            Double.isFinite(value)
                && (!canUnderflow || value != 0 || left[row] == 0 || right[row] == 0);
        if (!isValid && !result.isNull(row)) {
          return false;
        }
        values[row] = value;
      }
      return true;
    };
  }

  /** Applies {@code function}, which may raise errors, to the non-NULL rows. */
  public static FastPath createMapping(DoubleUnaryOperator function) {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      double[] source = operand.getDoubles(arguments[0]);
      double[] values = ((DoubleVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        if (!result.isNull(row)) {
          values[row] = function.applyAsDouble(source[row]);
        }
      }
      return true;
    };
  }

  /**
   * Converts the results of {@code path}, which have an integer or numeric {@code type}, to
   * doubles.
   */
  public static FastPath convertResults(FastPath path, SqlType type) {
    FlatVector[] numbers = {FlatVector.create(type)};
    FastPath conversion = NumericPaths.createDoubleConversion();
    return (arguments, result) -> {
      numbers[0].reset(result.getRowCount());
      FlatOperand.mergeNulls(result, numbers[0]);
      return path.tryApply(arguments, numbers[0]) && conversion.tryApply(numbers, result);
    };
  }

  public static double compute(char symbol, double left, double right) {
    if (symbol == '+') {
      return left + right;
    }
    if (symbol == '-') {
      return left - right;
    }
    return symbol == '*' ? left * right : left / right;
  }
}
