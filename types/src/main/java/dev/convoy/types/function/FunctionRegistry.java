package dev.convoy.types.function;

import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The built-in scalar functions and operators. A list of {@code constants} has the boxed value of
 * each constant argument, in the signature's argument type, and null for the other arguments.
 */
public final class FunctionRegistry {
  private static final FunctionTable TABLE = new FunctionTable();

  static {
    ArithmeticOperators.register(TABLE);
    MathFunctions.register(TABLE);
    DistanceFunctions.register(TABLE);
    StringFunctions.register(TABLE);
    PatternFunctions.register(TABLE);
    DateTimeOperators.register(TABLE);
    DateTimeFunctions.register(TABLE);
    ArrayFunctions.register(TABLE);
    GenericFunctions.register(TABLE);
    CatalogFunctions.register(TABLE);
    ObjectNameFunctions.register(TABLE);
    NodeActions.register(TABLE);
    JsonAccessors.register(TABLE);
    JsonBuilders.register(TABLE);
    JsonbPredicates.register(TABLE);
    JsonbUpdates.register(TABLE);
    TimeOfDayFunctions.register(TABLE);
    ByteaFunctions.register(TABLE);
    UnicodeFunctions.register(TABLE);
    UserTypeFunctions.register(TABLE);
  }

  private FunctionRegistry() {}

  public static boolean containsFunction(String name) {
    return TABLE.containsFunction(name);
  }

  /**
   * Chooses an overload. The caller converts the arguments to its argument types. Raises 42883 or
   * 42725.
   */
  public static FunctionSignature resolve(String name, List<SqlType> argumentTypes) {
    return resolve(name, argumentTypes, List.of());
  }

  /**
   * Chooses an overload, and uses the constants to narrow its result type and to rule out failure.
   */
  public static FunctionSignature resolve(
      String name, List<SqlType> argumentTypes, List<? extends @Nullable Object> constants) {
    return TABLE.findOverload(name, argumentTypes).createSignature(name, argumentTypes, constants);
  }

  public static FunctionKernel createKernel(
      FunctionSignature signature,
      List<? extends @Nullable Object> constants,
      EvaluationContext context) {
    return TABLE
        .findOverload(signature.name(), signature.argumentTypes())
        .createKernel(signature, constants, context);
  }

  /**
   * Returns the index of the best of {@code candidates}, which are parameter lists, or -1 if a
   * built-in overload is better. Raises 42883 or 42725.
   */
  public static int chooseOverload(
      String name,
      List<List<SqlType>> candidates,
      List<SqlType> argumentTypes,
      boolean includesBuiltIn) {
    List<Overload> overloads =
        candidates.stream().map(types -> new Overload(SqlType.UNKNOWN, types, _ -> null)).toList();
    return overloads.indexOf(
        FunctionTable.chooseOverload(
            name,
            includesBuiltIn ? TABLE.mergeOverloads(name, overloads, argumentTypes) : overloads,
            argumentTypes));
  }
}
