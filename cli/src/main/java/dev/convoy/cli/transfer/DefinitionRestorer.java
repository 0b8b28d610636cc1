package dev.convoy.cli.transfer;

import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.SqlParser;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs the definitions of a backup: all of them, or those of the tables in {@code tableNames}. */
record DefinitionRestorer(List<BackupManifest.Definition> definitions, List<String> tableNames) {
  private static final Pattern CREATE_RELATION =
      Pattern.compile("CREATE (?:TABLE|VIEW) ((?:\"[^\"]*+\")++)");

  /** Version 0.1.0 allowed these names. */
  private static final Pattern CREATE_RESERVED_ROLE =
      Pattern.compile("CREATE ROLE \"(public|convoy_own_all_tables)\"(?!\")");

  /**
   * Creates everything but the default settings, in the open transaction of {@code client}, which
   * has just created {@code progressTable}.
   */
  void createObjects(Client client, String progressTable) throws SQLException {
    // Every new relation gets these grants from the cluster's default privileges.
    String defaultGrantees = readGrantees(client, progressTable);
    revokeGrants(client, progressTable, defaultGrantees);
    for (BackupManifest.Definition definition : definitions) {
      Matcher reservedRole = CREATE_RESERVED_ROLE.matcher(definition.sql());
      if (tableNames.contains(definition.table()) && definition.isPrivileges()) {
        for (ParsedStatement statement : SqlParser.parseStatements(definition.sql())) {
          grantIfRoleExists(client, statement.sql());
        }
      } else if (tableNames.isEmpty() && reservedRole.lookingAt()) {
        System.out.println(
            "left out: the role " + reservedRole.group(1) + ", whose name is reserved");
      } else if ((tableNames.isEmpty() && !definition.isDefaultSettings())
          || tableNames.contains(definition.table())) {
        client.execute(definition.sql());
        Matcher relation = CREATE_RELATION.matcher(definition.sql());
        if (relation.lookingAt()) {
          revokeGrants(client, relation.group(1), defaultGrantees);
        }
      }
    }
  }

  /** Call this last: the settings would also bind the connections of the restore. */
  void applyDefaultSettings(Client client) throws SQLException {
    for (BackupManifest.Definition definition : definitions) {
      if (tableNames.isEmpty() && definition.isDefaultSettings()) {
        client.execute(definition.sql());
      }
    }
  }

  private static String readGrantees(Client client, String table) throws SQLException {
    return client
        .queryRows(
            """
            SELECT DISTINCT grantee_name FROM convoy.privileges JOIN pg_catalog.pg_class ON relname = object_name
            WHERE object_kind = 'relation' AND relacl IS NOT NULL AND grantee_name <> owner_name AND object_name = %s"""
                .formatted(SchemaFormatter.quoteLiteral(table)))
        .stream()
        .map(row -> SchemaFormatter.quoteName(row.getFirst()))
        .collect(Collectors.joining(", "));
  }

  private static void revokeGrants(Client client, String quotedName, String grantees)
      throws SQLException {
    if (!grantees.isEmpty()) {
      client.execute("REVOKE ALL ON public." + quotedName + " FROM " + grantees);
    }
  }

  private static void grantIfRoleExists(Client client, String sql) throws SQLException {
    client.execute("SAVEPOINT before_grant");
    try {
      client.execute(sql);
    } catch (SQLException failure) {
      if (!SqlState.UNDEFINED_OBJECT.getCode().equals(failure.getSQLState())) {
        throw failure;
      }
      client.execute("ROLLBACK TO before_grant");
      System.out.println("left out: " + sql + " (" + failure.getMessage() + ")");
    }
    client.execute("RELEASE before_grant");
  }
}
