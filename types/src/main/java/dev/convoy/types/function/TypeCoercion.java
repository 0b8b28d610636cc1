package dev.convoy.types.function;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's rules for conversions between types. */
public final class TypeCoercion {
  private enum Category {
    BOOLEAN,
    NUMBER,
    STRING,
    DATETIME,
    INTERVAL,
    UUID,
    ARRAY,
    UNKNOWN
  }

  private TypeCoercion() {}

  public static boolean canCoerce(SqlType source, SqlType target, CoercionContext context) {
    if (source.kind() == TypeKind.UNKNOWN) {
      return true;
    }
    if (source.elementType() != null && target.elementType() != null) {
      return canCoerce(source.elementType(), target.elementType(), context);
    }
    if (source.kind() == target.kind()) {
      return true;
    }
    Category category = getCategory(source);
    if (category == getCategory(target)) {
      // Within a category, TypeKind lists the narrower kinds first.
      return category == Category.STRING
          || source.kind().compareTo(target.kind()) < 0
          || context != CoercionContext.IMPLICIT;
    }
    if (isString(target)) {
      return context != CoercionContext.IMPLICIT;
    }
    boolean isBooleanCast =
        (source.kind() == TypeKind.BOOLEAN && target.kind() == TypeKind.INTEGER)
            || (source.kind() == TypeKind.INTEGER && target.kind() == TypeKind.BOOLEAN);
    return context == CoercionContext.EXPLICIT && (category == Category.STRING || isBooleanCast);
  }

