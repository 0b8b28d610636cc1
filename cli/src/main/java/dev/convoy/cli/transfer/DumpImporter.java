package dev.convoy.cli.transfer;

import static dev.convoy.cli.transfer.DumpSyntax.NAME;
import static dev.convoy.cli.transfer.DumpSyntax.QUALIFIED_NAME;
import static dev.convoy.cli.transfer.DumpSyntax.compilePattern;
import static dev.convoy.cli.transfer.DumpSyntax.unquoteName;

import dev.convoy.server.system.SchemaFormatter;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.input.BoundedInputStream;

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
              + " PRIMARY KEY \\((.*?)\\).*");
  private static final Pattern ATTACH_PARTITION =
      compilePattern(
          "ALTER TABLE (?:ONLY )?"
              + QUALIFIED_NAME
              + " ATTACH PARTITION "
              + QUALIFIED_NAME
              + " .*");
  private static final Pattern COPY = compilePattern("COPY " + QUALIFIED_NAME + " (.*FROM stdin)");
  private static final Pattern INSERT = compilePattern("INSERT INTO " + QUALIFIED_NAME + " (.*)");
  private static final Pattern CREATE_VIEW =
      compilePattern("CREATE (?:OR REPLACE )?VIEW " + QUALIFIED_NAME + " (.*)");
  private static final Pattern SESSION_STATEMENT =
      compilePattern("SET .*|SELECT pg_catalog\\.set_config.*|ALTER .* OWNER TO .*");
  private static final String CONFLICT_CLAUSE = " ON CONFLICT DO NOTHING";
  private static final int INSERT_BATCH_LENGTH = 1 << 20;

  private final Path path;
  private final Client client;
  private final Map<String, String> schemaByRelation = new HashMap<>();
  private final Map<String, DumpedTable> definitions = new HashMap<>();
  private final Map<String, List<TableColumn>> tables = new LinkedHashMap<>();
  private final Map<String, List<String>> primaryKeys = new HashMap<>();
  private final Map<String, String> parentByPartition = new HashMap<>();
  private final List<DumpScanner.DumpStatement> copies = new ArrayList<>();

  /**
   * The last definition of each view: pg_dump writes a placeholder first to break a dependency
   * cycle.
   */
  private final Map<String, String> views = new LinkedHashMap<>();

  private boolean hasInserts;

  DumpImporter(Path path, Client client) {
    this.path = path;
    this.client = client;
  }

  void importDump(KeyOptions keys, ParallelLoader loader)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    try (DumpScanner scanner = new DumpScanner(path)) {
      for (var statement = scanner.readStatement();
          statement != null;
          statement = scanner.readStatement()) {
        collectStatement(statement);
      }
    } catch (java.nio.charset.CharacterCodingException failure) {
      throw new IllegalArgumentException(
          path + " is not UTF-8 text; write it with pg_dump --format=plain --encoding=UTF8",
          failure);
    }
    if (tables.isEmpty() && copies.isEmpty() && !hasInserts) {
      throw new IllegalArgumentException(
          path + " has no table and no data in the form that pg_dump writes");
    }
    tables.keySet().removeAll(parentByPartition.keySet());
    keys.checkTableNames(tables.keySet());
    client.execute(
        tables.entrySet().stream()
            .map(
                table ->
                    keys.planTable(
                        table.getKey(),
                        table.getValue(),
                        primaryKeys.getOrDefault(table.getKey(), List.of())))
            .collect(Collectors.joining(";\n")));
    createViews();
    if (hasInserts) {
      runInserts();
    }
    loader.runLoads(
        copies.stream().map(this::createLoad).filter(load -> hasColumns(load.label())).toList());
  }

  /** Repeats the views that fail while others succeed, because a view may read a later one. */
  private void createViews() {
    List<String> remaining = new ArrayList<>(views.values());
    boolean hasProgressed = true;
    while (hasProgressed) {
      hasProgressed = remaining.removeIf(view -> findFailure(view).isEmpty());
    }
    for (String view : remaining) {
      findFailure(view)
          .ifPresent(
              failure ->
                  reportOmission(view.lines().findFirst().orElseThrow() + " (" + failure + ")"));
    }
  }

  private boolean hasColumns(String table) {
    DumpedTable definition = definitions.get(table);
    return definition == null || !definition.listStoredColumns().isEmpty();
  }

  private void collectStatement(DumpScanner.DumpStatement statement) {
    String sql = statement.sql();
    Optional<DumpedTable> table = DumpedTable.parseStatement(sql);
    Matcher matcher = PRIMARY_KEY.matcher(sql);
    if (table.isPresent()) {
      collectTable(table.get());
    } else if (matcher.matches()) {
      primaryKeys.put(
          unquoteName(matcher.group(2)),
          Pattern.compile(NAME)
              .matcher(matcher.group(3))
              .results()
              .map(name -> unquoteName(name.group()))
              .toList());
    } else if (matcher.usePattern(ATTACH_PARTITION).matches()) {
      parentByPartition.put(unquoteName(matcher.group(4)), unquoteName(matcher.group(2)));
    } else if (matcher.usePattern(COPY).matches()) {
      copies.add(statement);
    } else if (matcher.usePattern(INSERT).matches()) {
      hasInserts = true;
    } else if (matcher.usePattern(CREATE_VIEW).matches()) {
      String view = unquoteName(matcher.group(2));
      registerRelation(Objects.requireNonNullElse(matcher.group(1), "public"), view);
      views.put(view, "CREATE VIEW " + matcher.group(2) + " " + removeSchemas(matcher.group(3)));
    } else if (!matcher.usePattern(SESSION_STATEMENT).matches()) {
      reportOmission(sql);
    }
  }

  private void registerRelation(String schema, String name) {
    String otherSchema = schemaByRelation.put(name, schema);
    if (otherSchema != null && !otherSchema.equals(schema)) {
      throw new IllegalArgumentException(
          "the schemas %s and %s both have a table or view %s; rename one, or dump one schema with pg_dump --schema"
              .formatted(otherSchema, schema, name));
    }
  }

  private void collectTable(DumpedTable table) {
    registerRelation(table.schema(), table.name());
    definitions.put(table.name(), table);
    table.constraints().forEach(constraint -> reportOmission(table.name() + ": " + constraint));
    table.columns().stream()
        .filter(DumpedTable.Column::isGenerated)
        .forEach(
            column -> reportOmission(table.name() + ": the generated column " + column.name()));
    if (hasColumns(table.name())) {
      tables.put(
          table.name(),
          table.listStoredColumns().stream()
              .map(column -> convertColumn(table.name(), column))
              .toList());
    } else {
      reportOmission(table.name() + ": a table without columns");
    }
  }

  private TableColumn convertColumn(String table, DumpedTable.Column column) {
    String name = column.name();
    String collation = column.collation();
    if (collation != null && !collation.matches("(pg_catalog\\.)?\"(C|POSIX)\"")) {
      reportOmission("%s.%s: COLLATE %s".formatted(table, name, collation));
    }
    // Convoy stores every timestamp in microseconds, which holds the values of any lower precision.
    String type = column.type().replaceFirst("^(timestamp|interval)\\(\\d\\)", "$1");
    if (!type.equals(column.type())) {
      reportOmission("%s.%s: the precision of %s".formatted(table, name, column.type()));
    }

    if (findFailure("SELECT NULL::" + type).isPresent()) {
      reportOmission("%s.%s: the type %s; the column is text".formatted(table, name, type));
      type = "text";
    }
    String constraints = column.isNullable() ? "" : " NOT NULL";
    String defaultSql = column.defaultSql();
    if (defaultSql != null && findFailure("SELECT (" + defaultSql + ")::" + type).isPresent()) {
      reportOmission("%s.%s: DEFAULT %s".formatted(table, name, defaultSql));
    } else if (defaultSql != null) {
      constraints += " DEFAULT " + defaultSql;
    }
    return new TableColumn(name, type, constraints);
  }

  private ParallelLoader.Load createLoad(DumpScanner.DumpStatement copy) {
    Matcher matcher = COPY.matcher(copy.sql());
    String table = matcher.matches() ? getTargetTable(matcher.group(2)) : "";
    return new ParallelLoader.Load(
        unquoteName(matcher.group(2)),
        unquoteName(table),
        copy.dataLength(),
        (target, progress) -> {
          target.execute("BEGIN");
          return target.copyIn(
              "COPY " + table + " " + matcher.group(3),
              output -> {
                try (FileChannel file = FileChannel.open(path)) {
                  progress
                      .trackInput(
                          BoundedInputStream.builder()
                              .setInputStream(
                                  Channels.newInputStream(file.position(copy.dataOffset())))
                              .setMaxCount(copy.dataLength())
                              .get())
                      .transferTo(output);
                }
              });
        });
  }

  /**
   * Runs the INSERT statements of {@code pg_dump --inserts}, merging neighbours with the same
   * target.
   */
  private void runInserts() throws IOException, SQLException {
    StringBuilder batch = new StringBuilder();
    String batchPrefix = "";
    String batchSuffix = "";
    try (DumpScanner scanner = new DumpScanner(path)) {
      for (var statement = scanner.readStatement();
          statement != null;
          statement = scanner.readStatement()) {
        Matcher matcher = INSERT.matcher(statement.sql());
        if (!matcher.matches() || !hasColumns(unquoteName(matcher.group(2)))) {
          continue;
        }
        String[] parts = matcher.group(3).split("(?:OVERRIDING SYSTEM VALUE )?\\bVALUES\\s", 2);
        String columnList = parts[0];
        String rows = parts[parts.length - 1];
        DumpedTable definition = definitions.get(unquoteName(matcher.group(2)));
        if (definition != null) {
          // The target may be a partitioned table whose columns are in another order.
          columnList =
              columnList.isBlank() || definition.hasGeneratedColumns()
                  ? definition.formatColumnList()
                  : columnList;
          rows = definition.convertRows(rows);
        }
        String prefix =
            "INSERT INTO " + getTargetTable(matcher.group(2)) + " " + columnList + " VALUES ";
        String suffix = rows.endsWith(CONFLICT_CLAUSE) ? CONFLICT_CLAUSE : "";
        if (!prefix.equals(batchPrefix)
            || !suffix.equals(batchSuffix)
            || batch.length() > INSERT_BATCH_LENGTH) {
          client.execute(batch + batchSuffix);
          batch.setLength(0);
          batchPrefix = prefix;
          batchSuffix = suffix;
        }
        batch
            .append(batch.isEmpty() ? prefix : ",")
            .append(rows, 0, rows.length() - suffix.length());
      }
    }
    client.execute(batch + batchSuffix);
  }

  /**
   * Returns the quoted name of the table that takes the rows: a partition's rows go to its root.
   */
  private String getTargetTable(String dumpedName) {
    String table = unquoteName(dumpedName);
    while (parentByPartition.containsKey(table)) {
      table = parentByPartition.get(table);
    }
    return SchemaFormatter.quoteName(table);
  }

  private String removeSchemas(String sql) {
    return Pattern.compile("'[^']*+'|" + QUALIFIED_NAME)
        .matcher(sql)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(1) != null
                            && match
                                .group(1)
                                .equals(schemaByRelation.get(unquoteName(match.group(2))))
                        ? match.group(2)
                        : match.group()));
  }

  private Optional<String> findFailure(String sql) {
    try {
      client.execute(sql);
      return Optional.empty();
    } catch (SQLException failure) {
      return Optional.of(String.valueOf(failure.getMessage()));
    }
  }

  private static void reportOmission(String description) {
    String text = description.replaceAll("\\s+", " ");
    System.out.println(
        "left out: " + (text.length() > 200 ? text.substring(0, 200) + "..." : text));
  }
}
