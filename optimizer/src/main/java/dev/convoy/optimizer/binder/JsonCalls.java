package dev.convoy.optimizer.binder;

import com.google.common.collect.Streams;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.JsonAggregates;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the JSON functions that take rows, which have no type of their own here. */
final class JsonCalls {
  /** The functions that convert arguments of any type to JSON. */
  private static final Pattern CONVERTING_FUNCTION =
      Pattern.compile("to_jsonb?|array_to_json|jsonb?_(?:build_array|build_object|agg|object_agg)");

  private static final String ROW_FUNCTION_NAME = "convoy_row_to_json";

  private final Scope scope;
  private final BindingContext context;
  private final ExpressionBinder expressions;
  private final CompositeValues composites;

  JsonCalls(Scope scope, ExpressionBinder expressions) {
    this.scope = scope;
    this.context = scope.context();
    this.expressions = expressions;
    this.composites = new CompositeValues(scope, expressions);
  }

  /** Binds the arguments of any call. Those of a JSON builder may be rows, which become json. */
  List<Expression> bindArguments(Term.FunctionCall call) {
    return CONVERTING_FUNCTION.matcher(call.name()).matches()
        ? call.arguments().stream().map(this::bindConvertible).toList()
        : expressions.bindTerms(call.arguments());
  }

  /** Returns the name under which the aggregate of {@code call} is registered. */
  String getAggregateName(Term.FunctionCall call) {
    return call.name().equals("json_agg") && hasRowArgument(call)
        ? JsonAggregates.ROW_AGGREGATE
        : call.name();
  }

  /** Converts the arguments of a JSON aggregate whose text depends on the session's time zone. */
  List<Expression> convertAggregated(String name, List<Expression> arguments) {
    return IntStream.range(0, arguments.size())
        .mapToObj(index -> convertAggregated(name, arguments, index))
        .toList();
  }

  private Expression convertAggregated(String name, List<Expression> arguments, int index) {
    Expression value = arguments.get(index);
    if (!JsonAggregates.containsAggregate(name)
        || !value.type().getScalarType().equals(SqlType.TIMESTAMPTZ)) {
      return value;
    }
    Expression json = context.factory.createCall("to_json", List.of(value));
    boolean isScalarKey = index + 1 < arguments.size() && value.type().elementType() == null;
    return isScalarKey
        ? context.factory.createCall(
            "#>>", List.of(json, new Constant(SqlType.createArray(SqlType.TEXT), List.of())))
        : json;
  }

  /**
   * Returns the sort keys of a JSON aggregate with DISTINCT: those of {@code order}, then the other
   * {@code arguments}. A row is replaced by its fields, since its JSON text sorts differently.
   */
  List<Ordering> listDistinctKeys(List<Ordering> order, List<Expression> arguments) {
    Map<Expression, Ordering> keys = new LinkedHashMap<>();
    Stream.concat(
            order.stream(), arguments.stream().map(value -> new Ordering(value, false, false)))
        .flatMap(this::splitRowKey)
        .forEach(key -> keys.putIfAbsent(key.value(), key));
    return List.copyOf(keys.values());
  }

  private Stream<Ordering> splitRowKey(Ordering key) {
    return switch (key.value()) {
      case Case(List<Expression> operands)
          when isRowCall(operands.getLast())
              && operands.getFirst() instanceof IsNull(Expression presence)
              && operands.size() == 3 ->
          Stream.concat(
              Stream.of(
                  key.withValue(
                      new Case(
                          List.of(
                              new IsNull(presence),
                              new Constant(SqlType.BOOLEAN, null),
                              Constant.TRUE)))),
              splitRowKey(key.withValue(operands.getLast())));
      // A NULL field is greater than any value, wherever a NULL row sorts.
      case Call row when isRowCall(row) && row.arguments().size() > 1 ->
          IntStream.iterate(2, index -> index < row.arguments().size(), index -> index + 2)
              .mapToObj(
                  index ->
                      new Ordering(
                          context.resolveUnknown(row.arguments().get(index)),
                          key.isDescending(),
                          key.isDescending()))
              .flatMap(this::splitRowKey);
      default -> Stream.of(key);
    };
  }

