package dev.convoy.cli;

import com.google.common.base.Stopwatch;
import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.cli.transfer.client.Client;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** Asks a cluster whether it keeps serving without {@code subject}, a node or a zone. */
record StopCheck(String subject, String query) {
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  static StopCheck forNode(int nodeId) {
    return new StopCheck(
        "node " + nodeId,
        "SELECT is_safe_to_stop::text FROM convoy.nodes WHERE node_id = " + nodeId);
  }

  static StopCheck forZone(String zone) {
    return new StopCheck(
        "zone " + zone,
        "SELECT is_safe_to_stop::text FROM convoy.zones WHERE zone = '"
            + PeerList.parseZone(zone)
            + "'");
  }

  /** Throws if the stop is still unsafe after {@code timeout}, or although all nodes are up. */
  void waitUntilSafe(ConnectionOptions connection, Duration timeout)
      throws SQLException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (Client client = Client.connect(connection, 0)) {
      while (true) {
        List<String> causes =
            client
                .queryRows(
                    "SELECT 'node ' || node_id || ' is ' || state FROM convoy.nodes WHERE state <> 'up' ORDER BY node_id")
                .stream()
                .map(List::getFirst)
                .toList();
        List<List<String>> rows = client.queryRows(query);
        if (rows.isEmpty()) {
          throw new IllegalArgumentException("the cluster has no " + subject);
        }
        if (Boolean.parseBoolean(rows.getFirst().getFirst())) {
          return;
        }
        if (causes.isEmpty() || stopwatch.elapsed().compareTo(timeout) >= 0) {
          throw new SQLException(
              "a group would lack a majority without "
                  + subject
                  + ", because "
                  + (causes.isEmpty()
                      ? "it has too few replicas elsewhere"
                      : String.join(", ", causes)));
        }
        Thread.sleep(POLL_PERIOD);
      }
    }
  }
}
