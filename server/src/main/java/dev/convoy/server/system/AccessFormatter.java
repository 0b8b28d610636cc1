package dev.convoy.server.system;

import static dev.convoy.server.system.SchemaFormatter.quoteLiteral;
import static dev.convoy.server.system.SchemaFormatter.quoteName;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.ColumnGrant;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.parser.NameLists;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats roles, owners, privileges and default settings as SQL. */
record AccessFormatter(AccessCatalog catalog) {
  /** Receives the statements that define one object. */
  interface Sink {
    void addDefinition(String kind, @Nullable String schema, String name, String sql);
  }

  /** Emits the definitions in an order in which they can be run once {@code relations} exist. */
  void formatAll(Catalog relations, Sink sink) {
    Map<Role, Integer> inheritedCounts = new LinkedHashMap<>();
    // The administrator's password belongs to the cluster, not to its data.
    catalog.listRoles().stream()
        .filter(role -> !role.isAdministrator())
        .forEach(role -> inheritedCounts.put(role, catalog.listInheritedNames(role.name()).size()));
    // A group inherits from fewer roles than its members do.
    inheritedCounts.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .forEachOrdered(role -> addStatements("role", null, role.name(), formatRole(role), sink));
    Role administrator = catalog.findRole(Role.ADMINISTRATOR.name()).orElseThrow();
    String administratorGroups = joinGroupNames(administrator);
    if (!administratorGroups.isEmpty()) {
      sink.addDefinition(
          "configuration",
          null,
          "memberships",
          "GRANT " + administratorGroups + " TO " + quoteName(administrator.name()));
    }
    for (Securable object : catalog.listObjects(relations)) {
      boolean isRelation = object.kind() == Securable.Kind.RELATION;
      addStatements(
          isRelation ? "privileges" : "configuration",
          isRelation ? object.schema() : null,
          isRelation ? object.name() : object.toString(),
          formatList(object),
          sink);
    }
    // The administrator's settings come with the defaults, because they may be exemptions.
    List<String> settings = new ArrayList<>(formatSettings("ALL", catalog.getDefaultSettings()));
    settings.addAll(formatRoleSettings(administrator));
    addStatements("configuration", null, "settings", settings, sink);
  }

  private static void addStatements(
      String kind, @Nullable String schema, String name, List<String> statements, Sink sink) {
    if (!statements.isEmpty()) {
      sink.addDefinition(kind, schema, name, String.join("; ", statements));
    }
  }

  private List<String> formatRole(Role role) {
    String name = quoteName(role.name());
    String groups = joinGroupNames(role);
    List<String> statements = new ArrayList<>();
    // By INHERIT, restore tells this from a definition that predates table privileges.
    statements.add(
        "CREATE ROLE "
            + name
            + " INHERIT"
            + (role.canLogin() ? " LOGIN" : "")
            + (role.isSuperuser() ? " SUPERUSER" : "")
            + (role.bypassesRowSecurity() ? " BYPASSRLS" : "")
            + (role.passwordVerifier() == null
                ? ""
                : " PASSWORD " + quoteLiteral(role.passwordVerifier()))
            + (role.connectionLimit() < 0 ? "" : " CONNECTION LIMIT " + role.connectionLimit())
            + (role.validUntil() == null
                ? ""
                : " VALID UNTIL "
                    + quoteLiteral(
                        TextFormat.format(
                            SqlType.TIMESTAMPTZ, role.validUntil(), EvaluationContext.DEFAULT)))
            + (groups.isEmpty() ? "" : " IN ROLE " + groups));
    statements.addAll(formatRoleSettings(role));
    return statements;
  }

  private String joinGroupNames(Role role) {
    return role.groupNames().stream()
        .filter(catalog::isGrantee)
        .map(SchemaFormatter::quoteName)
        .collect(Collectors.joining(", "));
  }

  /** An assigned value is also a limit, so the role's own values must remain distinct. */
  private static List<String> formatRoleSettings(Role role) {
    String name = quoteName(role.name());
    String nameInDatabase = name + " IN DATABASE " + SystemContext.DATABASE_NAME;
    Role.DatabaseSettings database = role.getDatabaseSettings();
    List<String> statements = new ArrayList<>(formatSettings(name, role.settings()));
    statements.addAll(formatSettings(nameInDatabase, database.settings()));
    if (!role.ownSettings().isEmpty() || !database.ownSettings().isEmpty()) {
      String assignment = "SET " + Setting.RESTORE_OWN_SETTINGS.getParameterName() + " = ";
      statements.add(assignment + "on");
      statements.addAll(formatSettings(name, role.ownSettings()));
      statements.addAll(formatSettings(nameInDatabase, database.ownSettings()));
      statements.add(assignment + "off");
    }
    return statements;
  }

