package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.REAL;
import static dev.convoy.types.SqlType.SMALLINT;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;
import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.activity.SessionStatus;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.settings.Setting;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.PostgresTypes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of {@code pg_catalog} that need the node's state; views.sql derives the others. The
 * columns reldefinition, attdefault, typsqlname and relisaccessible are Convoy's own.
 */
final class PostgresTables {
  private static final String SCHEMA = "pg_catalog";
  private static final SqlType OID = SqlType.CATALOG_OID;
  private static final SqlType TEXT_ARRAY = SqlType.createArray(TEXT);
  // These OIDs also appear in the SQL scripts.
  private static final int OPERATOR_CLASS_OID = 13_003;
  private static final Map<String, Integer> SCHEMA_OIDS =
      Map.of(SCHEMA, 11, "public", 2200, "information_schema", 13_000, "convoy", 13_001);

  private static final int TEMPORARY_SCHEMA_OID = 13_002;
  private static final int DEFAULT_COLLATION_OID = 100;
  private static final Map<String, Integer> ACCESS_METHOD_OIDS = Map.of("r", 2, "i", 403, "v", 0);

  private record Attribute(long relationOid, int number, ColumnDescriptor column) {}

  private record TypeRow(int oid, String name, String sqlName, int size, SqlType type) {
    TypeRow(SqlType type) {
      this(
          PostgresTypes.getOid(type),
          PostgresTypes.getName(type),
          type.toString().replace("bpchar", "character"),
          PostgresTypes.getSize(type),
          type);
    }

    /**
     * Returns the name of PostgreSQL's conversion function, by which drivers recognize the type.
     */
    String getFunctionName(String suffix) {
      if (type.elementType() != null) {
        return "array_" + suffix;
      }
      return name + (name.matches("numeric|date|time.*|interval|uuid") ? "_" : "") + suffix;
    }
  }

