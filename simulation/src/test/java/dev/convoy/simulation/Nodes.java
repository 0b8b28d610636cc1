package dev.convoy.simulation;

import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.SyncRecordLocation;
import dev.convoy.server.Node;
import dev.convoy.server.NodeConfiguration;
import dev.convoy.server.NodePorts;
import dev.convoy.simulation.environment.Scheduler;
import dev.convoy.simulation.environment.SimulatedProcess;
import dev.convoy.simulation.network.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.postgresql.Driver;

/** The node processes of one seed. Their ports exist only in the simulated network. */
final class Nodes implements AutoCloseable {
  private static final String CLUSTER_NAME = "simulation";
  private static final int MAX_CONNECTION_COUNT = 100;

  private final Scheduler scheduler;
  private final Network network;
  private final Path directory;
  private final Layout layout;
  private final LongSupplier syncDelayNanos;
  private final Map<Integer, SimulatedProcess> processes = new HashMap<>();
  private final Map<Integer, CompletableFuture<Node>> nodes = new HashMap<>();

  /** The options that all nodes share. */
  record Layout(
      int dataNodeCount,
      int gatewayCount,
      int shardCount,
      int replicaCount,
      long maxLogBytes,
      Duration replacementDelay) {}

  Nodes(
      Scheduler scheduler,
      Network network,
      Path directory,
      Layout layout,
      LongSupplier syncDelayNanos) {
    this.scheduler = scheduler;
    this.network = network;
    this.directory = directory;
    this.layout = layout;
    this.syncDelayNanos = syncDelayNanos;
  }

  List<Integer> listNodeIds() {
    return IntStream.rangeClosed(1, layout.dataNodeCount() + layout.gatewayCount())
        .boxed()
        .toList();
  }

  SimulatedProcess getProcess(int nodeId) {
    return processes.get(nodeId);
  }

  /** Starts a process on the node's directory, and returns at once. */
  void startNode(int nodeId) {
    SimulatedProcess process = new SimulatedProcess(scheduler, "node" + nodeId);
    CompletableFuture<Node> started = new CompletableFuture<>();
    processes.put(nodeId, process);
    nodes.put(nodeId, started);
    network.addProcess(process, nodeId);
    resetSyncDelay(nodeId);
    process.startThread(
        "main",
        () -> {
          try {
            Node node = new Node(createConfiguration(nodeId));
            NodeInternals.listEndpointNames(node).forEach(network.getFrames()::addEndpoint);
            started.complete(node);
            throw new AssertionError("node " + nodeId + " has stopped", node.awaitFatalFailure());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  void resetSyncDelay(int nodeId) {
    getProcess(nodeId).setSyncDelay(syncDelayNanos);
  }

  /** If {@code isSilent}, the node's peers get no notice. Its files keep all completed writes. */
  void killNode(int nodeId, boolean isSilent) {
    getProcess(nodeId).kill();
    network.removeProcess(getProcess(nodeId), isSilent);
  }

  /** Shuts the node down as SIGTERM does, which transfers its leaderships. */
  void stopNode(int nodeId) throws InterruptedException {
    Node node = nodes.get(nodeId).join();
    Runnable shutdown =
        () -> {
          try {
            node.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    getProcess(nodeId).startThread("shutdown", shutdown).join();
    killNode(nodeId, false);
  }

  /** Starts to transfer the leadership of those groups of the node that {@code isSelected}. */
  void transferLeaderships(int nodeId, IntPredicate isSelected) {
    runOnNode(
        nodeId,
        node ->
            NodeInternals.getLeaders(node)
                .forEach(
                    (groupId, leader) -> {
                      if (isSelected.test(groupId)) {
                        NodeInternals.transferLeadership(node, groupId, leader);
                      }
                    }));
  }

  void deposeLeaders(int nodeId) {
    runOnNode(
        nodeId,
        node -> NodeInternals.getLeaders(node).values().forEach(NodeInternals::deposeLeader));
  }

  private void runOnNode(int nodeId, Consumer<Node> action) {
    Node node = nodes.get(nodeId).getNow(null);
    if (node != null) {
      getProcess(nodeId).startThread("leaders", () -> action.accept(node));
    }
  }

  Connection connect(int nodeId) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", "convoy");
    properties.setProperty("sslmode", "disable");
    return new Driver()
        .connect(
            "jdbc:postgresql://127.0.0.1:%d/convoy".formatted(getPorts(nodeId).sqlPort()),
            properties);
  }

  @Override
  public void close() {
    processes.keySet().forEach(nodeId -> killNode(nodeId, true));
  }

  private NodeConfiguration createConfiguration(int nodeId) throws IOException {
    List<NodeDescriptor> members =
        listNodeIds().stream()
            .map(
                id ->
                    new NodeDescriptor(
                        id,
                        "127.0.0.1",
                        getPorts(id).getClusterPort(),
                        id <= layout.dataNodeCount()
                            ? List.of(NodeRole.DATA, NodeRole.METADATA)
                            : List.of()))
            .toList();
    ClusterConfig cluster =
        new ClusterConfig(
            members.get(nodeId - 1),
            Files.createDirectories(directory.resolve("node" + nodeId)),
            members,
            ShardMap.createInitial(layout.shardCount()),
            layout.replicaCount(),
            ClusterConfig.DEFAULT_ELECTION_TIMEOUT,
            layout.replacementDelay(),
            layout.maxLogBytes(),
            null,
            new SyncRecordLocation(
                Files.createDirectories(directory.resolve("shm")), CLUSTER_NAME));
    return new NodeConfiguration(
        cluster,
        CLUSTER_NAME,
        InetAddress.getLoopbackAddress(),
        getPorts(nodeId),
        null,
        MAX_CONNECTION_COUNT,
        0);
  }

  private static NodePorts getPorts(int nodeId) {
    return new NodePorts(NodePorts.DEFAULT_SQL_PORT + NodePorts.COUNT * nodeId);
  }
}
