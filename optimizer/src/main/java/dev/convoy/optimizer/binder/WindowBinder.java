package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.WindowDefinition;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.aggregate.AggregateSignature;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds calls that have an OVER clause. */
final class WindowBinder {
  private static final Set<String> FUNCTION_NAMES =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  private record Signature(List<SqlType> argumentTypes, SqlType resultType) {}

  private final Scope scope;
  private final BindingContext context;
  private final ExpressionBinder expressions;

  WindowBinder(Scope scope, ExpressionBinder expressions) {
    this.scope = scope;
    this.context = scope.context();
    this.expressions = expressions;
  }

  static boolean isWindowFunction(String name) {
    return FUNCTION_NAMES.contains(name);
  }

  Expression bindCall(Term.FunctionCall call, WindowDefinition over) {
    Block block = scope.block();
    if (block.isInAggregate) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
    }
    if (block.clause != Clause.SELECT) {
      throw block.clause.createMisplacedCall(SqlState.WINDOWING_ERROR, "window");
    }
    if (call.isDistinct()
        || !call.orderBy().isEmpty()
        || (call.filter() != null && isWindowFunction(call.name()))) {
      throw SqlException.createUnsupported(
          (call.isDistinct() ? "DISTINCT" : call.orderBy().isEmpty() ? "FILTER" : "ORDER BY")
              + " in the window function "
              + call.name());
    }
    block.clause = Clause.WINDOW;
    JsonCalls jsonCalls = new JsonCalls(scope, expressions);
    List<Expression> arguments =
        jsonCalls.convertAggregated(
            call.name(),
            new DomainArrays(context).convertLiterals(call.name(), jsonCalls.bindArguments(call)));
    if (isWindowFunction(call.name()) && arguments.stream().anyMatch(Expressions::hasSideEffect)) {
      throw SideEffects.createFailure("in the window function " + call.name());
    }
    Signature signature = resolveSignature(jsonCalls.getAggregateName(call), arguments);
    Expression filter = expressions.bindCondition("FILTER", call.filter());
    if (context.parameters.isOrderedInference()) {
      var _ = CallBinder.coerceArguments(context, arguments, signature.argumentTypes());
      block.unboundWindows.add(over);
      block.clause = Clause.SELECT;
      return context.ids.createColumn(call.name(), signature.resultType());
    }
    if (Expressions.isVolatile(filter)) {
      filter = context.deferredValues.shareValue(filter);
    }
    WindowCalls.Invocation invocation =
        bindInvocation(
            call.name(),
            Grouping.guardArguments(
                context,
                filter,
                block.grouping.keys.replaceArgumentCasts(
                    CallBinder.coerceArguments(context, arguments, signature.argumentTypes()))),
            filter,
            resolveDefinition(over, block.namedWindows.size()));
    block.clause = Clause.SELECT;
    return new DomainValues(context)
        .withResultDomain(
            block.windows.addCall(invocation, signature.resultType()), call.name(), arguments);
  }

  /** Binds the WINDOW clause and then the windows of the calls, only to type their parameters. */
  void inferParameterTypes() {
    Block block = scope.block();
    block.clause = Clause.WINDOW;
    for (WindowDefinition own :
        ImmutableLists.concatenate(block.namedWindows.values(), block.unboundWindows)) {
      List<Ordering> order =
          expressions.bindOrderings(resolveDefinition(own, block.namedWindows.size()).orderBy());
      var _ = expressions.bindTerms(own.partitionBy());
      WindowDefinition.Frame syntax = own.frame();
      if (syntax != null) {
        WindowFrame frame = translateFrame(syntax, order);
        var _ = bindBound(frame, syntax.start(), true, order);
        var _ = bindBound(frame, syntax.end(), false, order);
      }
    }
  }

  private Signature resolveSignature(String name, List<Expression> arguments) {
    List<SqlType> types = CallBinder.getTypes(arguments);
    if (AggregateRegistry.isAggregate(name)) {
      AggregateSignature signature = AggregateRegistry.resolve(name, types, List.of());
      return new Signature(signature.argumentTypes(), signature.resultType());
    }
    if (!isWindowFunction(name)) {
      throw new SqlException(
          FunctionRegistry.containsFunction(name)
              ? SqlState.WRONG_OBJECT_TYPE
              : SqlState.UNDEFINED_FUNCTION,
          "OVER specified, but " + name + " is not a window function nor an aggregate function");
    }
    SqlType valueType =
        arguments.isEmpty()
            ? SqlType.TEXT
            : context.factory.getCommonType(
                name,
                arguments.size() == 3
                    ? List.of(arguments.getFirst(), arguments.getLast())
                    : arguments.subList(0, 1));
    Signature signature =
        switch (name) {
          case "percent_rank", "cume_dist" -> new Signature(List.of(), SqlType.DOUBLE);
          case "ntile" -> new Signature(List.of(SqlType.INTEGER), SqlType.INTEGER);
          case "lag", "lead" ->
              new Signature(
                  List.of(valueType, SqlType.INTEGER, valueType)
                      .subList(0, Math.clamp(types.size(), 1, 3)),
                  valueType);
          case "first_value", "last_value" -> new Signature(List.of(valueType), valueType);
          case "nth_value" -> new Signature(List.of(valueType, SqlType.INTEGER), valueType);
          default -> new Signature(List.of(), SqlType.BIGINT);
        };
    if (signature.argumentTypes().size() != types.size()
        || !IntStream.range(0, types.size())
            .allMatch(
                index ->
                    TypeCoercion.canCoerce(
                        types.get(index),
                        signature.argumentTypes().get(index),
                        CoercionContext.IMPLICIT))) {
      throw ErrorDetail.UndefinedName.createCallError(
          name, types.stream().map(SqlType::toString).toList());
    }
    return signature;
  }

  /**
   * Merges {@code definition} with the window that it names, which must be one of the first {@code
   * visibleCount} of the block.
   */
  private WindowDefinition resolveDefinition(WindowDefinition definition, int visibleCount) {
    String baseName = definition.baseName();
    if (baseName == null) {
      return definition;
    }
    Map<String, WindowDefinition> namedWindows = scope.block().namedWindows;
    int baseIndex = List.copyOf(namedWindows.keySet()).indexOf(baseName);
    if (baseIndex < 0 || baseIndex >= visibleCount) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "window \"" + baseName + "\" does not exist");
    }
    WindowDefinition base =
        resolveDefinition(requireNonNull(namedWindows.get(baseName)), baseIndex);
    boolean hasOrder = !definition.orderBy().isEmpty();
    if (!definition.partitionBy().isEmpty()
        || (hasOrder && !base.orderBy().isEmpty())
        || (base.frame() != null && (hasOrder || definition.frame() != null))) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR,
          "cannot override the PARTITION BY, ORDER BY or frame clause of window \""
              + baseName
              + "\"");
    }
    return new WindowDefinition(
        null,
        base.partitionBy(),
        hasOrder ? definition.orderBy() : base.orderBy(),
        definition.frame() != null ? definition.frame() : base.frame());
  }

  private WindowCalls.Invocation bindInvocation(
      String name, List<Expression> arguments, Expression filter, WindowDefinition definition) {
    List<Expression> partitionKeys =
        definition.partitionBy().stream().map(expressions::bindWindowKey).toList();
    partitionKeys.forEach(key -> BoxedValues.checkComparable(key.type()));
    List<Ordering> order = expressions.bindOrderings(definition.orderBy());
    WindowDefinition.Frame syntax = definition.frame();
    if (syntax == null) {
      return new WindowCalls.Invocation(
          new WindowCalls.Specification(partitionKeys, order),
          name,
          arguments,
          filter,
          WindowFrame.DEFAULT,
          null,
          null);
    }
    WindowFrame frame = translateFrame(syntax, order);
    Expression start = bindBound(frame, syntax.start(), true, order);
    Expression end = bindBound(frame, syntax.end(), false, order);
    if (frame.unit() == WindowFrame.Unit.RANGE && (start != null || end != null)) {
      // The key and the bounds need one representation: a date minus an interval is a timestamp.
      Ordering key = order.getFirst();
      SqlType type =
          Stream.of(start, end)
              .filter(Objects::nonNull)
              .map(Expression::type)
              .reduce(key.value().type(), TypeCoercion::getComparisonType);
      order =
          List.of(
              key.value().type().hasSameRepresentation(type)
                  ? key
                  : key.withValue(context.coerce(key.value(), type)));
      start = start == null ? null : context.coerce(start, type);
      end = end == null ? null : context.coerce(end, type);
    }
    return new WindowCalls.Invocation(
        new WindowCalls.Specification(partitionKeys, order),
        name,
        arguments,
        filter,
        frame,
        start,
        end);
  }

  private static WindowFrame translateFrame(WindowDefinition.Frame syntax, List<Ordering> order) {
    WindowFrame.Unit unit = WindowFrame.Unit.valueOf(syntax.unit());
    WindowFrame.BoundKind start = WindowFrame.BoundKind.valueOf(syntax.start().kind());
    WindowFrame.BoundKind end = WindowFrame.BoundKind.valueOf(syntax.end().kind());
    if (start == WindowFrame.BoundKind.UNBOUNDED_FOLLOWING
        || end == WindowFrame.BoundKind.UNBOUNDED_PRECEDING
        || start.compareTo(end) > 0) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR,
          ("a frame cannot start at " + start + " and end at " + end).replace('_', ' '));
    }
    if (unit == WindowFrame.Unit.GROUPS && order.isEmpty()) {
      throw new SqlException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
    }
    return new WindowFrame(
        unit,
        new WindowFrame.Bound(start, null),
        new WindowFrame.Bound(end, null),
        WindowFrame.Exclusion.valueOf(syntax.exclusion()));
  }

  private @Nullable Expression bindBound(
      WindowFrame frame, WindowDefinition.FrameBound bound, boolean isStart, List<Ordering> order) {
    if (bound.offset() == null) {
      return null;
    }
    Expression offset = expressions.bindTerm(bound.offset());
    QueryBinder.rejectOwnColumns(scope, frame.unit().name(), offset);
    if (frame.unit() != WindowFrame.Unit.RANGE) {
      return checkOffset(context.coerceArgument(frame.unit().name(), offset, SqlType.BIGINT));
    }
    if (order.size() != 1) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR,
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    Expression key = order.getFirst().value();
    SqlType offsetType =
        switch (key.type().kind()) {
          case SMALLINT, INTEGER, BIGINT -> SqlType.BIGINT;
          case NUMERIC -> SqlType.NUMERIC;
          case REAL, DOUBLE -> SqlType.DOUBLE;
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlType.INTERVAL;
          default -> null;
        };
    if (offsetType == null
        || !TypeCoercion.canCoerce(offset.type(), offsetType, CoercionContext.IMPLICIT)) {
      throw SqlException.createUnsupported(
          "RANGE with an offset of type " + offset.type() + " for column type " + key.type());
    }
    boolean subtracts =
        bound.kind().equals(WindowFrame.BoundKind.PRECEDING.name())
            != order.getFirst().isDescending();
    Expression distance = context.coerce(offset, offsetType);
    if (key.type().equals(SqlType.TIME)) {
      // As in time + interval, the months and days do not count.
      Expression days =
          context.factory.createCall(
              "date_trunc", List.of(new Constant(SqlType.TEXT, "day"), distance));
      distance = context.factory.createCall("-", List.of(distance, days));
    }
    return new RangeFrameBounds(context, key, checkOffset(distance), subtracts)
        .createBound(isStart != order.getFirst().isDescending());
  }

  private static Expression checkOffset(Expression offset) {
    if (offset instanceof Constant constant) {
      boolean isInvalid =
          switch (constant.value()) {
            case null ->
                throw new SqlException(
                    SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
            case Interval interval -> interval.getSpanDays() < 0;
            case Double number -> number < 0 || number.isNaN();
            default -> ((Number) constant.value()).doubleValue() < 0;
          };
      if (isInvalid) {
        throw new SqlException(
            SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
            "frame offset must not be negative or NaN");
      }
    }
    return offset;
  }
}
