package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.BYTE_CHAR;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.OID;
import static dev.convoy.types.SqlType.SMALLINT;
import static dev.convoy.types.SqlType.TEXT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.convoy.cluster.Snapshot;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.server.system.ResourceRows.Row;
import dev.convoy.types.Collation;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.function.StringFunctions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code pg_catalog} about types, functions, operator classes and key words. */
final class TypeTables {
  private static final SqlType TEXT_ARRAY = SqlType.createArray(TEXT);
  private static final ResourceRows TYPES = ResourceRows.readResource("pg_type");
  private static final ResourceRows FUNCTIONS = ResourceRows.readResource("pg_proc");
  private static final ResourceRows OPERATOR_CLASSES = ResourceRows.readResource("pg_opclass");
  private static final Map<Long, Row> TYPES_BY_OID = Maps.uniqueIndex(TYPES.rows(), Row::getOid);
  private static final long SCHEMA_OID = CatalogSchema.PG_CATALOG.oid();

  private static final long INTERNAL_LANGUAGE_OID = 12;
  private static final long C_COLLATION_OID = 950;
  private static final long UTF8_COLLATION_OID = 811;

  /** A row of pg_proc. */
  record CatalogFunction(CatalogSchema schema, Row row) {}

  /** A row of pg_type. */
  record CatalogType(CatalogSchema schema, Row row) {
    String getName() {
      return row.getText("typname");
    }
  }

