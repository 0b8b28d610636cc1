package dev.convoy.types;

import static java.util.Objects.requireNonNull;

import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision the digit count of a numeric or the length of a varchar or char; -1 if
 *     unconstrained; -2 for {@link #CATALOG_OID} and {@link #CATALOG_VECTOR}, and less for an OID
 *     that is printed as a name
 * @param scale the fraction digit count of a constrained numeric; 1 for {@link #BPCHAR} and {@link
 *     #CATALOG_CHAR}; else 0
 * @param elementType the element type of an array, else null
 */
public record SqlType(TypeKind kind, int precision, int scale, @Nullable SqlType elementType) {
  /** The largest precision of a numeric that is held as a scaled long. */
  public static final int MAX_LONG_PRECISION = 18;

  public static final SqlType BOOLEAN = of(TypeKind.BOOLEAN);
  public static final SqlType SMALLINT = of(TypeKind.SMALLINT);
  public static final SqlType INTEGER = of(TypeKind.INTEGER);
  public static final SqlType BIGINT = of(TypeKind.BIGINT);
  public static final SqlType NUMERIC = of(TypeKind.NUMERIC);
  public static final SqlType REAL = of(TypeKind.REAL);
  public static final SqlType DOUBLE = of(TypeKind.DOUBLE);
  public static final SqlType TEXT = of(TypeKind.TEXT);
  public static final SqlType DATE = of(TypeKind.DATE);
  public static final SqlType TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final SqlType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final SqlType INTERVAL = of(TypeKind.INTERVAL);
  public static final SqlType UUID = of(TypeKind.UUID);
  public static final SqlType UNKNOWN = of(TypeKind.UNKNOWN);

  /** A char without a length. Each value is a {@link PaddedText} and keeps its own padding. */
  public static final SqlType BPCHAR = of(TypeKind.CHAR);

  /** Text of one ASCII character in a catalog, which a result describes as PostgreSQL's "char". */
  public static final SqlType CATALOG_CHAR = new SqlType(TypeKind.TEXT, -1, 1, null);

  /** A bigint that holds an OID in a catalog. A result describes an array of these as oid[]. */
  public static final SqlType CATALOG_OID = new SqlType(TypeKind.BIGINT, -2, 0, null);

  /** PostgreSQL's int2vector: its subscripts start at 0, and it is printed with spaces. */
  public static final SqlType CATALOG_VECTOR = new SqlType(TypeKind.ARRAY, -2, 0, SMALLINT);

  /** Text without trailing spaces: the type in which chars are compared. */
  public static final SqlType TRIMMED_CHAR = new SqlType(TypeKind.CHAR, -1, 0, null);

  public static SqlType of(TypeKind kind) {
    return new SqlType(kind, -1, kind == TypeKind.CHAR ? 1 : 0, null);
  }

  public static SqlType createNumeric(int precision, int scale) {
    return new SqlType(TypeKind.NUMERIC, precision, scale, null);
  }

  /** Returns the array type with the elements of this one, and subscripts that start at 0. */
  public SqlType toZeroBasedArray() {
    return new SqlType(TypeKind.ARRAY, CATALOG_VECTOR.precision - 1, 0, elementType);
  }

  /** Returns whether this is the type of a catalog's vector, or of a cast of one to an array. */
  public boolean isZeroBasedArray() {
    return kind == TypeKind.ARRAY && precision <= CATALOG_VECTOR.precision;
  }

  public static SqlType createArray(SqlType elementType) {
    return new SqlType(TypeKind.ARRAY, -1, 0, elementType);
  }

  public boolean isInteger() {
    return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
  }

  public PhysicalType getPhysicalType() {
    return switch (kind) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> PhysicalType.LONG;
      case NUMERIC ->
          precision > 0 && precision <= MAX_LONG_PRECISION
              ? PhysicalType.LONG
              : PhysicalType.NUMERIC;
      case REAL, DOUBLE -> PhysicalType.DOUBLE;
      case TEXT, VARCHAR, UNKNOWN -> PhysicalType.TEXT;
      case CHAR -> scale == 0 ? PhysicalType.TEXT : PhysicalType.OBJECT;
      case INTERVAL -> PhysicalType.INTERVAL;
      case UUID, ARRAY -> PhysicalType.OBJECT;
    };
  }

  /** Returns whether values of the two types can be compared, hashed and copied without a cast. */
  public boolean hasSameRepresentation(SqlType other) {
    if (getPhysicalType() != other.getPhysicalType()) {
      return false;
    }
    return switch (getPhysicalType()) {
      case LONG ->
          (isInteger() && other.isInteger()) || (kind == other.kind && scale == other.scale);
      case DOUBLE, TEXT, NUMERIC, INTERVAL -> true;
      case OBJECT ->
          kind == other.kind
              && (elementType == null
                  || elementType.hasSameRepresentation(requireNonNull(other.elementType)));
    };
  }

  /** Returns whether two equal values of this type are always indistinguishable. */
  public boolean isEqualityIdentity() {
    return switch (kind) {
      case NUMERIC -> precision > 0;
      case CHAR -> scale == 0;
      case REAL, DOUBLE, INTERVAL -> false;
      case ARRAY -> requireNonNull(elementType).isEqualityIdentity();
      case BOOLEAN,
          SMALLINT,
          INTEGER,
          BIGINT,
          TEXT,
          VARCHAR,
          DATE,
          TIMESTAMP,
          TIMESTAMPTZ,
          UUID,
          UNKNOWN ->
          true;
    };
  }

  /** Returns the name as PostgreSQL spells it. */
  @Override
  public String toString() {
    return switch (kind) {
      case NUMERIC -> precision < 0 ? "numeric" : "numeric(" + precision + "," + scale + ")";
      case VARCHAR -> precision < 0 ? "character varying" : "character varying(" + precision + ")";
      case CHAR -> precision < 0 ? "bpchar" : "character(" + precision + ")";
      case DOUBLE -> "double precision";
      case TIMESTAMP -> "timestamp without time zone";
      case TIMESTAMPTZ -> "timestamp with time zone";
      case ARRAY -> elementType + "[]";
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, TEXT, DATE, INTERVAL, UUID, UNKNOWN ->
          kind.name().toLowerCase(Locale.ROOT);
    };
  }
}
