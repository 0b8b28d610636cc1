package dev.convoy.cli.transfer;

import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.SqlParser;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  private static final Pattern MISSING_ROLE = Pattern.compile(SqlState.UNDEFINED_OBJECT.getCode());

  /**
   * The errors of a view that an earlier release has left invalid: wrong names, types or literals,
   * or too many levels. They exclude wrong syntax, a missing privilege and a name in use.
   */
  private static final Pattern INVALID_VIEW = Pattern.compile("42(?!501|601|P07)...|22...|54001");

  /** The errors of a literal that only an earlier release accepted. */
  private static final Pattern INVALID_LITERAL = Pattern.compile("22...");

  /**
   * Creates everything but the default settings, in the open transaction of {@code client}, which
   * has just created {@code progressTable}.
   */
  void createObjects(Client client, String progressTable) throws SQLException {
    // Every new relation gets these grants from the cluster's default privileges.
    String defaultGrantees = readGrantees(client, progressTable);
    revokeGrants(client, progressTable, defaultGrantees);
    Set<String> omittedViews = new HashSet<>();
    for (BackupManifest.Definition definition : definitions) {
      Matcher reservedRole = CREATE_RESERVED_ROLE.matcher(definition.sql());
      if (definition.isPrivileges()
          && omittedViews.contains(SchemaFormatter.quoteName(definition.table()))) {
        System.out.println("left out: " + definition.sql());
      } else if (tableNames.contains(definition.table()) && definition.isPrivileges()) {
        for (ParsedStatement statement : SqlParser.parseStatements(definition.sql())) {
          var _ = tryStatement(client, statement.sql(), MISSING_ROLE);
        }
      } else if (tableNames.isEmpty() && reservedRole.lookingAt()) {
        System.out.println(
            "left out: the role " + reservedRole.group(1) + ", whose name is reserved");
      } else if ((tableNames.isEmpty() && !definition.isDefaultSettings())
          || tableNames.contains(definition.table())) {
        Matcher relation = CREATE_RELATION.matcher(definition.sql());
        boolean isRelation = relation.lookingAt();
        if (definition.kind().equals("index")) {
          var _ = tryStatement(client, definition.sql(), INVALID_LITERAL);
        } else if (!isRelation) {
          client.execute(definition.sql());
        } else if (definition.kind().equals("table")) {
          createTable(client, definition);
        } else if (!tryStatement(client, definition.sql(), INVALID_VIEW)) {
          omittedViews.add(relation.group(1));
          continue;
        }
        if (isRelation) {
          revokeGrants(client, relation.group(1), defaultGrantees);
        }
      }
    }
  }

  /** Leaves out a default with an invalid literal, so that it does not cost the table. */
  private static void createTable(Client client, BackupManifest.Definition table)
      throws SQLException {
    if (findFailure(client, table.sql(), INVALID_LITERAL).isPresent()) {
      List<String> statements = DefinitionUpgrade.separateDefaults(table.sql(), table.table());
      client.execute(statements.getFirst());
      for (String alteration : statements.subList(1, statements.size())) {
        var _ = tryStatement(client, alteration, INVALID_LITERAL);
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

  /** Prints the statement and returns false if it fails with one of {@code toleratedStates}. */
  private static boolean tryStatement(Client client, String sql, Pattern toleratedStates)
      throws SQLException {
    Optional<String> failure = findFailure(client, sql, toleratedStates);
    failure.ifPresent(message -> System.out.println("left out: " + sql + " (" + message + ")"));
    return failure.isEmpty();
  }

  private static Optional<String> findFailure(Client client, String sql, Pattern toleratedStates)
      throws SQLException {
    client.execute("SAVEPOINT before_statement");
    try {
      client.execute(sql);
    } catch (SQLException failure) {
      if (!toleratedStates.matcher(String.valueOf(failure.getSQLState())).matches()) {
        throw failure;
      }
      client.execute("ROLLBACK TO before_statement; RELEASE before_statement");
      return Optional.of(String.valueOf(failure.getMessage()));
    }
    client.execute("RELEASE before_statement");
    return Optional.empty();
  }
}
