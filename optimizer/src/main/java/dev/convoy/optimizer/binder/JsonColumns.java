package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Binds the JSON functions that return named columns. Each column is a call of its own, and all
 * read one evaluation of the arguments.
 */
record JsonColumns(Scope scope) {
  private static final Pattern MEMBER_FUNCTION = Pattern.compile("(jsonb?)_each(?:_text)?");
  private static final Pattern RECORD_FUNCTION = Pattern.compile("jsonb?_to_record(?:set)?");
  private static final Pattern ELEMENT_FUNCTION =
      Pattern.compile("jsonb?_array_elements(?:_text)?");

  /** Returns whether the result of the function is a row, even if it has one column. */
  static boolean returnsRows(String name) {
    return MEMBER_FUNCTION.matcher(name).matches() || RECORD_FUNCTION.matcher(name).matches();
  }

  /** Returns whether {@code call} calls a function such as {@code json_each}. */
  static boolean isMemberCall(Term.FunctionCall call) {
    return !call.hasUserSchema() && MEMBER_FUNCTION.matcher(call.name()).matches();
  }

  /** Returns the result columns by name; none unless {@code function} is one of these functions. */
  Map<String, Expression> bindColumns(FromItem.TableFunction function) {
    Term.FunctionCall call = function.call();
    boolean returnsRecord = RECORD_FUNCTION.matcher(call.name()).matches();
    if (returnsRecord == function.columnTypes().isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "a column definition list is "
              + (returnsRecord ? "required" : "only allowed")
              + " for functions returning \"record\"");
    }
    if (returnsRecord) {
      return bindRecord(function);
    }
    if (ELEMENT_FUNCTION.matcher(call.name()).matches()) {
      return Map.of("value", new ExpressionBinder(scope).bindTerm(call));
    }
    return isMemberCall(call) ? bindMembers(call) : Map.of();
  }

  /**
   * Returns the columns {@code key} and {@code value} of a {@linkplain #isMemberCall member call}.
   */
  Map<String, Expression> bindMembers(Term.FunctionCall call) {
    ExpressionBinder expressions = shareArguments(call);
    String keyFunctionName = MEMBER_FUNCTION.matcher(call.name()).replaceFirst("$1_object_keys");
    return ImmutableMap.of(
        "key",
        expressions.bindTerm(createSharedCall(keyFunctionName, call)),
        "value",
        expressions.bindTerm(createSharedCall("convoy_" + call.name(), call)));
  }

  private Map<String, Expression> bindRecord(FromItem.TableFunction function) {
    Term.FunctionCall call = function.call();
    ExpressionBinder expressions = shareArguments(call);
    Term object = createSharedCall("convoy_" + call.name(), call);
    Map<String, Expression> columns = new LinkedHashMap<>();
    for (TypeName typeName : function.columnTypes()) {
      String name = requireNonNull(function.alias()).columnNames().get(columns.size());
      Term member = new Term.Operator("->", List.of(object, new Term.StringLiteral(name)));
      if (columns.put(name, bindField(expressions, member, typeName)) != null) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column name \"" + name + "\" specified more than once");
      }
    }
    return columns;
  }

  /** Converts the text of {@code member} as an assignment does, since a cast would truncate it. */
  private Expression bindField(ExpressionBinder expressions, Term member, TypeName typeName) {
    BindingContext context = scope.context();
    UserTypes types = new UserTypes(context);
    ColumnDescriptor column = types.resolveType(typeName);
    SqlType type = column.type();
    boolean holdsJson = Set.of(SqlType.JSON, SqlType.JSONB).contains(type.getScalarType());
    Expression text =
        expressions.bindTerm(
            new Term.FunctionCall(
                type.elementType() == null ? "convoy_json_field" : "convoy_json_array_field",
                List.of(member, new Term.BooleanLiteral(holdsJson))));
    return types.addChecks(
        context.coerce(
            text,
            type,
            TypeCoercion.isString(type.getScalarType())
                ? CoercionContext.ASSIGNMENT
                : CoercionContext.EXPLICIT),
        column);
  }

  /** Returns a binder for which {@code $n} is the value of argument n of {@code call}. */
  private ExpressionBinder shareArguments(Term.FunctionCall call) {
    List<Expression> arguments = new ExpressionBinder(scope).bindTerms(call.arguments());
    return new ExpressionBinder(
        scope.withArguments(
            arguments.stream().map(scope.context().deferredValues::shareValue).toList()));
  }

  private static Term createSharedCall(String name, Term.FunctionCall call) {
    return new Term.FunctionCall(
        name,
        IntStream.rangeClosed(1, call.arguments().size())
            .<Term>mapToObj(Term.Parameter::new)
            .toList());
  }
}
