package dev.convoy.server.statement;

import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.server.security.PasswordVerifier;
import dev.convoy.server.security.Role;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Runs the statements that change roles. A role may change its own password and settings. */
public record RoleWriter(StatementContext context) {
  private static final String READER_ROLE = "pg_read_all_data";
  private static final String WRITER_ROLE = Role.WRITER_ROLE_NAME;

  public StatementResult createRole(Statement.CreateRole create) {
    checkSuperuser();
    if (create.name().startsWith("pg_")
        || Role.find(context.snapshot(), create.name()).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "role \"" + create.name() + "\" already exists or is reserved");
    }
    applyOptions(new Role(create.name(), false, false, false, null, Map.of()), create.options())
        .store(context.transaction());
    return new StatementResult.Command("CREATE ROLE");
  }

  public StatementResult alterRole(Statement.AlterRole alter) {
    if (!isCurrentUser(alter.name())
        || alter.options().stream().anyMatch(option -> !option.name().equals("password"))) {
      checkSuperuser();
    }
    Role role = applyOptions(getRole(alter.name()), alter.options());
    if (!role.isSuperuser() || !role.canLogin()) {
      checkNotAdministrator(role);
    }
    role.store(context.transaction());
    return new StatementResult.Command("ALTER ROLE");
  }

  public StatementResult alterSetting(Statement.AlterRoleSetting alter) {
    if (!isCurrentUser(alter.name())) {
      checkSuperuser();
    }
    Role role = getRole(alter.name());
    Map<String, String> settings = new TreeMap<>();
    if (alter.setting() != null) {
      Setting setting = Setting.getByName(alter.setting());
      settings.putAll(role.settings());
      settings.remove(setting.getParameterName());
      if (alter.value() != null) {
        settings.put(
            setting.getParameterName(),
            Settings.DEFAULTS.withValue(setting, alter.value()).getValue(setting));
      }
    }
    new Role(
            role.name(),
            role.canLogin(),
            role.isSuperuser(),
            role.canWrite(),
            role.password(),
            settings)
        .store(context.transaction());
    return new StatementResult.Command("ALTER ROLE");
  }

  public StatementResult dropRoles(Statement.DropRole drop) {
    checkSuperuser();
    for (String name : drop.names()) {
      if (drop.ifExists() && Role.find(context.snapshot(), name).isEmpty()) {
        context.sendNotice("role \"" + name + "\" does not exist, skipping");
      } else {
        Role role = getRole(name);
        checkNotAdministrator(role);
        role.remove(context.transaction());
      }
    }
    return new StatementResult.Command("DROP ROLE");
  }

  public StatementResult grantRoles(Statement.GrantRole grant) {
    checkSuperuser();
    if (grant.isRevoke() && grant.roles().contains(READER_ROLE)) {
      throw SqlException.createUnsupported("revoking " + READER_ROLE);
    }
    boolean changesWriter = containsWriterRole(grant.roles());
    for (String name : grant.members()) {
      Role role = getRole(name);
      boolean canWrite = changesWriter ? !grant.isRevoke() : role.canWrite();
      new Role(
              name, role.canLogin(), role.isSuperuser(), canWrite, role.password(), role.settings())
          .store(context.transaction());
    }
    return new StatementResult.Command(grant.isRevoke() ? "REVOKE ROLE" : "GRANT ROLE");
  }

  private static Role applyOptions(Role role, List<Option> options) {
    boolean canLogin = role.canLogin();
    boolean isSuperuser = role.isSuperuser();
    boolean canWrite = role.canWrite();
    PasswordVerifier password = role.password();
    for (Option option : options) {
      switch (option.name()) {
        case "login", "nologin" -> canLogin = option.name().equals("login");
        case "superuser", "nosuperuser" -> isSuperuser = option.name().equals("superuser");
        case "password" ->
            password =
                option.values().isEmpty() || option.getValue().isEmpty()
                    ? null
                    : PasswordVerifier.parse(option.getValue());
        case "in_role" -> canWrite |= containsWriterRole(option.values());
        case "inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls" -> {}
        default -> throw SqlException.createUnsupported("the role attribute " + option.name());
      }
    }
    return new Role(role.name(), canLogin, isSuperuser, canWrite, password, role.settings());
  }

  private static boolean containsWriterRole(List<String> names) {
    if (!Set.of(READER_ROLE, WRITER_ROLE).containsAll(names)) {
      throw SqlException.createUnsupported(
          "membership in a role other than " + READER_ROLE + " and " + WRITER_ROLE);
    }
    return names.contains(WRITER_ROLE);
  }

  private Role getRole(String name) {
    return Role.find(context.snapshot(), name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
  }

  private boolean isCurrentUser(String name) {
    return name.equals(context.session().getUserName());
  }

  private void checkSuperuser() {
    Role role = context.getSystemContext().getRole();
    if (!role.isSuperuser()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: only a superuser may manage roles");
    }
    role.requireUnchanged(context.transaction());
  }

  private static void checkNotAdministrator(Role role) {
    if (role.name().equals(Role.ADMINISTRATOR.name())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "role \"" + role.name() + "\" must remain a superuser that can log in");
    }
  }
}
