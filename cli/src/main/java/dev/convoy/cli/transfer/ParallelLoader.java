package dev.convoy.cli.transfer;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.ParallelTasks;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/** Runs COPY statements side by side, spread over the hosts. Each is atomic. */
record ParallelLoader(ConnectionOptions connection, int jobCount) {
  /** Produces the data of one COPY, and reports how much of its input it has read. */
  interface Source {
    void writeData(OutputStream output, ProgressBar progress) throws IOException;
  }

  /**
   * Runs the statements of one load, whose COPY reads from {@code writer}. Returns the row count.
   */
  interface Target {
    long loadRows(Client client, Client.DataWriter writer) throws SQLException, IOException;
  }

  /** {@code label} names the input in messages. */
  record Load(String label, Target target, long byteCount, Source source) {}

  /** Runs the loads, and refreshes the statistics. */
  void runLoads(List<Load> loads) throws ExecutionException, InterruptedException, SQLException {

    try (ProgressBar progress = new ProgressBar(loads.stream().mapToLong(Load::byteCount).sum())) {
      ParallelTasks.runAll(
          jobCount,
          IntStream.range(0, loads.size())
              .<Callable<?>>mapToObj(index -> () -> runLoad(loads.get(index), index, progress))
              .toList());
    }
    try (Client client = Client.connect(connection, 0)) {
      client.execute("ANALYZE");
    }
  }

  private long runLoad(Load load, int hostIndex, ProgressBar progress) throws IOException {
    try (Client client = Client.connect(connection, hostIndex)) {
      long rowCount =
          load.target().loadRows(client, output -> load.source().writeData(output, progress));
      progress.printLine(load.label() + ": " + rowCount + " rows loaded");
      return rowCount;
    } catch (SQLException | IOException | IllegalArgumentException failure) {
      throw new IOException(load.label() + ": " + failure.getMessage(), failure);
    }
  }
}
