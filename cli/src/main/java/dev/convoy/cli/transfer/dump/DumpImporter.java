package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.client.SqlText.unquoteName;
import static dev.convoy.cli.transfer.dump.DumpReport.printOmission;
import static dev.convoy.cli.transfer.dump.DumpSyntax.NAME;
import static dev.convoy.cli.transfer.dump.DumpSyntax.QUALIFIED_NAME;
import static dev.convoy.cli.transfer.dump.DumpSyntax.compilePattern;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.ParallelLoader;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.table.KeyOptions;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.ValueOptions;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.ObjectKind;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Imports a plain pg_dump file. The whole file is read first, because a primary key follows the
 * data and decides the shard key. Tables and views are identified by the text of their {@link
 * TableLabel}.
 */
public final class DumpImporter {
  private static final Pattern PRIMARY_KEY =
      compilePattern(
          "ALTER TABLE (?:ONLY )?"
              + QUALIFIED_NAME
              + "\\s+ADD CONSTRAINT ("
              + NAME
              + ") PRIMARY KEY \\(((?:\"[^\"]*+\"|[^\")]++)*+)\\).*");
  private static final Pattern ADD_CONSTRAINT =
      compilePattern(
          "ALTER TABLE (?:ONLY )?"
              + QUALIFIED_NAME
              + "\\s+ADD (CONSTRAINT "
              + NAME
              + " (?:CHECK|UNIQUE) .*)");

  /** Captures the statement up to the options of the key. */
  private static final Pattern FOREIGN_KEY =
      compilePattern(
          "(ALTER TABLE .*?\\sADD CONSTRAINT %1$s FOREIGN KEY %2$s REFERENCES %3$s%2$s).*"
              .formatted(NAME, "\\((?:\"[^\"]*+\"|[^\")]++)*+\\)", QUALIFIED_NAME));

  private static final Pattern CREATE_UNIQUE_INDEX =
      compilePattern("CREATE UNIQUE INDEX " + NAME + " ON (?:ONLY )?" + QUALIFIED_NAME + " .*");
  private static final Pattern ATTACH_PARTITION =
      compilePattern(
          "ALTER TABLE (?:ONLY )?"
              + QUALIFIED_NAME
              + " ATTACH PARTITION "
              + QUALIFIED_NAME
              + " .*");
  private static final Pattern CREATE_VIEW =
      compilePattern("CREATE (?:OR REPLACE |MATERIALIZED )?VIEW " + QUALIFIED_NAME + " (.*)");
  private static final Pattern CREATE_SCHEMA = compilePattern("CREATE SCHEMA (" + NAME + ")");

  /** The statements that run as they are, after the rows are loaded. */
  private static final Pattern FINAL_STATEMENT =
      compilePattern(
          "(?:REFRESH|ALTER DOMAIN(?=.* ADD CONSTRAINT )|COMMENT ON (?:TYPE|DOMAIN|FUNCTION|TABLE|COLUMN|VIEW|MATERIALIZED|SCHEMA|CONSTRAINT)) .*");

  private static final Pattern SET_DEFAULT =
      compilePattern(
          "ALTER TABLE (?:ONLY )?"
              + QUALIFIED_NAME
              + " ALTER COLUMN ("
              + NAME
              + ") SET DEFAULT (.*)");
  private static final Pattern ROW_SECURITY =
      compilePattern(
          "ALTER TABLE (?:ONLY )?" + QUALIFIED_NAME + " (ENABLE|FORCE) ROW LEVEL SECURITY");
  private static final Pattern CREATE_POLICY =
      compilePattern("CREATE POLICY (" + NAME + ") ON " + QUALIFIED_NAME + "((?:\\s.*)?)");
  private static final Pattern CREATE_FOREIGN_TABLE =
      compilePattern(
          "CREATE FOREIGN TABLE " + QUALIFIED_NAME + " .*?(?:\\R\\)\\RINHERITS \\((.*?)\\)\\R.*)?");

