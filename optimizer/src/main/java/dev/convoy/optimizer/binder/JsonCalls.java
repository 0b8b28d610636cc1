package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.JsonAggregates;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the JSON functions that take or return rows, which have no type of their own here. */
final class JsonCalls {
  /** The functions that convert arguments of any type to JSON. */
  private static final Pattern CONVERTING_FUNCTION =
      Pattern.compile("to_jsonb?|array_to_json|jsonb?_(?:build_array|build_object|agg|object_agg)");

  private static final Pattern MEMBER_FUNCTION = Pattern.compile("(jsonb?)_each(?:_text)?");
  private static final Pattern RECORD_FUNCTION = Pattern.compile("jsonb?_to_record(?:set)?");
  private static final Pattern ELEMENT_FUNCTION =
      Pattern.compile("jsonb?_array_elements(?:_text)?");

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

  Expression bindRowToJson(Term.FunctionCall call) {
    List<Term> arguments = call.arguments();
    if (!hasRowArgument(call) || arguments.size() > 2) {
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
    Term row = CompositeValues.resolveWholeRow(scope, term);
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
    Expression json = context.factory.createCall("convoy_row_to_json", arguments);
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

  /** Returns whether the function has several result columns. */
  static boolean returnsRows(String name) {
    return MEMBER_FUNCTION.matcher(name).matches() || RECORD_FUNCTION.matcher(name).matches();
  }

  /**
   * Returns the term of each result column by name; none unless {@code function} is a JSON function
   * with named columns.
   */
  static Map<String, Term> splitColumns(FromItem.TableFunction function) {
    Term.FunctionCall call = function.call();
    boolean returnsRecord = RECORD_FUNCTION.matcher(call.name()).matches();
    if (returnsRecord == function.columnTypes().isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "a column definition list is "
              + (returnsRecord ? "required" : "only allowed")
              + " for functions returning \"record\"");
    }
    Map<String, Term> columns = new LinkedHashMap<>(splitMembers(call));
    Term values = new Term.FunctionCall("convoy_" + call.name(), call.arguments());
    if (ELEMENT_FUNCTION.matcher(call.name()).matches()) {
      columns.put("value", call);
    }
    for (TypeName type : function.columnTypes()) {
      String name = requireNonNull(function.alias()).columnNames().get(columns.size());
      if (columns.put(name, createField(values, name, type)) != null) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column name \"" + name + "\" specified more than once");
      }
    }
    return columns;
  }

  /**
   * Returns the term of each field by name; none unless {@code term} calls a function such as
   * {@code json_each}.
   */
  static Map<String, Term> splitMembers(Term term) {
    return term instanceof Term.FunctionCall call
            && !call.hasUserSchema()
            && MEMBER_FUNCTION.matcher(call.name()).matches()
        ? ImmutableMap.of(
            "key",
            new Term.FunctionCall(
                MEMBER_FUNCTION.matcher(call.name()).replaceFirst("$1_object_keys"),
                call.arguments()),
            "value",
            new Term.FunctionCall("convoy_" + call.name(), call.arguments()))
        : Map.of();
  }

  /**
   * The caller applies the modifiers of {@code typeName} as an assignment does, since a cast would
   * truncate text.
   */
  private static Term createField(Term object, String name, TypeName typeName) {
    SqlType type =
        TypeResolver.isBuiltIn(typeName)
            ? TypeResolver.resolveType(typeName)
            : TypeResolver.resolveType(new TypeName("text", List.of(), typeName.isArray()));
    return new Term.TypeCast(
        new Term.FunctionCall(
            type.elementType() == null ? "convoy_json_field" : "convoy_json_array_field",
            List.of(
                new Term.Operator("->", List.of(object, new Term.StringLiteral(name))),
                new Term.BooleanLiteral(
                    Set.of(SqlType.JSON, SqlType.JSONB).contains(type.getScalarType())))),
        TypeCoercion.isString(type.getScalarType())
            ? new TypeName("text", List.of(), typeName.isArray())
            : typeName);
  }
}
