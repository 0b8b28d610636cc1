package dev.convoy.cli.migration;

import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives the roles of a backup that predates table privileges the access that they had. */
final class RoleUpgrade {
  /** Later backups have INHERIT after the name. */
  private static final Pattern OLD_DEFINITION =
      Pattern.compile(
          "CREATE ROLE ((?:\"[^\"]*\")++)(?: LOGIN)?(?: SUPERUSER)?(?: PASSWORD '[^']*')?( IN ROLE pg_write_all_data)?(?:;|$)");

  /** Version 0.1.0 allowed these names. */
  private static final Pattern CREATE_RESERVED_ROLE =
      Pattern.compile("CREATE ROLE \"(public|convoy_own_all_tables)\"(?!\")");

  private static final Pattern DEFAULT_GRANT =
      Pattern.compile(
          "((?:^|; )ALTER DEFAULT PRIVILEGES FOR ROLE " + SqlText.QUOTED_NAME + ") GRANT ");

  private RoleUpgrade() {}

  /**
   * Before release 0.2.0, a default privilege had no scope, and {@code public} was the only schema.
   */
  static Definition limitDefaultPrivileges(Definition definition) {
    return definition.sql().startsWith("ALTER DEFAULT PRIVILEGES ")
        ? definition.withSql(
            DEFAULT_GRANT.matcher(definition.sql()).replaceAll("$1 IN SCHEMA public GRANT "))
        : definition;
  }

  static Definition omitReservedRole(Definition definition) {
    Matcher role = CREATE_RESERVED_ROLE.matcher(definition.sql());
    return role.lookingAt()
        ? new Definition(
            Definition.OMISSION_KIND, "", "the role " + role.group(1) + ", whose name is reserved")
        : definition;
  }

  static String upgradeDefinition(String sql) {
    Matcher matcher = OLD_DEFINITION.matcher(sql);
    if (!matcher.lookingAt()) {
      return sql;
    }
    return "%s; GRANT pg_read_all_data%s TO %s"
        .formatted(
            sql, matcher.group(2) == null ? "" : ", convoy_own_all_tables", matcher.group(1));
  }
}
