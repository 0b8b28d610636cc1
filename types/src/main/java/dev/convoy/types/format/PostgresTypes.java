package dev.convoy.types.format;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The identifiers of types in PostgreSQL's protocol and catalogs. */
public final class PostgresTypes {
  private record Entry(TypeKind kind, String name, int oid, int arrayOid, int size) {}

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
          new Entry(TypeKind.UNKNOWN, "unknown", 705, 1009, -2));
  // Types that exist only in the protocol. Their values are text and bigint.
  public static final int CATALOG_CHAR_OID = 18;
  public static final int OID_TYPE_OID = 26;
  public static final int OID_ARRAY_OID = 1028;

  private static final int MODIFIER_OFFSET = 4;

  private static final Map<TypeKind, Entry> ENTRIES_BY_KIND =
      ENTRIES.stream().collect(Collectors.toMap(Entry::kind, entry -> entry, (first, _) -> first));

  private PostgresTypes() {}

  public static int getOid(SqlType type) {
    return type.elementType() != null
        ? getEntry(type.elementType()).arrayOid()
        : getEntry(type).oid();
  }

  /** Returns the OID by which RowDescription describes a column of {@code type}. */
  public static int getResultOid(SqlType type) {
    if (SqlType.CATALOG_OID.equals(type.elementType())) {
      return OID_ARRAY_OID;
    }
    return type.equals(SqlType.CATALOG_CHAR) ? CATALOG_CHAR_OID : getOid(type);
  }

  /** Returns the name in pg_type, such as {@code int4}. */
  public static String getName(SqlType type) {
    return type.elementType() != null ? "_" + getName(type.elementType()) : getEntry(type).name();
  }

  /** Returns the size in bytes; negative for a variable size. */
  public static int getSize(SqlType type) {
    return type.elementType() != null ? -1 : getEntry(type).size();
  }

  public static int getModifier(SqlType type) {
    if (type.elementType() != null) {
      return getModifier(type.elementType());
    }
    if (type.precision() < 0) {
      return -1;
    }
    return MODIFIER_OFFSET
        + (type.kind() == TypeKind.NUMERIC
            ? (type.precision() << 16) | type.scale()
            : type.precision());
  }

  /** Returns the type of {@code oid}; UNKNOWN for 0. Raises 0A000 for an unsupported type. */
  public static SqlType getType(int oid) {
    if (oid == 0) {
      return SqlType.UNKNOWN;
    }
    for (Entry entry : ENTRIES) {
      if (entry.oid() == oid) {
        return SqlType.of(entry.kind());
      }
      if (entry.arrayOid() == oid) {
        return SqlType.createArray(SqlType.of(entry.kind()));
      }
    }
    throw SqlException.createUnsupported("the type with OID " + oid);
  }

  private static Entry getEntry(SqlType type) {
    return requireNonNull(ENTRIES_BY_KIND.get(type.kind()));
  }
}