  private TypeTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        TYPES
            .createTable(
                context ->
                    listTypes(context.snapshot(), CatalogRelation.listAll(context)).stream()
                        .map(CatalogType::row)
                        .toList())
            .addColumn(
                "typnamespace", OID, row -> row.values().getOrDefault("typnamespace", SCHEMA_OID))
            .addContextColumn("typowner", OID, TypeTables::createOwnerGetter)
            .addColumn(
                "typrelid",
                OID,
                row -> row.getText("typtype").equals("c") ? row.getValue("typrelid") : 0)
            .addColumn("typbasetype", OID, Row.createGetter("typbasetype", 0))
            .addConstants("typdelim", BYTE_CHAR, ",")
            .addColumn("typnotnull", BOOLEAN, Row.createGetter("typnotnull", false))
            .addConstants("typisdefined", BOOLEAN, true)
            .addColumn("typtypmod", INTEGER, Row.createGetter("typtypmod", -1))
            .addConstants("typndims", INTEGER, 0)
            .addColumn("typdefault", TEXT, Row.createGetter("typdefault", null))
            .addColumn("typdefaultbin", TEXT, Row.createGetter("typdefault", null))
            .addConstants("typacl", TEXT_ARRAY, null),
        FUNCTIONS
            .createTable(
                context ->
                    listFunctions(context.snapshot()).stream().map(CatalogFunction::row).toList())
            .addColumn("pronargs", SMALLINT, row -> ((List<?>) row.getValue("proargtypes")).size())
            .addColumn("pronamespace", OID, Row.createGetter("pronamespace", SCHEMA_OID))
            .addColumn(
                "proowner", OID, Row.createGetter("proowner", AccessTables.ADMINISTRATOR_OID))
            .addColumn("prolang", OID, Row.createGetter("prolang", INTERNAL_LANGUAGE_OID))
            .addColumn("pronargdefaults", SMALLINT, Row.createGetter("pronargdefaults", 0))
            .addColumn("prosrc", TEXT, Row.createGetter("prosrc", ""))
            .addColumn("proidentity", TEXT, Row.createGetter("proidentity", null))
            .addColumn("prodefinition", TEXT, Row.createGetter("prodefinition", null))
            .addConstants("prosecdef", BOOLEAN, false)
            .addConstants("proparallel", BYTE_CHAR, "s")
            .addConstants("proconfig proacl", TEXT_ARRAY, null),
        UserTypeRows.createEnumTable(),
        OPERATOR_CLASSES
            .createTable()
            .addConstants("opcmethod", OID, RelationTables.BTREE_OID)
            .addConstants("opcnamespace", OID, SCHEMA_OID)
            .addConstants("opcowner", OID, AccessTables.ADMINISTRATOR_OID),
        ResourceRows.readResource("pg_get_keywords")
            .createTable()
            .addColumn("catdesc", TEXT, row -> describeCategory(row.getText("catcode"))));
  }

  static List<CatalogFunction> listFunctions(Snapshot snapshot) {
    UserTypeRows rows = new UserTypeRows(snapshot);
    return Stream.concat(
            FUNCTIONS.rows().stream()
                .map(row -> new CatalogFunction(CatalogSchema.PG_CATALOG, row)),
            UserTypeRows.listObjects(snapshot.getCatalog(), FunctionDescriptor.class).stream()
                .map(
                    function ->
                        new CatalogFunction(
                            rows.getSchema(function), rows.describeFunction(function))))
        .toList();
  }

  static String allocateArrayName(
      Set<List<Object>> usedNames, CatalogSchema schema, String elementName) {
    String name = "_" + elementName;
    while (!usedNames.add(List.of(schema, name))) {
      name = "_" + name;
    }
    return name;
  }

  /**
   * Returns the built-in and the user's types, and the row type of each table and view with its
   * array type.
   */
  static List<CatalogType> listTypes(Snapshot snapshot, List<CatalogRelation> relations) {
    List<CatalogType> types = new ArrayList<>();
    TYPES.rows().forEach(row -> types.add(new CatalogType(CatalogSchema.PG_CATALOG, row)));
    Set<List<Object>> usedNames = new HashSet<>();
    relations.forEach(relation -> usedNames.add(List.of(relation.schema(), relation.name())));
    types.addAll(new UserTypeRows(snapshot).listTypes(usedNames));
    for (CatalogRelation relation : relations) {
      if (relation instanceof CatalogRelation.Index
          || relation instanceof CatalogRelation.Sequence) {
        continue;
      }
      long oid = relation.getDependentOid(OidAllocator.ROW_TYPE_OFFSET);
      long arrayOid = relation.getDependentOid(OidAllocator.ARRAY_TYPE_OFFSET);
      String arrayName = allocateArrayName(usedNames, relation.schema(), relation.name());
      types.add(
          deriveType(
              relation,
              SqlType.RECORD,
              Map.of(
                  "oid",
                  oid,
                  "typname",
                  relation.name(),
                  "typtype",
                  "c",
                  "typcategory",
                  "C",
                  "typarray",
                  arrayOid)));
      types.add(
          deriveType(
              relation,
              SqlType.createArray(SqlType.RECORD),
              Map.of(
                  "oid",
                  arrayOid,
                  "typname",
                  arrayName,
                  "typtype",
                  "b",
                  "typcategory",
                  "A",
                  "typelem",
                  oid)));
    }
    return types;
  }

  /** Returns the row of pg_type for {@code type}. That of an enum lacks its names. */
  static Row getRow(SqlType type) {
    long oid = PostgresTypes.getOid(type);
    if (type.getScalarType().enumType() != null) {
      Row row = getRow(type.withScalarType(INTEGER)).withValues(Map.of("oid", oid));
      return type.enumType() == null
          ? row
          : row.withValues(
              Map.of(
                  "typtype",
                  "e",
                  "typcategory",
                  "E",
                  "typinput",
                  3506L,
                  "typoutput",
                  3507L,
                  "typreceive",
                  3532L,
                  "typsend",
                  3533L));
    }
    Row row = requireNonNull(TYPES_BY_OID.get(oid));
    Collation collation = type.getCollation();
    return collation == null
        ? row
        : row.withValues(
            Map.of(
                "typcollation", collation == Collation.C ? C_COLLATION_OID : UTF8_COLLATION_OID));
  }

  /**
   * Returns the OID of the operator class with which an index orders the values of {@code type}.
   */
  static long getOperatorClassOid(SqlType type) {
    String name =
        switch (type.kind()) {
          case VARCHAR -> "text";
          case ENUM -> "enum";
          // Release 0.3.0 accepted such a key, which compares as text.
          case JSON -> "text";
          case ARRAY -> "array";
          case VECTOR -> type.equals(SqlType.OIDVECTOR) ? "oidvector" : "array";
          default -> PostgresTypes.getName(type.isOid() ? OID : type);
        };
    return OPERATOR_CLASSES.rows().stream()
        .filter(row -> row.getText("opcname").equals(name + "_ops"))
        .findFirst()
        .orElseThrow()
        .getOid();
  }

  private static CatalogType deriveType(
      CatalogRelation relation, SqlType template, Map<String, Object> values) {
    String sqlName =
        StringFunctions.quoteIdentifier(relation.name())
            + (template.elementType() == null ? "" : "[]");
    return new CatalogType(
        relation.schema(),
        getRow(template)
            .withValues(values)
            .withValues(
                Map.of(
                    "typnamespace",
                    relation.schema().oid(),
                    "typrelid",
                    relation.oid(),
                    "typsqlname",
                    sqlName)));
  }

  private static Function<Row, @Nullable Object> createOwnerGetter(SystemContext context) {
    Map<Object, CatalogRelation> relations =
        Maps.uniqueIndex(CatalogRelation.listAll(context), CatalogRelation::oid);
    Function<CatalogRelation, @Nullable Object> owners = AccessTables.createOwnerGetter(context);
    return row -> {
      CatalogRelation relation = relations.get(row.values().get("typrelid"));
      return relation == null
          ? row.values().getOrDefault("typowner", AccessTables.ADMINISTRATOR_OID)
          : owners.apply(relation);
    };
  }

  private static String describeCategory(String code) {
    return switch (code) {
      case "R" -> "reserved";
      case "T" -> "reserved (can be function or type name)";
      case "C" -> "unreserved (cannot be function or type name)";
      default -> "unreserved";
    };
  }
}