  private static List<String> formatSettings(String quotedRole, Map<String, String> settings) {
    return settings.entrySet().stream()
        .map(
            setting ->
                "ALTER ROLE %s SET %s = %s"
                    .formatted(
                        quotedRole,
                        Settings.isCustomName(setting.getKey())
                            ? quoteName(setting.getKey())
                            : setting.getKey(),
                        formatValue(setting.getKey(), setting.getValue())))
        .toList();
  }

  /** SET takes each literal of a {@code search_path} as one name. */
  private static String formatValue(String parameterName, String value) {
    List<String> names =
        parameterName.equals(Setting.SEARCH_PATH.getParameterName())
            ? NameLists.parseNames(value)
            : List.of();
    return names.isEmpty()
        ? quoteLiteral(value)
        : names.stream().map(SchemaFormatter::quoteLiteral).collect(Collectors.joining(", "));
  }

  private static String joinPrivileges(Set<Privilege> privileges) {
    return privileges.stream().sorted().map(Privilege::name).collect(Collectors.joining(", "));
  }

  private static Optional<String> formatGrant(
      String prefix, Set<Privilege> privileges, String target, String grantee) {
    return privileges.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%sGRANT %s ON %s TO %s"
                .formatted(prefix, joinPrivileges(privileges), target, quoteName(grantee)));
  }

  private List<String> formatList(Securable object) {
    AccessControlList list = catalog.getList(object);
    AccessControlList initial =
        object.kind() == Securable.Kind.SCHEMA && !object.name().equals(SchemaNames.PUBLIC)
            ? AccessControlList.create(Role.ADMINISTRATOR.name(), Map.of())
            : object.createDefaultList();
    String name =
        object.kind() == Securable.Kind.RELATION
            ? SchemaFormatter.qualifyName(object.schema(), object.name())
            : quoteName(object.name());
    List<String> statements = new ArrayList<>();
    if (!list.ownerName().equals(initial.ownerName()) && catalog.isGrantee(list.ownerName())) {
      statements.add(
          (catalog.contents().findRelation(object.getRelationName()).orElse(null)
                      instanceof RelationDescriptor.TypeOrFunction owned
                  ? "ALTER "
                      + new TypeFormatter(new SchemaCatalog(catalog.contents(), Map.of()))
                          .formatIdentity(owned)
                  : (object.kind() == Securable.Kind.SCHEMA ? "ALTER SCHEMA " : "ALTER TABLE ")
                      + name)
              + " OWNER TO "
              + quoteName(list.ownerName()));
    }
    if (!catalog.isGrantee(list.ownerName())) {
      return statements;
    }
    String prefix =
        object.kind() == Securable.Kind.FUTURE_RELATIONS
            ? "ALTER DEFAULT PRIVILEGES FOR ROLE "
                + name
                + (object.schema().equals(ObjectKind.NO_SCHEMA)
                    ? " "
                    : " IN SCHEMA " + quoteName(object.schema()) + " ")
            : "";
    String target =
        switch (object.kind()) {
          case RELATION -> name;
          case FUTURE_RELATIONS -> "TABLES";
          case SCHEMA, DATABASE -> object.kind() + " " + name;
        };
    if (!list.getRevokedPrivileges().isEmpty()) {
      statements.add(
          "%sREVOKE %s ON %s FROM %s"
              .formatted(
                  prefix,
                  joinPrivileges(list.getRevokedPrivileges()),
                  target,
                  quoteName(list.ownerName())));
    }
    for (ColumnGrant grant : list.columnGrants()) {
      RelationDescriptor relation =
          catalog.contents().findRelation(object.getRelationName()).orElseThrow();
      statements.add(
          "GRANT %s (%s) ON %s TO %s"
              .formatted(
                  grant.privilege(),
                  quoteName(
                      relation.columnNames().get(relation.columnIds().indexOf(grant.columnId()))),
                  target,
                  quoteName(grant.granteeName())));
    }
    if (list.grants().equals(initial.grants())) {
      return statements;
    }
    if (!initial.grants().isEmpty()) {
      statements.add("REVOKE ALL ON " + target + " FROM PUBLIC");
    }
    list.grants()
        .forEach(
            (grantee, privileges) -> {
              if (catalog.isGrantee(grantee)) {
                formatGrant(prefix, privileges, target, grantee).ifPresent(statements::add);
              }
            });
    return statements;
  }
}
