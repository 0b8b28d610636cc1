package dev.convoy.server.http;

import dev.convoy.cluster.Cluster;
import java.util.Optional;

/** The commands that use the HTTP port, because they are needed while SQL does not work. */
final class AdminCommands {
  private static final String ABANDON_PREFIX = "abandon-node/";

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
        ? Optional.of(String.join(", ", cluster.acceptDataLoss()))
        : Optional.empty();
  }
}
