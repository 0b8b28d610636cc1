package dev.convoy.cli.transfer;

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
import java.util.Locale;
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
  private static final String NAME = "(?:\"(?:[^\"]|\"\")++\"|[\\p{L}_][\\p{L}\\p{N}_$]*)";
  private static final String TABLE = "(?:(" + NAME + ")\\.)?(" + NAME + ")";
  private static final Pattern CREATE_TABLE =
      compile("CREATE (?:UNLOGGED )?TABLE " + TABLE + " \\(\\R(.*?)\\R\\)(.*)");
  private static final Pattern COLUMN =
      compile(
          "("
              + NAME
              + ") (.+?)(?: COLLATE \\S+)?(?: DEFAULT (.+?))?(?: (GENERATED .+?))?((?: CONSTRAINT \\S+)? NOT NULL)?");
  private static final Pattern PRIMARY_KEY =
      compile(
          "ALTER TABLE (?:ONLY )?"
              + TABLE
              + "\\s+ADD CONSTRAINT "
              + NAME
              + " PRIMARY KEY \\((.*?)\\).*");
  private static final Pattern ATTACH_PARTITION =
      compile("ALTER TABLE (?:ONLY )?" + TABLE + " ATTACH PARTITION " + TABLE + " .*");
  private static final Pattern COPY = compile("COPY " + TABLE + " (.*FROM stdin)");
  private static final Pattern INSERT = compile("INSERT INTO " + TABLE + " (.*)");
  private static final Pattern CREATE_VIEW = compile("CREATE VIEW " + TABLE + " (.*)");
  private static final Pattern SESSION_STATEMENT =
      compile("SET .*|SELECT pg_catalog\\.set_config.*|ALTER .* OWNER TO .*");
  private static final int INSERT_BATCH_LENGTH = 1 << 20;

  private final Path path;
  private final Client client;
  private final Map<String, String> schemaByTable = new HashMap<>();
  private final Map<String, List<TableColumn>> tables = new LinkedHashMap<>();
  private final Map<String, List<String>> primaryKeys = new HashMap<>();
  private final Map<String, String> parentByPartition = new HashMap<>();
  private final List<DumpScanner.DumpStatement> copies = new ArrayList<>();
  private final List<String> views = new ArrayList<>();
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
    for (String view : views) {
      findFailure(view)
          .ifPresent(
              failure ->
                  reportOmission(view.lines().findFirst().orElseThrow() + " (" + failure + ")"));
    }
    if (hasInserts) {
      runInserts();
    }
    var _ = loader.runLoads(copies.stream().map(this::createLoad).toList());
  }

  private void collectStatement(DumpScanner.DumpStatement statement) {
    String sql = statement.sql();
    Matcher matcher = CREATE_TABLE.matcher(sql);
    if (matcher.matches()) {
      collectTable(matcher);
    } else if (matcher.usePattern(PRIMARY_KEY).matches()) {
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
      views.add("CREATE VIEW " + matcher.group(2) + " " + removeSchemas(matcher.group(3)));
    } else if (!matcher.usePattern(SESSION_STATEMENT).matches()) {
      reportOmission(sql);
    }
  }

  private void collectTable(Matcher definition) {
    String table = unquoteName(definition.group(2));
    String schema = Objects.requireNonNullElse(definition.group(1), "public");
    String otherSchema = schemaByTable.put(table, schema);
    if (otherSchema != null) {
      throw new IllegalArgumentException(
          "the schemas %s and %s both have a table %s; rename one, or dump one schema with pg_dump --schema"
              .formatted(otherSchema, schema, table));
    }
    if (definition.group(4).contains("INHERITS")) {
      throw new IllegalArgumentException(
          "table "
              + table
              + " inherits columns, which is not supported; exclude it with pg_dump --exclude-table");
    }
    List<TableColumn> columns = new ArrayList<>();
    for (String element : definition.group(3).strip().split(",\\R    ", -1)) {
      Matcher column = COLUMN.matcher(element);
      if (element.startsWith("CONSTRAINT ") || !column.matches()) {
        reportOmission(table + ": " + element);
      } else if (column.group(4) != null) {
        reportOmission(table + ": the generated column " + element);
      } else {
        columns.add(convertColumn(table, column));
      }
    }
    tables.put(table, columns);
  }

  private TableColumn convertColumn(String table, Matcher column) {
    String name = unquoteName(column.group(1));
    // Convoy stores every timestamp in microseconds, which holds the values of any lower precision.
    String type = column.group(2).replaceFirst("^(timestamp|interval)\\(\\d\\)", "$1");
    if (!type.equals(column.group(2))) {
      reportOmission("%s.%s: the precision of %s".formatted(table, name, column.group(2)));
    }

    if (findFailure("SELECT NULL::" + type).isPresent()) {
      reportOmission("%s.%s: the type %s; the column is text".formatted(table, name, type));
      type = "text";
    }
    String constraints = column.group(5) == null ? "" : " NOT NULL";
    String defaultSql = column.group(3);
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
        "COPY " + table + " " + matcher.group(3),
        copy.dataLength(),
        (output, progress) -> {
          try (FileChannel file = FileChannel.open(path)) {
            progress
                .trackInput(
                    BoundedInputStream.builder()
                        .setInputStream(Channels.newInputStream(file.position(copy.dataOffset())))
                        .setMaxCount(copy.dataLength())
                        .get())
                .transferTo(output);
          }
        });
  }

  /**
   * Runs the INSERT statements of {@code pg_dump --inserts}, merging neighbours with the same
   * target.
   */
  private void runInserts() throws IOException, SQLException {
    StringBuilder batch = new StringBuilder();
    String batchPrefix = "";
    try (DumpScanner scanner = new DumpScanner(path)) {
      for (var statement = scanner.readStatement();
          statement != null;
          statement = scanner.readStatement()) {
        Matcher matcher = INSERT.matcher(statement.sql());
        if (matcher.matches()) {
          String[] parts = matcher.group(3).split("(?:OVERRIDING SYSTEM VALUE )?\\bVALUES\\s", 2);
          String prefix =
              "INSERT INTO " + getTargetTable(matcher.group(2)) + " " + parts[0] + " VALUES ";
          if (!prefix.equals(batchPrefix) || batch.length() > INSERT_BATCH_LENGTH) {
            client.execute(batch.toString());
            batch.setLength(0);
            batchPrefix = prefix;
          }
          batch.append(batch.isEmpty() ? prefix : ",").append(parts[parts.length - 1]);
        }
      }
    }
    client.execute(batch.toString());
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
    return Pattern.compile("'[^']*+'|" + TABLE)
        .matcher(sql)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(1) != null
                            && match.group(1).equals(schemaByTable.get(unquoteName(match.group(2))))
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

  private static String unquoteName(String name) {
    return name.startsWith("\"")
        ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
        : name.toLowerCase(Locale.ROOT);
  }

  private static Pattern compile(String pattern) {
    return Pattern.compile(pattern, Pattern.DOTALL);
  }
}
