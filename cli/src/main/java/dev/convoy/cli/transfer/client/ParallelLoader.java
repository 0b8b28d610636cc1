package dev.convoy.cli.transfer.client;

import dev.convoy.bench.client.ParallelTasks;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs loads side by side, spread over the hosts, each in one transaction. With a {@code jobCount}
 * of 1 they commit in their order.
 */
public record ParallelLoader(Connector connector, int jobCount) {
  /** The exit status of a command that has loaded all rows, but not all definitions. */
  public static final int INCOMPLETE_EXIT_STATUS = 3;

  private static final String CONNECTION_EXCEPTION_CLASS = "08";

  public interface Connector {
    Client openClient(int hostIndex) throws SQLException;
  }

  /** Opens a transaction, writes rows in it, and returns their count. The loader commits it. */
  public interface Task {
    long writeRows(Client client, ProgressBar progress) throws SQLException, IOException;
  }

  /** {@code label} names the input in messages, and {@code byteCount} is its size. */
  public record Load(String label, String table, long byteCount, Task task) {}

  /**
   * Runs the loads, and refreshes the statistics of their tables. After a failure, the running
   * loads finish and no other starts; the exception then names each load that has not committed.
   */
  public void runLoads(List<Load> loads)
      throws IOException, ExecutionException, InterruptedException {
    String[] failures = new String[loads.size()];
    AtomicBoolean hasFailed = new AtomicBoolean();
    try (ProgressBar progress = new ProgressBar(loads.stream().mapToLong(Load::byteCount).sum())) {
      List<Callable<?>> tasks = new ArrayList<>();
      MemoryRetry retry = new MemoryRetry();
      for (int index : IntStream.range(0, loads.size()).toArray()) {
        Load load = loads.get(index);
        tasks.add(
            () -> {
              try {
                if (hasFailed.get()) {
                  throw new IOException("not loaded, because another load has failed");
                }
                runLoad(load, index, progress, retry);
              } catch (IOException failure) {
                hasFailed.set(true);
                failures[index] = load.label() + ": " + failure.getMessage();
              }
              return load;
            });
      }
      ParallelTasks.runAll(jobCount, tasks);
    }
    analyzeTables(
        IntStream.range(0, loads.size())
            .filter(index -> failures[index] == null)
            .mapToObj(index -> loads.get(index).table())
            .distinct()
            .toList());
    if (hasFailed.get()) {
      throw new IOException(
          Arrays.stream(failures).filter(Objects::nonNull).collect(Collectors.joining("\n")));
    }
  }

  private void runLoad(Load load, int hostIndex, ProgressBar progress, MemoryRetry retry)
      throws IOException {
    AtomicBoolean isCommitSent = new AtomicBoolean();
    try {
      long loadedRowCount =
          retry.runJob(
              () -> {
                isCommitSent.set(false);
                try (Client client = connector.openClient(hostIndex)) {
                  long rowCount = load.task().writeRows(client, progress);
                  isCommitSent.set(true);
                  client.execute("COMMIT");
                  return rowCount;
                }
              });
      progress.printLine(load.label() + ": " + loadedRowCount + " rows loaded");
    } catch (SQLException | IOException | IllegalArgumentException failure) {
      boolean isOutcomeUnknown =
          isCommitSent.get()
              && failure instanceof SQLException error
              && String.valueOf(error.getSQLState()).startsWith(CONNECTION_EXCEPTION_CLASS);
      throw new IOException(
          (isOutcomeUnknown
                  ? "either all rows or none are loaded, so check the table before you repeat it: "
                  : "not loaded: ")
              + failure.getMessage(),
          failure);
    }
  }

  /** The rows are committed, so a failure must not change the exit status. */
  private void analyzeTables(List<String> tables) {
    if (tables.isEmpty()) {
      return;
    }
    try (Client client = connector.openClient(0)) {
      client.execute(
          tables.stream()
              .map(TableLabel::qualifyName)
              .collect(Collectors.joining(", ", "ANALYZE ", "")));
    } catch (SQLException failure) {
      System.out.println("the rows are loaded, but ANALYZE failed: " + failure.getMessage());
    }
  }
}
