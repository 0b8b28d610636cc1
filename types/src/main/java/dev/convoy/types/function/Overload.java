package dev.convoy.types.function;

import dev.convoy.types.GrowingReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One definition of a function, configured by chained calls. By default it is strict, immutable and
 * cannot fail. Its hooks receive {@link Arguments} that hold only the constant arguments.
 */
final class Overload {
  /** Computes one boxed result. */
  interface Body {
    @Nullable Object apply(Arguments arguments);
  }

  /** Returns the fast path for these constants and types, if there is one. */
  interface FastPathFactory {
    @Nullable FastPath create(Arguments constants);
  }

  private final SqlType resultType;
  private final List<SqlType> parameterTypes;
  private final Body body;
  private int requiredCount;
  private boolean isStrict = true;
  private boolean isVolatile;
  private @Nullable String canonicalName;
  private Predicate<Arguments> canFail = constants -> false;
  private Function<Arguments, SqlType> narrowType = Arguments::getResultType;
  private FastPathFactory fastPathFactory = constants -> null;

  Overload(SqlType resultType, List<SqlType> parameterTypes, Body body) {
    this.resultType = resultType;
    this.parameterTypes = parameterTypes;
    this.body = body;
    requiredCount = parameterTypes.size();
  }

  SqlType getResultType() {
    return resultType;
  }

  /** Makes the parameters after the first {@code count} optional. */
  Overload requireOnly(int count) {
    requiredCount = count;
    return this;
  }

  /**
   * Gives signatures this {@code name}, so that the optimizer applies no algebraic rule of an
   * operator symbol.
   */
  Overload withCanonicalName(String name) {
    canonicalName = name;
    return this;
  }

  Overload acceptNulls() {
    isStrict = false;
    return this;
  }

  Overload markVolatile() {
    isVolatile = true;
    return this;
  }

  Overload markFailing() {
    return markFailingUnless(constants -> false);
  }

  Overload markFailingUnless(Predicate<Arguments> isSafe) {
    canFail = isSafe.negate();
    return this;
  }

  /** Derives a result type with modifiers from the argument types and constants. */
  Overload withResultType(Function<Arguments, SqlType> derivation) {
    narrowType = derivation;
    return this;
  }

  Overload withFastPath(FastPathFactory factory) {
    fastPathFactory = factory;
    return this;
  }

  SqlType getParameterType(int index) {
    return parameterTypes.get(index);
  }

  boolean accepts(List<SqlType> types) {
    if (types.size() < requiredCount || types.size() > parameterTypes.size()) {
      return false;
    }
    for (int i = 0; i < types.size(); i++) {
      if (!TypeCoercion.canCoerce(types.get(i), parameterTypes.get(i), CoercionContext.IMPLICIT)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the signature for accepted types. An argument keeps its modifiers, and an integer
   * becomes a bounded numeric.
   */
  FunctionSignature createSignature(
      String name, List<SqlType> types, List<? extends @Nullable Object> constants) {
    List<SqlType> argumentTypes = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      SqlType parameter = parameterTypes.get(i);
      SqlType type = types.get(i);
      boolean keepsType =
          type.kind() == parameter.kind()
              && type.elementType() == null
              && type.getPhysicalType() == parameter.getPhysicalType();
      argumentTypes.add(
          parameter.kind() == TypeKind.NUMERIC
              ? TypeCoercion.toNumeric(type)
              : keepsType ? type : parameter);
    }
    List<SqlType> boundTypes = List.copyOf(argumentTypes);
    Arguments arguments =
        createArguments(
            new FunctionSignature(name, boundTypes, resultType, true, isStrict, isVolatile),
            constants,
            EvaluationContext.DEFAULT);
    return new FunctionSignature(
        canonicalName == null ? name : canonicalName,
        boundTypes,
        narrowType.apply(arguments),
        canFail.test(arguments),
        isStrict,
        isVolatile);
  }

  FunctionKernel createKernel(
      FunctionSignature signature,
      List<? extends @Nullable Object> constants,
      EvaluationContext context) {
    Arguments arguments = createArguments(signature, constants, context);
    return new FunctionKernel(arguments, isStrict, body, fastPathFactory.create(arguments));
  }

  @Nullable Object applyBody(
      FunctionSignature signature,
      List<? extends @Nullable Object> values,
      EvaluationContext context,
      GrowingReservation reservation) {
    return body.apply(setValues(new Arguments(signature, context, reservation), values));
  }

  private static Arguments createArguments(
      FunctionSignature signature,
      List<? extends @Nullable Object> constants,
      EvaluationContext context) {
    return setValues(new Arguments(signature, context), constants);
  }

  private static Arguments setValues(Arguments arguments, List<? extends @Nullable Object> values) {
    for (int i = 0; i < values.size(); i++) {
      arguments.setValue(i, values.get(i));
    }
    return arguments;
  }
}
