package dev.convoy.optimizer.binder;

import com.google.common.collect.Streams;
import dev.convoy.parser.NameQualifier.CallTarget;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.CallSignatures;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A resolved call of a user's function, with one argument for each parameter.
 *
 * @param input the collation of the arguments that the call writes; null if none is text
 */
record FunctionInvocation(
    FunctionDescriptor function,
    List<Expression> arguments,
    Collations.@Nullable Derivation input) {
  /** Returns a call whose arguments are new columns. */
  static FunctionInvocation createWithColumns(BindingContext context, FunctionDescriptor function) {
    return new FunctionInvocation(
        new FunctionBinder(context).refreshResults(function),
        function.parameters().stream()
            .<Expression>map(
                parameter ->
                    new DomainValues(context)
                        .withDomain(
                            context.ids.createColumn(parameter.name(), parameter.type()),
                            parameter))
            .toList(),
        null);
  }

  /** Returns the overloads that {@code call} may denote, in the order of the search path. */
  static List<FunctionDescriptor> listCandidates(BindingContext context, Term.FunctionCall call) {
    QualifiedName name = new QualifiedName(call.schema(), call.name());
    if (context.findObjectById(name, ErrorDetail.ObjectKind.FUNCTION).orElse(null)
        instanceof FunctionDescriptor function) {
      // A REPEATABLE READ statement records the functions that it uses by this lookup.
      return context.catalog.listFunctions(function.schema(), function.functionName()).stream()
          .filter(function::equals)
          .toList();
    }
    return call.schema() == null && context.textNormalizer.isStoredText()
        ? List.of()
        : listVisible(context, name).stream()
            .filter(
                function ->
                    call.signature() == null
                        || call.signature()
                            .equals(CallSignatures.formatSignature(context.catalog, function)))
            .toList();
  }

  static List<FunctionDescriptor> listVisible(BindingContext context, QualifiedName name) {
    Map<String, FunctionDescriptor> functionsBySignature = new LinkedHashMap<>();
    for (String schema :
        name.schema() == null ? context.searchPath.schemas() : List.of(name.schema())) {
      context
          .catalog
          .listFunctions(schema, name.name())
          .forEach(function -> functionsBySignature.putIfAbsent(function.name(), function));
    }
    return List.copyOf(functionsBySignature.values());
  }

  /** Returns null if {@code call} denotes a built-in function. Raises 42883 or 42725. */
  static @Nullable FunctionInvocation tryResolve(
      BindingContext context, Term.FunctionCall call, List<Expression> arguments) {
    List<FunctionDescriptor> candidates = listCandidates(context, call);
    boolean mayBeBuiltIn =
        call.argumentNames().isEmpty()
            && call.signature() == null
            && (!call.hasUserSchema()
                || (candidates.isEmpty() && context.textNormalizer.isStoredText()));
    if (candidates.isEmpty() && mayBeBuiltIn) {
      return null;
    }
    context.textNormalizer.recordCall(call, CallTarget.BUILT_IN);
    if (Set.copyOf(call.argumentNames()).size() < call.argumentNames().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "an argument name is used more than once in the call of " + call.name());
    }
    if (candidates.isEmpty()
        && !call.hasUserSchema()
        && FunctionRegistry.containsFunction(call.name())) {
      throw SqlException.createUnsupported("a named argument of a built-in function");
    }
    candidates = candidates.stream().filter(function -> acceptsArguments(function, call)).toList();
    List<Integer> argumentOids =
        arguments.stream().map(new UserTypes(context)::getDeclaredOid).toList();
    List<FunctionDescriptor> exactMatches =
        candidates.stream()
            .filter(
                function ->
                    argumentOids.equals(
                        mapArguments(function, call).stream()
                            .map(
                                index ->
                                    DomainDescriptor.getDeclaredOid(
                                        context.catalog, function.parameters().get(index)))
                            .toList()))
            .toList();
    if (!exactMatches.isEmpty()) {
      // A stored call without an id had one exact match. The others were created later.
      candidates =
          context.textNormalizer.isStoredText()
              ? List.of(
                  Collections.min(
                      exactMatches, Comparator.comparingLong(FunctionDescriptor::relationId)))
              : exactMatches;
    }
    List<List<SqlType>> signatures =
        candidates.stream().map(function -> listParameterTypes(function, call)).toList();
    List<SqlType> types = CallBinder.getTypes(arguments);
    // No built-in function has a parameter of a domain.
    boolean matchesDomain =
        exactMatches.stream()
            .flatMap(function -> function.parameters().stream().limit(types.size()))
            .anyMatch(parameter -> parameter.domainId() != null);
    int index =
        mayBeBuiltIn && !matchesDomain
            ? new BuiltInOverloads(context)
                .chooseOverload(call.name(), candidates, signatures, types)
            : FunctionRegistry.chooseOverload(
                new QualifiedName(call.schema(), call.name()).toString(), signatures, types);
    if (index < 0) {
      return null;
    }
    FunctionDescriptor function = new FunctionBinder(context).refreshResults(candidates.get(index));
    context.textNormalizer.recordCall(call, createTarget(context, function, call, argumentOids));
    context.recordUse(function);
    List<Integer> parameterIndexes = mapArguments(function, call);
    List<Expression> values = new ArrayList<>();
    Collations.Derivation input = null;
    for (ColumnDescriptor parameter : function.parameters()) {
      int position = parameterIndexes.indexOf(values.size());
      Expression value =
          position >= 0
              ? arguments.get(position)
              : context.textNormalizer.bindOtherText(
                  () -> TargetTable.bindDefault(context, parameter));
      if (position >= 0) {
        input =
            Collations.Derivation.merge(
                input,
                context.collations.deriveArgument(
                    call.arguments().get(position), value, parameter));
      }
      // As in PostgreSQL, reading an array literal checks its elements, even if the body ignores
      // it.
      if (parameter.domainId() != null
          && parameter.type().elementType() != null
          && value.type().equals(SqlType.UNKNOWN)
          && !context.textNormalizer.isStoredText()
          && context.coerce(value, parameter.type()) instanceof Constant array
          && array.value() != null) {
        new UserTypes(context).checkValue(array.value(), parameter);
      }
      // A value that keeps its modifiers can still match a key.
      SqlType type =
          parameter.domainId() == null
                  && TypeCoercion.removeModifiers(value.type()).equals(parameter.type())
              ? value.type()
              : parameter.type().inheritCollation(value.type());
      values.add(
          new DomainValues(context)
              .withDomain(
                  context.deferredValues.shareValue(
                      new UserTypes(context)
                          .addChecksUnlessDeclared(context.coerce(value, type), value, parameter)),
                  parameter));
    }
    return new FunctionInvocation(function, values, input);
  }

  private static CallTarget createTarget(
      BindingContext context,
      FunctionDescriptor function,
      Term.FunctionCall call,
      List<Integer> argumentOids) {
    List<Integer> parameterIndexes = mapArguments(function, call);
    Map<Integer, String> casts = new HashMap<>();
    for (int index = 0; index < parameterIndexes.size(); index++) {
      ColumnDescriptor parameter = function.parameters().get(parameterIndexes.get(index));
      // A cast would truncate what the call rejects. With an id, only a printed call needs one.
      if (limitsLength(parameter)) {
        continue;
      }
      if (argumentOids.get(index) != DomainDescriptor.getDeclaredOid(context.catalog, parameter)
          || call.arguments().get(index) instanceof Term.StringLiteral
          || call.arguments().get(index) instanceof Term.NullLiteral) {
        casts.put(index, context.textNormalizer.formatType(parameter));
      }
    }
    return new CallTarget(context.textNormalizer.formatName(function), casts);
  }

  /**
   * Returns whether the casts of {@link #createTarget} may not tell {@code function} from another
   * overload: one is omitted, or the two differ only in parameters with defaults.
   */
  static boolean needsSignature(Catalog catalog, FunctionDescriptor function) {
    List<FunctionDescriptor> overloads =
        catalog.listFunctions(function.schema(), function.functionName());
    return overloads.size() > 1
        && (function.parameters().stream().anyMatch(FunctionInvocation::limitsLength)
            || overloads.stream()
                .filter(other -> other.relationId() != function.relationId())
                .anyMatch(other -> acceptSameTypes(catalog, function, other)));
  }

  /** Returns whether the shortest call that both functions accept matches both exactly. */
  private static boolean acceptSameTypes(
      Catalog catalog, FunctionDescriptor first, FunctionDescriptor second) {
    int argumentCount = Math.max(countRequiredParameters(first), countRequiredParameters(second));
    return argumentCount <= Math.min(first.parameters().size(), second.parameters().size())
        && IntStream.range(0, argumentCount)
            .allMatch(
                index ->
                    DomainDescriptor.getDeclaredOid(catalog, first.parameters().get(index))
                        == DomainDescriptor.getDeclaredOid(
                            catalog, second.parameters().get(index)));
  }

  private static int countRequiredParameters(FunctionDescriptor function) {
    return (int)
        function.parameters().stream().filter(parameter -> parameter.defaultSql() == null).count();
  }

  static boolean limitsLength(ColumnDescriptor parameter) {
    SqlType scalarType = parameter.type().getScalarType();
    return TypeCoercion.isString(scalarType) && scalarType.precision() >= 0;
  }

  /** Returns the type of the parameter of each argument of {@code call}. */
  static List<SqlType> listParameterTypes(FunctionDescriptor function, Term.FunctionCall call) {
    return mapArguments(function, call).stream()
        .map(index -> function.parameters().get(index).type())
        .toList();
  }

  /** Returns the index of the parameter of each argument; -1 for an unknown name. */
  private static List<Integer> mapArguments(FunctionDescriptor function, Term.FunctionCall call) {
    List<String> names = function.parameters().stream().map(ColumnDescriptor::name).toList();
    return Stream.concat(
            IntStream.range(0, call.arguments().size() - call.argumentNames().size()).boxed(),
            call.argumentNames().stream().map(names::indexOf))
        .toList();
  }

  static boolean acceptsArguments(FunctionDescriptor function, Term.FunctionCall call) {
    List<Integer> indexes = mapArguments(function, call);
    List<ColumnDescriptor> parameters = function.parameters();
    return indexes.stream()
                .filter(index -> index >= 0 && index < parameters.size())
                .distinct()
                .count()
            == indexes.size()
        && IntStream.range(0, parameters.size())
            .allMatch(
                index -> indexes.contains(index) || parameters.get(index).defaultSql() != null);
  }

  /** Returns the condition under which the body runs. */
  Expression createGuard() {
    return function.body().isStrict()
        ? Expressions.createConjunction(
            arguments.stream().<Expression>map(argument -> new Not(new IsNull(argument))).toList())
        : Constant.TRUE;
  }

  /**
   * Returns the values that the parameters have in the body. In a quoted body, all have the
   * collation of the call, unless its arguments conflict.
   */
  List<Expression> listParameterValues(BindingContext context) {
    if (context.collations.isLegacy() && !function.hasFixedCollation()) {
      return arguments;
    }
    return Streams.zip(
            arguments.stream(),
            function.parameters().stream(),
            (argument, parameter) ->
                context.collations.withCollation(
                    argument,
                    input == null
                            || input.strength() == Collations.Strength.CONFLICT
                            || function.hasFixedCollation()
                        ? parameter.type().getCollation()
                        : input.collation()))
        .toList();
  }

  /** Returns the collation of a scalar result, which does not depend on the body. */
  Collations.Derivation deriveResult() {
    return input != null
        ? input
        : Collations.Derivation.createImplicit(function.results().getFirst().type().getCollation());
  }

  /**
   * Returns the type of the result column {@code index}, for which the body has {@code bodyType}.
   */
  SqlType getResultType(BindingContext context, int index, SqlType bodyType) {
    SqlType type = function.results().get(index).type();
    if (!context.collations.isLegacy()) {
      return function.returnsRow() ? type : type.withCollation(deriveResult().collation());
    }
    type = type.inheritCollation(bodyType);
    if (function.hasFixedCollation() && !function.returnsRow()) {
      for (Expression argument : arguments) {
        type = type.inheritCollation(argument.type());
      }
    }
    return type;
  }
}
