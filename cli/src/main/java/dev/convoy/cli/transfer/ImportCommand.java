package dev.convoy.cli.transfer;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.ParallelLoader;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.csv.CsvFile;
import dev.convoy.cli.transfer.csv.CsvOptions;
import dev.convoy.cli.transfer.dump.DumpImporter;
import dev.convoy.cli.transfer.dump.DumpOptions;
import dev.convoy.cli.transfer.parquet.ParquetFile;
import dev.convoy.cli.transfer.table.CopyRowWriter;
import dev.convoy.cli.transfer.table.KeyOptions;
import dev.convoy.cli.transfer.table.NewTablePlanner;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.TableFile;
import dev.convoy.cli.transfer.table.UpsertTarget;
import dev.convoy.cli.transfer.table.ValueOptions;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.format.Strings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  @Option(
      names = "--text",
      split = ",",
      paramLabel = "COLUMN",
      showDefaultValue = Visibility.NEVER,
      description =
          "Columns of a new table that are text, whatever their values look like. For a dump: those that may lose an unsupported type or collation, as COLUMN, TABLE.COLUMN or '*'.")
  private List<String> textColumnNames = List.of();

  @Mixin private KeyOptions keys = new KeyOptions();
  @Mixin private CsvOptions csvOptions = new CsvOptions();
  @Mixin private DumpOptions dumpOptions = new DumpOptions();
  @Mixin private ValueOptions valueOptions = new ValueOptions();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, SQLException, ExecutionException, InterruptedException {
    for (Path file : files) {
      if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
        throw new IllegalArgumentException(
            file
                + " is not a regular file; import reads each FILE several times, so save the output of a pipe first");
      }
    }
    jobCount = Math.max(1, jobCount);
    ParallelLoader.Connector connector =
        hostIndex -> Client.connectInDefaultZone(connection, hostIndex, false);
    try (Client client = connector.openClient(0)) {
      if (files.stream().noneMatch(file -> getFormat(file) == Format.SQL)) {
        List<ParallelLoader.Load> loads = prepareLoads(client);
        // A later file must overwrite the rows of an earlier one.
        boolean isOrdered =
            updatesRows
                && loads.stream().map(ParallelLoader.Load::table).distinct().count() < loads.size();
        new ParallelLoader(connector, isOrdered ? 1 : jobCount).runLoads(loads);
      } else if (updatesRows) {
        throw new IllegalArgumentException("--upsert does not apply to a pg_dump file");
      } else if (files.size() == 1) {
        boolean isComplete =
            new DumpImporter(files.getFirst(), client, dumpOptions, textColumnNames)
                .importDump(
                    keys,
                    valueOptions,
                    new ParallelLoader(
                        hostIndex -> Client.connectInDefaultZone(connection, hostIndex, true),
                        jobCount));
        return isComplete ? 0 : ParallelLoader.INCOMPLETE_EXIT_STATUS;
      } else {
        throw new IllegalArgumentException("a pg_dump file must be the only FILE");
      }
    }
    return 0;
  }

  /** Checks all headers, and then creates the missing tables. */
  private List<ParallelLoader.Load> prepareLoads(Client client)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    Map<String, List<TableColumn>> tables = TableColumn.readTables(client);
    Map<String, List<TableFile>> filesByTable = new LinkedHashMap<>();
    for (Path path : files) {
      String baseName =
          tableName != null ? tableName : path.getFileName().toString().replaceFirst("\\..*", "");
      filesByTable
          .computeIfAbsent(chooseTable(baseName, tables.keySet()), _ -> new ArrayList<>())
          .add(
              getFormat(path) == Format.PARQUET
                  ? new ParquetFile(path, valueOptions)
                  : new CsvFile(path, csvOptions, valueOptions));
    }
    Map<String, List<TableColumn>> newTables = new LinkedHashMap<>();
    List<ParallelLoader.Load> loads = new ArrayList<>();
    for (Map.Entry<String, List<TableFile>> entry : filesByTable.entrySet()) {
      String table = entry.getKey();
      Map<TableFile, List<TableColumn>> columnsByFile = new HashMap<>();
      List<TableColumn> columns = tables.get(table);
      if (columns == null) {
        columns = planColumns(table, entry.getValue(), columnsByFile);
        newTables.put(table, columns);
      }
      for (TableFile file : entry.getValue()) {
        try {
          List<TableColumn> fileColumns = columnsByFile.get(file);
          loads.add(
              createLoad(
                  file,
                  fileColumns != null
                      ? fileColumns
                      : file.matchColumns(columns, ignoresExtraColumns),
                  table,
                  columns));
        } catch (IOException | IllegalArgumentException failure) {
          throw file.createFailure(failure);
        }
      }
    }
    keys.checkTableNames(newTables.keySet());
    client.execute(
        newTables.entrySet().stream()
            .map(table -> keys.planTable(table.getKey(), table.getValue(), List.of(), null))
            .collect(Collectors.joining(";\n")));
    return loads;
  }

  /**
   * Returns the label of the existing table that {@code text} names, or else that of a new table.
   */
  private static String chooseTable(String text, Set<String> existingLabels) {
    TableLabel label = TableLabel.parse(text);
    return Stream.of(label, new TableLabel(SchemaNames.PUBLIC, text))
        .flatMap(
            base ->
                Stream.of(
                        base.name(),
                        TableColumn.normalizeName(base.name()),
                        Strings.truncateName(base.name()))
                    .map(name -> new TableLabel(base.schema(), name).toString()))
        .filter(existingLabels::contains)
        .findFirst()
        .orElse(new TableLabel(label.schema(), TableColumn.createName(label.name())).toString());
  }

  private List<TableColumn> planColumns(
      String table, List<TableFile> tableFiles, Map<TableFile, List<TableColumn>> columnsByFile)
      throws ExecutionException, InterruptedException {
    if (updatesRows) {
      throw new IllegalArgumentException("--upsert needs an existing table " + table);
    }
    List<TableColumn> columns =
        new NewTablePlanner(jobCount, textColumnNames, ignoresExtraColumns)
            .planColumns(tableFiles, columnsByFile);
    System.out.printf(
        "table %s: columns %s%n",
        table,
        columns.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", ")));
    return columns;
  }

  private ParallelLoader.Load createLoad(
      TableFile file, List<TableColumn> fileColumns, String table, List<TableColumn> tableColumns)
      throws IOException {
    List<TableColumn> columns =
        fileColumns.stream().filter(column -> !column.equals(TableColumn.IGNORED)).toList();
    if (columns.size() < tableColumns.size()) {
      System.out.println(
          file.path()
              + ": these columns are not in the file, and get their defaults in new rows: "
              + tableColumns.stream()
                  .filter(column -> !columns.contains(column))
                  .map(TableColumn::name)
                  .toList());
    }
    List<String> names = columns.stream().map(TableColumn::name).toList();
    return new ParallelLoader.Load(
        file.path().toString(),
        table,
        Files.size(file.path()),
        (client, progress) -> {
          Client.DataWriter data =
              output -> {
                CopyRowWriter writer = new CopyRowWriter(output, fileColumns);
                file.writeRows(fileColumns, writer, progress);
                writer.flush();
              };
          if (updatesRows) {
            return new UpsertTarget(table, names).loadRows(client, data);
          }
          client.execute("BEGIN");
          return client.copyIn(
              "COPY %s (%s) FROM STDIN (FORMAT csv)"
                  .formatted(
                      TableLabel.qualifyName(table),
                      names.stream()
                          .map(SchemaFormatter::quoteName)
                          .collect(Collectors.joining(", "))),
              data);
        });
  }

  private Format getFormat(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    if (format == null && (name.endsWith(".sql.gz") || name.endsWith(".dump.gz"))) {
      throw new IllegalArgumentException(file + " is a compressed dump; decompress it first");
    }
    return format != null
        ? format
        : name.endsWith(".parquet")
            ? Format.PARQUET
            : name.endsWith(".sql") || name.endsWith(".dump") ? Format.SQL : Format.CSV;
  }
}
