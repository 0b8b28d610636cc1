package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;

import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.ColumnGrant;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.DefaultCollations;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.PredefinedRole;
import dev.convoy.server.security.Securable;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables and columns about roles, owners and privileges. */
final class AccessTables {
  /** Also appears in the SQL scripts. */
  static final int ADMINISTRATOR_OID = 10;

  private static final SqlType TEXT_ARRAY = SqlType.createArray(TEXT);

  private record RoleRow(long oid, Role role) {
    boolean canWrite() {
      return role.isSuperuser() || role.groupNames().contains(PredefinedRole.WRITER.getRoleName());
    }
  }

  private record Membership(Role member, String roleName) {}

  private record Grant(
      Securable object, String ownerName, String granteeName, Set<Privilege> privileges) {
    @Nullable String getSchemaName() {
      return TemporarySchema.isTemporary(object.schema())
          ? CatalogSchema.PG_TEMP.name()
          : Strings.emptyToNull(object.schema());
    }
  }

  private record ColumnRow(long relationOid, int columnId, Grant grant) {}

  private AccessTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        createSchemaTable(),
        createDatabaseTable(),
        new VirtualTable<>("pg_catalog", "pg_roles", AccessTables::listCurrentRoles)
            .addColumn("oid", SqlType.OID, RoleRow::oid)
            .addColumn("rolname", SqlType.NAME, row -> row.role().name())
            .addColumn("rolsuper", BOOLEAN, row -> row.role().isSuperuser())
            .addColumn("rolcanlogin", BOOLEAN, row -> row.role().canLogin())
            .addColumn("rolconfig", TEXT_ARRAY, row -> listSettings(row.role()))
            .addColumn("rolconnlimit", INTEGER, row -> row.role().connectionLimit())
            .addColumn("rolvaliduntil", TIMESTAMPTZ, row -> row.role().validUntil())
            .addConstants("rolinherit", BOOLEAN, true)
            .addConstants("rolcreaterole rolcreatedb rolreplication", BOOLEAN, false)
            .addColumn("rolbypassrls", BOOLEAN, row -> row.role().bypassesRowSecurity())
            .addConstants("rolpassword", TEXT, "********")
            // PostgreSQL lacks this column. Stored views may name it, so it cannot be removed.
            .addColumn("rolcanwrite", BOOLEAN, RoleRow::canWrite),
        new VirtualTable<>("convoy", "role_memberships", AccessTables::listMemberships)
            .addColumn("member_name", TEXT, row -> row.member().name())
            .addColumn("role_name", TEXT, Membership::roleName)
            .addColumn(
                "is_direct", BOOLEAN, row -> row.member().groupNames().contains(row.roleName())),
        new VirtualTable<>("convoy", "privileges", AccessTables::listGrants)
            .addColumn(
                "object_kind", TEXT, grant -> grant.object().kind().name().toLowerCase(Locale.ROOT))
            .addColumn("object_name", TEXT, grant -> grant.object().name())
            .addColumn("owner_name", TEXT, Grant::ownerName)
            .addColumn("grantee_name", TEXT, Grant::granteeName)
            .addColumn(
                "privileges",
                TEXT_ARRAY,
                grant -> grant.privileges().stream().sorted().map(Privilege::name).toList())
            .addColumn("schema_name", TEXT, Grant::getSchemaName),
        createDefaultsTable(),
        createColumnTable(),
        CatalogPolicy.createTable());
  }

  /** Returns the getter of {@code pg_class.relowner}. */
  static Function<CatalogRelation, @Nullable Object> createOwnerGetter(SystemContext context) {
    AccessCatalog catalog = context.getAccessCatalog();
    Map<String, Long> oids = getRoleOids(catalog);
    return relation ->
        relation
            .findSecurable()
            // The owner of a temporary relation may have been dropped.
            .map(object -> oids.get(catalog.getList(object).ownerName()))
            .orElse((long) ADMINISTRATOR_OID);
  }

  /** Returns the getter of {@code pg_class.relacl}, which is NULL for the initial privileges. */
  static Function<CatalogRelation, @Nullable Object> createListGetter(SystemContext context) {
    AccessCatalog catalog = context.getAccessCatalog();
    return relation ->
        relation instanceof CatalogRelation.Index
            ? null
            : relation.findSecurable().map(object -> formatList(catalog, object)).orElse(null);
  }

  /** Returns the items of an access control list, or null if only the owner has its privileges. */
  private static @Nullable List<String> formatList(AccessCatalog catalog, Securable object) {
    AccessControlList list = catalog.getList(object);
    return list.grants().isEmpty() && list.getRevokedPrivileges().isEmpty()
        ? null
        : listExplicitGrants(catalog, object, list)
            .filter(grant -> !grant.privileges().isEmpty())
            .map(AccessTables::formatItem)
            .toList();
  }

  /** Returns {@code pg_attribute.attacl}, which is NULL without a grant on the column. */
  static @Nullable List<String> formatColumnList(
      SystemContext context, CatalogRelation relation, int columnId) {
    List<String> items =
        listColumnGrants(context, relation)
            .filter(row -> row.columnId() == columnId)
            .map(row -> formatItem(row.grant()))
            .toList();
    return items.isEmpty() ? null : items;
  }

  private static Stream<ColumnRow> listColumnGrants(
      SystemContext context, CatalogRelation relation) {
    Securable object = relation.findSecurable().orElse(null);
    if (object == null || relation instanceof CatalogRelation.Index) {
      return Stream.empty();
    }
    AccessControlList list = context.getCurrentList(object);
    return list.columnGrants().stream()
        .collect(
            Collectors.groupingBy(
                grant -> Map.entry(grant.granteeName(), grant.columnId()),
                LinkedHashMap::new,
                Collectors.mapping(ColumnGrant::privilege, Collectors.toSet())))
        .entrySet()
        .stream()
        .map(
            entry ->
                new ColumnRow(
                    relation.oid(),
                    entry.getKey().getValue(),
                    new Grant(
                        object, list.ownerName(), entry.getKey().getKey(), entry.getValue())));
  }

  private static VirtualTable<ColumnRow> createColumnTable() {
    return new VirtualTable<ColumnRow>(
            "convoy",
            "column_privileges",
            context ->
                CatalogRelation.listAll(context).stream()
                    .flatMap(relation -> listColumnGrants(context, relation))
                    .toList())
        .addColumn("relation_oid", SqlType.OID, ColumnRow::relationOid)
        .addColumn("column_number", SqlType.SMALLINT, ColumnRow::columnId)
        .addColumn("grantee_name", TEXT, row -> row.grant().granteeName())
        .addColumn(
            "privileges",
            TEXT_ARRAY,
            row -> row.grant().privileges().stream().sorted().map(Privilege::name).toList());
  }

  private static VirtualTable<CatalogSchema> createSchemaTable() {
    return new VirtualTable<CatalogSchema>(
            "pg_catalog",
            "pg_namespace",
            context -> List.copyOf(CatalogSchema.mapAll(context.snapshot()).values()))
        .addColumn("oid", SqlType.OID, CatalogSchema::oid)
        .addColumn("nspname", SqlType.NAME, CatalogSchema::name)
        .addContextColumn(
            "nspowner",
            SqlType.OID,
            context -> {
              AccessCatalog catalog = context.getAccessCatalog();
              Map<String, Long> oids = getRoleOids(catalog);
              return schema ->
                  oids.get(
                      catalog
                          .getList(schema.findSecurable().orElse(Securable.DATABASE))
                          .ownerName());
            })
        .addContextColumn(
            "nspacl",
            TEXT_ARRAY,
            context ->
                schema ->
                    schema
                        .findSecurable()
                        .map(object -> formatList(context.getAccessCatalog(), object))
                        .orElse(null));
  }

  private static VirtualTable<Securable> createDefaultsTable() {
    return new VirtualTable<Securable>(
            "pg_catalog",
            "pg_default_acl",
            context ->
                context.getAccessCatalog().listObjects(context.getCatalog()).stream()
                    .filter(
                        object ->
                            object.kind() == Securable.Kind.FUTURE_RELATIONS
                                && !context
                                    .getAccessCatalog()
                                    .getList(object)
                                    .equals(object.createDefaultList()))
                    .toList())
        .addColumn(
            "oid", SqlType.OID, object -> new OidAllocator().allocateHashed(object.toString()))
        .addContextColumn(
            "defaclrole",
            SqlType.OID,
            context -> {
              Map<String, Long> oids = getRoleOids(context.getAccessCatalog());
              return object -> oids.get(object.name());
            })
        .addContextColumn(
            "defaclnamespace",
            SqlType.OID,
            context -> {
              Map<String, CatalogSchema> schemas = CatalogSchema.mapAll(context.snapshot());
              return object ->
                  Optional.ofNullable(schemas.get(object.schema()))
                      .map(CatalogSchema::oid)
                      .orElse(0L);
            })
        .addConstants("defaclobjtype", SqlType.BYTE_CHAR, "r")
        .addContextColumn(
            "defaclacl",
            TEXT_ARRAY,
            context -> object -> formatList(context.getAccessCatalog(), object));
  }

  private static VirtualTable<AccessCatalog> createDatabaseTable() {
    return new VirtualTable<AccessCatalog>(
            "pg_catalog", "pg_database", context -> List.of(context.getAccessCatalog()))
        .addConstants("oid", SqlType.OID, 1)
        .addConstants("datname", SqlType.NAME, SystemContext.DATABASE_NAME)
        .addConstants("datdba", SqlType.OID, ADMINISTRATOR_OID)
        .addConstants("encoding", INTEGER, 6)
        .addConstants("datlocprovider", SqlType.BYTE_CHAR, "c")
        .addConstants("datistemplate", BOOLEAN, false)
        .addConstants("datallowconn", BOOLEAN, true)
        .addConstants("datconnlimit", INTEGER, -1)
        .addConstants("dattablespace", SqlType.OID, 1663)
        .addConstants("datcollate", TEXT, "C")
        .addColumn(
            "datctype",
            TEXT,
            catalog -> DefaultCollations.getDefault(catalog.contents()).getCollation().getSqlName())
        .addConstants("daticulocale", TEXT, null)
        .addColumn("datacl", TEXT_ARRAY, catalog -> formatList(catalog, Securable.DATABASE));
  }

  /** Returns the test of whether the session owns a relation or has any privilege on it. */
  static Function<CatalogRelation, @Nullable Object> createAccessibilityGetter(
      SystemContext context) {
    return relation ->
        relation
            .findSecurable()
            .map(
                object ->
                    context.authorizer().isOwner(object)
                        || context.getAccessCatalog().listValidPrivileges(object).stream()
                            .anyMatch(
                                privilege -> context.authorizer().hasPrivilege(object, privilege)))
            .orElse(true);
  }

  private static String formatItem(Grant grant) {
    return (grant.granteeName().equals(Role.PUBLIC_NAME) ? "" : quoteRoleName(grant.granteeName()))
        + grant.privileges().stream()
            .sorted()
            .map(Privilege::getLetter)
            .collect(Collectors.joining("", "=", "/"))
        + quoteRoleName(grant.ownerName());
  }

  private static String quoteRoleName(String name) {
    return name.matches("\\w+") ? name : SchemaFormatter.quoteName(name);
  }

  private static @Nullable List<String> listSettings(Role role) {
    Map<String, String> settings = new TreeMap<>(role.settings());
    settings.putAll(role.ownSettings());
    return settings.isEmpty() ? null : settings.entrySet().stream().map(Object::toString).toList();
  }

  static Map<String, Long> getRoleOids(AccessCatalog catalog) {
    return listRoles(catalog).stream()
        .collect(Collectors.toMap(row -> row.role().name(), RoleRow::oid, (first, _) -> first));
  }

  /** Returns the roles of the snapshot, each with its newest attributes. */
  private static List<RoleRow> listCurrentRoles(SystemContext context) {
    AccessCatalog latest = context.getCurrentAccessCatalog();
    return listRoles(context.getAccessCatalog()).stream()
        .map(
            row ->
                new RoleRow(
                    row.oid(),
                    latest
                        .findRole(row.role().name())
                        .orElseGet(() -> Role.create(row.role().name(), row.role().id()))))
        .toList();
  }

  private static List<RoleRow> listRoles(AccessCatalog catalog) {
    OidAllocator oids = new OidAllocator();
    return Stream.concat(
            Arrays.stream(PredefinedRole.values())
                .map(role -> new RoleRow(role.getOid(), Role.create(role.getRoleName(), 0))),
            catalog.listRoles().stream()
                .map(
                    role ->
                        new RoleRow(
                            role.isAdministrator()
                                ? ADMINISTRATOR_OID
                                : oids.allocateHashed(role.id() + " " + role.name()),
                            role)))
        .toList();
  }

  private static List<Membership> listMemberships(SystemContext context) {
    AccessCatalog catalog = context.getCurrentAccessCatalog();
    return catalog.listRoles().stream()
        .flatMap(
            member ->
                catalog.listInheritedNames(member.name()).stream()
                    .map(name -> new Membership(member, name)))
        .toList();
  }

  private static List<Grant> listGrants(SystemContext context) {
    AccessCatalog catalog = context.getAccessCatalog();
    List<Grant> grants = new ArrayList<>();
    for (Securable object :
        catalog.listObjects(
            context.snapshot().getCatalog(), context.session().getTemporarySchema())) {
      AccessControlList list = context.getCurrentList(object);
      listExplicitGrants(catalog, object, list).forEach(grants::add);
      String ownerName = list.ownerName();
      Arrays.stream(PredefinedRole.values())
          .map(
              role ->
                  new Grant(
                      object, ownerName, role.getRoleName(), role.getPrivileges(object.kind())))
          .filter(grant -> !grant.privileges().isEmpty())
          .forEach(grants::add);
    }
    return grants;
  }

  /** Returns the privileges of the owner and of the grantees. */
  private static Stream<Grant> listExplicitGrants(
      AccessCatalog catalog, Securable object, AccessControlList list) {
    Map<String, Set<Privilege>> privileges =
        new LinkedHashMap<>(
            Map.of(
                list.ownerName(),
                Sets.difference(catalog.listValidPrivileges(object), list.getRevokedPrivileges())));
    if (object.kind() == Securable.Kind.FUTURE_RELATIONS
        && !object.schema().equals(ObjectKind.NO_SCHEMA)) {
      privileges.clear();
    }
    list.grants().forEach(privileges::putIfAbsent);
    return privileges.entrySet().stream()
        .map(entry -> new Grant(object, list.ownerName(), entry.getKey(), entry.getValue()));
  }
}