  private static boolean isRowCall(Expression value) {
    return value instanceof Call call && call.function().name().equals(ROW_FUNCTION_NAME);
  }

  Expression bindRowToJson(Term.FunctionCall call) {
    List<Term> arguments = call.arguments();
    // Unlike PostgreSQL, release 0.3.0 has stored calls with alias.* of a scalar function.
    boolean hasStar = !arguments.isEmpty() && arguments.getFirst() instanceof Term.Star;
    if (!(hasStar || hasRowArgument(call)) || arguments.size() > 2) {
      throw ErrorDetail.UndefinedName.createCallError(
          call.name(),
          expressions.bindTerms(arguments).stream().map(value -> value.type().toString()).toList());
    }
    return bindRow(
        arguments.getFirst(),
        arguments.size() == 1
            ? Constant.FALSE
            : expressions.bindCondition(call.name(), arguments.getLast()));
  }

  boolean hasRowArgument(Term.FunctionCall call) {
    return !call.arguments().isEmpty() && isRow(call.arguments().getFirst());
  }

  private boolean isRow(Term term) {
    return term instanceof Term.Row
        || CompositeValues.resolveWholeRow(scope, term) instanceof Term.Star;
  }

  private Expression bindConvertible(Term term) {
    if (isRow(term)) {
      return bindRow(term, Constant.FALSE);
    }
    if (term instanceof Term.FunctionCall call
        && call.name().equals("array_agg")
        && hasRowArgument(call)
        && !call.isDistinct()) {
      return expressions.bindTerm(
          new Term.FunctionCall(
              call.name(),
              List.of(new Term.FunctionCall("row_to_json", call.arguments())),
              false,
              false,
              call.orderBy(),
              call.isWithinGroup(),
              call.filter(),
              call.over(),
              call.schema(),
              call.argumentNames(),
              call.signature(),
              call.offset()));
    }
    return formatObjectNames(expressions.bindTerm(term));
  }

  private Expression formatObjectNames(Expression value) {
    return value.type().hasObjectNames()
        ? context.coerce(value, value.type().withScalarType(SqlType.TEXT))
        : value;
  }

  private Expression bindRow(Term term, Expression breaksLines) {
    Term row = term instanceof Term.Star ? term : CompositeValues.resolveWholeRow(scope, term);
    List<Expression> arguments = new ArrayList<>(List.of(breaksLines));
    for (Term item : row instanceof Term.Row(List<Term> fields) ? fields : List.of(row)) {
      if (row instanceof Term.Star star) {
        Streams.forEachPair(
            scope.resolveRowNames(star.qualifier()).stream(),
            scope.resolveRowValues(star.qualifier()).stream(),
            (name, value) -> addField(name, formatObjectNames(value), arguments));
      } else if (item instanceof Term.Star star) {
        for (Namespace.Field field : scope.resolveTable(star.qualifier())) {
          addField(null, formatObjectNames(field.column()), arguments);
        }
      } else {
        addField(null, bindConvertible(item), arguments);
      }
    }
    Expression json = context.factory.createCall(ROW_FUNCTION_NAME, arguments);
    Expression presence =
        row instanceof Term.Star star ? composites.bindRowPresence(star) : Constant.TRUE;
    return presence.equals(Constant.TRUE)
        ? json
        : new Case(List.of(new IsNull(presence), new Constant(SqlType.JSON, null), json));
  }

  private static void addField(
      @Nullable String name, Expression value, List<Expression> arguments) {
    arguments.add(
        new Constant(SqlType.TEXT, name == null ? "f" + (arguments.size() / 2 + 1) : name));
    arguments.add(value);
  }
}
