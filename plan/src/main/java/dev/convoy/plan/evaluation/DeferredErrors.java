package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionSignature;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Expressions that turn an error into a value and back. A plan can so evaluate an expression on
 * rows that the query may never read, and raise the error only when a result depends on such a row.
 */
public final class DeferredErrors {
  private static final String TRY = "try";
  private static final String ERROR_OF = "error_of";
  private static final String RAISE = "raise";
  private static final String MAY_FAIL = "may_fail";

  private DeferredErrors() {}

  /** Returns the value of {@code expression}, or NULL where it fails. */
  public static Expression createTry(Expression expression) {
    return createCall(TRY, expression, expression.type(), false);
  }

  /** Returns a text that encodes the error of {@code expression}, or NULL where it has none. */
  public static Expression createErrorOf(Expression expression) {
    return createCall(ERROR_OF, expression, SqlType.TEXT, false);
  }

  /**
   * Returns a boolean that raises {@code error}, a result of {@link #createErrorOf}, and is NULL if
   * that is.
   */
  public static Expression createRaise(Expression error) {
    return createCall(RAISE, error, SqlType.BOOLEAN, true);
  }

  /**
   * Returns a boolean that raises an error where {@code condition} is true, and is NULL elsewhere.
   */
  public static Expression createRaise(Expression condition, SqlState state, String message) {
    return createRaise(createError(condition, state, message));
  }

  /** Returns an encoded error where {@code condition} is true, and NULL elsewhere. */
  public static Expression createError(Expression condition, SqlState state, String message) {
    return new Case(
        List.of(
            condition,
            new Constant(SqlType.TEXT, encodeError(state, message)),
            new Constant(SqlType.TEXT, null)));
  }

  /** Returns an expression that raises {@code error}, and is {@code value} if that is NULL. */
  public static Expression createChecked(Expression error, Expression value) {
    return new Case(List.of(createRaise(error), new Constant(value.type(), null), value));
  }

  /** Returns the value of {@code expression}, which the optimizer moves no more than a raise. */
  public static Expression markFailing(Expression expression) {
    return createCall(MAY_FAIL, expression, expression.type(), true);
  }

  /**
   * As {@link Expressions#rewrite}, but skips the expressions whose errors are caught. An identity
   * may change the rows for which one fails, and its value and its error must agree on them.
   */
  public static Expression rewriteUncaught(
      Expression expression, UnaryOperator<Expression> rewriter) {
    List<Expression> operands = expression.getOperands();
    return rewriter.apply(
        operands.isEmpty() || catchesErrors(expression)
            ? expression
            : expression.withOperands(
                operands.stream().map(operand -> rewriteUncaught(operand, rewriter)).toList()));
  }

  private static String encodeError(SqlState state, String message) {
    return state.name() + " " + message;
  }

  public static boolean catchesErrors(Expression expression) {
    return expression instanceof Call call
        && (call.function().name().equals(TRY) || call.function().name().equals(ERROR_OF));
  }

  static boolean isApplicable(Call call) {
    return catchesErrors(call)
        || call.function().name().equals(RAISE)
        || call.function().name().equals(MAY_FAIL);
  }

  static CompiledExpression compile(Call call, ExpressionCompiler compiler) {
    Expression operand = call.arguments().getFirst();
    CompiledExpression whole = compiler.compileValue(operand);
    if (call.function().name().equals(MAY_FAIL)) {
      return whole;
    }
    FlatVector nullValue = ConstantVector.of(call.type(), null, 1).getSingleRow();
    if (!catchesErrors(call)) {
      return batch -> {
        raiseFirst(whole.evaluate(batch));
        return new ConstantVector(nullValue, batch.getRowCount());
      };
    }
    boolean returnsValue = call.function().name().equals(TRY);
    SubsetEvaluator subset = compiler.compileSubset(operand);
    FlatVector result = FlatVector.create(call.type());
    return batch -> {
      try {
        Vector values = whole.evaluate(batch);
        return returnsValue ? values : new ConstantVector(nullValue, batch.getRowCount());
      } catch (SqlException someRowFails) {
        evaluateEachRow(subset, batch, returnsValue, result);
        return result;
      }
    };
  }

  private static void evaluateEachRow(
      SubsetEvaluator subset, Batch batch, boolean returnsValue, FlatVector result) {
    result.clear();
    int[] rows = new int[1];
    for (int row = 0; row < batch.getRowCount(); row++) {
      rows[0] = row;
      try {
        Vector value = subset.evaluate(batch, rows, 1);
        result.appendValue(returnsValue ? value.getValue(0) : null);
      } catch (SqlException failure) {
        // An error that the row's values do not cause must not become a value.
        Cancellation.checkCancellation();
        if (failure.getState() == SqlState.OUT_OF_MEMORY) {
          throw failure;
        }
        result.appendValue(
            returnsValue ? null : encodeError(failure.getState(), failure.getMessage()));
      }
    }
  }

  private static void raiseFirst(Vector errors) {
    for (int row = 0; row < errors.getRowCount(); row++) {
      if (errors.getValue(row) instanceof String error) {
        int separatorIndex = error.indexOf(' ');
        throw new SqlException(
            SqlState.valueOf(error.substring(0, separatorIndex)),
            error.substring(separatorIndex + 1));
      }
    }
  }

  private static Call createCall(
      String name, Expression operand, SqlType resultType, boolean canFail) {
    return new Call(
        new FunctionSignature(name, List.of(operand.type()), resultType, canFail, true, false),
        List.of(operand));
  }
}
