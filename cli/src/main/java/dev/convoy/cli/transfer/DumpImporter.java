package dev.convoy.cli.transfer;

import static dev.convoy.cli.transfer.DumpSyntax.NAME;
import static dev.convoy.cli.transfer.DumpSyntax.QUALIFIED_NAME;
import static dev.convoy.cli.transfer.DumpSyntax.compilePattern;
import static dev.convoy.cli.transfer.DumpSyntax.reportOmission;
import static dev.convoy.cli.transfer.DumpSyntax.unquoteName;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Imports a plain pg_dump file. The whole file is read first, because a primary key follows the
 * data and decides the shard key. Tables of all schemas go into {@code public}.
 */
final class DumpImporter {
  private static final Pattern PRIMARY_KEY =
      compilePattern(
          "ALTER TABLE (?:ONLY )?"
              + QUALIFIED_NAME
              + "\\s+ADD CONSTRAINT "
              + NAME
              + " PRIMARY KEY \\(((?:\"[^\"]*+\"|[^\")]++)*+)\\).*");
  private static final Pattern ATTACH_PARTITION =
      compilePattern(
          "ALTER TABLE (?:ONLY )?"
              + QUALIFIED_NAME
              + " ATTACH PARTITION "
              + QUALIFIED_NAME
              + " .*");
  private static final Pattern CREATE_VIEW =
      compilePattern("CREATE (?:OR REPLACE )?VIEW " + QUALIFIED_NAME + " (.*)");
  private static final Pattern ALTER_OWNER = compilePattern("ALTER .* OWNER TO .*");

  /** Types that a cast accepts for catalog queries, but whose dumped values no column can hold. */
  private static final Pattern CATALOG_TYPE = compilePattern("(\"char\"|reg[a-z]+)(\\[])?");

  private final Path path;
  private final Client client;
  private final DumpSession session = new DumpSession();
  private final Map<String, DumpSession.Namespace> namespaces = new HashMap<>();
  private final Map<String, DumpedTable> definitions = new HashMap<>();
  private final Map<String, List<TableColumn>> tables = new LinkedHashMap<>();
  private final Map<String, List<String>> primaryKeys = new HashMap<>();
  private final Map<String, String> parentByPartition = new LinkedHashMap<>();
  private final List<DumpedRows.Section> sections = new ArrayList<>();
  private final DumpedViews views = new DumpedViews(namespaces);
  private final DumpedTypes types = new DumpedTypes();
  private boolean hasOwners;

  DumpImporter(Path path, Client client) {
    this.path = path;
    this.client = client;
  }

