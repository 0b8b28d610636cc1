package dev.convoy.types;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.io.Appended;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision the digit count of a numeric or the length of a varchar or char; -1 if
 *     unconstrained. For the row type of a relation it is the OID of that type.
 * @param scale the fraction digit count of a constrained numeric; 1 for {@link #BPCHAR}; else 0
 * @param elementType the element type of an array, else null
 * @param enumType the definition of an enum, else null
 * @param collation that of a string type; null for the {@link DefaultCollation}
 */
@Tag("SqlType")
public record SqlType(
    TypeKind kind,
    int precision,
    int scale,
    @Nullable SqlType elementType,
    @Appended @Nullable EnumType enumType,
    @Appended @Nullable Collation collation) {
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
  public static final SqlType JSON = of(TypeKind.JSON);
  public static final SqlType JSONB = of(TypeKind.JSONB);
  public static final SqlType TIME = of(TypeKind.TIME);
  public static final SqlType BYTEA = of(TypeKind.BYTEA);
  public static final SqlType UNKNOWN = of(TypeKind.UNKNOWN);

  /** A char without a length. Each value is a {@link PaddedText} and keeps its own padding. */
  public static final SqlType BPCHAR = of(TypeKind.CHAR);

  public static final SqlType OID = of(TypeKind.OID);
  public static final SqlType REGTYPE = of(TypeKind.REGTYPE);
  public static final SqlType NAME = of(TypeKind.NAME);
  public static final SqlType BYTE_CHAR = of(TypeKind.BYTE_CHAR);
  public static final SqlType INT2VECTOR = new SqlType(TypeKind.VECTOR, -1, 0, SMALLINT);
  public static final SqlType OIDVECTOR = new SqlType(TypeKind.VECTOR, -1, 0, OID);
  public static final SqlType RECORD = of(TypeKind.RECORD);

  /** Text without trailing spaces: the type in which chars are compared. */
  public static final SqlType TRIMMED_CHAR = new SqlType(TypeKind.CHAR, -1, 0, null);

  public SqlType(TypeKind kind, int precision, int scale, @Nullable SqlType elementType) {
    this(kind, precision, scale, elementType, null, null);
  }

  public static SqlType createEnum(EnumType enumType) {
    return new SqlType(TypeKind.ENUM, -1, 0, null, enumType, null);
  }

  public static SqlType of(TypeKind kind) {
    return new SqlType(kind, -1, kind == TypeKind.CHAR ? 1 : 0, null);
  }

  public static SqlType createNumeric(int precision, int scale) {
    return new SqlType(TypeKind.NUMERIC, precision, scale, null);
  }

  /** Returns the type of the rows of a relation, which has {@code typeOid} in pg_type. */
  public static SqlType createRowType(int typeOid) {
    return new SqlType(TypeKind.RECORD, typeOid, 0, null);
  }

  /** Returns the array type of {@code arrayKind} that has the elements of this one. */
  public SqlType withArrayKind(TypeKind arrayKind) {
    return new SqlType(arrayKind, -1, 0, requireNonNull(elementType));
  }

  /** Returns the element type of an array, and any other type itself. */
  public SqlType getScalarType() {
    return elementType == null ? this : elementType;
  }

  /** Returns {@code scalarType}, or an array of it if this is an array. */
  public SqlType withScalarType(SqlType scalarType) {
    return elementType == null ? scalarType : new SqlType(kind, -1, 0, scalarType);
  }

  public EnumType getEnumType() {
    return requireNonNull(enumType);
  }

  /** Returns whether both types are versions of one enum, or neither is an enum. */
  public boolean hasSameEnum(SqlType other) {
    return enumType == null
        ? other.enumType == null
        : other.enumType != null && enumType.typeId() == other.enumType.typeId();
  }

  public boolean isCollatable() {
    return switch (getScalarType().kind) {
      case TEXT, VARCHAR, CHAR, NAME -> true;
      default -> false;
    };
  }

  /** Returns the collation of a string or of an array of strings. */
  public @Nullable Collation getCollation() {
    return getScalarType().collation;
  }

  /** Returns the collation that PostgreSQL gives to a constant of this built-in type. */
  public @Nullable Collation getTypeCollation() {
    return getScalarType().kind == TypeKind.NAME ? Collation.C : null;
  }

  /** Sets the collation of a string or of an array of strings. Returns any other type as it is. */
  public SqlType withCollation(@Nullable Collation newCollation) {
    SqlType scalar = getScalarType();
    return scalar.collation == newCollation || !isCollatable()
        ? this
        : withScalarType(
            new SqlType(scalar.kind, scalar.precision, scalar.scale, null, null, newCollation));
  }

  /** Returns whether this is oid or one of its aliases. */
  public boolean isOid() {
    return kind == TypeKind.OID || kind.isOidAlias();
  }

  /** Returns whether the text of a value depends on the names in the catalog. */
  public boolean hasObjectNames() {
    return getScalarType().kind.isOidAlias();
  }

  public static SqlType createArray(SqlType elementType) {
    return new SqlType(TypeKind.ARRAY, -1, 0, elementType);
  }

  public boolean containsOidVector() {
    return equals(OIDVECTOR) || OIDVECTOR.equals(elementType);
  }

  public boolean isInteger() {
    return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
  }

  public PhysicalType getPhysicalType() {
    return switch (kind) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, ENUM, TIME, DATE, TIMESTAMP, TIMESTAMPTZ ->
          PhysicalType.LONG;
      case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE ->
          PhysicalType.LONG;
      case NUMERIC ->
          precision > 0 && precision <= MAX_LONG_PRECISION
              ? PhysicalType.LONG
              : PhysicalType.NUMERIC;
      case REAL, DOUBLE -> PhysicalType.DOUBLE;
      case TEXT, VARCHAR, NAME, BYTE_CHAR, JSON, UNKNOWN -> PhysicalType.TEXT;
      case JSONB, BYTEA -> PhysicalType.BINARY;
      case CHAR -> scale == 0 ? PhysicalType.TEXT : PhysicalType.OBJECT;
      case INTERVAL -> PhysicalType.INTERVAL;
      case UUID, RECORD, ARRAY, VECTOR, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY -> PhysicalType.OBJECT;
    };
  }

  /** Returns whether values of the two types can be compared, hashed and copied without a cast. */
  public boolean hasSameRepresentation(SqlType other) {
    if (getPhysicalType() != other.getPhysicalType()) {
      return false;
    }
    return switch (getPhysicalType()) {
      case LONG ->
          (isInteger() && other.isInteger())
              || (isOid() && other.isOid())
              || (kind == other.kind && scale == other.scale && hasSameEnum(other));
      case DOUBLE, TEXT, NUMERIC, INTERVAL -> true;
      case BINARY -> kind == other.kind;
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
      case REAL, DOUBLE, JSONB, INTERVAL, RECORD -> false;
      case JSON, TIME, BYTEA, ENUM -> true;
      case NAME, BYTE_CHAR, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE ->
          true;
      case ARRAY, VECTOR, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY ->
          requireNonNull(elementType).isEqualityIdentity();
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
      case ENUM -> getEnumType().toString();
      case TIME -> "time without time zone";
      case TIMESTAMP -> "timestamp without time zone";
      case TIMESTAMPTZ -> "timestamp with time zone";
      case ARRAY, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY -> elementType + "[]";
      case VECTOR -> equals(OIDVECTOR) ? "oidvector" : "int2vector";
      case BYTE_CHAR -> "\"char\"";
      case BOOLEAN,
          SMALLINT,
          INTEGER,
          BIGINT,
          REAL,
          TEXT,
          DATE,
          INTERVAL,
          UUID,
          JSON,
          JSONB,
          BYTEA,
          UNKNOWN,
          NAME,
          RECORD,
          OID,
          REGCLASS,
          REGTYPE,
          REGNAMESPACE,
          REGROLE,
          REGPROC,
          REGPROCEDURE ->
          kind.name().toLowerCase(Locale.ROOT);
    };
  }

  /** Adds the collation of {@code source}, unless that is the default. */
  public SqlType inheritCollation(SqlType source) {
    Collation inherited = source.getScalarType().collation;
    return inherited == null ? this : withCollation(inherited);
  }
}
