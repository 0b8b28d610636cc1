package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionSignature;
import dev.convoy.types.function.SetFunctions;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.Vector;
import java.util.List;

/** Scalar calls that raise the error with which a set-returning function rejects its arguments. */
public final class SetChecks {
  private static final String NAME_PREFIX = "check_set_";

  private SetChecks() {}

  /** Returns a boolean that is NULL unless it fails. It does not read the values of the set. */
  public static Expression createCheck(String functionName, List<Expression> arguments) {
    return new Call(
        new FunctionSignature(
            NAME_PREFIX + functionName,
            arguments.stream().map(Expression::type).toList(),
            SqlType.BOOLEAN,
            true,
            false,
            false),
        arguments);
  }

  static boolean isCheck(Call call) {
    return call.function().name().startsWith(NAME_PREFIX);
  }

  static CompiledExpression compile(
      Call call, ExpressionCompiler compiler, EvaluationContext context) {
    var generator =
        SetFunctions.createGenerator(
            call.function().name().substring(NAME_PREFIX.length()),
            call.function().argumentTypes(),
            context);
    List<CompiledExpression> arguments =
        call.arguments().stream().map(compiler::compileValue).toList();
    return batch -> {
      Batch values =
          new Batch(
              batch.getRowCount(),
              arguments.stream().map(argument -> argument.evaluate(batch)).toArray(Vector[]::new));
      for (int row = 0; row < values.getRowCount(); row++) {
        var _ = generator.apply(values.getRow(row));
      }
      return ConstantVector.of(SqlType.BOOLEAN, null, batch.getRowCount());
    };
  }
}
