package dev.convoy.server.statement;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Role;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.PasswordVerifier;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.TextFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs the statements that change roles. A role may change its own password and settings. */
record RoleWriter(StatementContext context, AccessStore store, RoleNames names) {
  /** The value of the setting {@code role} that selects the login role. */
  private static final String NO_ROLE_NAME = "none";

  void createRole(Statement.CreateRole create) {
    checkSuperuser();
    String name = create.name();
    if (name.equals(NO_ROLE_NAME)) {
      throw new SqlException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
    }
    if (name.startsWith("pg_") || store.readCatalog().isGrantee(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists or is reserved");
    }
    // A converted catalog or a temporary relation may still refer to a dropped role of this name.
    removeReferences(name, store.readCatalog().listAllObjects(store.readRelations()));
    store.putRole(
        applyOptions(
            Role.create(name, context.node().cluster().allocateUniqueId()), create.options()));
  }

  void alterRole(Statement.AlterRole alter) {
    if (!names.isCurrentUser(alter.name())
        || alter.options().stream().anyMatch(option -> !option.name().equals("password"))) {
      checkSuperuser();
    }
    Role role = applyOptions(names.getRole(alter.name()), alter.options());
    if (!role.isSuperuser() || !role.canLogin() || role.validUntil() != null) {
      checkNotAdministrator(role);
    }
    store.putRole(role);
  }

  void alterSetting(Statement.AlterRoleSetting alter) {
    String name = alter.name();
    if (name == null || !names.isCurrentUser(name)) {
      checkSuperuser();
    }
    Optional.ofNullable(alter.database()).ifPresent(Securable::checkDatabaseName);
    if (name == null) {
      Map<String, String> values = new TreeMap<>(store.readCatalog().getDefaultSettings());
      changeValue(values, alter.setting(), alter.value());
      store.putDefaultSettings(values);
      return;
    }
    Role role = names.getRole(name);
    boolean isSuperuser = context.authorizer().isSuperuser();
    if (alter.setting() != null
        && alter.value() != null
        && !Settings.isCustomName(alter.setting())) {
      store
          .readCatalog()
          .getAssignedSettings(role)
          .checkLimit(Setting.getByName(alter.setting()), alter.value(), () -> isSuperuser);
    }
    if (alter.setting() != null && Settings.isCustomName(alter.setting())) {
      context.authorizer().checkSuperuser("store a default for the parameter " + alter.setting());
    }
    boolean isAssigned = isSuperuser && !context.settings().isEnabled(Setting.RESTORE_OWN_SETTINGS);

    boolean isForDatabase = alter.database() != null;
    store.putRole(
        role.withChanges(
            builder -> {
              if (isAssigned) {
                changeValue(
                    isForDatabase ? builder.databaseSettings.settings() : builder.settings,
                    alter.setting(),
                    alter.value());
              }
              changeValue(
                  isForDatabase ? builder.databaseSettings.ownSettings() : builder.ownSettings,
                  alter.setting(),
                  isAssigned ? null : alter.value());
            }));
  }

  void dropRoles(Statement.DropRole drop) {
    checkSuperuser();
    for (String name : drop.names()) {
      if (drop.ifExists() && !store.readCatalog().isGrantee(name)) {
        context.sendNotice("role \"" + name + "\" does not exist, skipping");
        continue;
      }
      checkNotAdministrator(names.getRole(name));
      if (names.isCurrentUser(name)) {
        throw new SqlException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
      }
      List<Securable> objects = store.readCatalog().listAllObjects(store.readRelations());
      checkNoDependentObject(name, objects);
      removeReferences(name, objects.stream().filter(object -> !object.isTemporary()).toList());
      store.removeRole(name);
    }
  }

  void grantRoles(Statement.GrantRole grant) {
    checkSuperuser();
    for (String memberName : grant.members()) {
      Role member = names.getRole(memberName);
      store.putRole(
          member.withChanges(
              builder -> {
                if (grant.isRevoke()) {
                  grant
                      .roles()
                      .forEach(group -> builder.groupNames.remove(names.getGroupName(group)));
                } else {
                  addGroups(member.name(), grant.roles(), builder);
                }
              }));
    }
  }

  /** A null {@code name} removes all values, and a null {@code value} that of {@code name}. */
  private static void changeValue(
      Map<String, String> values, @Nullable String name, @Nullable String value) {
    if (name == null) {
      values.clear();
      return;
    }
    if (Settings.isCustomName(name)) {
      values.remove(name);
      if (value != null) {
        values.putAll(Settings.DEFAULTS.withCustomValue(name, value).getCustomValues());
      }
      return;
    }
    Setting setting = Setting.getByName(name);
    values.compute(
        setting.getParameterName(),
        (_, _) ->
            value == null ? null : Settings.DEFAULTS.withValue(setting, value).getValue(setting));
  }

  private Role applyOptions(Role role, List<Option> options) {
    return role.withChanges(
        builder -> options.forEach(option -> applyOption(role.name(), option, builder)));
  }

  private void applyOption(String roleName, Option option, Role.Builder role) {
    switch (option.name()) {
      case "login", "nologin" -> role.canLogin = option.name().equals("login");
      case "superuser", "nosuperuser" -> role.isSuperuser = option.name().equals("superuser");
      case "password" ->
          role.passwordVerifier =
              option.values().isEmpty() || option.getValue().isEmpty()
                  ? null
                  : parsePassword(option.getValue()).toStoredForm();
      case "in_role" -> addGroups(roleName, option.values(), role);
      case "connection_limit" -> {
        role.connectionLimit = Integer.parseInt(option.getValue());
        if (role.connectionLimit < -1) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "invalid connection limit: " + role.connectionLimit);
        }
      }
      case "valid_until" ->
          role.validUntil =
              (Long) TextFormat.parse(SqlType.TIMESTAMPTZ, option.getValue(), context.evaluation());
      case "inherit", "nocreatedb", "nocreaterole", "noreplication" -> {}
      case "bypassrls", "nobypassrls" ->
          role.bypassesRowSecurity = option.name().equals("bypassrls");
      default -> throw SqlException.createUnsupported("the role attribute " + option.name());
    }
  }

  /**
   * The HTTP port derives a key for every request. A superuser must be able to restore any role.
   */
  private PasswordVerifier parsePassword(String text) {
    PasswordVerifier verifier = PasswordVerifier.parse(text);
    if (!context.authorizer().isSuperuser()) {
      verifier.checkCost();
    }
    return verifier;
  }

  private void addGroups(String memberName, List<String> groupNames, Role.Builder member) {
    for (String groupName : groupNames) {
      if (store.readCatalog().listInheritedNames(groupName).contains(memberName)) {
        throw new SqlException(
            SqlState.INVALID_GRANT_OPERATION,
            "role \"%s\" is a member of role \"%s\"".formatted(groupName, memberName));
      }
      String resolvedName = names.getGroupName(groupName);
      store.requireUnchangedMemberships(resolvedName);
      member.groupNames.add(resolvedName);
    }
  }

  private void checkNoDependentObject(String name, List<Securable> candidates) {
    var tables = new PolicyRoles(context, store).listTables(name);
    if (!tables.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "role \"%s\" cannot be dropped because a policy of table %s names it; use DROP OWNED first"
              .formatted(name, tables.getFirst().name()));
    }
    List<Securable> objects =
        new EndedSessionFilter(context)
            .filterObjects(listDependentObjects(store.readCatalog(), name, candidates));
    if (!objects.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "role \"%s\" cannot be dropped because it owns or has privileges on %s; use REASSIGN OWNED and DROP OWNED first"
              .formatted(name, objects.getFirst()));
    }
  }

  private static List<Securable> listDependentObjects(
      AccessCatalog catalog, String name, List<Securable> candidates) {
    return candidates.stream()
        .filter(object -> !object.isFutureRelationsOf(name))
        .filter(
            object -> {
              AccessControlList list = catalog.getList(object);
              return list.ownerName().equals(name) || list.listGranteeNames().contains(name);
            })
        .toList();
  }

  /**
   * Removes the members of the role {@code name} and its privileges on {@code candidates}, and
   * leaves those that it owns without an owner.
   */
  private void removeReferences(String name, List<Securable> candidates) {
    AccessCatalog catalog = store.readCatalog();
    catalog.listRoles().stream()
        .filter(role -> role.groupNames().contains(name))
        .forEach(
            role -> store.putRole(role.withChanges(builder -> builder.groupNames.remove(name))));
    for (Securable object : listDependentObjects(catalog, name, candidates)) {
      AccessControlList list = catalog.getList(object).withoutGrantee(name);
      store.putList(
          object,
          list.ownerName().equals(name)
              ? list.withOwner(AccessControlList.DROPPED_OWNER_NAME)
              : list);
    }
  }

  private void checkSuperuser() {
    context.authorizer().checkSuperuser("manage roles");
  }

  private static void checkNotAdministrator(Role role) {
    if (role.isAdministrator()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "role \"" + role.name() + "\" must remain a superuser that can log in");
    }
  }
}
