package dev.convoy.cli;

import static java.util.Objects.requireNonNull;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cluster.NodeBuild;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.node.NodeDirectory;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.server.NodePorts;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of background processes on loopback, described by a file in its directory.
 *
 * @param founderCount the node count at creation; later nodes have joined
 * @param zoneCount the nodes are dealt into this many zones; 0 for none
 * @param coreCount the cores of one node, or null for an equal share of the machine
 */
record LocalCluster(
    Path directory,
    String name,
    int founderCount,
    int nodeCount,
    int shardCount,
    int replicaCount,
    int zoneCount,
    int firstPort,
    String memory,
    @Nullable Integer coreCount) {
  private static final String FILE_NAME = "cluster.properties";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MEMBERSHIP_CHECK_PERIOD = Duration.ofSeconds(3);
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);

  static String getLauncher() {
    return requireNonNull(
        System.getProperty("convoy.launcher"),
        "convoy.launcher is not set: run this program through bin/convoy");
  }

  static boolean exists(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  static LocalCluster load(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new IOException(
          "there is no cluster in " + directory + ": " + FILE_NAME + " is missing");
    }
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(directory.resolve(FILE_NAME))) {
      properties.load(reader);
    }
    ToIntFunction<String> number = key -> Integer.parseInt(properties.getProperty(key));
    return new LocalCluster(
        directory.toAbsolutePath().normalize(),
        properties.getProperty("name"),
        number.applyAsInt("founders"),
        number.applyAsInt("nodes"),
        number.applyAsInt("shards"),
        number.applyAsInt("replicas"),
        properties.containsKey("zones") ? number.applyAsInt("zones") : 0,
        number.applyAsInt("port"),
        properties.getProperty("memory"),
        properties.containsKey("cores") ? number.applyAsInt("cores") : null);
  }

  List<LocalNode> getNodes() {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            index ->
                new LocalNode(
                    directory, index + 1, new NodePorts(firstPort + index * NodePorts.COUNT)))
        .toList();
  }

  /**
   * Starts the members that are not running, and waits until all are up. Returns the first of them.
   */
  LocalNode start(List<String> nodeOptions) throws IOException, InterruptedException {
    // Removed founders without their directories would found a second cluster.
    Set<Integer> retiredIds =
        getNodes().stream()
            .flatMap(node -> node.readRetiredIds().stream())
            .collect(Collectors.toSet());
    List<LocalNode> members = new ArrayList<>();
    List<LocalNode> stoppedNodes = new ArrayList<>();
    for (LocalNode node : getNodes()) {
      if (retiredIds.contains(node.nodeId())) {
        stopRemovedNode(node, null);
        continue;
      }
      members.add(node);
      if (node.getPidFile().findRunningPid().isEmpty()) {
        checkPortsAreFree(node.ports());
        stoppedNodes.add(node);
      }
    }
    if (!stoppedNodes.isEmpty()) {
      requireNoEarlierBuild();
    }
    store();
    Map<LocalNode, Process> processes = new LinkedHashMap<>();
    Map<LocalNode, Long> logOffsets = new LinkedHashMap<>();
    for (LocalNode node : stoppedNodes) {
      logOffsets.put(node, node.getLogFile().toFile().length());
      processes.put(node, startNode(node, nodeOptions));
    }
    waitUntilUp(members, processes, logOffsets);
    if (members.isEmpty()) {
      throw new IOException("every node in " + directory + " was removed from the cluster");
    }
    return members.getFirst();
  }

  /** A node of this build would only wait beside such a build. */
  private void requireNoEarlierBuild() throws IOException {
    for (LocalNode node : getNodes()) {
      if (NodeDirectory.needsUpgrade(node.getDataDirectory()) && node.getState() == NodeState.UP) {
        throw new IOException(
            "node %d runs an earlier build, and the upgrade to release %s takes a full stop: take a backup, and run 'convoy cluster stop' and 'convoy cluster start'"
                .formatted(node.nodeId(), NodeBuild.LOCAL_VERSION));
      }
    }
  }

  /** Returns the value of {@code --peers}. */
  String formatPeers(int peerCount) {
    return getNodes().stream()
        .limit(peerCount)
        .map(
            node ->
                node.nodeId()
                    + "="
                    + LocalNode.HOST
                    + ":"
                    + node.ports().sqlPort()
                    + findZone(node).map(zone -> "@" + zone).orElse(""))
        .collect(Collectors.joining(","));
  }

  private Optional<String> findZone(LocalNode node) {
    return zoneCount == 0
        ? Optional.empty()
        : Optional.of("zone-" + ((node.nodeId() - 1) % zoneCount + 1));
  }

  private Process startNode(LocalNode node, List<String> nodeOptions) throws IOException {
    int cores =
        coreCount != null
            ? coreCount
            : Math.ceilDiv(Runtime.getRuntime().availableProcessors(), nodeCount);
    List<String> options =
        new ArrayList<>(
            List.of(
                "--peers", formatPeers(founderCount),
                "--cluster-name", name,
                "--shards", Integer.toString(shardCount),
                "--replicas", Integer.toString(replicaCount),
                "--memory", memory,
                "--cores", Integer.toString(cores)));
    findZone(node).ifPresent(zone -> options.addAll(List.of("--zone", zone)));
    options.addAll(nodeOptions);
    return node.startProcess(options);
  }

  /** A {@code startedProcess} may not have locked its pid file yet. */
  private static void stopRemovedNode(LocalNode node, @Nullable Process startedProcess)
      throws IOException, InterruptedException {
    System.out.println(
        "Node " + node.nodeId() + " was removed from the cluster, and stays stopped.");
    if (startedProcess != null) {
      startedProcess.destroyForcibly().waitFor();
    }
    OptionalLong pid = node.getPidFile().findRunningPid();
    if (pid.isPresent()) {
      ProcessHandle.of(pid.getAsLong()).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  /** Restarts {@code node} as soon as the cluster serves without it, and waits until it is up. */
  void restartNode(LocalNode node, List<String> nodeOptions)
      throws IOException, InterruptedException, SQLException {
    requireNoEarlierBuild();
    StopCheck.forNode(node.nodeId()).waitUntilSafe(node.createConnectionOptions(), START_TIMEOUT);
    stopNodes(List.of(node));
    waitUntilUp(
        new ArrayList<>(List.of(node)),
        new HashMap<>(Map.of(node, startNode(node, nodeOptions))),
        Map.of());
  }

  /** Returns the number of {@code nodes} that were running. */
  static int stopNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    int runningCount = signalNodes(nodes, ProcessHandle::destroy);
    long deadline = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (signalNodes(
            nodes, System.nanoTime() < deadline ? _ -> {} : ProcessHandle::destroyForcibly)
        > 0) {
      Thread.sleep(POLL_PERIOD);
    }
    return runningCount;
  }

  private static int signalNodes(List<LocalNode> nodes, Consumer<ProcessHandle> signal)
      throws IOException {
    int runningCount = 0;
    for (LocalNode node : nodes) {
      OptionalLong pid = node.getPidFile().findRunningPid();
      if (pid.isPresent()) {
        ProcessHandle.of(pid.getAsLong()).ifPresent(signal);
        runningCount++;
      }
    }
    return runningCount;
  }

  /** Takes the nodes that turn out to be removed out of {@code members}. */
  private void waitUntilUp(
      List<LocalNode> members, Map<LocalNode, Process> processes, Map<LocalNode, Long> logOffsets)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
    long nextMembershipCheck = System.nanoTime();
    for (LocalNode node : List.copyOf(members)) {
      while (node.getState() != NodeState.UP) {
        if (System.nanoTime() > nextMembershipCheck) {
          nextMembershipCheck = System.nanoTime() + MEMBERSHIP_CHECK_PERIOD.toNanos();
          if (isRemoved(node)) {
            stopRemovedNode(node, processes.remove(node));
            members.remove(node);
            break;
          }
          if (logOffsets.containsKey(node)) {
            requireNoLoss(node, logOffsets.get(node));
          }
        }
        for (Map.Entry<LocalNode, Process> started : processes.entrySet()) {
          if (!started.getValue().isAlive()) {
            processes.values().forEach(Process::destroy);
            throw new IOException(
                "node %d exited with status %d. The end of %s:%n%s"
                    .formatted(
                        started.getKey().nodeId(),
                        started.getValue().exitValue(),
                        started.getKey().getLogFile(),
                        started.getKey().readLastLogLines(15)));
          }
        }
        if (System.nanoTime() > deadline) {
          throw new IOException(
              "node %d is not up after %d s; it keeps running, and its log is %s"
                  .formatted(node.nodeId(), START_TIMEOUT.toSeconds(), node.getLogFile()));
        }
        Thread.sleep(POLL_PERIOD);
      }
      DurableFiles.replaceFile(node.getJoinMarker(), new byte[0]);
    }
  }

  /** Throws if {@code node} has logged a wait that only an operator ends. */
  private static void requireNoLoss(LocalNode node, long logOffset) throws IOException {
    Optional<String> line = node.findLogLine(logOffset, "run 'convoy admin accept-data-loss'");
    if (line.isPresent()) {
      throw new IOException(
          "node %d has found a loss of data; it keeps running, and has logged:%n%s"
              .formatted(node.nodeId(), line.get()));
    }
  }

  /** Asks a node that is up whether {@code node}, which has been a member, still is. */
  boolean isRemoved(LocalNode node) throws IOException {
    if (!Files.exists(node.getJoinMarker())) {
      return false;
    }
    for (LocalNode other : getNodes()) {
      if (other.getState() == NodeState.UP) {
        try (Client client = Client.connect(other.createConnectionOptions(), 0)) {
          return client
              .queryRows("SELECT 1 FROM convoy.nodes WHERE node_id = " + node.nodeId())
              .isEmpty();
        } catch (SQLException _) {
          return false;
        }
      }
    }
    return false;
  }

  private static void checkPortsAreFree(NodePorts ports) throws IOException {
    for (int port = ports.sqlPort(); port <= ports.getHttpPort(); port++) {
      try {
        new ServerSocket(port, 1, InetAddress.ofLiteral(LocalNode.HOST)).close();
      } catch (IOException failure) {
        throw new IOException(
            "cannot listen on port "
                + port
                + " ("
                + failure.getMessage()
                + "); free it, or choose another range with --port",
            failure);
      }
    }
  }

  private void store() throws IOException {
    Properties properties = new Properties();
    Map.of(
            "name",
            name,
            "founders",
            founderCount,
            "nodes",
            nodeCount,
            "shards",
            shardCount,
            "replicas",
            replicaCount,
            "zones",
            zoneCount,
            "port",
            firstPort,
            "memory",
            memory)
        .forEach((key, value) -> properties.setProperty(key, value.toString()));
    if (coreCount != null) {
      properties.setProperty("cores", coreCount.toString());
    }
    // The logs of the nodes contain statements.
    DurableFiles.createDirectory(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    StringWriter text = new StringWriter();
    properties.store(text, "Written by convoy cluster start");
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME), text.toString().getBytes(StandardCharsets.UTF_8));
  }
}
