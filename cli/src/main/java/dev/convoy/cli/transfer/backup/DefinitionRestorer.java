package dev.convoy.cli.transfer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.convoy.cli.migration.BackupMigration;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.ObjectKeys;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs the definitions of a backup: all of them, or those of the tables in {@code tableNames}. */
final class DefinitionRestorer {
  private static final int MAX_TRANSACTION_BYTES = 24 << 20;
  private static final String CHECK_KIND = "check";
  private static final String FORCED_SECURITY_KIND = "forced row security";
  private static final int MAX_REPORTED_LENGTH = 10_000;
  private static final Pattern CREATE_RELATION =
      Pattern.compile(
          "CREATE (?:TABLE|(?:MATERIALIZED )?VIEW) (?:(%1$s)\\.)?(%1$s)"
              .formatted(SqlText.QUOTED_NAME));

  /** The limit of all definitions for a superuser, on nodes with enough memory. */
  private static final int MAX_CATALOG_MEBIBYTES = 192;

  private static final Pattern CATALOG_LIMIT =
      Pattern.compile("the definitions of all tables.* above the limit of (\\d+) MiB");

  private static final Pattern OMITTED_VIEW = Pattern.compile(SqlState.UNDEFINED_TABLE.getCode());
  private static final Pattern MISSING_ROLE = Pattern.compile(SqlState.UNDEFINED_OBJECT.getCode());

  /**
   * The errors of a definition that the backed-up cluster stored, but that is invalid. They exclude
   * a missing privilege, a name in use and every failure of the cluster.
   */
  private static final Pattern INVALID_DEFINITION =
      Pattern.compile("42(?!501|P07)...|(?:0A|22|3F|54)...");

  private static final Pattern FAILED_CHECK =
      Pattern.compile(INVALID_DEFINITION + "|" + SqlState.CHECK_VIOLATION.getCode());

  private final List<BackupManifest.Definition> definitions;
  private final List<String> tableNames;
  private final List<String> omissions = new ArrayList<>();

  /** These objects of the cluster keep their owner, privileges and comment. */
  private final Set<String> reusedLabels = new HashSet<>();

  DefinitionRestorer(List<BackupManifest.Definition> definitions, List<String> tableNames) {
    this.definitions = definitions;
    this.tableNames =
        ImmutableLists.concatenate(
            tableNames,
            ImmutableLists.concatenate(
                listUsedSequences(definitions, tableNames),
                listUsedObjects(definitions, tableNames)));
  }

  /** Returns the types and functions that the tables need, at any depth. */
  private static List<String> listUsedObjects(
      List<BackupManifest.Definition> definitions, List<String> tableNames) {
    List<BackupManifest.Definition> users =
        new ArrayList<>(
            definitions.stream()
                .filter(definition -> tableNames.contains(definition.table()))
                .toList());
    // An object precedes those that use it.
    definitions.reversed().stream()
        .filter(
            object ->
                object.isTypeOrFunction()
                    && users.stream().anyMatch(user -> user.namesObject(object)))
        .forEachOrdered(users::add);
    return users.stream()
        .filter(BackupManifest.Definition::isTypeOrFunction)
        .map(BackupManifest.Definition::table)
        .toList();
  }

  /** Returns whether the cluster has the object of {@code definition}, unchanged. */
  private static boolean containsDefinition(Client client, BackupManifest.Definition definition)
      throws SQLException {
    return !client
        .queryRows(
            "SELECT 1 FROM convoy.definitions WHERE definition = "
                + SchemaFormatter.quoteLiteral(definition.sql()))
        .isEmpty();
  }

  private static List<String> listUsedSequences(
      List<BackupManifest.Definition> definitions, List<String> tableNames) {
    String tableSql =
        definitions.stream()
            .filter(definition -> tableNames.contains(definition.table()))
            .map(BackupManifest.Definition::sql)
            .collect(Collectors.joining());
    return definitions.stream()
        .filter(definition -> definition.kind().equals("sequence"))
        .map(definition -> TableLabel.parse(definition.table()))
        .filter(
            label ->
                tableSql.contains(
                    SchemaFormatter.quoteLiteral(
                        ObjectKeys.formatName(label.schema(), label.name()))))
        .map(TableLabel::toString)
        .toList();
  }

