package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectKeys;
import dev.convoy.types.format.PostgresTypes;
import java.util.List;
import java.util.Set;

/** Resolves type names. */
final class TypeResolver {
  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_TEXT_LENGTH = 10_485_760;
  static final int MICROSECOND_PRECISION = 6;

  private static final Set<String> UNSUPPORTED_TYPES =
      Set.of(
          "jsonpath",
          "timetz",
          "money",
          "bit",
          "varbit",
          "inet",
          "cidr",
          "macaddr",
          "xml",
          "point",
          "line",
          "lseg",
          "box",
          "path",
          "polygon",
          "circle",
          "tsvector",
          "tsquery",
          "record",
          "unknown",
          "serial",
          "smallserial",
          "bigserial",
          "serial4",
          "serial8",
          "int4range",
          "int8range",
          "numrange",
          "daterange",
          "tsrange",
          "tstzrange");

  private TypeResolver() {}

  /**
   * Returns 0A000 if {@code failure} is about an unknown type that names a relation, else {@code
   * failure}.
   */
  static SqlException classifyRowType(SqlException failure, BindingContext context) {
    if (!(failure.getDetail() instanceof ErrorDetail.UndefinedName undefined)
        || undefined.kind() != ErrorDetail.ObjectKind.TYPE) {
      return failure;
    }
    QualifiedName name = new QualifiedName(null, undefined.name().replaceFirst("^_", ""));
    return context.findTable(name).isPresent() || context.findView(name).isPresent()
        ? SqlException.createUnsupported("the row type of \"" + name + "\"")
        : failure;
  }

  /** Returns the name in {@code pg_type}, which is also the column name of a cast. */
  static String getInternalName(TypeName type) {
    // The parser gives the key word CHAR the name bpchar.
    return type.name().equals("char")
        ? type.name()
        : ObjectKeys.getInternalTypeName(type.name(), type.modifiers());
  }

  static SqlType resolveType(TypeName type) {
    String name = getInternalName(type);
    List<Integer> modifiers = type.name().equals("float") ? List.of() : type.modifiers();
    SqlType baseType = resolveBaseType(name);
    if (type.isArray() && baseType.elementType() != null) {
      throw SqlException.createUnsupported("an array of " + baseType);
    }
    SqlType elementType = modifiers.isEmpty() ? baseType : applyModifiers(baseType, modifiers);
    return type.isArray() ? SqlType.createArray(elementType) : elementType;
  }

  static boolean isBuiltIn(TypeName type) {
    String name = getInternalName(type);
    return PostgresTypes.findType(name).isPresent() || UNSUPPORTED_TYPES.contains(name);
  }

  private static SqlType resolveBaseType(String name) {
    if (UNSUPPORTED_TYPES.contains(name)) {
      throw SqlException.createUnsupported("type " + name);
    }
    return PostgresTypes.findType(name)
        .orElseThrow(
            () -> ErrorDetail.UndefinedName.createError(ErrorDetail.ObjectKind.TYPE, name));
  }

  private static SqlType applyModifiers(SqlType type, List<Integer> modifiers) {
    int precision = modifiers.getFirst();
    return switch (type.kind()) {
      case NUMERIC -> {
        checkRange("NUMERIC precision", precision, MAX_NUMERIC_PRECISION);
        int scale = modifiers.size() > 1 ? modifiers.getLast() : 0;
        if (scale > precision) {
          throw SqlException.createUnsupported("a numeric scale above the precision");
        }
        yield SqlType.createNumeric(precision, scale);
      }
      case VARCHAR, CHAR -> {
        checkRange("length for type " + type, precision, MAX_TEXT_LENGTH);
        yield new SqlType(type.kind(), precision, 0, null);
      }
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> {
        if (precision < MICROSECOND_PRECISION) {
          throw SqlException.createUnsupported("precision " + precision + " for type " + type);
        }
        yield type;
      }
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + type + "\"");
    };
  }

  private static void checkRange(String subject, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          subject + " " + value + " must be between 1 and " + maximum);
    }
  }
}
