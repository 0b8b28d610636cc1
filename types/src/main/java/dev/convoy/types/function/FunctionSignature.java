package dev.convoy.types.function;

import dev.convoy.types.SqlType;
import java.util.List;

/**
 * One resolved overload of a scalar function or operator (named by its symbol, such as {@code +}).
 *
 * @param canFail whether some argument values of these types raise an error
 * @param isStrict whether a NULL argument always gives NULL
 * @param isVolatile whether two calls with equal arguments may differ
 */
public record FunctionSignature(
    String name,
    List<SqlType> argumentTypes,
    SqlType resultType,
    boolean canFail,
    boolean isStrict,
    boolean isVolatile) {
  /** Returns this overload for a call whose arguments are known to raise no error. */
  public FunctionSignature withoutFailure() {
    return new FunctionSignature(name, argumentTypes, resultType, false, isStrict, isVolatile);
  }
}
