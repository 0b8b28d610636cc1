package dev.convoy.bench.freight;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.ParallelTasks;
import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates the freight tables and loads the base data. */
@Command(
    name = "load",
    description = "Replaces the freight tables and loads them through parallel COPY statements.")
public final class LoadCommand implements Callable<Integer> {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final long MIN_DEFAULT_CHUNK_SIZE = 1_000_000;

  private enum Step {
    SCHEMA,
    DATA,
    INDEXES,
    ANALYZE
  }

  @Mixin private ConnectionOptions cluster = new ConnectionOptions();
  @Mixin private DataOptions dataOptions = new DataOptions();

  @Option(
      names = "--steps",
      split = ",",
      description =
          "Any of schema, data, indexes (build them after the data) and analyze. Default: all but indexes, or only data with --part.")
  private List<Step> steps = List.of();

  @Option(
      names = "--part",
      paramLabel = "I/N",
      converter = DriverPart.Converter.class,
      description = "Loads share I of N, for several driver machines.")
  private DriverPart part = DriverPart.WHOLE;

  @Option(names = "--jobs", description = "The number of concurrent COPY statements.")
  private int jobCount = 8;

  @Option(
      names = "--resume",
      description =
          "Skips the chunks that an interrupted load has committed. Use with --steps data.")
  private boolean isResumed;

  @Option(
      names = "--shipments-per-copy",
      description = "Default: whole days, with at least a million shipments.")
  private @Nullable Long shipmentsPerCopy;

  @Option(
      names = "--indexes",
      description = "Creates the indexes in the step schema, so that the load fills them.")
  private boolean declaresIndexes;

  @Option(names = "--plain-ddl", description = "Omits the table options, for loading PostgreSQL.")
  private boolean usesPlainDdl;

  private final long startTime = System.nanoTime();
  private long lastProgressTime = startTime;
  private long loadedByteCount;
  private int loadedChunkCount;

  @Override
  public Integer call() throws Exception {
    DataSet data = dataOptions.getDataSet();
    List<Step> selectedSteps =
        !steps.isEmpty()
            ? steps
            : part.count() > 1 ? List.of(Step.DATA) : List.of(Step.SCHEMA, Step.DATA, Step.ANALYZE);
    if (selectedSteps.contains(Step.SCHEMA)) {
      executeStatements(
          Stream.concat(
                  Arrays.stream(FreightTable.values())
                      .map(table -> "DROP TABLE IF EXISTS " + table.getName()),
                  FreightTable.readSchema(!usesPlainDdl).stream())
              .toList());
      if (declaresIndexes) {
        executeStatements(FreightTable.readIndexes());
      }
      RunLog.archiveLogs(dataOptions.getResultsDirectory());
    }
    if (selectedSteps.contains(Step.DATA)) {
      loadData(data);
    }
    if (selectedSteps.contains(Step.INDEXES)) {
      long buildStartTime = System.nanoTime();
      executeStatements(FreightTable.readIndexes());
      System.out.printf(
          Locale.ROOT, "built the indexes in %.1f s%n", (System.nanoTime() - buildStartTime) / 1e9);
    }
    if (selectedSteps.contains(Step.ANALYZE)) {
      executeStatements(List.of("ANALYZE"));
    }
    return 0;
  }

  private void executeStatements(List<String> statements) throws SQLException {
    try (Connection connection = cluster.openAvailableConnection(0)) {
      for (String sql : statements) {
        Sql.executeStatement(connection, sql);
      }
    }
  }

