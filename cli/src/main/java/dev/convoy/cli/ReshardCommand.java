package dev.convoy.cli;

import com.google.common.base.Stopwatch;
import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import dev.convoy.cli.transfer.client.Client;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "reshard",
    description = "Change the shard count while the cluster serves, and wait for the switch.")
final class ReshardCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);

  @Option(names = "--shards", paramLabel = "N", description = "The new shard count.")
  private @Nullable Integer shardCount;

  @Option(names = "--cancel", description = "Keep the old count, unless the switch has committed.")
  private boolean isCancellation;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  private boolean isRequestAccepted;
  private String lastLine = "";

  @Override
  public Integer call() throws SQLException, InterruptedException {
    if ((shardCount != null) == isCancellation) {
      throw new IllegalArgumentException("expected either --shards or --cancel");
    }
    Stopwatch outage = Stopwatch.createUnstarted();
    for (int hostIndex = 0; ; hostIndex++) {
      try (Client client = Client.connectWithFixedSettings(connection, hostIndex)) {
        client.connection().setNetworkTimeout(Runnable::run, (int) REPLY_TIMEOUT.toMillis());
        if (!outage.isRunning()) {
          outage.start();
        }
        while (!advanceCommand(client)) {
          outage.reset().start();
          Thread.sleep(POLL_INTERVAL);
        }
        return 0;
      } catch (SQLException failure) {
        if (!Client.isTransient(failure)
            || !outage.isRunning()
            || outage.elapsed().compareTo(OUTAGE_TIMEOUT) > 0) {
          throw failure;
        }
        printChangedLine("Waiting for the cluster: " + failure.getMessage());
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Returns whether the command is complete. */
  private boolean advanceCommand(Client client) throws SQLException {
    if (!isRequestAccepted) {
      client.execute(
          isCancellation
              ? "SELECT convoy_cancel_reshard()"
              : "SELECT convoy_reshard(" + shardCount + ")");
      isRequestAccepted = true;
    }
    // The count is read last, so that it includes a switch which the state has.
    List<List<String>> rows =
        client.queryRows(
            "SELECT state, 100 * copied_row_count / greatest(total_row_count, 1), last_error, new_shard_count FROM convoy.resharding");
    long currentCount = Sql.queryLong(client.connection(), "SELECT count(*) FROM convoy.shards");
    if (shardCount == null || currentCount == shardCount) {
      System.out.println("The cluster has " + currentCount + " shards.");
      return true;
    }
    List<String> row = rows.isEmpty() ? List.of("", "", "", "") : rows.getFirst();
    String error = row.get(2).isEmpty() ? "" : " (" + row.get(2) + ")";
    String activity =
        switch (row.get(3).equals(shardCount.toString()) ? row.getFirst() : "") {
          case "copying" -> "copied " + row.get(1) + "% of the rows";
          case "catching_up" -> "copying the latest changes";
          case "waiting_for_index" -> "waiting for the build of an index";
          default ->
              throw new SQLException(
                  "the resharding was cancelled%s; the cluster has %d shards"
                      .formatted(error, currentCount));
        };
    if (lastLine.isEmpty()) {
      System.out.println("The resharding continues if you interrupt this command.");
    }
    printChangedLine("%d to %d shards: %s%s".formatted(currentCount, shardCount, activity, error));
    return false;
  }

  private void printChangedLine(String line) {
    if (!line.equals(lastLine)) {
      System.out.println(line);
      lastLine = line;
    }
  }
}
