package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.SortItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.evaluation.CollatedCalls;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.aggregate.AggregateSignature;
import dev.convoy.types.aggregate.JsonAggregates;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.FunctionSignature;
import dev.convoy.types.function.NodeActions;
import dev.convoy.types.function.SetFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds scalar, aggregate and set-returning calls, and passes window calls to {@link WindowBinder}.
 */
final class CallBinder {
  /** The types whose name, as a function, is a cast. */
  static final Set<String> CAST_NAMES =
      Set.of("date", "text", "int2", "int4", "int8", "float4", "float8", "bool", "timestamptz");

  private final Scope scope;
  private final BindingContext context;
  private final ExpressionBinder expressions;
  private final JsonCalls jsonCalls;

  CallBinder(Scope scope, ExpressionBinder expressions) {
    this.scope = scope;
    this.context = scope.context();
    this.expressions = expressions;
    this.jsonCalls = new JsonCalls(scope, expressions);
  }

  Expression bindCall(Term.FunctionCall call) {
    Optional<Constant> literal = new OidLiterals(context).bindReference(call);
    if (literal.isPresent()) {
      return literal.get();
    }
    Optional<Expression> stub = StubCalls.tryBind(context, call);
    if (stub.isPresent()) {
      return stub.get();
    }
    String name = call.name();
    if (name.equals("count") && call.arguments().isEmpty() && !call.isStar()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "count(*) must be used to call a parameterless aggregate function");
    }
    if (call.hasUserSchema() || !call.argumentNames().isEmpty()) {
      boolean isBuiltIn =
          context.textNormalizer.isStoredText()
              && FunctionInvocation.listCandidates(context, call).isEmpty();
      if (!isBuiltIn) {
        return bindPlainCall(call);
      }
    }
    if (isShadowed(call)) {
      return bindPlainCall(call);
    }
    if (call.over() != null) {
      return new WindowBinder(scope, expressions).bindCall(call, call.over());
    }
    if (AggregateRegistry.isAggregate(name) || name.equals("grouping")) {
      Block block = scope.block();
      boolean wasInAggregate = block.isInAggregate;
      block.isInAggregate = true;
      Expression result = name.equals("grouping") ? bindGroupingCall(call) : bindAggregate(call);
      block.isInAggregate = wasInAggregate;
      return name.startsWith("percentile_")
          ? addFractionCheck(result, call.arguments().getFirst())
          : result;
    }
    if (WindowBinder.isWindowFunction(name)) {
      throw call.isWithinGroup()
          ? SqlException.createUnsupported("the hypothetical-set aggregate " + name)
          : new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
    }
    if (name.equals("row_to_json")) {
      return jsonCalls.bindRowToJson(call);
    }
    if (JsonColumns.returnsRows(name)) {
      throw SqlException.createUnsupported(name + " outside FROM");
    }
    return bindPlainCall(call);
  }

  /**
   * Returns whether a user's function takes a call that the aggregate or window function of its
   * name cannot.
   */
  private boolean isShadowed(Term.FunctionCall call) {
    return call.over() == null
        && !call.isWithinGroup()
        && (WindowBinder.isWindowFunction(call.name())
            || AggregateRegistry.isOrderedSet(call.name())
            || (call.name().equals("row_to_json") && !jsonCalls.hasRowArgument(call))
            || (Set.of("min", "max", "sum", "avg", "count").contains(call.name())
                && call.arguments().size() > 1))
        && FunctionInvocation.listCandidates(context, call).stream()
            .anyMatch(function -> FunctionInvocation.acceptsArguments(function, call));
  }

  private Expression bindPlainCall(Term.FunctionCall call) {
    String name = call.name();
    List<Expression> arguments =
        SequenceCalls.isSequenceCall(call)
            ? new SequenceCalls(context).bindArguments(expressions, call)
            : context.collations.unifyOperands(call.arguments(), jsonCalls.bindArguments(call));

    FunctionInvocation invocation =
        SequenceCalls.namesSequence(call)
            ? null
            : FunctionInvocation.tryResolve(context, call, arguments);
    List<Expression> converted =
        invocation != null ? arguments : new DomainArrays(context).convertLiterals(name, arguments);
    Expression result =
        invocation != null
            ? inlineFunction(invocation)
            : SetFunctions.containsFunction(name)
                ? bindSetCall(name, arguments)
                : context.bindWithSequenceCheck(
                    new SequenceCalls(context).selectCheck(call),
                    () ->
                        bindScalarCall(
                            SequenceCalls.selectFunction(name, scope.block().clause), converted));
    if (call.isStar()
        || call.isDistinct()
        || !call.orderBy().isEmpty()
        || call.filter() != null
        || call.over() != null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "*, DISTINCT, ORDER BY or FILTER specified, but "
              + name
              + " is not an aggregate function");
    }
    if (invocation != null) {
      context.collations.declareResult(call, invocation.deriveResult());
    }
    return invocation != null
        ? result
        : new DomainValues(context)
            .withResultDomain(
                ZeroBasedArrays.convertResult(context, name, arguments, result), name, converted);
  }

  private Expression inlineFunction(FunctionInvocation call) {
    if (call.function().returnsRow()) {
      throw SqlException.createUnsupported(
          "calling " + call.function().functionName() + ", which returns rows, outside FROM");
    }
    Expression value = new FunctionInliner(scope).bindValue(call);
    return new DomainValues(context)
        .withDomain(
            call.function().returnsSet() ? bindSetCall("unnest", List.of(value)) : value,
            call.function().results().getFirst());
  }

  /**
   * The aggregate receives its fraction with each row, so it cannot check that of an empty group.
   */
  private Expression addFractionCheck(Expression percentile, Term fraction) {
    // PostgreSQL checks an array of fractions only if there is a value.
    if (percentile.type().elementType() != null) {
      return percentile;
    }
    Expression check =
        context.factory.createCall(
            "require_fraction",
            List.of(context.coerce(expressions.bindTerm(fraction), SqlType.DOUBLE)));
    return check instanceof Constant ? percentile : PlanBuilder.createGuarded(check, percentile);
  }

  Expression bindScalarCall(String name, List<Expression> arguments) {
    // Checked here, because a call whose result is not read is never evaluated.
    if (name.equals("set_config")
        && arguments.size() == 3
        && !context.parameters.arePlaceholders()) {
      throw SqlException.createUnsupported(
          "set_config other than in the first items of a SELECT without other clauses");
    }
    Expression value =
        arguments.isEmpty()
            ? context.functions.findValue(name)
            : name.equals("current_setting") ? bindCustomSetting(arguments) : null;
    if (value != null) {
      return value;
    }
    Optional<SqlFunction> function = context.functions.findFunction(name, arguments.size());
    if (function.isPresent()) {

      return context.bindSystemBody(() -> expandFunction(name, function.get(), arguments));
    }
    // These act for the session whose key they receive, and trust their arguments.
    boolean isSequenceAction = name.equals(NodeActions.SEQUENCE_FUNCTION_NAME);
    if ((isSequenceAction || name.equals(NodeActions.FUNCTION_NAME)) && !context.isSystemBody) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for the internal function " + name);
    }
    if (isSequenceAction) {
      return context.factory.createCall(name, new SequenceCalls(context).addCheck(arguments));
    }
    if (name.equals("coalesce") && !arguments.isEmpty()) {
      return scope
          .block()
          .setCalls
          .rejectCallsIn("COALESCE", new Coalesce(context.factory.unify("COALESCE", arguments)));
    }

    if (name.equals("array_slice") && arguments.size() == 3) {
      return context.factory.createCall(
          name,
          List.of(
              arguments.getFirst(),
              ZeroBasedArrays.convertSubscript(context, arguments.getFirst(), arguments.get(1)),
              ZeroBasedArrays.convertSubscript(context, arguments.getFirst(), arguments.get(2))));
    }
    if (arguments.size() == 1 && CAST_NAMES.contains(name)) {
      Expression argument = arguments.getFirst();
      // PostgreSQL resolves date($1) to date(timestamptz), and only date('literal') to a cast.
      boolean isInstant =
          name.equals("date")
              && argument instanceof Column
              && argument.type().equals(SqlType.UNKNOWN);
      return context.coerce(
          isInstant ? context.coerce(argument, SqlType.TIMESTAMPTZ) : argument,
          TypeResolver.resolveType(new TypeName(name)),
          CoercionContext.EXPLICIT);
    }
    if ((name.startsWith("json") || name.endsWith("_json") || name.endsWith("_jsonb"))
        && !FunctionRegistry.containsFunction(name)) {
      throw SqlException.createUnsupported("the JSON function " + name);
    }
    Expression result =
        arguments.isEmpty() && context.parameters.areColumns()
            ? new Call(FunctionRegistry.resolve(name, List.of()), List.of())
            : context.factory.createCall(name.equals("position") ? "strpos" : name, arguments);
    if (Expressions.isSideEffectCall(result)) {
      context.sideEffectCount++;
    }
    return result;
  }

  /**
   * Returns the result of current_setting without a subquery, or null unless {@code arguments} are
   * constants that name a custom parameter.
   */
  private @Nullable Expression bindCustomSetting(List<Expression> arguments) {
    Expression isOptional = arguments.size() == 2 ? arguments.getLast() : Constant.FALSE;
    if (arguments.size() > 2
        || !(arguments.getFirst() instanceof Constant(_, String name))
        || !(isOptional instanceof Constant(_, Boolean allowsMissing))) {
      return null;
    }
    Expression value = context.functions.findSetting(name);
    return value instanceof Constant(_, Object text) && text == null && !allowsMissing
        ? context.factory.createCall(
            "convoy_require",
            List.of(
                value, new Constant(SqlType.TEXT, "PARAMETER"), new Constant(SqlType.TEXT, name)))
        : value;
  }

  Expression expandFunction(String name, SqlFunction function, List<Expression> arguments) {
    List<Expression> values = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      values.add(
          context.deferredValues.shareValue(
              context.coerceArgument(
                  name, arguments.get(index), function.parameterTypes().get(index))));
    }
    ExpressionBinder body = Scope.createFunctionBody(context, values).enterClause(Clause.VALUES);
    return context.bindNested(
        () ->
            context.deferredValues.bindIsolated(
                () ->
                    context.resolveUnknown(
                        context.textNormalizer.bindOtherText(
                            () -> body.bindTerm(SqlParser.parseExpression(function.bodySql()))))));
  }

  private Expression bindSetCall(String name, List<Expression> arguments) {
    Block block = scope.block();
    if (block.clause != Clause.SELECT
        && block.clause != Clause.FROM
        && block.clause != Clause.GROUP_BY) {
      throw block.clause.createMisplacedCall(SqlState.FEATURE_NOT_SUPPORTED, "set-returning");
    }
    if (block.isInAggregate) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "aggregate function calls cannot contain set-returning function calls");
    }
    FunctionSignature signature = SetFunctions.resolve(name, getTypes(arguments));
    List<Expression> converted =
        coerceArguments(
            context,
            new CollatedCalls(context.factory).markPattern(name, arguments),
            signature.argumentTypes());
    Expression result =
        block.clause == Clause.GROUP_BY
            ? block.groupingSetCalls.addCall(name, converted, signature.resultType())
            : block.setCalls.addCall(
                name, block.grouping.keys.replaceArgumentCasts(converted), signature.resultType());
    return context.coerce(
        result, result.type().withCollation(CollatedCalls.mergeCollations(arguments)));
  }

  static List<SqlType> getTypes(List<Expression> values) {
    return values.stream().map(Expression::type).toList();
  }

  static List<Expression> coerceArguments(
      BindingContext context, List<Expression> arguments, List<SqlType> types) {
    return IntStream.range(0, arguments.size())
        .mapToObj(index -> context.coerce(arguments.get(index), types.get(index)))
        .toList();
  }

  private Expression bindAggregate(Term.FunctionCall call) {
    String name = call.name();
    if (AggregateRegistry.isOrderedSet(name) != call.isWithinGroup()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          call.isWithinGroup()
              ? name + " is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
              : "WITHIN GROUP is required for ordered-set aggregate " + name);
    }
    int firstReferenceIndex = context.referencedBlocks.size();
    List<Expression> arguments =
        name.equals("count")
                && call.arguments().size() == 1
                && !call.isDistinct()
                && CompositeValues.resolveWholeRow(scope, call.arguments().getFirst())
                    instanceof Term.Star star
            ? List.of(new CompositeValues(scope, expressions).bindRowPresence(star))
            : jsonCalls.bindArguments(call);
    new BuiltInOverloads(context).rejectOverloads(call, arguments);
    if ((call.isDistinct() || name.equals("min") || name.equals("max"))
        && !jsonCalls.hasRowArgument(call)) {
      arguments.forEach(argument -> BoxedValues.checkComparable(argument.type()));
    }
    // The direct arguments of an ordered-set aggregate do not decide its level.
    int aggregatedReferenceIndex =
        call.isWithinGroup() ? context.referencedBlocks.size() : firstReferenceIndex;
    // PostgreSQL types parameters in this order: WITHIN GROUP, FILTER, ORDER BY.
    Supplier<List<Ordering>> bindOrder =
        () -> call.orderBy().stream().map(item -> bindOrdering(item, call, arguments)).toList();
    List<Ordering> groupOrder = call.isWithinGroup() ? bindOrder.get() : null;
    Expression filter = expressions.bindCondition("FILTER", call.filter());
    List<Ordering> order = Objects.requireNonNullElseGet(groupOrder, bindOrder);
    List<Expression> orderValues = order.stream().map(Ordering::value).toList();
    if (call.isDistinct() && !arguments.containsAll(orderValues)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    Block owner =
        findAggregateOwner(
            aggregatedReferenceIndex,
            Stream.of(
                    call.isWithinGroup() ? List.<Expression>of() : arguments,
                    orderValues,
                    List.of(filter))
                .flatMap(List::stream)
                .toList());
    if (call.isWithinGroup() && !owner.equals(scope.findOwner(firstReferenceIndex))) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "outer-level aggregate cannot contain a lower-level variable in its direct arguments");
    }
    List<Expression> converted = jsonCalls.convertAggregated(name, arguments);
    AggregateSignature signature =
        AggregateRegistry.resolve(
            jsonCalls.getAggregateName(call), getTypes(converted), getTypes(orderValues));
    List<Expression> typedArguments =
        coerceArguments(context, converted, signature.argumentTypes());
    List<Ordering> typedOrder = new ArrayList<>();
    for (int index = 0; index < order.size(); index++) {
      Expression value = orderValues.get(index);
      typedOrder.add(
          order
              .get(index)
              .withValue(
                  call.isDistinct()
                      ? typedArguments.get(arguments.indexOf(value))
                      : context.coerce(value, signature.orderTypes().get(index))));
    }
    boolean isConverted = jsonCalls.hasRowArgument(call) || !converted.equals(arguments);
    // The keys evaluate the arguments again.
    if (call.isDistinct()
        && isConverted
        && JsonAggregates.containsAggregate(name)
        && arguments.stream().noneMatch(Expressions::isVolatile)) {
      typedOrder = jsonCalls.listDistinctKeys(order, arguments);
    }
    if (!call.isDistinct() && AggregateRegistry.isOrderSensitive(name)) {
      Ordering.fromKeys(owner.inputOrder).stream()
          .filter(key -> !orderValues.contains(key.value()))
          .forEach(typedOrder::add);
    }
    Column output =
        owner.grouping.addAggregate(
            new Grouping.Invocation(
                signature.name(),
                typedArguments,
                call.isDistinct(),
                filter,
                List.copyOf(typedOrder)),
            signature.resultType());
    context.recordReference(output, owner);
    return new DomainValues(context)
        .withResultDomain(output, name, call.isWithinGroup() ? orderValues : arguments);
  }

  /**
   * A sort key that repeats an argument takes its value, because a subquery binds to new columns
   * each time.
   */
  private Ordering bindOrdering(SortItem item, Term.FunctionCall call, List<Expression> arguments) {
    int argumentIndex = call.isWithinGroup() ? -1 : call.arguments().indexOf(item.term());
    if (argumentIndex >= 0) {
      context.textNormalizer.recordRepetition(call.arguments().get(argumentIndex), item.term());
    }
    return new Ordering(
        context.resolveUnknown(
            argumentIndex < 0 ? expressions.bindTerm(item.term()) : arguments.get(argumentIndex)),
        item);
  }

  private Expression bindGroupingCall(Term.FunctionCall call) {
    int firstReferenceIndex = context.referencedBlocks.size();
    List<Expression> arguments =
        call.arguments().stream()
            .map(
                term ->
                    Objects.<Expression>requireNonNullElseGet(
                        scope.block().grouping.keys.findKeyBySyntax(term),
                        () -> expressions.bindTerm(term)))
            .toList();
    Block owner = findAggregateOwner(firstReferenceIndex, arguments);
    Column output = owner.grouping.addGroupingCall(arguments);
    context.recordReference(output, owner);
    return output;
  }

  /**
   * An aggregate belongs to the innermost block whose columns it reads, which may be an outer one.
   */
  private Block findAggregateOwner(int firstReferenceIndex, List<Expression> inputs) {
    Block owner = scope.findOwner(firstReferenceIndex);
    if (!owner.clause.allowsAggregates()) {
      throw owner.clause.createMisplacedCall(SqlState.GROUPING_ERROR, "aggregate");
    }
    if (context.deferredValues.getBaseColumns(inputs).stream()
        .anyMatch(owner.grouping::isCallOutput)) {
      throw new SqlException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
    }
    return owner;
  }
}
