package dev.convoy.types.function;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.Collation;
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
    JSON,
    JSONB,
    TIME,
    BYTEA,
    ENUM,
    ARRAY,
    OID,
    RECORD,
    UNKNOWN
  }

  private TypeCoercion() {}

  public static boolean canCoerce(SqlType source, SqlType target, CoercionContext context) {
    if (source.kind() == TypeKind.UNKNOWN) {
      return true;
    }
    if (source.elementType() != null && target.elementType() != null) {
      return target.kind() == TypeKind.VECTOR
          ? source.equals(target)
          : canCoerce(source.elementType(), target.elementType(), context);
    }
    if (source.kind() == target.kind()) {
      return source.hasSameEnum(target);
    }
    if (source.isOid() || target.isOid() || isCatalogText(source) || isCatalogText(target)) {
      CoercionContext required = findCatalogCast(source, target);
      if (required != null) {
        return context.compareTo(required) >= 0;
      }
    }
    Category category = getCategory(source);
    if (category == getCategory(target)) {
      // Within a category, TypeKind lists the narrower kinds first.
      return category == Category.STRING
          || source.kind().compareTo(target.kind()) < 0
          || context != CoercionContext.IMPLICIT;
    }
    CoercionContext required = findCrossCategoryCast(source, target);
    if (required != null) {
      return context.compareTo(required) >= 0;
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
   * Returns the context that a cast from or to a type of the catalogs needs, or null if the rules
   * for its category apply. Unlike in PostgreSQL, an OID is accepted as a bigint argument, and an
   * alias such as regclass as a text argument.
   */
  private static @Nullable CoercionContext findCatalogCast(SqlType source, SqlType target) {
    if (target.isOid()) {
      return source.isInteger()
              || source.isOid()
              || (target.kind() == TypeKind.REGCLASS && isString(source))
          ? CoercionContext.IMPLICIT
          : getCategory(source) == Category.NUMBER ? CoercionContext.ASSIGNMENT : null;
    }
    if (source.isOid()) {
      return switch (target.kind()) {
        case BIGINT -> CoercionContext.IMPLICIT;
        case TEXT -> source.kind().isOidAlias() ? CoercionContext.IMPLICIT : null;
        case SMALLINT, INTEGER, NUMERIC, REAL, DOUBLE -> CoercionContext.ASSIGNMENT;
        default -> null;
      };
    }
    if (isString(source) && isString(target)) {
      return target.kind() == TypeKind.TEXT || target.kind() == TypeKind.NAME
          ? CoercionContext.IMPLICIT
          : CoercionContext.ASSIGNMENT;
    }
    return target.kind() == TypeKind.BYTE_CHAR ? CoercionContext.EXPLICIT : null;
  }

  /**
   * Returns the context that a cast of JSON or of a time needs, or null if there is no such cast.
   */
  private static @Nullable CoercionContext findCrossCategoryCast(SqlType source, SqlType target) {
    Category category = getCategory(target);
    return switch (source.kind()) {
      case JSON -> category == Category.JSONB ? CoercionContext.ASSIGNMENT : null;
      case JSONB ->
          switch (category) {
            case JSON -> CoercionContext.ASSIGNMENT;
            case NUMBER, BOOLEAN -> CoercionContext.EXPLICIT;
            default -> null;
          };
      case TIME -> category == Category.INTERVAL ? CoercionContext.IMPLICIT : null;
      case TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          category == Category.TIME ? CoercionContext.ASSIGNMENT : null;
      default -> null;
    };
  }

  /** Returns whether {@code type} is name or "char", which truncate their input. */
  public static boolean isCatalogText(SqlType type) {
    return type.kind() == TypeKind.NAME || type.kind() == TypeKind.BYTE_CHAR;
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
    if (hasUnknown && common.kind() == TypeKind.ZERO_BASED_ARRAY) {
      common = common.withArrayKind(TypeKind.MIXED_BASE_ARRAY);
    }
    return hasUnknown ? removeModifiers(common) : common;
  }

  /** Returns the type in which two values are compared, to which both convert. Raises 42883. */
  public static SqlType getComparisonType(SqlType left, SqlType right) {
    SqlType type = findComparisonType(left, right);
    BoxedValues.checkComparable(type);
    if (type.kind() == TypeKind.MIXED_BASE_ARRAY
        || (type.kind() == TypeKind.ZERO_BASED_ARRAY
            && List.of(left, right).contains(SqlType.UNKNOWN))) {
      throw SqlException.createUnsupported("a comparison of arrays with different lower bounds");
    }
    return type;
  }

  private static SqlType findComparisonType(SqlType left, SqlType right) {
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
              && right.kind() != TypeKind.TEXT
              && !isCatalogText(left)
              && !isCatalogText(right);
      return isPadded ? SqlType.TRIMMED_CHAR : SqlType.TEXT;
    }
    if (List.of(left, right).containsAll(List.of(SqlType.TIME, SqlType.INTERVAL))) {
      return SqlType.INTERVAL;
    }
    SqlType merged = mergeTypes(left, right);
    if (merged == null) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "operator does not exist: " + removeModifiers(left) + " = " + removeModifiers(right));
    }
    if (merged.isOid()) {
      return left.kind() == TypeKind.BIGINT || right.kind() == TypeKind.BIGINT
          ? SqlType.BIGINT
          : SqlType.OID;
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
    SqlType scalarType = type.getScalarType();
    return scalarType.kind() == TypeKind.RECORD || scalarType.kind() == TypeKind.ENUM
        ? type
        : type.withScalarType(SqlType.of(scalarType.kind()).withCollation(scalarType.collation()));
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

  /** Returns whether {@code type} is text, varchar, char, name or "char". */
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
    if (left.isOid() || right.isOid()) {
      return left.isOid() ? mergeWithOid(left, right) : mergeWithOid(right, left);
    }
    if (!isSameCategory(left, right)) {
      return null;
    }
    if (left.elementType() != null && right.elementType() != null) {
      SqlType elementType = mergeTypes(left.elementType(), right.elementType());
      return elementType == null
          ? null
          : SqlType.createArray(removeModifiers(elementType))
              .withArrayKind(mergeArrayKinds(left.kind(), right.kind()));
    }
    if (left.kind() == TypeKind.ENUM) {
      return left.hasSameEnum(right) ? left : null;
    }
    if (isString(left)) {
      return SqlType.of(
              canCoerce(right, left, CoercionContext.IMPLICIT) ? left.kind() : right.kind())
          .withCollation(Collation.merge(left.collation(), right.collation()));
    }
    TypeKind kind = left.kind().compareTo(right.kind()) < 0 ? right.kind() : left.kind();
    if (kind == TypeKind.NUMERIC && left.scale() == right.scale()) {
      return coverNumerics(toNumeric(left), toNumeric(right));
    }
    return SqlType.of(kind);
  }

  private static @Nullable SqlType mergeWithOid(SqlType oidType, SqlType other) {
    if (other.isOid() || other.isInteger()) {
      return oidType;
    }
    return oidType.hasObjectNames() && isString(other)
        ? SqlType.TEXT
        : mergeTypes(SqlType.BIGINT, other);
  }

  private static TypeKind mergeArrayKinds(TypeKind left, TypeKind right) {
    return getConvertedArrayKind(left) == getConvertedArrayKind(right)
        ? getConvertedArrayKind(left)
        : TypeKind.MIXED_BASE_ARRAY;
  }

  /** Returns the kind of an array after a cast of its elements, which keeps its lower bound. */
  public static TypeKind getConvertedArrayKind(TypeKind kind) {
    return kind == TypeKind.VECTOR ? TypeKind.ZERO_BASED_ARRAY : kind;
  }

  private static Category getCategory(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Category.BOOLEAN;
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> Category.NUMBER;
      case TEXT, VARCHAR, CHAR, NAME, BYTE_CHAR -> Category.STRING;
      case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE -> Category.OID;
      case RECORD -> Category.RECORD;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> Category.DATETIME;
      case INTERVAL -> Category.INTERVAL;
      case UUID -> Category.UUID;
      case JSON -> Category.JSON;
      case JSONB -> Category.JSONB;
      case TIME -> Category.TIME;
      case BYTEA -> Category.BYTEA;
      case ENUM -> Category.ENUM;
      case ARRAY, VECTOR, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY -> Category.ARRAY;
      case UNKNOWN -> Category.UNKNOWN;
    };
  }

  /**
   * Returns whether each value of {@code source} is one of {@code target}, with the same
   * representation, order and hash.
   */
  public static boolean isWidening(SqlType source, SqlType target) {
    return source.equals(target)
        || switch (source.kind()) {
          case SMALLINT -> target.isInteger();
          case INTEGER -> target.kind() == TypeKind.BIGINT;
          case TEXT, VARCHAR ->
              (target.kind() == TypeKind.TEXT || target.kind() == TypeKind.VARCHAR)
                  && (target.precision() < 0
                      || (source.precision() >= 0 && source.precision() <= target.precision()));
          case NUMERIC ->
              target.kind() == TypeKind.NUMERIC
                  && source.getPhysicalType() == target.getPhysicalType()
                  && source.scale() == target.scale()
                  && source.precision() >= 0
                  && source.precision() <= target.precision();
          default -> false;
        };
  }
}