  private PostgresTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        createClassTable(),
        createAttributeTable(),
        createIndexTable(),
        createTypeTable(),
        createActivityTable(),
        createSettingsTable(),
        createCursorTable());
  }

  private static VirtualTable<CatalogRelation> createClassTable() {
    return new VirtualTable<>(SCHEMA, "pg_class", CatalogRelation::listAll)
        .addColumn("oid", OID, CatalogRelation::oid)
        .addColumn("relname", TEXT, CatalogRelation::name)
        .addColumn(
            "relnamespace",
            OID,
            relation -> SCHEMA_OIDS.getOrDefault(relation.schema(), TEMPORARY_SCHEMA_OID))
        .addColumn("relkind", TEXT, CatalogRelation::kind)
        .addColumn("relam", OID, relation -> ACCESS_METHOD_OIDS.get(relation.kind()))
        .addColumn("reltuples", REAL, relation -> (double) (float) relation.rowCount())
        // As in PostgreSQL, true only means that pg_index may have a row for the table.
        .addColumn("relhasindex", BOOLEAN, relation -> relation.kind().equals("r"))
        .addColumn(
            "reloptions",
            TEXT_ARRAY,
            relation ->
                relation.kind().equals("r") ? listOptions(requireNonNull(relation.table())) : null)
        .addColumn("reldefinition", TEXT, CatalogRelation::definition)
        .addContextColumn("relowner", OID, AccessTables::createOwnerGetter)
        .addContextColumn("relacl", TEXT_ARRAY, AccessTables::createListGetter)
        .addContextColumn("relisaccessible", BOOLEAN, AccessTables::createAccessibilityGetter)
        .addConstants("reltype reloftype relfilenode reltablespace reltoastrelid", OID, 0)
        .addConstants("relpages relchecks", INTEGER, 0)
        .addConstants(
            "relisshared relhasrules relhastriggers relhassubclass relrowsecurity relforcerowsecurity relispartition",
            BOOLEAN,
            false)
        .addConstants("relispopulated", BOOLEAN, true)
        .addColumn(
            "relpersistence",
            TEXT,
            relation -> TemporarySchema.isTemporary(relation.schema()) ? "t" : "p")
        .addConstants("relreplident", TEXT, "d")
        .addConstants("relpartbound", TEXT, null);
  }

  private static List<String> listOptions(TableDescriptor table) {
    return SchemaFormatter.getOptions(table).entrySet().stream()
        .map(option -> option.getKey() + "=" + option.getValue())
        .toList();
  }

  private static VirtualTable<Attribute> createAttributeTable() {
    return new VirtualTable<>(SCHEMA, "pg_attribute", PostgresTables::listAttributes)
        .addColumn("attrelid", OID, Attribute::relationOid)
        .addColumn("attname", TEXT, attribute -> attribute.column().name())
        .addColumn("attnum", SMALLINT, Attribute::number)
        .addColumn("atttypid", OID, attribute -> PostgresTypes.getOid(attribute.column().type()))
        .addColumn(
            "atttypmod",
            INTEGER,
            attribute ->
                PostgresTypes.getModifier(
                    Objects.requireNonNullElse(
                        attribute.column().type().elementType(), attribute.column().type())))
        .addColumn(
            "attlen", SMALLINT, attribute -> PostgresTypes.getSize(attribute.column().type()))
        .addColumn(
            "attndims",
            INTEGER,
            attribute -> attribute.column().type().elementType() == null ? 0 : 1)
        .addColumn("attcollation", OID, attribute -> getCollationOid(attribute.column().type()))
        .addColumn("attnotnull", BOOLEAN, attribute -> !attribute.column().isNullable())
        .addColumn("atthasdef", BOOLEAN, attribute -> attribute.column().defaultSql() != null)
        .addColumn("attdefault", TEXT, attribute -> attribute.column().defaultSql())
        .addConstants("attstattarget", INTEGER, -1)
        .addConstants("attinhcount", INTEGER, 0)
        .addConstants("attisdropped atthasmissing", BOOLEAN, false)
        .addConstants("attislocal", BOOLEAN, true)
        .addConstants("attstorage", TEXT, "p")
        .addConstants("attidentity attgenerated attcompression", TEXT, "")
        .addConstants("attacl attoptions attfdwoptions", TEXT_ARRAY, null);
  }

  private static List<Attribute> listAttributes(SystemContext context) {
    List<Attribute> attributes = new ArrayList<>();
    for (CatalogRelation relation : CatalogRelation.listAll(context)) {
      int number = 0;
      for (ColumnDescriptor column : relation.columns().get()) {
        attributes.add(new Attribute(relation.oid(), ++number, column));
      }
    }
    return attributes;
  }

  private static VirtualTable<CatalogRelation> createIndexTable() {
    Function<CatalogRelation, List<Integer>> key =
        relation ->
            relation.index() != null
                ? relation.index().tableOrdinals()
                : requireNonNull(relation.table()).primaryKey();
    Function<CatalogRelation, Integer> keyCount =
        relation ->
            relation.index() != null
                ? relation.index().keyColumnCount()
                : key.apply(relation).size();
    Function<CatalogRelation, @Nullable Object> zeros =
        index -> Collections.nCopies(keyCount.apply(index), 0);
    return new VirtualTable<>(
            SCHEMA,
            "pg_index",
            context ->
                CatalogRelation.listAll(context).stream()
                    .filter(relation -> relation.kind().equals("i"))
                    .toList())
        .addColumn("indexrelid", OID, CatalogRelation::oid)
        .addColumn("indrelid", OID, CatalogRelation::tableOid)
        .addColumn("indnatts", SMALLINT, index -> key.apply(index).size())
        .addColumn("indnkeyatts", SMALLINT, keyCount::apply)
        .addColumn(
            "indkey",
            SqlType.CATALOG_VECTOR,
            index -> key.apply(index).stream().map(ordinal -> ordinal + 1).toList())
        .addColumn("indoption", SqlType.CATALOG_VECTOR, zeros)
        .addColumn(
            "indclass",
            SqlType.createArray(OID).toZeroBasedArray(),
            index -> Collections.nCopies(keyCount.apply(index), OPERATOR_CLASS_OID))
        .addColumn("indcollation", SqlType.createArray(OID).toZeroBasedArray(), zeros)
        .addColumn("indisunique", BOOLEAN, relation -> relation.index() == null)
        .addColumn("indisprimary", BOOLEAN, relation -> relation.index() == null)
        .addConstants("indimmediate indisvalid indisready indislive", BOOLEAN, true)
        .addConstants(
            "indnullsnotdistinct indisexclusion indisclustered indcheckxmin indisreplident",
            BOOLEAN,
            false)
        .addConstants("indexprs", TEXT, null)
        .addColumn(
            "indpred",
            TEXT,
            relation -> relation.index() != null ? relation.index().predicateSql() : null);
  }

  private static VirtualTable<TypeRow> createTypeTable() {
    List<TypeRow> types =
        Stream.concat(
                Arrays.stream(TypeKind.values())
                    .filter(kind -> kind != TypeKind.ARRAY && kind != TypeKind.UNKNOWN)
                    .map(SqlType::of)
                    .flatMap(type -> Stream.of(type, SqlType.createArray(type)))
                    .map(TypeRow::new),
                Stream.of(
                    new TypeRow(19, "name", "name", 64, TEXT),
                    new TypeRow(26, "oid", "oid", 4, OID)))
            .toList();
    return new VirtualTable<>(SCHEMA, "pg_type", _ -> types)
        .addColumn("oid", OID, TypeRow::oid)
        .addColumn("typname", TEXT, TypeRow::name)
        .addColumn("typsqlname", TEXT, TypeRow::sqlName)
        .addColumn("typlen", SMALLINT, TypeRow::size)
        .addColumn("typcategory", SqlType.CATALOG_CHAR, row -> getCategory(row.type()))
        .addColumn(
            "typelem",
            OID,
            row ->
                row.type().elementType() == null
                    ? 0
                    : PostgresTypes.getOid(row.type().elementType()))
        .addColumn(
            "typarray",
            OID,
            row ->
                row.type().elementType() == null
                    ? PostgresTypes.getOid(SqlType.createArray(row.type()))
                    : 0)
        .addColumn(
            "typinput",
            TEXT,
            row -> row.type().elementType() == null ? row.name() + "in" : "array_in")
        .addColumn("typreceive", TEXT, row -> row.getFunctionName("recv"))
        .addColumn("typsend", TEXT, row -> row.getFunctionName("send"))
        .addColumn("typcollation", OID, row -> getCollationOid(row.type()))
        .addConstants("typnamespace", OID, SCHEMA_OIDS.get(SCHEMA))
        .addConstants("typowner", OID, AccessTables.ADMINISTRATOR_OID)
        .addConstants("typrelid typbasetype", OID, 0)
        .addConstants("typtype", SqlType.CATALOG_CHAR, "b")
        .addConstants("typdelim", SqlType.CATALOG_CHAR, ",")
        .addConstants("typstorage", SqlType.CATALOG_CHAR, "p")
        .addConstants("typnotnull", BOOLEAN, false)
        .addConstants("typisdefined", BOOLEAN, true)
        .addConstants("typtypmod", INTEGER, -1)
        .addConstants("typndims", INTEGER, 0)
        .addConstants("typdefault typdefaultbin", TEXT, null)
        .addConstants("typacl", TEXT_ARRAY, null);
  }

  private static String getCategory(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> "B";
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> "N";
      case TEXT, VARCHAR, CHAR -> "S";
      case DATE, TIMESTAMP, TIMESTAMPTZ -> "D";
      case INTERVAL -> "T";
      case ARRAY -> "A";
      default -> "U";
    };
  }

  private static int getCollationOid(SqlType type) {
    return type.getPhysicalType() == PhysicalType.TEXT ? DEFAULT_COLLATION_OID : 0;
  }

  private static VirtualTable<SessionStatus> createActivityTable() {
    return new VirtualTable<>(SCHEMA, "pg_stat_activity", PostgresTables::listSessions)
        .addConstants("datid", OID, 1)
        .addConstants("datname", TEXT, SystemContext.DATABASE_NAME)
        .addColumn("pid", INTEGER, SessionStatus::processId)
        .addColumn("node_id", INTEGER, SessionStatus::nodeId)
        .addColumn("usename", TEXT, SessionStatus::userName)
        .addColumn("application_name", TEXT, SessionStatus::applicationName)
        .addColumn("client_addr", TEXT, SessionStatus::clientAddress)
        .addColumn("backend_start", TIMESTAMPTZ, SessionStatus::sessionStartMicroseconds)
        .addColumn("query_start", TIMESTAMPTZ, SessionStatus::statementStartMicroseconds)
        .addConstants("wait_event_type wait_event", TEXT, null)
        .addColumn("state", TEXT, SessionStatus::state)
        .addColumn("query", TEXT, SessionStatus::sql)
        .addConstants("backend_type", TEXT, "client backend");
  }

  private static List<SessionStatus> listSessions(SystemContext context) {
    return context
        .sessions()
        .listSessions(context.cluster().getStatus(), context.getVisibleOwner());
  }

  private static VirtualTable<String> createCursorTable() {
    return new VirtualTable<String>(
            SCHEMA,
            "pg_cursors",
            context ->
                context.session().getPortalNames().stream()
                    .filter(name -> !name.isEmpty())
                    .toList())
        .addColumn("name", TEXT, name -> name)
        .addConstants("is_holdable is_binary is_scrollable", BOOLEAN, false);
  }

  private static VirtualTable<Setting> createSettingsTable() {
    return new VirtualTable<Setting>(SCHEMA, "pg_settings", _ -> List.of(Setting.values()))
        .addColumn("name", TEXT, Setting::getParameterName)
        .addContextColumn(
            "setting",
            TEXT,
            context ->
                setting ->
                    setting.isTimeout()
                        ? Long.toString(context.settings().getMilliseconds(setting))
                        : context.settings().getValue(setting))
        .addColumn("unit", TEXT, setting -> setting.isTimeout() ? "ms" : null)
        .addConstants("category short_desc", TEXT, null)
        .addContextColumn("shown_setting", TEXT, context -> context.settings()::getValue);
  }
}