  /**
   * Creates all remaining objects but the default settings, in one transaction unless they are too
   * large for that. Call it in an open transaction, which it commits.
   */
  void createObjects(Client client, RestoreProgress progress) throws SQLException, IOException {
    int index = progress.readNextDefinitionIndex(client);
    if (index < definitions.size()) {
      createObjects(client, progress, index);
    }
    client.execute("COMMIT");
  }

  private void createObjects(Client client, RestoreProgress progress, int firstIndex)
      throws SQLException, IOException {
    DefaultPrivileges defaults = new DefaultPrivileges(client, progress.tableName() + "_probe");
    defaults.resetPrivileges(SchemaNames.PUBLIC, progress.tableName());
    long byteCount = 0;
    for (int index = firstIndex; index < definitions.size(); index++) {
      long definitionBytes = estimateLoggedBytes(definitions.get(index));
      if (byteCount > 0 && byteCount + definitionBytes > MAX_TRANSACTION_BYTES) {
        progress.recordDefinitions(client, index, omissions);
        client.execute("COMMIT; BEGIN");
        omissions.clear();
        byteCount = 0;
      }
      createObject(client, definitions.get(index), defaults);
      byteCount += definitionBytes;
    }
    progress.recordDefinitions(client, definitions.size(), omissions);
  }

  private void createObject(
      Client client, BackupManifest.Definition definition, DefaultPrivileges defaults)
      throws SQLException, IOException {
    if (definition.kind().equals("schema")) {
      createSchema(client, definition.table());
      return;
    }
    if (tableNames.isEmpty()
        ? definition.isDefaultSettings()
        : !tableNames.contains(definition.table())) {
      return;
    }

    if (!tableNames.isEmpty()
        && isShared(definition)
        && SharedObjects.isReusable(client, definition)) {
      reusedLabels.add(definition.table());
    }
    if (reusedLabels.contains(definition.table())) {
      return;
    }
    Matcher relation = CREATE_RELATION.matcher(definition.sql());
    if (definition.isPrivileges() && tableNames.isEmpty()) {
      var _ = tryStatement(client, String.join("; ", listStatements(definition)), OMITTED_VIEW);
    } else if (definition.isPrivileges()) {
      List<List<String>> roles = client.queryRows("SELECT rolname FROM pg_catalog.pg_roles");
      for (String statement :
          GrantMerger.mergeGrants(definition.sql(), name -> roles.contains(List.of(name)))) {
        var _ = tryStatement(client, statement, MISSING_ROLE);
      }
    } else if (definition.kind().equals(BackupManifest.Definition.OMISSION_KIND)) {
      omissions.add(definition.sql());

    } else if (List.of("index", "comment", "policy").contains(definition.kind())) {
      var _ = tryStatement(client, definition.sql(), INVALID_DEFINITION);
    } else if (definition.kind().equals(BackupManifest.Definition.REFRESH_KIND)) {
      // Marks the view as populated, so that the concurrent loads of its parts change no
      // definition.
      var _ =
          client.copyIn(
              "COPY " + TableLabel.qualifyName(definition.table()) + " FROM STDIN", _ -> {});
    } else if (List.of(CHECK_KIND, FORCED_SECURITY_KIND).contains(definition.kind())) {
      return;
    } else if (!relation.lookingAt()) {
      client.execute(String.join("; ", listStatements(definition)));
    } else if (definition.kind().equals("table")) {
      createTable(client, definition);
      resetPrivileges(relation, defaults);
    } else if (!tableNames.isEmpty()) {
      // If a selected materialized view were left out, its rows could reach a relation of the same
      // name.
      client.execute(definition.sql());
      resetPrivileges(relation, defaults);
    } else if (tryStatement(client, definition.sql(), INVALID_DEFINITION)) {
      resetPrivileges(relation, defaults);
    }
  }

  /** A sequence that a restored table owns is part of that table. */
  private boolean isShared(BackupManifest.Definition object) {
    if (!object.kind().equals("sequence")) {
      return object.isTypeOrFunction();
    }
    TableLabel label = TableLabel.parse(object.table());
    String prefix =
        "ALTER SEQUENCE " + SchemaFormatter.qualifyName(label.schema(), label.name()) + " ";
    return listSelected("serial").stream()
        .noneMatch(ownership -> ownership.sql().startsWith(prefix));
  }