  /** Definitions that decide what a write stores. A unique key does so for ON CONFLICT. */
  private static final Pattern WRITE_DEFINITION =
      compilePattern(
          "CREATE (?:UNIQUE INDEX|(?:CONSTRAINT )?TRIGGER|RULE) .*|ALTER TABLE .*?\\sADD CONSTRAINT "
              + NAME
              + " (?:(?:UNIQUE|EXCLUDE) |FOREIGN KEY .* ON (?:UPDATE|DELETE) (?:CASCADE|SET)).*"
              + "|ALTER (?:DATABASE|ROLE) .* SET \"(?:TimeZone|DateStyle|IntervalStyle)\" TO .*");

  private final Path path;
  private final Client client;
  private final DumpSession session = new DumpSession();
  private final Map<String, DumpSession.Namespace> namespaces = new HashMap<>();
  private final Map<String, DumpedTable> definitions = new LinkedHashMap<>();
  private final Map<String, List<TableColumn>> tables = new LinkedHashMap<>();
  private final Map<String, List<String>> primaryKeys = new HashMap<>();
  private final Map<String, String> primaryKeyNames = new HashMap<>();
  private final Map<String, String> parentByPartition = new LinkedHashMap<>();
  private final List<DumpedRows.Section> sections = new ArrayList<>();
  private final DumpedCollation collation;
  private final DumpedOwners owners = new DumpedOwners();
  private final DumpedSequences sequences = new DumpedSequences();
  private final DumpedPolicies policies = new DumpedPolicies(owners);
  private final DumpedTypes types = new DumpedTypes();
  private final DumpedDomains domains = new DumpedDomains();
  private final Set<String> foreignTables = new HashSet<>();
  private final Set<String> schemas = new LinkedHashSet<>();
  private final ListMultimap<String, String> constraintsByTable = LinkedListMultimap.create();
  private final List<String> finalStatements = new ArrayList<>();
  private final DumpReport report = new DumpReport();
  private final DumpOptions options;
  private final DumpedObjects objects;
  private final ColumnConverter converter;
  private final DumpedViews views;

  public DumpImporter(Path path, Client client, DumpOptions options, List<String> textColumnNames) {
    this.options = options;
    collation = new DumpedCollation(client, options);
    objects = new DumpedObjects(client);
    views = new DumpedViews(namespaces, objects, policies);
    converter =
        new ColumnConverter(
            client, textColumnNames, sequences, objects, collation, report, new ArrayList<>());
    this.path = path;
    this.client = client;
  }

