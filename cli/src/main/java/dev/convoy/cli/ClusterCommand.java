package dev.convoy.cli;

import static java.util.Objects.requireNonNullElse;

import dev.convoy.cluster.node.NodeDirectory;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.server.NodePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Manage a cluster of background processes on this machine.",
    subcommands = {
      ClusterCommand.Start.class,
      ClusterCommand.Restart.class,
      ClusterCommand.Status.class,
      ClusterCommand.Stop.class
    })
final class ClusterCommand {
  static final int DEFAULT_NODE_COUNT = 3;
  static final int DEFAULT_SHARD_COUNT = 8;
  static final String DEFAULT_MEMORY = "2g";

  /** The sizes that the launcher accepts. A restart keeps the size, so no other may be stored. */
  private static final Pattern MEMORY_SIZE =
      Pattern.compile(
          "(?:[1-9]\\d{0,6}[gG]|(?:25[6-9]|2[6-9]\\d|[3-9]\\d\\d|[1-9]\\d{3,6})[mM])(?:i?[bB])?");

  private static final int MAX_NODE_COUNT = 256;

  /** What the subcommands share. */
  abstract static class Subcommand implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        order = 0,
        description = "The directory of the cluster's data and logs.")
    Path directory = Path.of("");
  }

  @Command(
      name = "start",
      description =
          "Create a cluster, or start the nodes of an existing one that are down. Returns once SQL works.")
  static final class Start extends Subcommand {
    @Option(
        names = "--nodes",
        description = "The node count; a higher one adds nodes to an existing cluster. Default: 3.")
    private @Nullable Integer nodeCount;

    @Option(names = "--shards", description = "The shard count. Default: 8.")
    private @Nullable Integer shardCount;

    @Option(
        names = "--replicas",
        description = "The replicas per shard. Default: 3, or the node count if that is lower.")
    private @Nullable Integer replicaCount;

    @Option(
        names = "--zones",
        description =
            "Deals the nodes into this many zones, at least 3. A running node gets its zone at its next start. Default: none.")
    private @Nullable Integer zoneCount;

    @Option(names = "--port", description = "The first of three ports per node. Default: 5544.")
    private @Nullable Integer port;

    @Option(names = "--memory", description = "The whole memory budget of one node. Default: 2g.")
    private @Nullable String memory;

    @Option(
        names = "--cores",
        description = "The cores of one node. Default: an equal share of the machine.")
    private @Nullable Integer coreCount;

    @Option(
        names = "--assign-cluster-id",
        description =
            "Needed once if the data directories have no cluster id: assigns one to all that match each other.")
    private boolean assignsClusterId;

    @Parameters(
        paramLabel = "NODE_OPTION",
        description = "After --: further options of 'convoy node'.",
        showDefaultValue = Visibility.NEVER)
    private List<String> nodeOptions = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
      System.out.printf("The cluster is up. Connect with: %s%n", startCluster().getPsqlCommand());
      return 0;
    }

    /** Returns the first member. */
    LocalNode startCluster() throws IOException, InterruptedException {
      if (memory != null && !MEMORY_SIZE.matcher(memory).matches()) {
        throw new IllegalArgumentException(
            "--memory " + memory + ": expected a size such as 2g or 1500m, of at least 256m");
      }
      LocalCluster cluster =
          LocalCluster.exists(directory)
              ? updateCluster(LocalCluster.load(directory))
              : createCluster();
      NodeCommand.checkRange("--nodes", cluster.nodeCount(), MAX_NODE_COUNT);
      NodeCommand.checkLayout(cluster.founderCount(), cluster.shardCount(), cluster.replicaCount());
      if (zoneCount != null) {
        NodeCommand.checkRange("--zones", zoneCount, cluster.nodeCount());
        InitialPlacement.requireZoneRule(
            PeerList.parse(cluster.formatPeers(cluster.nodeCount())), cluster.replicaCount());
      }
      List<String> options = new ArrayList<>(nodeOptions);
      if (assignsClusterId) {
        NodeDirectory.chooseAssignment(
                cluster.getNodes().stream().map(LocalNode::getDataDirectory).toList())
            .ifPresent(value -> options.add("--assign-cluster-id=" + value));
      }
      return cluster.start(options);
    }

    private LocalCluster createCluster() {
      int nodes = requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT);
      return new LocalCluster(
          directory.toAbsolutePath().normalize(),
          UUID.randomUUID().toString(),
          nodes,
          nodes,
          requireNonNullElse(shardCount, DEFAULT_SHARD_COUNT),
          requireNonNullElse(replicaCount, Math.min(3, nodes)),
          requireNonNullElse(zoneCount, 0),
          requireNonNullElse(port, NodePorts.DEFAULT_SQL_PORT),
          requireNonNullElse(memory, DEFAULT_MEMORY),
          coreCount);
    }

    private LocalCluster updateCluster(LocalCluster cluster) {
      checkUnchanged("--shards", shardCount, cluster.shardCount());
      checkUnchanged("--replicas", replicaCount, cluster.replicaCount());
      checkUnchanged("--port", port, cluster.firstPort());
      int nodes = requireNonNullElse(nodeCount, cluster.nodeCount());
      if (nodes < cluster.nodeCount()) {
        throw new IllegalArgumentException(
            "--nodes "
                + nodes
                + " is lower than the "
                + cluster.nodeCount()
                + " nodes of the cluster in "
                + directory);
      }
      return new LocalCluster(
          cluster.directory(),
          cluster.name(),
          cluster.founderCount(),
          nodes,
          cluster.shardCount(),
          cluster.replicaCount(),
          requireNonNullElse(zoneCount, cluster.zoneCount()),
          cluster.firstPort(),
          requireNonNullElse(memory, cluster.memory()),
          coreCount == null ? cluster.coreCount() : coreCount);
    }

    private void checkUnchanged(String option, @Nullable Integer requested, int stored) {
      if (requested != null && requested != stored) {
        throw new IllegalArgumentException(
            "%s %d differs from %d, with which the cluster in %s was created"
                .formatted(option, requested, stored, directory));
      }
    }
  }

  @Command(
      name = "restart",
      description =
          "Restart the running nodes one at a time with this build, while the cluster serves.")
  static final class Restart extends Subcommand {
    @Option(
        names = "--pause-s",
        description = "How long a restarted node warms up before the next one stops.")
    private int pauseSeconds = 20;

    @Parameters(
        paramLabel = "NODE_OPTION",
        description = "After --: further options of 'convoy node'.",
        showDefaultValue = Visibility.NEVER)
    private List<String> nodeOptions = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
      LocalCluster cluster = LocalCluster.load(directory);
      // An option that does not parse must not cost the cluster a node.
      new CommandLine(new NodeCommand())
          .parseArgs(
              Stream.concat(Stream.of("--directory=" + directory), nodeOptions.stream())
                  .toArray(String[]::new));
      int restartedCount = 0;
      for (LocalNode node : cluster.getNodes()) {
        if (node.getPidFile().findRunningPid().isPresent() && !cluster.isRemoved(node)) {
          if (restartedCount++ > 0) {
            Thread.sleep(Duration.ofSeconds(pauseSeconds));
          }
          System.out.println("Restarting node " + node.nodeId());
          cluster.restartNode(node, nodeOptions);
        }
      }
      System.out.printf("Nodes restarted: %d%n", restartedCount);
      return 0;
    }
  }

  @Command(name = "status", description = "Show the state and the ports of each node.")
  static final class Status extends Subcommand {
    @Option(names = "--json", description = "Print JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
      String format =
          isJson
              ? "{\"node_id\": %s, \"pid\": %s, \"state\": \"%s\", \"sql_port\": %s, \"http_port\": %s, \"data_directory\": \"%s\"}"
              : "%-5s %-8s %-11s %-9s %-10s %s";
      List<String> rows = new ArrayList<>();
      for (LocalNode node : LocalCluster.load(directory).getNodes()) {
        OptionalLong pid = node.getPidFile().findRunningPid();
        String path = node.getDataDirectory().toString();
        rows.add(
            format.formatted(
                node.nodeId(),
                pid.isPresent() ? Long.toString(pid.getAsLong()) : (isJson ? "null" : "-"),
                node.getState().name().toLowerCase(Locale.ROOT),
                node.ports().sqlPort(),
                node.ports().getHttpPort(),
                isJson ? escapeJson(path) : path));
      }
      System.out.println(
          isJson
              ? "{\"nodes\": [\n  " + String.join(",\n  ", rows) + "\n]}"
              : format.formatted("NODE", "PID", "STATE", "SQL PORT", "HTTP PORT", "DATA DIRECTORY")
                  + "\n"
                  + String.join("\n", rows));
      return 0;
    }

    private static String escapeJson(String text) {
      return text.chars()
          .mapToObj(
              unit ->
                  unit < ' ' || unit > '~' || unit == '"' || unit == '\\'
                      ? "\\u%04x".formatted(unit)
                      : Character.toString(unit))
          .collect(Collectors.joining());
    }
  }

  @Command(name = "stop", description = "Stop the nodes. The data stays.")
  static final class Stop extends Subcommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
      System.out.printf(
          "Nodes stopped: %d%n", LocalCluster.stopNodes(LocalCluster.load(directory).getNodes()));
      return 0;
    }
  }

  private ClusterCommand() {}
}
