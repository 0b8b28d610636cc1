package dev.convoy.types;

/** A SQL type without its modifiers. UNKNOWN is an untyped literal or parameter before binding. */
@Tag("TypeKind")
public enum TypeKind {
  BOOLEAN,
  SMALLINT,
  INTEGER,
  BIGINT,
  NUMERIC,
  REAL,
  DOUBLE,
  TEXT,
  VARCHAR,
  CHAR,
  DATE,
  TIMESTAMP,
  TIMESTAMPTZ,
  INTERVAL,
  UUID,
  ARRAY,
  UNKNOWN,
  /** An unsigned 32-bit identifier of a catalog object. */
  OID,
  REGCLASS,
  REGTYPE,
  REGNAMESPACE,
  REGROLE,
  REGPROC,
  REGPROCEDURE,
  /** Text whose input is truncated to the length of an identifier. */
  NAME,
  /** PostgreSQL's "char": text of at most one ASCII character. */
  BYTE_CHAR,
  /** An int2vector or oidvector: its subscripts start at 0, and it is printed with spaces. */
  VECTOR,
  /** An array whose subscripts start at 0, because it was converted from a VECTOR. */
  ZERO_BASED_ARRAY,
  /** An array whose first subscript is 0 in some rows and 1 in others, and is not recorded. */
  MIXED_BASE_ARRAY,
  /** A row that is only printed. */
  RECORD,
  /** Validated JSON text. */
  JSON,
  JSONB,
  /** Microseconds since midnight, up to 24:00:00. */
  TIME,
  BYTEA,
  /** The sort key of a label of an {@link EnumType}. */
  ENUM;

  /** Returns whether a value is an OID whose text is the name of its object. */
  public boolean isOidAlias() {
    return switch (this) {
      case REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE -> true;
      default -> false;
    };
  }
}