  /** Returns false if a definition was left out that decides what later writes store. */
  public boolean importDump(KeyOptions keys, ValueOptions valueOptions, ParallelLoader loader)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    boolean isAscii;
    try (DumpScanner scanner = new DumpScanner(path)) {
      for (var statement = scanner.readStatement();
          statement != null;
          statement = scanner.readStatement()) {
        collectStatement(statement);
      }
      isAscii = scanner.isAscii();
      session.checkEncoding(isAscii);
    } catch (java.nio.charset.CharacterCodingException failure) {
      throw new IllegalArgumentException(
          path + " is not UTF-8 text; write it with pg_dump --format=plain --encoding=UTF8",
          failure);
    }
    if (definitions.isEmpty() && sections.isEmpty()) {
      throw new IllegalArgumentException(
          path + " has no table and no data in the form that pg_dump writes");
    }
    if (owners.hasOwners()) {
      printOmission("the owners of all objects");
    }
    if (session.hasEmptySearchPath()) {
      objects.protectBuiltInCalls();
    }
    parentByPartition.values().forEach(views::addPartitionedTable);
    Sets.union(parentByPartition.keySet(), foreignTables).forEach(views::addTableWithoutCopy);
    try {
      collation.applyDefault(report);
      objects.createObjects(domains, views, report);
      recordChangedColumns();
      objects.omitUsersOfChangedColumns(domains, views, report);
      for (DumpedTable table : definitions.values()) {
        convertTable(table);
      }
      collation.addRefusals(report, !isAscii && hasTextColumns());
      checkForeignPartitions();
      policies.checkTables(tables.keySet(), report);
      report.checkRefusals();
      keys.checkTableNames(tables.keySet());
    } catch (IllegalArgumentException refusal) {
      objects.printOmissions();
      objects.dropObjects();
      collation.revertDefault();
      throw refusal;
    }
    Map<String, List<TableColumn>> existingTables = TableColumn.readTables(client);
    for (String schema : schemas) {
      client.createMissingSchema(schema);
    }
    createTables(keys);
    Map<String, List<TableColumn>> createdTables = TableColumn.readTables(client);
    sequences.runAlterations(client, report);
    policies.enableRowSecurity(client);
    views.createViews(client, Sets.difference(definitions.keySet(), tables.keySet()));
    objects.printOmissions();
    objects.reportInvalidFunctions();
    for (ColumnConverter.DeferredDefault deferred : converter.deferredDefaults()) {
      addDefault(deferred);
    }
    loader.runLoads(
        sections.stream()
            .filter(section -> hasColumns(section.dumpedTable()))
            .collect(
                Collectors.groupingBy(
                    section -> getRootTable(section.dumpedTable()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .entrySet()
            .stream()
            .map(
                rows ->
                    new DumpedRows(
                            path,
                            rows.getKey(),
                            rows.getValue(),
                            definitions,
                            existingTables.getOrDefault(rows.getKey(), List.of()),
                            createdTables.getOrDefault(rows.getKey(), List.of()),
                            valueOptions)
                        .createLoad())
            .toList());
    for (Map.Entry<String, String> constraint : constraintsByTable.entries()) {
      addConstraint(constraint.getKey(), constraint.getValue());
    }
    policies.createPolicies(client, tables.keySet(), views, objects, report);
    runOptionalStatements(finalStatements);
    if (hasTextColumns()) {
      collation.printDifferences();
    }
    return !report.printWriteDifferences();
  }

  private boolean hasTextColumns() {
    return tables.values().stream().flatMap(List::stream).anyMatch(TableColumn::isText);
  }

  private void runOptionalStatements(List<String> statements) throws SQLException {
    for (String sql : statements) {
      tryDefinition(sql).ifPresent(failure -> printOmission(sql + " (" + failure + ")"));
    }
  }

  /** Returns why {@code sql} is left out. */
  private Optional<String> tryDefinition(String sql) throws SQLException {
    Optional<String> reason =
        sql.startsWith("COMMENT ") ? Optional.empty() : objects.findOmittedCall(sql);
    return reason.isPresent() ? reason : objects.tryExecute(List.of(sql));
  }

  private void addDefault(ColumnConverter.DeferredDefault deferred) throws SQLException {
    Optional<String> failure =
        deferred.keepsType()
            ? tryDefinition(
                "ALTER TABLE %s ALTER COLUMN %s SET DEFAULT %s"
                    .formatted(
                        TableLabel.qualifyName(deferred.table()),
                        SchemaFormatter.quoteName(deferred.columnName()),
                        deferred.sql()))
            : Optional.of("the column is text");
    Consumer<String> reporter =
        deferred.changesWrites() ? report::addWriteDifference : DumpReport::printOmission;
    failure.ifPresent(
        reason ->
            reporter.accept(
                "%s.%s: DEFAULT %s (%s)"
                    .formatted(deferred.table(), deferred.columnName(), deferred.sql(), reason)));
  }

  private void addConstraint(String table, String constraintSql) throws SQLException {
    Consumer<String> reporter =
        WRITE_DEFINITION.matcher(constraintSql).matches()
                || objects.findOmittedCall(constraintSql).isPresent()
            ? report::addWriteDifference
            : DumpReport::printOmission;
    if (parentByPartition.containsKey(table) || views.namesChangedColumn(table, constraintSql)) {
      reporter.accept(constraintSql);
    } else {
      tryDefinition(domains.expandCasts(constraintSql))
          .ifPresent(failure -> reporter.accept(constraintSql + " (" + failure + ")"));
    }
  }

  private void createTables(KeyOptions keys) throws SQLException {
    Set<String> usedNames = new HashSet<>(namespaces.keySet());
    List<String> statements = new ArrayList<>(sequences.getCreations());
    // These run last, so that a generated name cannot take the dumped name of another key.
    List<String> unnamedKeyStatements = new ArrayList<>();
    for (Map.Entry<String, List<TableColumn>> table : tables.entrySet()) {
      String keyName = primaryKeyNames.get(table.getKey());
      String keyLabel =
          keyName == null
              ? null
              : new TableLabel(TableLabel.parse(table.getKey()).schema(), keyName).toString();
      boolean isNameUsed = keyLabel != null && (!usedNames.add(keyLabel) || hasRelation(keyLabel));
      if (isNameUsed) {
        printOmission(
            "%s: the name %s of its primary key, which is in use"
                .formatted(table.getKey(), keyName));
      }
      (isNameUsed ? unnamedKeyStatements : statements)
          .add(
              keys.planTable(
                  table.getKey(),
                  table.getValue(),
                  primaryKeys.getOrDefault(table.getKey(), List.of()),
                  isNameUsed ? null : keyName));
    }
    statements.addAll(unnamedKeyStatements);
    client.execute(objects.qualifyCalls(String.join(";\n", statements)));
  }

  /** Returns whether a table, view, index or primary key of the cluster has {@code name}. */
  private boolean hasRelation(String name) throws SQLException {
    String literal = SchemaFormatter.quoteLiteral(TableLabel.qualifyName(name));
    return client.tryExecute("SELECT " + literal + "::regclass").isEmpty();
  }

  private void checkForeignPartitions() {
    for (String partition : Sets.intersection(parentByPartition.keySet(), foreignTables)) {
      if (sections.stream().noneMatch(section -> section.dumpedTable().equals(partition))) {
        report.addRefusal(
            "%s: the dump lacks the rows of its foreign partition %s; use pg_dump --include-foreign-data"
                .formatted(getRootTable(partition), partition));
      }
    }
  }

  private void reportPartitionOmissions(DumpedTable partition) {
    String name = partition.name();
    String root = getRootTable(name);
    if (primaryKeys.containsKey(name) && !primaryKeys.containsKey(root)) {
      report.addWriteDifference(
          "%s: the primary key %s of its partition %s"
              .formatted(root, primaryKeys.get(name), name));
    }
    List<DumpedTable.Column> rootColumns = definitions.getOrDefault(root, partition).columns();
    for (DumpedTable.Column column : partition.listStoredColumns()) {
      String constraints =
          (column.isNullable() ? "" : " NOT NULL")
              + (column.defaultSql() == null ? "" : " DEFAULT " + column.defaultSql());
      if (!constraints.isEmpty() && !rootColumns.contains(column)) {
        printOmission(
            "%s.%s:%s in its partition %s".formatted(root, column.name(), constraints, name));
      }
    }
  }

  private boolean hasColumns(String table) {
    DumpedTable definition = definitions.get(table);
    return definition == null || !definition.listStoredColumns().isEmpty();
  }

  private void collectStatement(DumpScanner.DumpStatement statement) throws SQLException {
    String sql = types.expandStatement(statement.sql());
    Optional<DumpedTable> table = DumpedTable.parseStatement(sql);
    collation.collectStatement(sql);
    Matcher matcher = PRIMARY_KEY.matcher(sql);
    if (table.isPresent()) {
      session.checkLiterals(sql);
      collectTable(table.get());
    } else if (matcher.matches()) {
      String tableName = registerRelation(matcher.group(1), unquoteName(matcher.group(2)));
      primaryKeyNames.put(tableName, unquoteName(matcher.group(3)));
      primaryKeys.put(
          tableName,
          Pattern.compile(NAME)
              .matcher(matcher.group(4))
              .results()
              .map(name -> unquoteName(name.group()))
              .toList());
    } else if (matcher.usePattern(ADD_CONSTRAINT).matches()
        || matcher.usePattern(CREATE_UNIQUE_INDEX).matches()) {
      session.checkLiterals(sql);
      constraintsByTable.put(getLabel(matcher.group(1), unquoteName(matcher.group(2))), sql);
    } else if (matcher.usePattern(ATTACH_PARTITION).matches()) {
      parentByPartition.put(
          registerRelation(matcher.group(3), unquoteName(matcher.group(4))),
          registerRelation(matcher.group(1), unquoteName(matcher.group(2))));
    } else if (matcher.usePattern(DumpSyntax.COPY).matches()) {
      addSection(
          registerRelation(matcher.group(1), unquoteName(matcher.group(2))),
          matcher.group(3),
          statement);
    } else if (matcher.usePattern(DumpSyntax.INSERT).matches()) {
      session.checkLiterals(sql);
      addSection(
          registerRelation(matcher.group(1), unquoteName(matcher.group(2))), null, statement);
    } else if (matcher.usePattern(CREATE_VIEW).matches()) {
      session.checkLiterals(sql);
      String label = registerRelation(matcher.group(1), unquoteName(matcher.group(2)));
      owners.recordCreation(label);
      views.addView(
          label,
          sql.startsWith("CREATE MATERIALIZED") ? ObjectKind.MATERIALIZED_VIEW : ObjectKind.VIEW,
          domains.expandCasts(matcher.group(3)));
    } else if (matcher.usePattern(SET_DEFAULT).matches()
        && isDumpedTable(matcher.group(1), unquoteName(matcher.group(2)))) {
      session.checkLiterals(sql);
      definitions.computeIfPresent(
          getLabel(matcher.group(1), unquoteName(matcher.group(2))),
          (_, definition) ->
              definition.withDefault(unquoteName(matcher.group(3)), matcher.group(4)));
    } else if (!options.omitsRowSecurity && matcher.usePattern(ROW_SECURITY).matches()) {
      policies.addFlag(
          getLabel(matcher.group(1), unquoteName(matcher.group(2))),
          matcher.group(3).equals("FORCE"));
    } else if (!options.omitsRowSecurity && matcher.usePattern(CREATE_POLICY).matches()) {
      session.checkLiterals(sql);
      policies.addPolicy(
          getLabel(matcher.group(2), unquoteName(matcher.group(3))),
          matcher.group(1),
          domains.expandCasts(matcher.group(4)));
    } else if (matcher.usePattern(FOREIGN_KEY).matches()) {
      finalStatements.addFirst(matcher.group(1) + " NOT ENFORCED");
      if (WRITE_DEFINITION.matcher(sql).matches()) {
        report.addWriteDifference(sql);
      } else if (!sql.endsWith(" NOT ENFORCED")) {
        printOmission("the enforcement of " + sql);
      }
    } else if (matcher.usePattern(CREATE_SCHEMA).matches()) {
      schemas.add(unquoteName(matcher.group(1)));
    } else if (matcher.usePattern(FINAL_STATEMENT).matches()) {
      session.checkLiterals(sql);
      finalStatements.add(sql);
    } else if (!owners.collectStatement(sql, session)
        && !sequences.collectStatement(sql)
        && !session.applyStatement(sql)
        && !objects.collectStatement(sql, session)) {
      omitStatement(sql);
    }
  }

  private boolean isDumpedTable(@Nullable String schema, String name) {
    String label = getLabel(schema, name);
    return definitions.containsKey(label)
        && session.getNamespace(schema).equals(namespaces.get(label));
  }

  private String getLabel(@Nullable String schema, String name) {
    return new TableLabel(session.getNamespace(schema).schema(), name).toString();
  }

  private void omitStatement(String sql) {

    Matcher matcher = CREATE_FOREIGN_TABLE.matcher(sql);
    if (matcher.matches()) {
      foreignTables.add(getLabel(matcher.group(1), unquoteName(matcher.group(2))));
      if (matcher.group(3) != null) {
        report.addRefusal(
            "%s: the foreign table %s inherits from it; exclude that with pg_dump --exclude-table"
                .formatted(matcher.group(3), matcher.group(2)));
      }
    }
    if (objects.collectOmittedCast(sql)
        || objects.collectOmittedOperator(sql)
        || WRITE_DEFINITION.matcher(sql).matches()) {
      report.addWriteDifference(sql);
    } else {
      printOmission(sql);
    }
  }

  /** Consecutive INSERT statements for one table share a section. */
  private void addSection(
      String table, @Nullable String copyClause, DumpScanner.DumpStatement statement) {
    long offset = statement.dataOffset();
    long endOffset = offset + statement.dataLength();
    if (copyClause == null && !sections.isEmpty()) {
      DumpedRows.Section last = sections.getLast();
      if (last.dumpedTable().equals(table) && last.offset() + last.length() == offset) {
        offset = sections.removeLast().offset();
      }
    }
    sections.add(new DumpedRows.Section(table, copyClause, offset, endOffset - offset));
  }

  /** Returns the label of the relation, unless one of another database has it too. */
  private String registerRelation(@Nullable String schema, String name) {
    DumpSession.Namespace namespace = session.getNamespace(schema);
    String label = getLabel(schema, name);
    DumpSession.Namespace other = namespaces.put(label, namespace);
    if (other != null && !other.equals(namespace)) {
      throw new IllegalArgumentException(
          "%s and %s both have a table or view %s; rename one, or dump one database with pg_dump"
              .formatted(other, namespace, name));
    }
    return label;
  }

  private void collectTable(DumpedTable table) {
    String label = registerRelation(table.schema(), table.name());
    owners.recordCreation(label);
    schemas.add(TableLabel.parse(label).schema());
    if (definitions.containsKey(label)) {
      throw new IllegalArgumentException(
          "the file creates the table " + table.name() + " twice; import one dump at a time");
    }
    views.addTable(table.name(), table.columns());

    definitions.put(
        label, new DumpedTable(table.schema(), label, table.columns(), table.constraints()));
    table
        .constraints()
        .forEach(
            constraint ->
                constraintsByTable.put(
                    label, "ALTER TABLE " + TableLabel.qualifyName(label) + " ADD " + constraint));
  }

  private void recordChangedColumns() throws SQLException {
    for (DumpedTable table : definitions.values()) {
      for (DumpedTable.Column column : table.columns()) {
        if (column.isGenerated() || !converter.keepsColumn(domains.expandColumn(column))) {
          views.addChangedColumn(table.name(), column.name());
        }
      }
    }
  }

  private void convertTable(DumpedTable table) throws SQLException {
    table.columns().stream()
        .filter(DumpedTable.Column::isGenerated)
        .forEach(column -> omitGeneratedColumn(table.name(), column.name()));
    if (parentByPartition.containsKey(table.name())) {
      reportPartitionOmissions(table);
    } else if (hasColumns(table.name())) {
      List<TableColumn> columns = new ArrayList<>();
      for (DumpedTable.Column column : table.listStoredColumns()) {
        columns.add(converter.convertColumn(table.name(), domains.expandColumn(column)));
      }
      tables.put(table.name(), columns);
    } else {
      printOmission(table.name() + ": a table without columns");
    }
  }

  private void omitGeneratedColumn(String table, String column) {
    if (options.omitsGeneratedColumns) {
      printOmission(table + ": the generated column " + column);
    } else {
      report.addRefusal(
          "%s.%s: the dump has no values of a generated column; to leave it out, use --omit-generated-columns"
              .formatted(table, column));
    }
  }

  /** Returns the table that takes the rows of {@code table}, which may be a partition. */
  private String getRootTable(String table) {
    String root = table;
    while (parentByPartition.containsKey(root)) {
      root = parentByPartition.get(root);
    }
    return root;
  }
}
