package dev.convoy.types.function;

import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Evaluates one call or cast on vectors, reusing its result. Belongs to one thread. */
public final class FunctionKernel {
  private final Arguments rowArguments;
  private final boolean isStrict;
  private final Overload.Body body;
  private final @Nullable FastPath fastPath;
  private final FlatVector result;

  FunctionKernel(
      Arguments rowArguments, boolean isStrict, Overload.Body body, @Nullable FastPath fastPath) {
    this.rowArguments = rowArguments;
    this.isStrict = isStrict;
    this.body = body;
    this.fastPath = fastPath;
    result = FlatVector.create(rowArguments.getResultType());
  }

  /** Returns one result per row, borrowed until the next call. */
  public FlatVector evaluate(Vector[] arguments, int rowCount) {
    if (fastPath != null) {
      result.reset(rowCount);
      for (Vector argument : arguments) {
        FlatOperand.mergeNulls(argument, result);
      }
      if (fastPath.tryApply(arguments, result)) {
        return result;
      }
    }
    result.clear();
    for (int row = 0; row < rowCount; row++) {
      boolean hasNull = false;
      for (int i = 0; i < arguments.length; i++) {
        if (row == 0 || !(arguments[i] instanceof ConstantVector)) {
          rowArguments.setValue(i, arguments[i].getValue(row));
        }
        hasNull |= !rowArguments.hasValue(i);
      }
      result.appendValue(hasNull && isStrict ? null : body.apply(rowArguments));
    }
    return result;
  }
}
