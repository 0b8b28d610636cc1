package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.BYTE_CHAR;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.NAME;
import static dev.convoy.types.SqlType.OID;
import static dev.convoy.types.SqlType.SMALLINT;
import static dev.convoy.types.SqlType.TEXT;

import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.StatementDescription;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.server.system.CatalogRelation.Index;
import dev.convoy.server.system.CatalogRelation.SystemRelation;
import dev.convoy.server.system.CatalogRelation.Table;
import dev.convoy.server.system.CatalogRelation.View;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.function.StringFunctions;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The tables {@code pg_attribute} and {@code pg_attrdef}. The column attdefault is Convoy's own.
 */
final class AttributeTables {
  private static final String SCHEMA = "pg_catalog";
  private static final Map<CatalogRelation, List<ColumnDescriptor>> SYSTEM_COLUMNS =
      new ConcurrentHashMap<>();

  record Attribute(
      CatalogRelation relation,
      int number,
      ColumnDescriptor column,
      IdentityKind identity,
      List<RelationDescriptor.Sequence> sequences) {
    Object getTypeProperty(String columnName) {
      return TypeTables.getRow(column.type()).getValue(columnName);
    }
  }

  record ColumnDefault(long oid, Attribute attribute) {}

  private AttributeTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        createAttributeTable(),
        new VirtualTable<>(SCHEMA, "pg_attrdef", AttributeTables::listDefaults)
            .addColumn("oid", OID, ColumnDefault::oid)
            .addColumn("adrelid", OID, row -> row.attribute().relation().oid())
            .addColumn("adnum", SMALLINT, row -> row.attribute().number())
            .addColumn("adbin", TEXT, row -> row.attribute().column().defaultSql()));
  }

  static List<ColumnDefault> listDefaults(SystemContext context) {
    OidAllocator oids = new OidAllocator();
    return listAttributes(context, Table.class).stream()
        .filter(attribute -> attribute.column().defaultSql() != null)
        .map(
            attribute ->
                new ColumnDefault(
                    oids.allocateHashed(attribute.relation().oid() + "." + attribute.number()),
                    attribute))
        .toList();
  }

  private static VirtualTable<Attribute> createAttributeTable() {
    return new VirtualTable<>(
            SCHEMA, "pg_attribute", context -> listAttributes(context, CatalogRelation.class))
        .addColumn("attrelid", OID, attribute -> attribute.relation().oid())
        .addColumn("attname", NAME, attribute -> attribute.column().name())
        .addColumn("attnum", SMALLINT, Attribute::number)
        .addContextColumn(
            "atttypid",
            OID,
            context ->
                attribute ->
                    DomainDescriptor.getDeclaredOid(
                        context.snapshot().getCatalog(), attribute.column()))
        .addColumn(
            "atttypmod",
            INTEGER,
            attribute ->
                attribute.column().domainId() == null
                    ? PostgresTypes.getModifier(attribute.column().type())
                    : -1)
        .addColumn("attlen", SMALLINT, attribute -> attribute.getTypeProperty("typlen"))
        .addColumn(
            "attndims",
            INTEGER,
            attribute ->
                attribute.relation().kind().equals("r")
                        && attribute.column().type().elementType() != null
                    ? 1
                    : 0)
        .addColumn("attcollation", OID, attribute -> attribute.getTypeProperty("typcollation"))
        .addColumn("attnotnull", BOOLEAN, attribute -> !attribute.column().isNullable())
        .addColumn("atthasdef", BOOLEAN, attribute -> attribute.column().defaultSql() != null)
        .addColumn("attdefault", TEXT, attribute -> attribute.column().defaultSql())
        .addConstants("attstattarget", INTEGER, -1)
        .addConstants("attinhcount", INTEGER, 0)
        .addConstants("attisdropped atthasmissing", BOOLEAN, false)
        .addConstants("attislocal", BOOLEAN, true)
        .addColumn("attstorage", BYTE_CHAR, attribute -> attribute.getTypeProperty("typstorage"))
        .addColumn(
            "attidentity",
            BYTE_CHAR,
            attribute ->
                switch (attribute.identity()) {
                  case NONE -> "";
                  case BY_DEFAULT -> "d";
                  case ALWAYS -> "a";
                })
        .addConstants("attgenerated attcompression", BYTE_CHAR, "")
        .addContextColumn(
            "attacl",
            SqlType.createArray(TEXT),
            context ->
                attribute ->
                    AccessTables.formatColumnList(
                        context, attribute.relation(), attribute.number()))
        .addConstants("attoptions attfdwoptions", SqlType.createArray(TEXT), null);
  }

  private static List<Attribute> listAttributes(
      SystemContext context, Class<? extends CatalogRelation> relationType) {
    List<Attribute> attributes = new ArrayList<>();
    for (CatalogRelation relation : CatalogRelation.listAll(context, relationType)) {
      List<ColumnDescriptor> columns = listColumns(context, relation);
      List<Integer> numbers =
          relation instanceof Table table
              ? table.relation().columnIds()
              : IntStream.rangeClosed(1, columns.size()).boxed().toList();
      for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
        attributes.add(
            createAttribute(context, relation, numbers.get(ordinal), columns.get(ordinal)));
      }
    }
    return attributes;
  }

  /**
   * Shows the default as PostgreSQL does: none for an identity column, and the shortest name of
   * each sequence.
   */
  private static Attribute createAttribute(
      SystemContext context, CatalogRelation relation, int number, ColumnDescriptor column) {
    String sql = column.defaultSql();
    IdentityKind identity = IdentityKind.NONE;
    List<RelationDescriptor.Sequence> sequences =
        SequenceReferences.listSequences(context.snapshot().getCatalog(), column);
    for (RelationDescriptor.Sequence sequence : sequences) {
      Catalog catalog = context.getCatalog();
      boolean isVisible =
          context
              .getSearchPath()
              .findSchema(catalog, new QualifiedName(null, sequence.name()))
              .map(catalog::resolveSchema)
              .equals(Optional.of(sequence.schema()));
      String name =
          (isVisible ? "" : StringFunctions.quoteIdentifier(sequence.schema()) + ".")
              + StringFunctions.quoteIdentifier(sequence.name());
      sql =
          Objects.requireNonNull(sql)
              .replace(
                  SequenceReferences.formatCall(sequence), SequenceReferences.formatCall(name));
      identity = sequence.identity();
    }
    return new Attribute(
        relation,
        number,
        column.withDefault(identity == IdentityKind.NONE ? sql : null),
        identity,
        sequences);
  }

  /** An invalid view has no columns, so that it does not fail the queries about other relations. */
  private static List<ColumnDescriptor> listColumns(
      SystemContext context, CatalogRelation relation) {
    return switch (relation) {
      case Table table -> table.getDescriptor().columns();
      case Index index ->
          index.getOrdinals().stream()
              .map(index.table().getDescriptor().columns()::get)
              .map(column -> new ColumnDescriptor(column.name(), column.type(), true, null))
              .toList();
      case View(_, _, RelationDescriptor.View view) ->
          createColumns(
              view.columnNames(),
              // The printed text of the row does not tell all overloads apart.
              context
                  .getCatalog()
                  .findView(view.schema(), view.name())
                  .flatMap(context.getStoredViews()::findColumnTypes)
                  .orElse(List.of()));
      case CatalogRelation.Sequence sequence ->
          createColumns(
              sequence.relation().columnNames(), List.of(SqlType.BIGINT, SqlType.BIGINT, BOOLEAN));
      case SystemRelation _ -> {
        List<ColumnDescriptor> columns = SYSTEM_COLUMNS.get(relation);
        if (columns == null) {
          columns = bindColumns(context, relation);
          SYSTEM_COLUMNS.put(relation, columns);
        }
        yield columns;
      }
    };
  }

  private static List<ColumnDescriptor> bindColumns(
      SystemContext context, CatalogRelation relation) {
    String sql = "SELECT * FROM " + relation.schema().name() + "." + relation.name();
    StatementDescription description =
        new Binder(context.getCatalog(), EvaluationContext.DEFAULT, context.getFunctions())
            .describe(
                (Statement.Bindable) SqlParser.parseStatements(sql).getFirst().statement(),
                List.of());
    return createColumns(description.columnNames(), description.columnTypes());
  }

  private static List<ColumnDescriptor> createColumns(List<String> names, List<SqlType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> new ColumnDescriptor(names.get(index), types.get(index), true, null))
        .toList();
  }
}