  private static void resetPrivileges(Matcher relation, DefaultPrivileges defaults)
      throws SQLException {
    defaults.resetPrivileges(
        Objects.requireNonNullElse(relation.group(1), SchemaNames.PUBLIC), relation.group(2));
  }

  private void createSchema(Client client, String schema) throws SQLException {
    if (tableNames.isEmpty()
        || tableNames.stream().anyMatch(table -> TableLabel.parse(table).schema().equals(schema))) {
      client.createMissingSchema(schema);
    }
  }

  /**
   * Call it in a transaction, once all rows are loaded. Returns a description of each check that
   * fails.
   */
  List<String> addChecks(Client client) throws SQLException {
    omissions.clear();
    for (BackupManifest.Definition definition : listSelected(CHECK_KIND)) {
      if (!tableNames.isEmpty()
          && definition.sql().startsWith("ALTER DOMAIN")
          && containsDefinition(client, definition)) {
        continue;
      }
      var _ = tryStatement(client, definition.sql(), FAILED_CHECK);
    }
    return List.copyOf(omissions);
  }

  /** Call it once all rows are loaded: COPY FROM fails for a role that row security binds. */
  void forceRowSecurity(Client client) throws SQLException {
    for (BackupManifest.Definition definition : listSelected(FORCED_SECURITY_KIND)) {
      client.execute(definition.sql());
    }
  }

  private List<BackupManifest.Definition> listSelected(String kind) {
    return definitions.stream()
        .filter(
            definition ->
                definition.kind().equals(kind)
                    && (tableNames.isEmpty() || tableNames.contains(definition.table())))
        .toList();
  }

  private static List<String> listStatements(BackupManifest.Definition definition) {
    return definition.isPrivileges() || definition.kind().equals("configuration")
        ? GrantMerger.mergeGrants(definition.sql(), _ -> true)
        : List.of(definition.sql());
  }

  /** Each statement logs the whole object. */
  private static long estimateLoggedBytes(BackupManifest.Definition definition) {
    return (long) listStatements(definition).size() * definition.sql().getBytes(UTF_8).length;
  }

  /** Leaves out each default that this release refuses. */
  private void createTable(Client client, BackupManifest.Definition table) throws SQLException {
    if (findFailure(client, table.sql(), INVALID_DEFINITION).isPresent()) {
      List<String> statements = BackupMigration.separateDefaults(table.sql(), table.table());
      client.execute(statements.getFirst());
      for (String alteration : statements.subList(1, statements.size())) {
        var _ = tryStatement(client, alteration, INVALID_DEFINITION);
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

  /** Records an omission and returns false if {@code sql} fails with {@code toleratedStates}. */
  private boolean tryStatement(Client client, String sql, Pattern toleratedStates)
      throws SQLException {
    Optional<String> failure = findFailure(client, sql, toleratedStates);
    failure.ifPresent(
        message ->
            omissions.add(Ascii.truncate(sql, MAX_REPORTED_LENGTH, "...") + " (" + message + ")"));
    return failure.isEmpty();
  }

  private static Optional<String> findFailure(Client client, String sql, Pattern toleratedStates)
      throws SQLException {
    client.execute("SAVEPOINT before_statement");
    try {
      client.execute(sql);
    } catch (SQLException failure) {
      Matcher limit = CATALOG_LIMIT.matcher(String.valueOf(failure.getMessage()));
      if (limit.find() && Integer.parseInt(limit.group(1)) < MAX_CATALOG_MEBIBYTES) {
        throw new SQLException(
            "the backup's definitions exceed the limit of %s MiB; restore them as a superuser, on nodes with more --memory"
                .formatted(limit.group(1)),
            failure.getSQLState(),
            failure);
      }
      if (!toleratedStates.matcher(String.valueOf(failure.getSQLState())).matches()) {
        throw failure;
      }
      client.execute("ROLLBACK TO before_statement; RELEASE before_statement");
      return Optional.of(String.valueOf(failure.getMessage()).replaceAll("\\R *", "; "));
    }
    client.execute("RELEASE before_statement");
    return Optional.empty();
  }
}
