package dev.convoy.plan.evaluation;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.kernel.ComparisonPaths;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Evaluates whether a predicate is true, as one byte per row. The loops are arithmetic without
 * branches, which the JIT vectorizes; so AND and OR evaluate cheap operands on all rows.
 */
final class PredicateFlags {
  /** Writes 0 or 1 for each row of a batch. */
  private interface Writer {
    void writeFlags(Batch batch, byte[] flags);
  }

  private final Writer writer;
  private byte[] flags = new byte[0];

  /** If {@code isNegated}, a flag is set where the predicate is false. */
  PredicateFlags(Expression predicate, boolean isNegated, ExpressionCompiler compiler) {
    writer = compile(predicate, isNegated, compiler);
  }

  PredicateFlags(LongRange range, ExpressionCompiler compiler) {
    writer = compileRange(range, compiler.getColumnIndex(range.column()));
  }

  /** Returns the flags of the rows, borrowed until the next call. */
  byte[] computeFlags(Batch batch) {
    if (flags.length < batch.getRowCount()) {
      flags = new byte[Math.max(batch.getRowCount(), 2 * flags.length)];
    }
    writer.writeFlags(batch, flags);
    return flags;
  }

  /**
   * Returns whether evaluating {@code expression} on rows that do not need it is harmless and costs
   * less than gathering the others.
   */
  static boolean isCheap(Expression expression) {
    return !ExpressionFailures.needsGuard(expression)
        && !Expressions.containsMatch(
            expression,
            node ->
                (node instanceof Cast || node instanceof Call)
                    && !(hasPrimitiveType(node)
                        && node.getOperands().stream().allMatch(PredicateFlags::hasPrimitiveType)))
        && !Expressions.isVolatile(expression);
  }

  /**
   * Sets {@code flags} to whether the rows of {@code vector} are NULL, or to the opposite if {@code
   * inversion} is 1.
   */
  static void writeNullFlags(Vector vector, int inversion, byte[] flags) {
    int rowCount = vector.getRowCount();
    if (!vector.mayHaveNulls()) {
      Arrays.fill(flags, 0, rowCount, (byte) inversion);
    } else if (vector instanceof FlatVector flat) {
      boolean[] nulls = requireNonNull(flat.getNulls());
      for (int row = 0; row < rowCount; row++) {
        flags[row] = (byte) ((nulls[row] ? 1 : 0) ^ inversion);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        flags[row] = (byte) ((vector.isNull(row) ? 1 : 0) ^ inversion);
      }
    }
  }

  /** Returns whether the flags of an AND or OR are computed from those of all its operands. */
  static boolean evaluatesAllOperands(Expression junction) {
    List<Expression> operands = junction.getOperands();
    return !operands.isEmpty() && operands.stream().skip(1).allMatch(PredicateFlags::isCheap);
  }

  private static boolean hasPrimitiveType(Expression expression) {
    PhysicalType type = expression.type().getPhysicalType();
    return expression instanceof Constant
        || (type != PhysicalType.TEXT
            && type != PhysicalType.OBJECT
            && type != PhysicalType.BINARY);
  }

  private static Writer compile(
      Expression predicate, boolean isNegated, ExpressionCompiler compiler) {
    LongRange range = isNegated ? null : LongRange.fromPredicate(predicate);
    if (range != null) {
      return compileRange(range, compiler.getColumnIndex(range.column()));
    }
    int inversion = isNegated ? 1 : 0;
    List<Expression> operands = predicate.getOperands();
    return switch (predicate) {
      case Not not -> compile(not.operand(), !isNegated, compiler);
      case And _, Or _ when evaluatesAllOperands(predicate) ->
          compileJunction(operands, (predicate instanceof Or) != isNegated, isNegated, compiler);
      case IsNull isNull -> {
        CompiledExpression operand = compiler.compileValue(isNull.operand());
        yield (batch, flags) -> writeNullFlags(operand.evaluate(batch), inversion, flags);
      }
      case Comparison comparison
          when comparison.left().type().getPhysicalType() == PhysicalType.LONG
              && !comparison.operator().isNullSafe() ->
          compileLongComparison(comparison, inversion, compiler);
      default -> compileValue(compiler.compileValue(predicate), inversion);
    };
  }