  void importDump(KeyOptions keys, ValueOptions valueOptions, ParallelLoader loader)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    try (DumpScanner scanner = new DumpScanner(path)) {
      for (var statement = scanner.readStatement();
          statement != null;
          statement = scanner.readStatement()) {
        collectStatement(statement);
      }
      session.checkEncoding(scanner.isAscii());
    } catch (java.nio.charset.CharacterCodingException failure) {
      throw new IllegalArgumentException(
          path + " is not UTF-8 text; write it with pg_dump --format=plain --encoding=UTF8",
          failure);
    }
    if (tables.isEmpty() && sections.isEmpty()) {
      throw new IllegalArgumentException(
          path + " has no table and no data in the form that pg_dump writes");
    }
    if (hasOwners) {
      reportOmission("the owners of all objects");
    }
    parentByPartition.keySet().forEach(this::reportPartitionOmissions);
    tables.keySet().removeAll(parentByPartition.keySet());
    keys.checkTableNames(tables.keySet());
    Map<String, List<TableColumn>> existingTables = TableColumn.readTables(client);
    client.execute(
        tables.entrySet().stream()
            .map(
                table ->
                    keys.planTable(
                        table.getKey(),
                        table.getValue(),
                        primaryKeys.getOrDefault(table.getKey(), List.of())))
            .collect(Collectors.joining(";\n")));
    parentByPartition.values().forEach(views::addPartitionedTable);
    views.createViews(client);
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
                            valueOptions)
                        .createLoad())
            .toList());
  }

  private void reportPartitionOmissions(String partition) {
    String root = getRootTable(partition);
    if (primaryKeys.containsKey(partition) && !primaryKeys.containsKey(root)) {
      reportOmission(
          "%s: the primary key %s of its partition %s"
              .formatted(root, primaryKeys.get(partition), partition));
    }
    for (TableColumn column : tables.getOrDefault(partition, List.of())) {
      if (!column.constraints().isEmpty()
          && !tables.getOrDefault(root, List.of()).contains(column)) {
        reportOmission(
            "%s.%s:%s in its partition %s"
                .formatted(root, column.name(), column.constraints(), partition));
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
    Matcher matcher = PRIMARY_KEY.matcher(sql);
    if (table.isPresent()) {
      session.checkLiterals(sql);
      collectTable(table.get());
    } else if (matcher.matches()) {
      primaryKeys.put(
          registerRelation(matcher.group(1), unquoteName(matcher.group(2))),
          Pattern.compile(NAME)
              .matcher(matcher.group(3))
              .results()
              .map(name -> unquoteName(name.group()))
              .toList());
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
      views.addView(
          registerRelation(matcher.group(1), unquoteName(matcher.group(2))), matcher.group(3));
    } else if (matcher.usePattern(ALTER_OWNER).matches()) {
      hasOwners = true;
    } else if (!session.applyStatement(sql)) {
      reportOmission(sql);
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

  /** Returns {@code name}, unless a relation of another schema or database has it too. */
  private String registerRelation(@Nullable String schema, String name) {
    DumpSession.Namespace namespace = session.getNamespace(schema);
    DumpSession.Namespace other = namespaces.put(name, namespace);
    if (other != null && !other.equals(namespace)) {
      throw new IllegalArgumentException(
          "%s and %s both have a table or view %s; rename one, or dump one schema with pg_dump --schema"
              .formatted(other, namespace, name));
    }
    return name;
  }

  private void collectTable(DumpedTable table) throws SQLException {
    if (definitions.containsKey(registerRelation(table.schema(), table.name()))) {
      throw new IllegalArgumentException(
          "the file creates the table " + table.name() + " twice; import one dump at a time");
    }
    definitions.put(table.name(), table);
    table.constraints().forEach(constraint -> reportOmission(table.name() + ": " + constraint));
    table.columns().stream()
        .filter(DumpedTable.Column::isGenerated)
        .forEach(
            column -> reportOmission(table.name() + ": the generated column " + column.name()));
    if (hasColumns(table.name())) {
      List<TableColumn> columns = new ArrayList<>();
      for (DumpedTable.Column column : table.listStoredColumns()) {
        columns.add(convertColumn(table.name(), column));
      }
      tables.put(table.name(), columns);
    } else {
      reportOmission(table.name() + ": a table without columns");
    }
  }

  private TableColumn convertColumn(String table, DumpedTable.Column column) throws SQLException {
    String name = column.name();
    String collation = column.collation();
    if (collation != null && !collation.matches("(pg_catalog\\.)?\"(C|POSIX)\"")) {
      reportOmission("%s.%s: COLLATE %s".formatted(table, name, collation));
      views.addTextColumn(table, name);
    }
    // Convoy stores every timestamp in microseconds, which holds the values of any lower precision.
    String type = column.type().replaceFirst("^(timestamp|interval)\\(\\d\\)", "$1");
    if (!type.equals(column.type())) {
      reportOmission("%s.%s: the precision of %s".formatted(table, name, column.type()));
    }

    if (CATALOG_TYPE.matcher(type).matches() || isRefused("NULL::" + type)) {
      reportOmission("%s.%s: the type %s; the column is text".formatted(table, name, type));
      views.addTextColumn(table, name);
      type = "text";
    }
    String constraints = column.isNullable() ? "" : " NOT NULL";
    String defaultSql = column.defaultSql();
    if (defaultSql != null && CATALOG_TYPE.matcher(column.type()).matches()) {
      defaultSql = defaultSql.replaceFirst("^((?:'[^']*+')++)::" + CATALOG_TYPE + "$", "$1");
    }
    if (defaultSql != null && isRefused("(" + defaultSql + ")::" + type)) {
      reportOmission("%s.%s: DEFAULT %s".formatted(table, name, defaultSql));
    } else if (defaultSql != null) {
      constraints += " DEFAULT " + defaultSql;
    }
    return new TableColumn(name, type, constraints);
  }

  /** Returns the table that takes the rows of {@code table}, which may be a partition. */
  private String getRootTable(String table) {
    String root = table;
    while (parentByPartition.containsKey(root)) {
      root = parentByPartition.get(root);
    }
    return root;
  }

  private boolean isRefused(String expression) throws SQLException {
    return client.tryExecute("SELECT " + expression).isPresent();
  }
}
