package dev.convoy.cli;

import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.ClusterIdAssignment;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.SyncRecordLocation;
import dev.convoy.cluster.node.NodeDirectory;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.runtime.CarrierMonitor;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.server.Node;
import dev.convoy.server.NodeConfiguration;
import dev.convoy.server.NodePorts;
import dev.convoy.server.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  private static final int OUT_OF_MEMORY_EXIT_STATUS = 3;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(25);

  @Option(names = "--directory", required = true, description = "The data directory.")
  private Path directory = Path.of("");

  @Option(names = "--node-id", description = "This node's id, from 1 to 32765.")
  private int nodeId = 1;

  @Option(
      names = "--peers",
      description =
          "The founding nodes, the same on every node: ID=HOST[:PORT][/ROLE][@ZONE],... Without peers, the node is a cluster by itself.")
  private @Nullable String peers;

  @Option(names = "--peers-file", description = "A file with the entries of --peers, one per line.")
  private @Nullable Path peersFile;

  @Option(
      names = "--listen",
      description = "The address to listen on. Any other than loopback requires --credentials.")
  private String listenHost = "127.0.0.1";

  @Option(
      names = "--advertise",
      description =
          "For a node that is not among the peers: the host by which they reach it. Default: --listen.")
  private @Nullable String advertisedHost;

  @Option(
      names = "--port",
      description =
          "The SQL port. The next is the cluster port, and the one after it the HTTP port. Default: that of its peer entry, else 5544.")
  private @Nullable Integer port;

  @Option(
      names = "--role",
      description = "For a node that is not among the peers: all, data, metadata or gateway.")
  private PeerList.Role role = PeerList.Role.ALL;

  @Option(
      names = "--zone",
      description =
          "The node's failure domain. Replicas move until no zone holds half of a group. Default: that of its peer entry.")
  private @Nullable String zone;

  @Option(
      names = "--shards",
      description = "The shard count of a new cluster; 'admin reshard' changes it.")
  private int shardCount = 8;

  @Option(
      names = "--replicas",
      description =
          "The replicas per shard. Default: 3, or the number of data nodes if that is lower.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--credentials",
      description = "The node directory that 'convoy credentials' created.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--cluster-name",
      description = "Nodes with different cluster names refuse each other.")
  private String clusterName = "convoy";

  @Option(
      names = "--assign-cluster-id",
      paramLabel = "ID",
      description =
          "Needed once by a data directory without a cluster id, on every node: the value that a metadata member prints when it starts without this option.")
  private @Nullable String assignedClusterId;

  @Option(
      names = "--shared-memory-directory",
      description =
          "A tmpfs directory that outlasts the process. A small file in it lets the node restart while another is down.")
  private Path sharedMemoryDirectory = Path.of("/dev/shm");

  @Option(names = "--max-connections", description = "The limit on SQL sessions, at most 30000.")
  private int maxConnectionCount = 1000;

  @Option(
      names = "--election-timeout-ms",
      description = "How long a replica waits for its leader before it starts an election.")
  private long electionTimeoutMillis = ClusterConfig.DEFAULT_ELECTION_TIMEOUT.toMillis();

  @Option(
      names = "--replacement-delay-s",
      description =
          "How long a node is unreachable before its replicas are rebuilt on other nodes.")
  private long replacementDelaySeconds = ClusterConfig.DEFAULT_REPLACEMENT_DELAY.toSeconds();

  @Option(
      names = "--max-log-mb",
      description = "The size that the Raft logs of this node, together, are truncated to.")
  private long maxLogMegabytes = ClusterConfig.DEFAULT_MAX_LOG_BYTES >> 20;

  @Option(
      names = "--warm-up-rounds",
      description =
          "Rounds of a scratch workload that gets the engine compiled after the start; 0 for none.")
  private int warmUpRoundCount = 150;

  @Option(
      names = "--pid-file",
      description = "A file to hold the process id, locked while the node runs.")
  private @Nullable Path pidFile;

  // The launcher turns these two into JVM options.
  @Option(
      names = "--memory",
      description =
          "The whole memory budget, such as 2g. Default: about half of the machine's memory.")
  @Nullable String memory;

  @Option(names = "--cores", description = "The cores that queries may use. Default: all.")
  @Nullable Integer coreCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfiguration configuration = createConfiguration();
    DurableFiles.createDirectory(directory);
    try (FileChannel directoryLock =
        FileChannel.open(
            directory.resolve("node.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (directoryLock.tryLock() == null) {
        throw new IOException("another node is using the data directory " + directory);
      }
      try (var _ = pidFile == null ? null : new PidFile(pidFile).acquire()) {
        Thread.setDefaultUncaughtExceptionHandler(NodeCommand::handleUncaughtFailure);
        CarrierMonitor.startThread();
        Node node = startNode(configuration);
        Thread shutdownHook = new Thread(() -> stopNode(node), "shutdown");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        LoggerFactory.getLogger(NodeCommand.class)
            .info(
                "Node {} listens on {}: SQL port {}, HTTP port {}",
                nodeId,
                listenHost,
                configuration.ports().sqlPort(),
                configuration.ports().getHttpPort());
        Throwable failure = node.awaitFatalFailure();
        // The node must stop before the directory lock is released.
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        stopNode(node);
        throw new IOException(
            "cannot use data directory " + directory + ": " + failure.getMessage(), failure);
      }
    }
  }

  /**
   * A statement that exhausts the heap fails by itself. If another thread does, the node cannot be
   * trusted.
   */
  private static void handleUncaughtFailure(Thread thread, Throwable failure) {
    try {
      LoggerFactory.getLogger(NodeCommand.class)
          .error("Thread {} failed", thread.getName(), failure);
    } finally {
      if (failure instanceof OutOfMemoryError) {
        Runtime.getRuntime().halt(OUT_OF_MEMORY_EXIT_STATUS);
      }
    }
  }

  private static Node startNode(NodeConfiguration configuration) throws IOException {
    try {
      return new Node(configuration);
    } catch (java.net.BindException failure) {
      throw new IOException(
          "cannot listen on %s, ports %d to %d: %s"
              .formatted(
                  configuration.listenAddress().getHostAddress(),
                  configuration.ports().sqlPort(),
                  configuration.ports().getHttpPort(),
                  failure.getMessage()),
          failure);
    }
  }

  /** Everything acknowledged is on disk, so a shutdown that hangs is abandoned. */
  private static void stopNode(Node node) {
    Future<?> shutdown =
        Executors.newSingleThreadExecutor()
            .submit(
                () -> {
                  node.close();
                  return true;
                });
    try {
      shutdown.get(SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException failure) {
      LoggerFactory.getLogger(NodeCommand.class)
          .warn("The node did not shut down cleanly", failure);
    }
  }

  private NodeConfiguration createConfiguration() throws IOException {
    List<NodeDescriptor> founders =
        PeerList.parse(
            Objects.toString(peers, "")
                + "\n"
                + (peersFile == null ? "" : Files.readString(peersFile)));
    Optional<NodeDescriptor> listed =
        founders.stream().filter(peer -> peer.nodeId() == nodeId).findFirst();
    NodePorts ports =
        new NodePorts(
            port != null
                ? port
                : listed.map(peer -> peer.port() - 1).orElse(NodePorts.DEFAULT_SQL_PORT));
    InetAddress listenAddress = InetAddress.getAllByName(listenHost)[0];
    if (listed.isEmpty()
        && advertisedHost == null
        && listenAddress.isAnyLocalAddress()
        && !founders.isEmpty()) {
      throw new IllegalArgumentException(
          "node "
              + nodeId
              + " is not among the peers and listens on all addresses, so it needs --advertise");
    }
    NodeDescriptor localNode =
        listed.orElseGet(
            () ->
                PeerList.createNode(
                    nodeId, advertisedHost == null ? listenHost : advertisedHost, ports, role));
    if (localNode.port() != ports.getClusterPort()) {
      throw new IllegalArgumentException(
          "--port "
              + ports.sqlPort()
              + " differs from the port of node "
              + nodeId
              + " among the peers");
    }
    List<NodeDescriptor> initialNodes = founders.isEmpty() ? List.of(localNode) : founders;
    int dataNodeCount =
        (int) initialNodes.stream().filter(peer -> peer.hasRole(NodeRole.DATA)).count();
    int replicas = replicaCount != null ? replicaCount : Math.min(3, dataNodeCount);
    checkLayout(dataNodeCount, shardCount, replicas);
    if (listed.isPresent() && !NodeDirectory.hasTopology(directory)) {
      InitialPlacement.requireZoneRule(founders, replicas);
    }
    checkRange("--max-connections", maxConnectionCount, 30_000);
    ClusterConfig cluster =
        new ClusterConfig(
            zone == null ? localNode : localNode.withZone(PeerList.parseZone(zone)),
            directory.toAbsolutePath(),
            initialNodes,
            ShardMap.createInitial(shardCount),
            replicas,
            Duration.ofMillis(electionTimeoutMillis),
            Duration.ofSeconds(replacementDelaySeconds),
            maxLogMegabytes << 20,
            assignedClusterId == null ? null : ClusterIdAssignment.parse(assignedClusterId),
            findSyncRecordLocation());
    return new NodeConfiguration(
        cluster,
        clusterName,
        listenAddress,
        ports,
        credentialsDirectory == null ? null : Credentials.load(credentialsDirectory),
        maxConnectionCount,
        warmUpRoundCount);
  }

  /** A record on a disk could be rolled back with the data directory, and then match it. */
  private @Nullable SyncRecordLocation findSyncRecordLocation() throws IOException {
    if (Files.isDirectory(sharedMemoryDirectory)
        && Files.getFileStore(sharedMemoryDirectory).type().equals("tmpfs")) {
      return new SyncRecordLocation(sharedMemoryDirectory, clusterName);
    }
    LoggerFactory.getLogger(NodeCommand.class)
        .warn(
            "--shared-memory-directory {} is not a tmpfs directory, so a restart may wait for a member that is down",
            sharedMemoryDirectory);
    return null;
  }

  static void checkLayout(int dataNodeCount, int shardCount, int replicaCount) {
    checkRange("--shards", shardCount, ShardMap.MAX_SHARD_COUNT);
    checkRange("--replicas", replicaCount, 7);
    if (replicaCount > dataNodeCount) {
      throw new IllegalArgumentException(
          "--replicas " + replicaCount + " exceeds the number of data nodes, " + dataNodeCount);
    }
  }

  static void checkRange(String option, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(option + " " + value + " is not between 1 and " + maximum);
    }
  }
}
