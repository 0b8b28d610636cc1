package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.ObjectNameFunctions.Conversion;
import dev.convoy.types.function.TypeCoercion;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds the expressions that read or print the names of an OID alias such as regclass. */
record ObjectNameCasts(ExpressionFactory factory, ObjectNames names) {
  /** The functions that print an argument of any type. */
  private static final Set<String> PRINTING_FUNCTIONS =
      Set.of("concat", "concat_ws", "format", "array_to_string");

  /** The result kind of {@code to_regclass} and of its relatives. */
  private static final Map<String, TypeKind> LOOKUP_KINDS =
      Arrays.stream(TypeKind.values())
          .filter(TypeKind::isOidAlias)
          .collect(Collectors.toUnmodifiableMap(kind -> "to_" + SqlType.of(kind), kind -> kind));

  /** Returns {@code operand} with its names converted, if a cast to {@code target} needs that. */
  Expression convertNames(Expression operand, SqlType target) {
    SqlType source = operand.type();
    if (source.hasObjectNames() && TypeCoercion.isString(target.getScalarType())) {
      return formatNames(operand);
    }
    // An untyped placeholder keeps its cast, from which its type is inferred.
    boolean isLiteral = source.kind() == TypeKind.UNKNOWN && operand instanceof Constant;
    if ((isLiteral
            || (operand instanceof Constant
                && TypeCoercion.isString(source.getScalarType())
                && (source.elementType() == null) == (target.elementType() == null)))
        && target.getScalarType().kind() == TypeKind.NAME
        && factory.coerce(operand, target.withScalarType(SqlType.TEXT), CoercionContext.EXPLICIT)
            instanceof Constant(_, Object texts)
        && texts != null) {
      return new Constant(target, names.truncateNames(texts));
    }
    if (!target.hasObjectNames() || !(isLiteral || TypeCoercion.isString(source.getScalarType()))) {
      return operand;
    }
    Expression text =
        factory.coerce(operand, target.withScalarType(SqlType.TEXT), CoercionContext.EXPLICIT);
    TypeKind kind = target.getScalarType().kind();
    return isLiteral && text instanceof Constant(_, Object value)
        ? new Constant(target, value == null ? null : names.parseLiteral(kind, value))
        : createConversion(Conversion.INPUT, kind, text);
  }

  /** Returns the call of a function such as {@code to_regclass}, or null for another function. */
  @Nullable Expression tryCreateLookup(String functionName, List<Expression> arguments) {
    TypeKind kind = LOOKUP_KINDS.get(functionName);
    return kind == null || arguments.size() != 1
        ? null
        : createConversion(Conversion.LOOKUP, kind, arguments.getFirst());
  }

  /** Replaces the OID aliases that the function prints by their names. */
  List<Expression> formatArguments(String functionName, List<Expression> arguments) {
    boolean isPrinting =
        PRINTING_FUNCTIONS.contains(functionName)
            || (functionName.equals("||")
                && arguments.stream().allMatch(argument -> argument.type().elementType() == null));
    return isPrinting ? arguments.stream().map(this::formatNames).toList() : arguments;
  }

  private Expression formatNames(Expression value) {
    SqlType type = value.type();
    return type.hasObjectNames()
        ? factory.coerce(
            createConversion(Conversion.OUTPUT, type.getScalarType().kind(), value),
            type.withScalarType(SqlType.TEXT),
            CoercionContext.IMPLICIT)
        : value;
  }

  private Expression createConversion(Conversion conversion, TypeKind kind, Expression value) {
    return factory.createCall(
        conversion.getFunctionName(kind),
        List.of(value, new Constant(SqlType.TEXT, names.getDirectory(kind).encode())));
  }
}
