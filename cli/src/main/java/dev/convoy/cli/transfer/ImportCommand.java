package dev.convoy.cli.transfer;

import static java.util.Objects.requireNonNull;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.server.system.SchemaFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code convoy import}. */
@Command(
    name = "import",
    description =
        "Load CSV files, Parquet files or a plain pg_dump file. Missing tables are created. Each file, or table of a dump, is loaded completely or not at all.")
public final class ImportCommand implements Callable<Integer> {
  enum Format {
    CSV,
    PARQUET,
    SQL
  }

  @Parameters(arity = "1..*", paramLabel = "FILE", showDefaultValue = Visibility.NEVER)
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--table",
      description = "The table for all files. Default: each file's name without its extension.")
  private @Nullable String tableName;

  @Option(names = "--format", description = "csv, parquet or sql. Default: by extension, else csv.")
  private @Nullable Format format;

  @Option(names = "--jobs", description = "The number of files or tables that are loaded at once.")
  private int jobCount = 4;

  @Option(
      names = "--ignore-extra-columns",
      description = "Leave out the columns of a file that its table does not have.")
  private boolean ignoresExtraColumns;

  @Option(
      names = "--upsert",
      description = "Update the rows whose primary key exists, in the columns that the file has.")
  private boolean updatesRows;

  @Mixin private KeyOptions keys = new KeyOptions();
  @Mixin private CsvOptions csvOptions = new CsvOptions();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, SQLException, ExecutionException, InterruptedException {
    ParallelLoader loader = new ParallelLoader(connection, Math.max(1, jobCount));
    try (Client client = Client.connect(connection, 0)) {
      if (files.stream().noneMatch(file -> getFormat(file) == Format.SQL)) {
        loader.runLoads(prepareLoads(client));
      } else if (updatesRows) {
        throw new IllegalArgumentException("--upsert does not apply to a pg_dump file");
      } else if (files.size() == 1) {
        new DumpImporter(files.getFirst(), client).importDump(keys, loader);
      } else {
        throw new IllegalArgumentException("a pg_dump file must be the only FILE");
      }
    }
    return 0;
  }

  /** Checks all headers, and then creates the missing tables. */
  private List<ParallelLoader.Load> prepareLoads(Client client) throws IOException, SQLException {
    Map<String, List<TableColumn>> tables = readTables(client);
    Map<String, List<TableColumn>> newTables = new LinkedHashMap<>();
    List<ParallelLoader.Load> loads = new ArrayList<>();
    for (Path path : files) {
      String baseName =
          tableName != null ? tableName : path.getFileName().toString().replaceFirst("\\..*", "");
      String table = tables.containsKey(baseName) ? baseName : TableColumn.normalizeName(baseName);
      TableFile file =
          getFormat(path) == Format.PARQUET ? new ParquetFile(path) : new CsvFile(path, csvOptions);
      try {
        if (!tables.containsKey(table)) {
          if (updatesRows) {
            throw new IllegalArgumentException("--upsert needs an existing table " + table);
          }
          List<TableColumn> columns = file.inferColumns();
          tables.put(table, columns);
          newTables.put(table, columns);
          System.out.printf(
              "table %s: columns %s%n",
              table,
              columns.stream()
                  .map(column -> column.name() + " " + column.type())
                  .collect(Collectors.joining(", ")));
        }
        loads.add(createLoad(path, file, table, requireNonNull(tables.get(table))));
      } catch (IllegalArgumentException failure) {
        throw new IllegalArgumentException(path + ": " + failure.getMessage(), failure);
      }
    }
    keys.checkTableNames(newTables.keySet());
    client.execute(
        newTables.entrySet().stream()
            .map(table -> keys.planTable(table.getKey(), table.getValue(), List.of()))
            .collect(Collectors.joining(";\n")));
    return loads;
  }

  private ParallelLoader.Load createLoad(
      Path path, TableFile file, String table, List<TableColumn> tableColumns) throws IOException {
    List<TableColumn> fileColumns = file.matchColumns(tableColumns, ignoresExtraColumns);
    List<TableColumn> columns =
        fileColumns.stream().filter(column -> !column.equals(TableColumn.IGNORED)).toList();
    if (columns.size() < tableColumns.size()) {
      System.out.println(
          path
              + ": these columns are not in the file, and get their defaults: "
              + tableColumns.stream()
                  .filter(column -> !columns.contains(column))
                  .map(TableColumn::name)
                  .toList());
    }
    String sql =
        "COPY %s (%s) FROM STDIN (FORMAT csv)"
            .formatted(
                SchemaFormatter.quoteName(table),
                columns.stream()
                    .map(column -> SchemaFormatter.quoteName(column.name()))
                    .collect(Collectors.joining(", ")));
    return new ParallelLoader.Load(
        path.toString(),
        updatesRows
            ? new UpsertTarget(table, columns.stream().map(TableColumn::name).toList())
            : (client, writer) -> client.copyIn(sql, writer),
        Files.size(path),
        (output, progress) -> {
          CopyRowWriter writer = new CopyRowWriter(output, fileColumns);
          file.writeRows(fileColumns, writer, progress);
          writer.flush();
        });
  }

  private static Map<String, List<TableColumn>> readTables(Client client) throws SQLException {
    Map<String, List<TableColumn>> tables = new HashMap<>();
    for (List<String> row :
        client.queryRows(
            "SELECT table_name, column_name, data_type FROM information_schema.columns WHERE table_schema = 'public' ORDER BY ordinal_position")) {
      tables
          .computeIfAbsent(row.get(0), _ -> new ArrayList<>())
          .add(new TableColumn(row.get(1), row.get(2)));
    }
    return tables;
  }

  private Format getFormat(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return format != null
        ? format
        : name.endsWith(".parquet")
            ? Format.PARQUET
            : name.endsWith(".sql") || name.endsWith(".dump") ? Format.SQL : Format.CSV;
  }
}
