package dev.convoy.types.format;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.EnumType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The identifiers of types in PostgreSQL's protocol and catalogs. */
public final class PostgresTypes {
  private record Entry(SqlType type, String name, int oid, int arrayOid, int size) {
    Entry(TypeKind kind, String name, int oid, int arrayOid, int size) {
      this(SqlType.of(kind), name, oid, arrayOid, size);
    }
  }

  private static final List<Entry> ENTRIES =
      List.of(
          new Entry(TypeKind.BOOLEAN, "bool", 16, 1000, 1),
          new Entry(TypeKind.SMALLINT, "int2", 21, 1005, 2),
          new Entry(TypeKind.INTEGER, "int4", 23, 1007, 4),
          new Entry(TypeKind.BIGINT, "int8", 20, 1016, 8),
          new Entry(TypeKind.NUMERIC, "numeric", 1700, 1231, -1),
          new Entry(TypeKind.REAL, "float4", 700, 1021, 4),
          new Entry(TypeKind.DOUBLE, "float8", 701, 1022, 8),
          new Entry(TypeKind.TEXT, "text", 25, 1009, -1),
          new Entry(TypeKind.VARCHAR, "varchar", 1043, 1015, -1),
          new Entry(TypeKind.CHAR, "bpchar", 1042, 1014, -1),
          new Entry(TypeKind.DATE, "date", 1082, 1182, 4),
          new Entry(TypeKind.TIMESTAMP, "timestamp", 1114, 1115, 8),
          new Entry(TypeKind.TIMESTAMPTZ, "timestamptz", 1184, 1185, 8),
          new Entry(TypeKind.INTERVAL, "interval", 1186, 1187, 16),
          new Entry(TypeKind.UUID, "uuid", 2950, 2951, 16),
          new Entry(TypeKind.JSON, "json", 114, 199, -1),
          new Entry(TypeKind.JSONB, "jsonb", 3802, 3807, -1),
          new Entry(TypeKind.TIME, "time", 1083, 1183, 8),
          new Entry(TypeKind.BYTEA, "bytea", 17, 1001, -1),
          new Entry(TypeKind.OID, "oid", 26, 1028, 4),
          new Entry(TypeKind.REGCLASS, "regclass", 2205, 2210, 4),
          new Entry(TypeKind.REGTYPE, "regtype", 2206, 2211, 4),
          new Entry(TypeKind.REGNAMESPACE, "regnamespace", 4089, 4090, 4),
          new Entry(TypeKind.REGROLE, "regrole", 4096, 4097, 4),
          new Entry(TypeKind.REGPROC, "regproc", 24, 1008, 4),
          new Entry(TypeKind.REGPROCEDURE, "regprocedure", 2202, 2207, 4),
          new Entry(TypeKind.NAME, "name", 19, 1003, 64),
          new Entry(TypeKind.BYTE_CHAR, "char", 18, 1002, 1),
          new Entry(SqlType.INT2VECTOR, "int2vector", 22, 1006, -1),
          new Entry(SqlType.OIDVECTOR, "oidvector", 30, 1013, -1),
          new Entry(TypeKind.RECORD, "record", 2249, 2287, -1),
          new Entry(TypeKind.UNKNOWN, "unknown", 705, 1009, -2));

  private static final int MODIFIER_OFFSET = 4;
  private static final int USER_OID_OFFSET = 6;
  private static final long BLOCKS_PER_ERA = 4_000_037;
  private static final long USER_BLOCK_COUNT = 134_000_000;

  private static final Map<TypeKind, Entry> ENTRIES_BY_KIND =
      ENTRIES.stream()
          .collect(
              Collectors.toMap(entry -> entry.type().kind(), entry -> entry, (first, _) -> first));

  private PostgresTypes() {}

  /**
   * Returns the OID of a user's type or function. That of an array type is the next one. Relations
   * use other remainders modulo 8.
   */
  public static int getUserOid(long objectId) {
    long number =
        (objectId >>> Integer.SIZE) * BLOCKS_PER_ERA + Integer.toUnsignedLong((int) objectId);
    return (int)
        (ObjectDirectory.FIRST_USER_OID + 8 * (number % USER_BLOCK_COUNT) + USER_OID_OFFSET);
  }

  static boolean isUserOid(int oid) {
    return oid >= ObjectDirectory.FIRST_USER_OID && oid % 8 == USER_OID_OFFSET;
  }

  public static int getOid(SqlType type) {
    EnumType enumType = type.getScalarType().enumType();
    if (enumType != null) {
      return getUserOid(enumType.typeId()) + (isArray(type) ? 1 : 0);
    }
    if (type.kind() == TypeKind.RECORD && type.precision() > 0) {
      return type.precision();
    }
    return isArray(type) ? getEntry(type.getScalarType()).arrayOid() : getEntry(type).oid();
  }

  /** Returns the name in pg_type, such as {@code int4}. */
  public static String getName(SqlType type) {
    return isArray(type) ? "_" + getName(type.getScalarType()) : getEntry(type).name();
  }

  /** Returns the type that has {@code name} in pg_type, unless it is an array. */
  public static Optional<SqlType> findType(String name) {
    return ENTRIES.stream().filter(entry -> entry.name().equals(name)).map(Entry::type).findFirst();
  }

  /** Returns the size in bytes; negative for a variable size. */
  public static int getSize(SqlType type) {
    return isArray(type) ? -1 : getEntry(type).size();
  }

  public static int getModifier(SqlType type) {
    if (type.elementType() != null) {
      return getModifier(type.elementType());
    }
    if (type.precision() < 0 || type.kind() == TypeKind.RECORD) {
      return -1;
    }
    return MODIFIER_OFFSET
        + (type.kind() == TypeKind.NUMERIC
            ? (type.precision() << 16) | type.scale()
            : type.precision());
  }

  /** Returns the type of {@code oid}; UNKNOWN for 0. Raises 0A000 for an unsupported type. */
  public static SqlType getType(int oid) {
    return oid == 0
        ? SqlType.UNKNOWN
        : findType(oid)
            .orElseThrow(() -> SqlException.createUnsupported("the type with OID " + oid));
  }

  public static Optional<SqlType> findType(int oid) {
    for (Entry entry : ENTRIES) {
      if (entry.oid() == oid) {
        return Optional.of(entry.type());
      }
      if (entry.arrayOid() == oid && entry.type().elementType() == null) {
        return Optional.of(SqlType.createArray(entry.type()));
      }
    }
    return Optional.empty();
  }

  private static boolean isArray(SqlType type) {
    return type.elementType() != null && type.kind() != TypeKind.VECTOR;
  }

  private static Entry getEntry(SqlType type) {
    if (type.kind() == TypeKind.ENUM) {
      return new Entry(type, type.getEnumType().name(), getOid(type), getOid(type) + 1, 4);
    }
    return type.kind() == TypeKind.VECTOR
        ? ENTRIES.stream().filter(entry -> entry.type().equals(type)).findFirst().orElseThrow()
        : requireNonNull(ENTRIES_BY_KIND.get(type.kind()));
  }
}
