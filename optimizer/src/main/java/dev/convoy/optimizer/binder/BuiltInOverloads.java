package dev.convoy.optimizer.binder;

import com.google.common.collect.Streams;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Chooses between a built-in function and the user's functions of the same name. */
record BuiltInOverloads(BindingContext context) {
  /**
   * Returns the index of the best of {@code candidates}, or -1 for the built-in function.
   *
   * @param signatures for each candidate, the parameter type of each argument
   */
  int chooseOverload(
      String name,
      List<FunctionDescriptor> candidates,
      List<List<SqlType>> signatures,
      List<SqlType> argumentTypes) {
    List<String> schemas = context.searchPath.listSearchedSchemas();
    IntPredicate precedesBuiltIn =
        index ->
            schemas.indexOf(candidates.get(index).schema())
                < schemas.indexOf(SchemaNames.PG_CATALOG);
    List<SqlType> builtIn = findUnregisteredSignature(name, argumentTypes).orElse(null);
    if (builtIn == null) {
      return FunctionRegistry.chooseOverloadOrBuiltIn(
          name, signatures, argumentTypes, precedesBuiltIn);
    }
    if (signatures.stream().noneMatch(signature -> acceptsTypes(signature, argumentTypes))) {
      return -1;
    }
    List<List<SqlType>> merged = new ArrayList<>(signatures);
    if (!merged.contains(builtIn)) {
      merged.add(builtIn);
    }
    int index = FunctionRegistry.chooseOverload(name, merged, argumentTypes);
    return index < signatures.size()
            && (!merged.get(index).equals(builtIn) || precedesBuiltIn.test(index))
        ? index
        : -1;
  }

  /** Returns the parameters of a system function, or of a cast that is written as a call. */
  private Optional<List<SqlType>> findUnregisteredSignature(String name, List<SqlType> types) {
    if (types.size() == 1 && CallBinder.CAST_NAMES.contains(name)) {
      // PostgreSQL converts these types through text, and has no function for their casts.
      SqlType type = TypeCoercion.removeModifiers(types.getFirst());
      boolean hasNoFunction = TypeCoercion.isString(type) || type.enumType() != null;
      return Optional.of(List.of(hasNoFunction ? SqlType.UNKNOWN : type));
    }
    return context.functions.findFunction(name, types.size()).map(SqlFunction::parameterTypes);
  }

  /**
   * Raises 0A000 if a user's function accepts {@code arguments}, which have been bound by the
   * special rules of a built-in function, such as an aggregate.
   */
  void rejectOverloads(Term.FunctionCall call, List<Expression> arguments) {
    for (FunctionDescriptor function : FunctionInvocation.listCandidates(context, call)) {
      if (!call.isStar()
          && !call.isWithinGroup()
          && FunctionInvocation.acceptsArguments(function, call)
          && acceptsTypes(
              FunctionInvocation.listParameterTypes(function, call),
              CallBinder.getTypes(arguments))) {
        throw SqlException.createUnsupported(
            "choosing between pg_catalog.%1$s and %2$s.%1$s for a call without a schema"
                .formatted(call.name(), function.schema()));
      }
    }
  }

  private static boolean acceptsTypes(List<SqlType> parameterTypes, List<SqlType> argumentTypes) {
    return Streams.zip(
            argumentTypes.stream(),
            parameterTypes.stream(),
            (type, parameter) -> TypeCoercion.canCoerce(type, parameter, CoercionContext.IMPLICIT))
        .allMatch(Boolean::booleanValue);
  }
}
