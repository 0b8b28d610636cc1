package dev.convoy.bench.freight;

import dev.convoy.bench.client.ParallelTasks;
import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An embedded DuckDB with some days of base data, in a temporary directory. */
final class Reference implements AutoCloseable {
  private static final long CHUNK_SIZE = 1_000_000;
  private static final int MAX_LOAD_THREAD_COUNT = 8;

  private final Path directory;
  private final String url;
  private final Connection connection;

  Reference(Path parentDirectory) throws IOException, SQLException {
    if (DriverManager.drivers()
        .noneMatch(driver -> driver.getClass().getName().startsWith("org.duckdb."))) {
      throw new SQLException(
          "checking answers needs the jar of org.duckdb:duckdb_jdbc in the directory lib");
    }
    directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "freight-reference-");
    url = "jdbc:duckdb:" + directory.resolve("reference.duckdb").toAbsolutePath();
    connection = DriverManager.getConnection(url);
    Sql.executeStatement(
        connection, "SET memory_limit = '" + Runtime.getRuntime().maxMemory() + "B'");
    for (String sql : FreightTable.readSchema(false)) {
      // Key indexes would take most of the time and memory.
      Sql.executeStatement(
          connection, sql.replaceAll(",\\s*PRIMARY KEY \\(.*\\)| PRIMARY KEY", ""));
    }
    Sql.executeStatement(
        connection,
        "CREATE TABLE updates (shipment_id bigint, delivered_at timestamp); CREATE TABLE deletions (invoice_id bigint)");
  }

  /**
   * Loads the shipments from {@code firstDay} through {@code lastDay}, the invoices of those from
   * {@code firstInvoicedDay} on, and the other tables whole.
   */
  void loadDays(DataSet data, int firstDay, int firstInvoicedDay, int lastDay)
      throws SQLException, ExecutionException, InterruptedException {
    List<Chunk> chunks = new ArrayList<>(Chunk.createDimensions(data));
    chunks.addAll(Chunk.createFacts(data, FreightTable.SHIPMENTS, firstDay, lastDay, CHUNK_SIZE));
    chunks.addAll(
        Chunk.createFacts(data, FreightTable.INVOICES, firstInvoicedDay, lastDay, CHUNK_SIZE));
    runLoadTasks(
        "files of base data loaded into the reference",
        chunks.stream().<Callable<?>>map(chunk -> () -> loadChunk(data, chunk)).toList());
  }

  static void runLoadTasks(String description, List<Callable<?>> tasks)
      throws ExecutionException, InterruptedException {
    Progress progress = new Progress(description, tasks.size());
    ParallelTasks.runAll(
        Math.min(MAX_LOAD_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
        tasks.stream()
            .<Callable<?>>map(
                task ->
                    () -> {
                      Object result = task.call();
                      progress.recordCompletion();
                      return result;
                    })
            .toList());
  }

  private long loadChunk(DataSet data, Chunk chunk) throws IOException, SQLException {
    return loadCsv(chunk.table().getName(), output -> chunk.writeCsv(data, output));
  }

  /** Adds the shipments with {@code ids}, without their invoices. */
  void loadShipments(DataSet data, long[] ids) throws IOException, SQLException {
    loadCsv(
        FreightTable.SHIPMENTS.getName(),
        output -> Chunk.writeCsv(data, FreightTable.SHIPMENTS, Arrays.stream(ids), output));
  }

  interface CsvWriter {
    void writeCsv(OutputStream output) throws IOException;
  }

  long loadCsv(String tableName, CsvWriter writer) throws IOException, SQLException {
    Path file = Files.createTempFile(directory, tableName, ".csv").toAbsolutePath();
    try (OutputStream output = Files.newOutputStream(file);
        Connection loader = DriverManager.getConnection(url)) {
      writer.writeCsv(output);
      return copyFile(loader, tableName, file);
    } finally {
      Files.delete(file);
    }
  }

  private static long copyFile(Connection loader, String table, Path file) throws SQLException {
    return Sql.executeStatement(
        loader,
        "COPY "
            + table
            + " FROM '"
            + file.toString().replace("'", "''")
            + "' (FORMAT csv, HEADER false, AUTO_DETECT false)");
  }

  /**
   * Applies {@code writes}, which are in commit order, with one statement of each kind. Only the
   * order of the updates of one shipment matters.
   */
  void applyWrites(Iterator<Write> writes) throws SQLException, IOException {
    Map<FreightTable, StringBuilder> insertedRows = new EnumMap<>(FreightTable.class);
    TreeMap<Long, String> deliveries = new TreeMap<>();
    StringBuilder deletedIds = new StringBuilder();
    while (writes.hasNext()) {
      switch (writes.next()) {
        case Write.Insert insert ->
            insertedRows
                .computeIfAbsent(insert.table(), _ -> new StringBuilder())
                .append(insert.csv());
        case Write.Update update -> deliveries.put(update.shipmentId(), update.deliveredAt());
        case Write.Delete delete -> deletedIds.append(delete.invoiceId()).append('\n');
      }
    }
    for (Map.Entry<FreightTable, StringBuilder> entry : insertedRows.entrySet()) {
      copyRows(entry.getKey().getName(), entry.getValue());
    }
    if (!deliveries.isEmpty()) {
      copyRows(
          "updates",
          deliveries.entrySet().stream()
              .map(entry -> entry.getKey() + "," + entry.getValue() + "\n")
              .collect(Collectors.joining()));
      Sql.executeStatement(
          connection,
          "UPDATE shipments s SET delivered_at = u.delivered_at, status = 'delivered' FROM updates u WHERE s.shipment_id = u.shipment_id AND s.shipment_id >= "
              + deliveries.firstKey()
              + "; DELETE FROM updates");
    }
    if (!deletedIds.isEmpty()) {
      copyRows("deletions", deletedIds);
      Sql.executeStatement(
          connection,
          "DELETE FROM invoices WHERE invoice_id IN (SELECT invoice_id FROM deletions); DELETE FROM deletions");
    }
  }

  private void copyRows(String table, CharSequence csv) throws IOException, SQLException {
    copyFile(
        connection,
        table,
        Files.writeString(directory.resolve("writes.csv").toAbsolutePath(), csv));
  }

  Connection getConnection() {
    return connection;
  }

  String queryRows(QueryTemplate template, QueryParameters parameters) throws SQLException {
    return queryRows(parameters.fillTemplate(template.referenceSql()));
  }

  String queryRows(String sql) throws SQLException {
    // DuckDB's driver prints a timestamp without a fraction with ".0".
    return Sql.queryText(connection, sql).replaceAll("(?<=:\\d\\d)\\.0(?=[|;])", "");
  }

  @Override
  public void close() throws SQLException, IOException {
    connection.close();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
