package dev.convoy.bench.freight;

import dev.convoy.bench.ParallelTasks;
import dev.convoy.bench.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** An embedded DuckDB with some days of base data, in a temporary directory. */
final class Reference implements AutoCloseable {
  private static final long CHUNK_SIZE = 1_000_000;
  private static final int MAX_LOAD_THREAD_COUNT = 8;

  private final Path directory;
  private final String url;
  private final Connection connection;

  Reference(Path parentDirectory) throws IOException, SQLException {
    directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "freight-reference-");
    url = "jdbc:duckdb:" + directory.resolve("reference.duckdb").toAbsolutePath();
    connection = DriverManager.getConnection(url);
  }

  /**
   * Loads the shipments from {@code firstDay} through {@code lastDay} with their invoices, and the
   * other tables whole.
   */
  void loadDays(DataSet data, int firstDay, int lastDay)
      throws SQLException, ExecutionException, InterruptedException {
    for (String sql : FreightTable.readSchema(false)) {
      // Key indexes would take most of the time and memory.
      Sql.executeStatement(
          connection, sql.replaceAll(",\\s*PRIMARY KEY \\(.*\\)| PRIMARY KEY", ""));
    }
    List<Chunk> chunks = new ArrayList<>(Chunk.createDimensions(data));
    chunks.addAll(Chunk.createFacts(data, FreightTable.SHIPMENTS, firstDay, lastDay, CHUNK_SIZE));
    chunks.addAll(Chunk.createFacts(data, FreightTable.INVOICES, firstDay, lastDay, CHUNK_SIZE));
    ParallelTasks.runAll(
        Math.min(MAX_LOAD_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
        chunks.stream().<Callable<?>>map(chunk -> () -> loadChunk(data, chunk)).toList());
  }

  private long loadChunk(DataSet data, Chunk chunk) throws IOException, SQLException {
    Path file = Files.createTempFile(directory, chunk.table().getName(), ".csv").toAbsolutePath();
    try (OutputStream output = Files.newOutputStream(file);
        Connection loader = DriverManager.getConnection(url)) {
      chunk.writeCsv(data, output);
      return Sql.executeStatement(
          loader,
          "COPY "
              + chunk.table().getName()
              + " FROM '"
              + file.toString().replace("'", "''")
              + "' (FORMAT csv, HEADER false, AUTO_DETECT false)");
    } finally {
      Files.delete(file);
    }
  }

  void applyWrites(List<Event.Commit> commits) throws SQLException {
    Sql.executeStatement(connection, "BEGIN");
    for (Event.Commit commit : commits) {
      Sql.executeStatement(connection, commit.sql());
    }
    Sql.executeStatement(connection, "COMMIT");
  }

  String queryRows(QueryTemplate template, QueryParameters parameters) throws SQLException {
    return Sql.queryText(connection, parameters.fillTemplate(template.referenceSql()));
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
