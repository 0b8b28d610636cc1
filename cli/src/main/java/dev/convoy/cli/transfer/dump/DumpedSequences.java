package dev.convoy.cli.transfer.dump;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.SequenceAdvancer;
import dev.convoy.cluster.Sequences;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.server.system.SchemaFormatter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The sequences and identity columns of a dump. They get their positions before the rows are
 * loaded.
 */
final class DumpedSequences {
  private static final Pattern CREATION =
      DumpSyntax.compilePattern(
          "CREATE (?:UNLOGGED )?SEQUENCE (" + DumpSyntax.QUALIFIED_NAME + ").*");
  private static final Pattern ALTERATION =
      DumpSyntax.compilePattern(
          "(?:ALTER SEQUENCE %1$s OWNED BY |SELECT pg_catalog\\.setval\\(|ALTER TABLE %1$s ALTER COLUMN %2$s ADD GENERATED ).*"
              .formatted(DumpSyntax.QUALIFIED_NAME, DumpSyntax.NAME));
  private static final Pattern CALL =
      DumpSyntax.compilePattern("\"?nextval\"?\\('((?:[^']|'')++)'::\"?regclass\"?\\)");

  private static final Pattern IDENTITY_NAME =
      DumpSyntax.compilePattern("\\sSEQUENCE NAME (" + DumpSyntax.QUALIFIED_NAME + ")");
  private static final Pattern POSITION =
      DumpSyntax.compilePattern(
          "SELECT pg_catalog\\.setval\\('((?:[^']|'')++)', (-?\\d+), (true|false)\\)");

  /** The rows of {@code convoy.definitions} that lack a position; null until they are needed. */
  private @Nullable List<List<String>> uncertainDefinitions;

  private final Set<QualifiedName> identityNames = new HashSet<>();
  private final Map<QualifiedName, String> creationsByName = new LinkedHashMap<>();
  private final List<String> alterations = new ArrayList<>();

  /** Returns false if {@code sql} is about something else. */
  boolean collectStatement(String sql) {
    Matcher creation = CREATION.matcher(sql);
    if (creation.matches()) {
      creationsByName.put(QualifiedName.parse(creation.group(1)), sql);
      return true;
    }
    if (!ALTERATION.matcher(sql).matches()) {
      return false;
    }
    IDENTITY_NAME
        .matcher(sql)
        .results()
        .forEach(name -> identityNames.add(QualifiedName.parse(name.group(1))));
    return alterations.add(sql);
  }

  /** Returns a default that can be tested before the sequences exist. */
  String replaceCalls(String defaultSql) {
    return CALL.matcher(defaultSql)
        .replaceAll(
            call ->
                creationsByName.containsKey(QualifiedName.parse(call.group(1).replace("''", "'")))
                    ? "1::bigint"
                    : "$0");
  }

  Collection<String> getCreations() {
    return creationsByName.values();
  }

  /** Call it once the tables exist. */
  void runAlterations(Client client, DumpReport report) throws SQLException {
    for (String sql : alterations) {
      Consumer<String> reporter =
          sql.startsWith("ALTER SEQUENCE ")
              ? DumpReport::printOmission
              : report::addWriteDifference;
      tryAlteration(client, sql).ifPresent(failure -> reporter.accept(sql + " (" + failure + ")"));
    }
  }

  /**
   * Returns the error. A sequence that the dump does not create may be in use, and only advances.
   */
  private Optional<String> tryAlteration(Client client, String sql) throws SQLException {
    Matcher position = POSITION.matcher(sql);
    if (!position.matches()) {
      return client.tryExecute(sql);
    }
    String name = position.group(1).replace("''", "'");
    QualifiedName parsedName = QualifiedName.parse(name);
    if (creationsByName.containsKey(parsedName) || identityNames.contains(parsedName)) {
      return client.tryExecute(sql);
    }
    if (hasUnknownPosition(client, parsedName)) {
      return Optional.of(
          String.valueOf(Sequences.createUnknownPosition(parsedName.name()).getMessage()));
    }
    client.execute("BEGIN");
    try {
      new SequenceAdvancer(client)
          .advanceSequence(
              name,
              new SequencePosition(
                  Long.parseLong(position.group(2)), Boolean.parseBoolean(position.group(3))));
    } catch (SQLException failure) {
      if (Client.isTransient(failure)) {
        throw failure;
      }
      client.execute("ROLLBACK");
      return Optional.of(String.valueOf(failure.getMessage()));
    }
    client.execute("COMMIT");
    return Optional.empty();
  }

  /** After a loss of data, setval would make the outdated position of such a sequence certain. */
  private boolean hasUnknownPosition(Client client, QualifiedName name) throws SQLException {
    if (uncertainDefinitions == null) {
      uncertainDefinitions =
          client.queryRows(
              "SELECT definition FROM convoy.definitions WHERE definition LIKE "
                  + SchemaFormatter.quoteLiteral("%" + BackupCatalog.Definition.UNKNOWN_POSITION));
    }
    String sqlName =
        SchemaFormatter.qualifyName(
            Objects.requireNonNullElse(name.schema(), SchemaNames.PUBLIC), name.name());
    return uncertainDefinitions.stream().anyMatch(row -> row.getFirst().contains(sqlName));
  }
}
