package dev.convoy.cli;

import static java.util.Objects.requireNonNull;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.server.session.UpgradeFinalizer;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "admin",
    description =
        "Inspect and change the membership of a running cluster. To add a node, start it with a new id.",
    subcommands = {
      AdminCommand.Nodes.class,
      AdminCommand.RemoveNode.class,
      ReshardCommand.class,
      AdminCommand.CheckStop.class,
      AdminCommand.FinalizeUpgrade.class,
      AdminCommand.AbandonNode.class,
      AdminCommand.ConfirmDisks.class,
      AdminCommand.AcceptDataLoss.class
    })
final class AdminCommand {
  private static final Duration POLL_PERIOD = Duration.ofMillis(500);

  @Command(name = "nodes", description = "List the nodes with their states and replica counts.")
  static final class Nodes implements Callable<Integer> {
    private static final List<String> COLUMNS =
        List.of(
            "node_id",
            "host",
            "roles",
            "state",
            "replica_count",
            "is_metadata_member",
            "is_leaving",
            "zone",
            "build_version",
            "is_safe_to_stop");

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws SQLException {
      try (Client client = Client.connect(connection, 0)) {
        System.out.println(
            TextTable.formatRows(
                COLUMNS,
                client.queryRows(
                    "SELECT "
                        + String.join(", ", COLUMNS)
                        + " FROM convoy.nodes ORDER BY node_id")));
      }
      return 0;
    }
  }

  @Command(
      name = "remove-node",
      description = "Move all replicas off a node, and wait until it can be stopped.")
  static final class RemoveNode implements Callable<Integer> {
    @Parameters(paramLabel = "NODE_ID")
    private int nodeId;

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws SQLException, InterruptedException {
      try (Client client = Client.connect(connection, 0)) {
        client.execute("SELECT convoy_remove_node(" + nodeId + ")");
        System.out.println(
            "Moving the replicas of node "
                + nodeId
                + ". This continues if you interrupt the command.");
        while (Sql.queryLong(
                client.connection(), "SELECT count(*) FROM convoy.nodes WHERE node_id = " + nodeId)
            > 0) {
          Thread.sleep(POLL_PERIOD);
        }
      }
      System.out.println(
          "Node " + nodeId + " has left the cluster. Stop it and delete its data directory.");
      return 0;
    }
  }

  @Command(
      name = "check-stop",
      description =
          "Exit with status 0 if every group keeps a majority that is up without a node or a zone.")
  static final class CheckStop implements Callable<Integer> {
    @Parameters(paramLabel = "NODE_ID", arity = "0..1")
    private @Nullable Integer nodeId;

    @Option(names = "--zone", description = "Check all nodes of this zone together.")
    private @Nullable String zone;

    @Option(names = "--timeout-s", description = "How long to wait for a positive result.")
    private long timeoutSeconds;

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws SQLException, InterruptedException {
      if ((nodeId == null) == (zone == null)) {
        throw new IllegalArgumentException("expected either NODE_ID or --zone");
      }
      StopCheck check =
          zone != null ? StopCheck.forZone(zone) : StopCheck.forNode(requireNonNull(nodeId));
      check.waitUntilSafe(connection, Duration.ofSeconds(timeoutSeconds));
      System.out.println("It is safe to stop " + check.subject() + ".");
      return 0;
    }
  }

  @Command(
      name = "finalize-upgrade",
      description =
          "Raise the cluster version, once all nodes run the new build. The previous build cannot start afterwards.")
  static final class FinalizeUpgrade implements Callable<Integer> {
    private static final String VERSION_QUERY = "SHOW convoy.cluster_version";

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws SQLException {
      try (Client client = Client.connect(connection, 0)) {
        long previousVersion = Sql.queryLong(client.connection(), VERSION_QUERY);
        client.execute("SELECT convoy_finalize_upgrade()");
        long version = Sql.queryLong(client.connection(), VERSION_QUERY);
        System.out.println(
            version == previousVersion
                ? "The cluster already has version "
                    + version
                    + ", the highest that its nodes support."
                : "Raised the cluster version from " + previousVersion + " to " + version + ".");
        String outdated = client.queryRows(UpgradeFinalizer.OUTDATED_QUERY).getFirst().getFirst();
        if (!outdated.isEmpty()) {
          System.out.printf(
              "Create these definitions of an earlier release again:%n%s%n", outdated);
        }
      }
      return 0;
    }
  }

  @Command(
      name = "abandon-node",
      description =
          "Declare a node's disk lost for good, so that restarted replicas stop waiting for it. Uses the HTTP port, which works while SQL does not.")
  static final class AbandonNode implements Callable<Integer> {
    @Parameters(paramLabel = "NODE_ID")
    private int nodeId;

    @Mixin private AdminEndpoint endpoint = new AdminEndpoint();

    @Override
    public Integer call() throws IOException, InterruptedException {
      String risk = endpoint.sendCommand("abandon-node/" + nodeId);
      System.out.println("Node " + nodeId + " is abandoned. Its id cannot be used again. " + risk);
      return 0;
    }
  }

  @Command(
      name = "confirm-disks",
      description =
          "Declare that no running node was restored from a backup, so that a majority of the metadata group stops waiting for the other members. They can return later.")
  static final class ConfirmDisks implements Callable<Integer> {
    @Option(
        names = "--force",
        description =
            "Continue although a data directory was copied or is old. Commits that only the missing members hold are discarded.")
    private boolean isForced;

    @Mixin private AdminEndpoint endpoint = new AdminEndpoint();

    @Override
    public Integer call() throws IOException, InterruptedException {
      String risk = endpoint.sendCommand(isForced ? "confirm-disks/force" : "confirm-disks");
      System.out.println(
          "The disks are confirmed. A replica keeps waiting if its disk is empty, or lacks entries that a node has seen. "
              + risk);
      return 0;
    }
  }

  @Command(
      name = "accept-data-loss",
      description =
          "Continue without the committed writes that no remaining disk holds, after statements have failed with XX001. Surviving rows that belong in no table are kept in new tables. This cannot be undone.")
  static final class AcceptDataLoss implements Callable<Integer> {
    @Mixin private AdminEndpoint endpoint = new AdminEndpoint();

    @Override
    public Integer call() throws IOException, InterruptedException {
      System.out.println(endpoint.sendCommand("accept-data-loss"));
      return 0;
    }
  }

  private AdminCommand() {}
}