  private static Writer compileJunction(
      List<Expression> operands, boolean isUnion, boolean isNegated, ExpressionCompiler compiler) {
    Writer first = compile(operands.getFirst(), isNegated, compiler);
    List<PredicateFlags> others =
        operands.stream()
            .skip(1)
            .map(operand -> new PredicateFlags(operand, isNegated, compiler))
            .toList();
    int unionMask = isUnion ? 1 : 0;
    return (batch, flags) -> {
      first.writeFlags(batch, flags);
      for (PredicateFlags other : others) {
        combineFlags(other.computeFlags(batch), unionMask, flags, batch.getRowCount());
      }
    };
  }

  private static void combineFlags(byte[] source, int unionMask, byte[] flags, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      flags[row] = (byte) ((flags[row] & source[row]) | ((flags[row] | source[row]) & unionMask));
    }
  }

  private static Writer compileRange(LongRange range, int columnIndex) {
    FlatOperand operand = new FlatOperand();
    return (batch, flags) -> {
      LongVector vector = (LongVector) operand.flatten(batch.getVector(columnIndex));
      writeRangeFlags(
          vector.getValues(), range.minimum(), range.maximum(), flags, batch.getRowCount());
      clearNullRows(vector, flags, batch.getRowCount());
    };
  }

  private static void writeRangeFlags(
      long[] values, long minimum, long maximum, byte[] flags, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      flags[row] =
          (byte)
              ((LongPaths.isLess(values[row], minimum) | LongPaths.isLess(maximum, values[row]))
                  ^ 1);
    }
  }

  private static Writer compileLongComparison(
      Comparison comparison, int inversion, ExpressionCompiler compiler) {
    ComparisonOperator operator = comparison.operator();
    boolean isEquality =
        operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_EQUAL;
    boolean isSwapped =
        operator == ComparisonOperator.GREATER || operator == ComparisonOperator.LESS_OR_EQUAL;
    long flip =
        inversion ^ ComparisonPaths.testOrder(ComparisonEvaluator.getOrderMask(operator), 0);
    CompiledExpression leftExpression =
        compiler.compileValue(isSwapped ? comparison.right() : comparison.left());
    CompiledExpression rightExpression =
        compiler.compileValue(isSwapped ? comparison.left() : comparison.right());
    FlatOperand leftOperand = new FlatOperand();
    FlatOperand rightOperand = new FlatOperand();
    return (batch, flags) -> {
      LongVector left = (LongVector) leftOperand.flatten(leftExpression.evaluate(batch));
      LongVector right = (LongVector) rightOperand.flatten(rightExpression.evaluate(batch));
      int rowCount = batch.getRowCount();
      if (isEquality) {
        writeUnequalFlags(left.getValues(), right.getValues(), flip, flags, rowCount);
      } else {
        writeLessFlags(left.getValues(), right.getValues(), flip, flags, rowCount);
      }
      clearNullRows(left, flags, rowCount);
      clearNullRows(right, flags, rowCount);
    };
  }

  private static void writeUnequalFlags(
      long[] left, long[] right, long flip, byte[] flags, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long difference = left[row] ^ right[row];
      flags[row] = (byte) (((difference | -difference) >>> 63) ^ flip);
    }
  }

  private static void writeLessFlags(
      long[] left, long[] right, long flip, byte[] flags, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      flags[row] = (byte) (LongPaths.isLess(left[row], right[row]) ^ flip);
    }
  }

  private static Writer compileValue(CompiledExpression expression, int inversion) {
    FlatOperand operand = new FlatOperand();
    return (batch, flags) -> {
      LongVector vector = (LongVector) operand.flatten(expression.evaluate(batch));
      long[] values = vector.getValues();
      int rowCount = batch.getRowCount();
      for (int row = 0; row < rowCount; row++) {
        flags[row] = (byte) (values[row] ^ inversion);
      }
      clearNullRows(vector, flags, rowCount);
    };
  }

  private static void clearNullRows(FlatVector vector, byte[] flags, int rowCount) {
    boolean[] nulls = vector.getNulls();
    if (nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        flags[row] = (byte) (flags[row] & ((nulls[row] ? 1 : 0) - 1));
      }
    }
  }
}