  private void loadData(DataSet data) throws ExecutionException, InterruptedException {
    long chunkSize =
        Objects.requireNonNullElse(
            shipmentsPerCopy,
            Math.ceilDiv(MIN_DEFAULT_CHUNK_SIZE, data.shipmentsPerDay()) * data.shipmentsPerDay());
    if (chunkSize < 1 || jobCount < 1) {
      throw new IllegalArgumentException(
          "--shipments-per-copy " + chunkSize + " and --jobs " + jobCount + " must be positive");
    }
    List<Chunk> chunks = new ArrayList<>(Chunk.createDimensions(data));
    for (FreightTable table : List.of(FreightTable.SHIPMENTS, FreightTable.INVOICES)) {
      chunks.addAll(
          Chunk.createFacts(data, table, data.getFirstDay(), DataSet.LAST_DAY, chunkSize));
    }
    List<Integer> indexes =
        IntStream.range(0, chunks.size())
            .filter(index -> index % part.count() == part.index())
            .boxed()
            .toList();
    // A slow host must not collect the statements of all jobs.
    BlockingQueue<Integer> idleHostIndexes = new LinkedBlockingQueue<>();
    IntStream.range(0, Math.max(jobCount, Math.ceilDiv(cluster.getHostCount(), part.count())))
        .forEach(slot -> idleHostIndexes.add(slot * part.count() + part.index()));
    ParallelTasks.runAll(
        jobCount,
        indexes.stream()
            .<Callable<?>>map(
                index ->
                    () -> {
                      int hostIndex = idleHostIndexes.take();
                      long byteCount = loadChunk(data, chunks.get(index), hostIndex);
                      idleHostIndexes.add(hostIndex);
                      return reportProgress(byteCount, indexes.size());
                    })
            .toList());
  }

  private synchronized long reportProgress(long byteCount, int chunkCount) {
    loadedByteCount += byteCount;
    long now = System.nanoTime();
    if (++loadedChunkCount == chunkCount || now - lastProgressTime > PROGRESS_INTERVAL.toNanos()) {
      lastProgressTime = now;
      double seconds = (now - startTime) / 1e9;
      System.out.printf(
          Locale.ROOT,
          "loaded %d of %d chunks: %.0f MB of CSV in %.1f s, %.0f MB/s%n",
          loadedChunkCount,
          chunkCount,
          loadedByteCount / 1e6,
          seconds,
          loadedByteCount / 1e6 / seconds);
    }
    return loadedByteCount;
  }

  /**
   * Loads one chunk, on the next host after a failure. A COPY is atomic, so a retry first checks
   * whether the failed one committed.
   */
  private long loadChunk(DataSet data, Chunk chunk, int hostIndex)
      throws SQLException, IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try (Connection connection =
          cluster.openConnection(hostIndex + attempt - 1, SOCKET_TIMEOUT)) {
        boolean isLoaded =
            (isResumed || attempt > 1) && Sql.queryLong(connection, chunk.createCountSql()) > 0;
        if (isLoaded && attempt == 1) {
          return 0;
        }
        return isLoaded
            ? chunk.writeCsv(data, OutputStream.nullOutputStream())
            : copyChunk(connection, data, chunk);
      } catch (SQLException failure) {
        String state = Objects.requireNonNullElse(failure.getSQLState(), "");
        // Classes 22, 23, 28 and 42 are errors in the data, the credentials or the schema. But an
        // earlier COPY of the chunk can commit after the check above, and so cause a duplicate key.
        boolean isPermanent =
            state.matches("(22|28|42).*") || (attempt == 1 && !isResumed && state.startsWith("23"));
        if (isPermanent || attempt == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        System.err.println("retrying " + chunk + " after " + state + ": " + failure.getMessage());
        Thread.sleep(RETRY_DELAY.multipliedBy(attempt));
      }
    }
  }

  private static long copyChunk(Connection connection, DataSet data, Chunk chunk)
      throws SQLException, IOException {
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + chunk.table().getName() + " FROM STDIN WITH (FORMAT csv)");
    try {
      // The stream is not closed, because that would commit a partial chunk after a failure.
      var output = new org.postgresql.copy.PGCopyOutputStream(copy);
      long byteCount = chunk.writeCsv(data, output);
      output.endCopy();
      return byteCount;
    } catch (IOException failure) {
      if (failure.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw failure;
    }
  }
}
