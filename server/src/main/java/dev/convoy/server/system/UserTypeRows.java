package dev.convoy.server.system;

import dev.convoy.cluster.Snapshot;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.Securable;
import dev.convoy.server.system.ResourceRows.Row;
import dev.convoy.server.system.TypeTables.CatalogType;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.function.StringFunctions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** The rows of {@code pg_type}, {@code pg_enum} and {@code pg_proc} for the user's objects. */
final class UserTypeRows {
  private static final long SQL_LANGUAGE_OID = 14;

  private final Catalog catalog;
  private final AccessCatalog access;
  private final Map<String, Long> roleOids;
  private final Map<String, CatalogSchema> schemas;

  private record Label(long oid, long typeOid, int position, String text) {}

  UserTypeRows(Snapshot snapshot) {
    catalog = snapshot.getCatalog();
    access = AccessCatalog.of(snapshot);
    roleOids = AccessTables.getRoleOids(access);
    schemas = CatalogSchema.mapAll(snapshot);
  }

  static long getOid(RelationDescriptor object) {
    return PostgresTypes.getUserOid(object.relationId());
  }

  static <T extends RelationDescriptor> List<T> listObjects(Catalog catalog, Class<T> type) {
    return Securable.listOwnableObjects(catalog).stream()
        .filter(type::isInstance)
        .map(BuiltInCalls.createQualifier(catalog)::rewriteObject)
        .map(type::cast)
        .toList();
  }

  static VirtualTable<?> createEnumTable() {
    return new VirtualTable<>("pg_catalog", "pg_enum", UserTypeRows::listLabels)
        .addColumn("oid", SqlType.OID, Label::oid)
        .addColumn("enumtypid", SqlType.OID, Label::typeOid)
        .addColumn("enumsortorder", SqlType.REAL, label -> (double) label.position())
        .addColumn("enumlabel", SqlType.NAME, Label::text);
  }

  private static List<Label> listLabels(SystemContext context) {
    OidAllocator oids = new OidAllocator();
    List<Label> labels = new ArrayList<>();
    for (EnumDescriptor object : listObjects(context.getCatalog(), EnumDescriptor.class)) {
      int position = 0;
      for (long key : object.type().sortKeys()) {
        labels.add(
            new Label(
                oids.allocateHashed(object.relationId() + "." + key),
                getOid(object),
                ++position,
                object.type().getLabel(key)));
      }
    }
    return labels;
  }

  CatalogSchema getSchema(RelationDescriptor object) {
    return Objects.requireNonNull(schemas.get(object.schema()));
  }

  private Map<String, Object> describeObject(RelationDescriptor object, String prefix) {
    return Map.of(
        "oid",
        getOid(object),
        prefix + "name",
        ObjectReferences.Name.of(object).name(),
        prefix + "namespace",
        getSchema(object).oid(),
        prefix + "owner",
        roleOids.getOrDefault(
            access.getList(Securable.of(object)).ownerName(),
            (long) AccessTables.ADMINISTRATOR_OID));
  }

  /** Adds the schema and name of each type to {@code usedNames}. */
  List<CatalogType> listTypes(Set<List<Object>> usedNames) {
    List<RelationDescriptor.TypeOrFunction> objects =
        listObjects(catalog, RelationDescriptor.TypeOrFunction.class).stream()
            .filter(object -> !(object instanceof FunctionDescriptor))
            .toList();
    objects.forEach(object -> usedNames.add(List.of(getSchema(object), object.name())));
    List<CatalogType> types = new ArrayList<>();
    for (RelationDescriptor object : objects) {
      String sqlName = StringFunctions.quoteIdentifier(object.name());
      Row row =
          (object instanceof DomainDescriptor domain
                  ? describeDomain(domain)
                  : TypeTables.getRow(SqlType.createEnum(((EnumDescriptor) object).type())))
              .withValues(describeObject(object, "typ"))
              .withValues(Map.of("typsqlname", sqlName, "typarray", getOid(object) + 1));
      Row arrayRow =
          TypeTables.getRow(SqlType.createArray(SqlType.INTEGER))
              .withValues(describeObject(object, "typ"))
              .withValues(
                  Map.of(
                      "oid",
                      getOid(object) + 1,
                      "typname",
                      TypeTables.allocateArrayName(usedNames, getSchema(object), object.name()),
                      "typsqlname",
                      sqlName + "[]",
                      "typelem",
                      getOid(object),
                      "typcollation",
                      row.getValue("typcollation")));
      Collections.addAll(
          types,
          new CatalogType(getSchema(object), row),
          new CatalogType(getSchema(object), arrayRow));
    }
    return types;
  }

  private Row describeDomain(DomainDescriptor domain) {
    ColumnDescriptor value = domain.value();
    Row row =
        TypeTables.getRow(value.type())
            .withValues(
                Map.of(
                    "typtype",
                    "d",
                    "typelem",
                    0L,
                    "typispreferred",
                    false,
                    "typbasetype",
                    DomainDescriptor.getDeclaredOid(catalog, value),
                    "typtypmod",
                    value.domainId() == null ? PostgresTypes.getModifier(value.type()) : -1,
                    "typnotnull",
                    !value.isNullable()));
    return value.defaultSql() == null
        ? row
        : row.withValues(Map.of("typdefault", value.defaultSql()));
  }

  Row describeFunction(FunctionDescriptor function) {
    TypeFormatter formatter = new TypeFormatter(catalog);
    List<ColumnDescriptor> inputs = function.parameters();
    List<ColumnDescriptor> all =
        function.hasOutputColumns()
            ? ImmutableLists.concatenate(inputs, function.results())
            : inputs;
    Map<String, Object> values = new HashMap<>(describeObject(function, "pro"));
    values.put("prokind", "f");
    values.put("prolang", SQL_LANGUAGE_OID);
    values.put("proisstrict", function.body().isStrict());
    values.put("proretset", function.returnsSet());
    values.put(
        "provolatile", function.body().volatility().substring(0, 1).toLowerCase(Locale.ROOT));
    values.put("provariadic", 0L);
    values.put(
        "prorettype",
        function.results().size() > 1
            ? PostgresTypes.getOid(SqlType.RECORD)
            : listTypeOids(function.results()).getFirst());
    values.put("proargtypes", listTypeOids(inputs));
    values.put(
        "pronargdefaults", inputs.stream().filter(input -> input.defaultSql() != null).count());
    values.put("prosrc", function.body().querySql());
    values.put("proresult", formatter.formatResult(function));
    values.put("proarguments", formatter.formatArguments(function, true));
    values.put("proidentity", formatter.formatArguments(function, false));
    values.put("prodefinition", formatter.formatFunction(function, "CREATE OR REPLACE", false));
    if (all.stream().anyMatch(parameter -> !parameter.name().isEmpty())) {
      values.put("proargnames", all.stream().map(ColumnDescriptor::name).toList());
    }
    if (function.hasOutputColumns()) {
      values.put("proallargtypes", listTypeOids(all));
      values.put(
          "proargmodes",
          IntStream.range(0, all.size())
              .mapToObj(index -> index < inputs.size() ? "i" : function.returnsSet() ? "t" : "o")
              .toList());
    }
    return new Row(values);
  }

  private List<Long> listTypeOids(List<ColumnDescriptor> columns) {
    return columns.stream()
        .map(column -> (long) DomainDescriptor.getDeclaredOid(catalog, column))
        .toList();
  }
}
