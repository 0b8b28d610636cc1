package dev.convoy.cli.transfer.dump;

import com.google.common.collect.Sets;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.function.StringFunctions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The enums, domains and SQL functions of a dump. pg_dump writes each after those that it uses. */
final class DumpedObjects {
  private static final Pattern CREATION =
      DumpSyntax.compilePattern(
          "CREATE (?<kind>TYPE|DOMAIN|FUNCTION) (?:(?<schema>%1$s)\\.)?(?<name>%1$s)(?<rest>(?:\\(| AS ).*)"
              .formatted(DumpSyntax.NAME));
  private static final String PROBE_NAME = "convoy_import_probe";

  private record Definition(String kind, String schema, String name, String restSql) {
    String formatCreation(String command, String createdName) {
      return command
          + " "
          + kind
          + " "
          + SchemaFormatter.qualifyName(schema, createdName)
          + restSql;
    }
  }

  private final Client client;
  private final Map<String, Definition> definitionsBySql = new LinkedHashMap<>();
  private final List<Definition> created = new ArrayList<>();
  private final List<String> undoStatements = new ArrayList<>();

  DumpedObjects(Client client) {
    this.client = client;
  }

  /** Returns false unless {@code sql} creates a type or function. */
  boolean collectStatement(String sql, DumpSession session) {
    Matcher match = CREATION.matcher(sql);
    if (!match.matches()) {
      return false;
    }
    session.checkLiterals(sql);
    definitionsBySql.put(
        sql,
        new Definition(
            match.group("kind"),
            session.getNamespace(match.group("schema")).schema(),
            SqlText.unquoteName(match.group("name")),
            match.group("rest")));
    return true;
  }

  /** Passes each domain that the cluster refuses to {@code replacedDomains}. */
  void createObjects(DumpedDomains replacedDomains, DumpReport report) throws SQLException {
    client.execute("SET check_function_bodies = off");
    for (Map.Entry<String, Definition> entry : definitionsBySql.entrySet()) {
      Definition definition = entry.getValue();
      String schema = SchemaFormatter.quoteName(definition.schema());
      if (client.tryExecute("CREATE SCHEMA " + schema).isEmpty()) {
        undoStatements.add("DROP SCHEMA " + schema);
      }
      Set<String> previousDrops = listDropStatements(definition);
      Optional<String> failure =
          client.tryExecute(definition.formatCreation("CREATE", definition.name()));
      if (failure.isEmpty()) {
        created.add(definition);
        undoStatements.addAll(Sets.difference(listDropStatements(definition), previousDrops));
        continue;
      }
      Optional<Boolean> isEqual =
          previousDrops.isEmpty() ? Optional.empty() : compareWithExisting(definition);
      if (!previousDrops.isEmpty() && !isEqual.orElse(definition.kind().equals("FUNCTION"))) {
        report.addRefusal(
            "the cluster has another %s %s.%s"
                .formatted(
                    definition.kind().toLowerCase(Locale.ROOT),
                    definition.schema(),
                    definition.name()));
      } else if (isEqual.isEmpty() && !replacedDomains.collectStatement(entry.getKey())) {
        DumpReport.printOmission(
            "CREATE %s %s.%s (%s)"
                .formatted(
                    definition.kind(), definition.schema(), definition.name(), failure.get()));
      }
    }
    client.execute("RESET check_function_bodies");
  }

  /** Returns a DROP for each object of the cluster that has the name of {@code definition}. */
  private Set<String> listDropStatements(Definition definition) throws SQLException {
    String query =
        definition.kind().equals("FUNCTION")
            ? "SELECT 'DROP FUNCTION ' || oid::regprocedure FROM pg_catalog.pg_proc WHERE proname = %s AND pronamespace = to_regnamespace(%s)"
            : "SELECT 'DROP TYPE ' || oid::regtype FROM pg_catalog.pg_type WHERE typname = %s AND typnamespace = to_regnamespace(%s)";
    return client
        .queryRows(
            query.formatted(
                SchemaFormatter.quoteLiteral(definition.name()),
                SchemaFormatter.quoteLiteral(SchemaFormatter.quoteName(definition.schema()))))
        .stream()
        .map(List::getFirst)
        .collect(Collectors.toSet());
  }

  /**
   * Returns whether the cluster has an equal object, or nothing if it refuses {@code definition}.
   */
  private Optional<Boolean> compareWithExisting(Definition definition) throws SQLException {
    client.execute("BEGIN");
    try {
      if (client.tryExecute(definition.formatCreation("CREATE", PROBE_NAME)).isPresent()) {
        return Optional.empty();
      }
      List<String> texts =
          client.queryRows("SELECT definition FROM convoy.definitions").stream()
              .map(List::getFirst)
              .toList();
      UnaryOperator<String> quoting =
          definition.kind().equals("FUNCTION")
              ? StringFunctions::quoteIdentifier
              : SchemaFormatter::quoteName;
      return Optional.of(
          texts.stream()
              .anyMatch(
                  text ->
                      text.contains(PROBE_NAME)
                          && texts.contains(
                              text.replace(
                                  quoting.apply(PROBE_NAME), quoting.apply(definition.name())))));
    } finally {
      client.execute("ROLLBACK");
    }
  }

  /** Undoes {@link #createObjects}. */
  void dropObjects() throws SQLException {
    for (String sql : undoStatements.reversed()) {
      client.execute(sql);
    }
  }

  /** Call it once the tables and views exist. */
  void reportChangedFunctions(DumpedViews views, Set<String> tables) throws SQLException {
    for (Definition function : created) {
      if (function.kind().equals("FUNCTION")) {
        String name = function.schema() + "." + function.name();
        client
            .tryExecute(function.formatCreation("CREATE OR REPLACE", function.name()))
            .ifPresent(
                failure ->
                    System.out.println("Calls of the function " + name + " will fail: " + failure));
        if (tables.stream()
            .anyMatch(table -> views.namesChangedColumn(table, function.restSql()))) {
          System.out.println(
              "The function " + name + " may read a column that the import has changed.");
        }
      }
    }
  }
}
