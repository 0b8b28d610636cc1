package dev.convoy.server.http;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.schema.LossReport;
import dev.convoy.types.SqlException;
import java.time.Duration;
import java.util.Optional;

/** The commands that use the HTTP port, because they are needed while SQL does not work. */
final class AdminCommands {
  private static final String ABANDON_PREFIX = "abandon-node/";

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private AdminCommands() {}

  /** Returns the result for the operator, or nothing if {@code command} is unknown. */
  static Optional<String> runCommand(Cluster cluster, String command) {
    if (command.matches(ABANDON_PREFIX + "\\d{1,5}")) {
      return Optional.of(
          cluster.abandonNode(Integer.parseInt(command.substring(ABANDON_PREFIX.length()))));
    }
    if (command.matches("confirm-disks(/force)?")) {
      return Optional.of(cluster.confirmDisks(command.endsWith("/force")));
    }
    return command.equals("accept-data-loss")
        ? Optional.of(acceptDataLoss(cluster))
        : Optional.empty();
  }

  private static String acceptDataLoss(Cluster cluster) {
    return "These groups continue without their lost writes: "
        + String.join(", ", cluster.acceptDataLoss())
        + ". A transaction can remain on only some of its shards.\n"
        + awaitLossReport(cluster);
  }

  /** Returns the final report, or the latest one after {@link #REPORT_TIMEOUT}. */
  private static String awaitLossReport(Cluster cluster) {
    String text =
        "Once the cluster serves, SELECT * FROM convoy.data_loss shows the damaged tables, and where surviving rows were kept.";
    Stopwatch stopwatch = Stopwatch.createStarted();
    boolean isPending = true;
    while (isPending && stopwatch.elapsed().compareTo(REPORT_TIMEOUT) < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      try (Snapshot snapshot = cluster.acquireSnapshot()) {
        LossReport report = LossReport.readFrom(snapshot.getContents());
        text = report.formatText();
        isPending = report.isPending();
      } catch (SqlException _) {
        // The metadata group has yet to elect a leader.
      }
    }
    return text;
  }
}
