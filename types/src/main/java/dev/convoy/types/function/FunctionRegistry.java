package dev.convoy.types.function;

import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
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

  /** Returns the result type of each overload of {@code name}, or none if one is polymorphic. */
  public static List<SqlType> listFixedResultTypes(String name) {
    return TABLE.listFixedResultTypes(name);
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
   * Returns the index of the best of {@code candidates}, which are parameter lists. Raises 42883 or
   * 42725.
   */
  public static int chooseOverload(
      String name, List<List<SqlType>> candidates, List<SqlType> argumentTypes) {
    List<Overload> overloads = createOverloads(candidates);
    return overloads.indexOf(FunctionTable.chooseOverload(name, overloads, argumentTypes));
  }

  /**
   * As {@link #chooseOverload}, but returns -1 if a built-in scalar or set-returning function is
   * better.
   *
   * @param precedesBuiltIn whether the candidate at an index hides a built-in function with equal
   *     parameters
   */
  public static int chooseOverloadOrBuiltIn(
      String name,
      List<List<SqlType>> candidates,
      List<SqlType> argumentTypes,
      IntPredicate precedesBuiltIn) {
    List<Overload> overloads = createOverloads(candidates);
    FunctionTable table = SetFunctions.containsFunction(name) ? SetFunctions.TABLE : TABLE;
    Overload best =
        FunctionTable.chooseOverload(
            name, table.mergeOverloads(name, overloads, argumentTypes), argumentTypes);
    if (overloads.contains(best)) {
      return overloads.indexOf(best);
    }
    int index =
        candidates.indexOf(
            IntStream.range(0, argumentTypes.size()).mapToObj(best::getParameterType).toList());
    return index >= 0 && precedesBuiltIn.test(index) ? index : -1;
  }

  private static List<Overload> createOverloads(List<List<SqlType>> parameterLists) {
    return parameterLists.stream()
        .map(types -> new Overload(SqlType.UNKNOWN, types, _ -> null))
        .toList();
  }
}