  /**
   * Returns the result type of the branches of {@code construct}, such as CASE or UNION. Numerics
   * of different scales give an unconstrained numeric, in which each value keeps its scale. Raises
   * 42804.
   */
  public static SqlType getCommonType(String construct, List<SqlType> types) {
    SqlType common = SqlType.UNKNOWN;
    boolean hasUnknown = false;
    for (SqlType type : types) {
      if (type.kind() == TypeKind.UNKNOWN) {
        hasUnknown = true;
      } else if (common.kind() == TypeKind.UNKNOWN) {
        common = type;
      } else {
        SqlType merged = mergeTypes(common, type);
        if (merged == null) {
          throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              construct
                  + " types "
                  + removeModifiers(common)
                  + " and "
                  + removeModifiers(type)
                  + " cannot be matched");
        }
        common = merged;
      }
    }
    if (common.kind() == TypeKind.UNKNOWN) {
      return SqlType.TEXT;
    }
    return hasUnknown ? removeModifiers(common) : common;
  }

  /** Returns the type in which two values are compared, to which both convert. Raises 42883. */
  public static SqlType getComparisonType(SqlType left, SqlType right) {
    if (left.kind() == TypeKind.UNKNOWN || right.kind() == TypeKind.UNKNOWN) {
      SqlType known = left.kind() == TypeKind.UNKNOWN ? right : left;
      return known.kind() == TypeKind.UNKNOWN || known.kind() == TypeKind.VARCHAR
          ? SqlType.TEXT
          : removeModifiers(known);
    }
    if (isString(left) && isString(right)) {
      boolean isPadded =
          (left.kind() == TypeKind.CHAR || right.kind() == TypeKind.CHAR)
              && left.kind() != TypeKind.TEXT
              && right.kind() != TypeKind.TEXT;
      return isPadded ? SqlType.TRIMMED_CHAR : SqlType.TEXT;
    }
    SqlType merged = mergeTypes(left, right);
    if (merged == null) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "operator does not exist: " + removeModifiers(left) + " = " + removeModifiers(right));
    }
    if (merged.kind() == TypeKind.REAL && left.kind() != right.kind()) {
      return SqlType.DOUBLE;
    }
    if (merged.kind() != TypeKind.NUMERIC) {
      return merged;
    }
    SqlType bounded = coverNumerics(toNumeric(left), toNumeric(right));
    return bounded.getPhysicalType() == PhysicalType.LONG ? bounded : SqlType.NUMERIC;
  }

  /** Returns {@code type} without precision, scale and length. */
  public static SqlType removeModifiers(SqlType type) {
    if (SqlType.CATALOG_OID.equals(type.elementType())) {
      return type;
    }
    return type.elementType() != null
        ? SqlType.createArray(removeModifiers(type.elementType()))
        : SqlType.of(type.kind());
  }

  /** Returns the result of {@code pg_typeof}. */
  public static String formatTypeName(SqlType type) {
    return type.equals(SqlType.CATALOG_CHAR)
        ? "\"char\""
        : removeModifiers(type).toString().replace("bpchar", "character");
  }

  /** Returns the narrowest numeric type that holds every value of {@code type} with its scale. */
  public static SqlType toNumeric(SqlType type) {
    return switch (type.kind()) {
      case SMALLINT -> SqlType.createNumeric(5, 0);
      case INTEGER -> SqlType.createNumeric(10, 0);
      case BIGINT -> SqlType.createNumeric(19, 0);
      case NUMERIC -> type;
      default -> SqlType.NUMERIC;
    };
  }

  /** Returns the narrowest numeric type that holds {@code value} with its scale. */
  public static SqlType getNumericType(BigDecimal value) {
    int scale = Math.max(value.scale(), 0);
    int precision = Math.max(value.precision() - value.scale(), 0) + scale;
    return precision > SqlType.MAX_LONG_PRECISION
        ? SqlType.NUMERIC
        : SqlType.createNumeric(Math.max(precision, 1), scale);
  }

  /** Returns whether {@code type} is text, varchar or char. */
  public static boolean isString(SqlType type) {
    return getCategory(type) == Category.STRING;
  }

  /** Returns whether {@code target} is the preferred type in the category of {@code source}. */
  static boolean isPreferred(SqlType source, SqlType target) {
    return (source.kind() == TypeKind.UNKNOWN || isSameCategory(source, target))
        && switch (target.kind()) {
          case BOOLEAN, DOUBLE, TEXT, TIMESTAMPTZ, INTERVAL -> true;
          default -> false;
        };
  }

  static boolean isSameCategory(SqlType left, SqlType right) {
    return getCategory(left) == getCategory(right);
  }

  /** Returns a numeric type that holds the values of both, at the larger scale. */
  static SqlType coverNumerics(SqlType left, SqlType right) {
    if (left.precision() < 0 || right.precision() < 0) {
      return SqlType.NUMERIC;
    }
    int scale = Math.max(left.scale(), right.scale());
    int integerDigitCount =
        Math.max(left.precision() - left.scale(), right.precision() - right.scale());
    return SqlType.createNumeric(integerDigitCount + scale, scale);
  }

  private static @Nullable SqlType mergeTypes(SqlType left, SqlType right) {
    if (left.equals(right)) {
      return left;
    }
    if (!isSameCategory(left, right)) {
      return null;
    }
    if (left.elementType() != null && right.elementType() != null) {
      SqlType elementType = mergeTypes(left.elementType(), right.elementType());
      return elementType == null ? null : SqlType.createArray(removeModifiers(elementType));
    }
    if (isString(left)) {
      return SqlType.of(left.kind());
    }
    TypeKind kind = left.kind().compareTo(right.kind()) < 0 ? right.kind() : left.kind();
    if (kind == TypeKind.NUMERIC && left.scale() == right.scale()) {
      return coverNumerics(toNumeric(left), toNumeric(right));
    }
    return SqlType.of(kind);
  }

  private static Category getCategory(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Category.BOOLEAN;
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> Category.NUMBER;
      case TEXT, VARCHAR, CHAR -> Category.STRING;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> Category.DATETIME;
      case INTERVAL -> Category.INTERVAL;
      case UUID -> Category.UUID;
      case ARRAY -> Category.ARRAY;
      case UNKNOWN -> Category.UNKNOWN;
    };
  }
}
