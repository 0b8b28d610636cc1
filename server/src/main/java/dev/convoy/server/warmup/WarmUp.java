package dev.convoy.server.warmup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.NodeState;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.ThreadPriorities;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.system.Resources;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a workload of typical dashboard statements on a scratch cluster of two nodes within this
 * process. It shares no data, port or counter with the real node, and pauses while that one runs
 * queries.
 */
public final class WarmUp implements AutoCloseable {
  /** The two ids above this one are those of the scratch nodes. */
  public static final int MAX_REAL_NODE_ID = SessionRegistry.MAX_NODE_ID - 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final int SHARD_COUNT = 4;
  private static final long MAX_LOG_BYTES = 32 << 20;
  private static final int KEY_COUNT = 1500;
  private static final int RANDOM_PLAN_PERIOD = 7;
  private static final int CACHE_PERIOD = 3;
  private static final int DIRECT_EXCHANGE_PERIOD = 5;
  private static final int WARM_ATTEMPT_COUNT = 200;
  // While the node is in use, each statement is followed by a pause of this many times its
  // duration.
  private static final int BUSY_PAUSE_FACTOR = 40;
  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);
  private static final Duration BUSY_PERIOD = Duration.ofSeconds(2);

  private final Path directory;
  private final TransportConfiguration.@Nullable TlsFiles tls;
  private final NodeResources nodeResources;
  private final LongSupplier attemptCounter;
  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicInteger remainingRoundCount;
  private long attemptCount;
  private long busyUntilNanos = System.nanoTime();

  /** {@code attemptCounter} counts the queries that the real node has taken part in. */
  public WarmUp(
      Path directory,
      TransportConfiguration.@Nullable TlsFiles tls,
      int roundCount,
      NodeResources nodeResources,
      LongSupplier attemptCounter) {
    this.directory = directory;
    this.tls = tls;
    this.nodeResources = nodeResources;
    this.attemptCounter = attemptCounter;
    remainingRoundCount = new AtomicInteger(roundCount);
  }

  /**
   * Starts the workload in the background, once {@code cluster} is up. Its statements get the plans
   * of large tables on {@code plannedNodeCount} nodes.
   */
  public void start(Cluster cluster, int plannedNodeCount) {
    Thread.ofVirtual()
        .name("warm-up")
        .start(
            () -> {
              try {
                deleteDirectory();
                if (getRemainingRoundCount() > 0) {
                  waitUntilUp(cluster);
                  long startNanos = System.nanoTime();
                  runScratchCluster(plannedNodeCount);
                  deleteDirectory();
                  LOGGER.info(
                      "Warm-up finished after {} s",
                      TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
                }
                ThreadPriorities.lowerCompilerThreads();
              } catch (IOException | InterruptedException | RuntimeException failure) {
                LOGGER.warn("Warm-up failed; the node works without it", failure);
              } finally {
                close();
              }
            });
  }

  public int getRemainingRoundCount() {
    return Math.max(0, remainingRoundCount.get());
  }

  /** Returns whether the workload has ended, or real queries have taken its place. */
  public boolean isWarm() {
    return getRemainingRoundCount() == 0 || attemptCounter.getAsLong() >= WARM_ATTEMPT_COUNT;
  }

  @Override
  public void close() {
    remainingRoundCount.set(0);
  }

  private void runScratchCluster(int plannedNodeCount) throws IOException, InterruptedException {
    String clusterName = UUID.randomUUID().toString();
    try (Transport first = startTransport(MAX_REAL_NODE_ID + 1, clusterName);
        Transport second = startTransport(MAX_REAL_NODE_ID + 2, clusterName)) {
      List<NodeDescriptor> nodes =
          List.of(
              describeNode(first, NodeRole.DATA),
              describeNode(second, NodeRole.DATA, NodeRole.METADATA));
      try (NodeServices gateway = startNode(first, nodes.getFirst(), nodes);
          NodeServices other = startNode(second, nodes.getLast(), nodes);
          ScratchClient client = new ScratchClient(gateway)) {
        waitUntilUp(gateway.cluster());
        waitUntilUp(other.cluster());
        runWorkload(client, plannedNodeCount);
      }
    }
  }

  private void runWorkload(ScratchClient client, int plannedNodeCount)
      throws IOException, InterruptedException {
    for (String sql : readStatements("schema.sql")) {
      runPaced(client, sql);
    }
    client.runStatement("SET convoy.false_node_count = " + plannedNodeCount);
    List<String> workload = readStatements("workload.sql");
    for (int round = 1;
        remainingRoundCount.get() > 0;
        round++, remainingRoundCount.decrementAndGet()) {
      // Random plans reach the operators and exchanges that these statements do not get by cost.
      client.runStatement(
          "SET convoy.cost_noise_seed = %d; SET convoy.enable_cache = %b; SET convoy.enable_indexes = %b"
              .formatted(
                  round % RANDOM_PLAN_PERIOD == 0 ? round : 0,
                  round % CACHE_PERIOD == 0,
                  round % 2 == 0));
      client.runStatement(
          "SET convoy.forwarding_node_count = " + (round % DIRECT_EXCHANGE_PERIOD == 0 ? 0 : 2));
      for (String template : workload) {
        runPaced(
            client,
            template
                .replace(
                    ":day", "DATE '" + LocalDate.of(2020, 1, 20).plusDays(random.nextInt(20)) + "'")
                .replace(":key", Integer.toString(1 + random.nextInt(KEY_COUNT)))
                .replace(":round", Integer.toString(round)));
      }
    }
  }

  private void runPaced(ScratchClient client, String sql) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    client.runStatement(sql);
    long pauseNanos =
        Math.min(MAX_PAUSE.toNanos(), (System.nanoTime() - startNanos) * BUSY_PAUSE_FACTOR);
    long count = attemptCounter.getAsLong();
    if (count != attemptCount) {
      if (attemptCount < WARM_ATTEMPT_COUNT && count >= WARM_ATTEMPT_COUNT) {
        ThreadPriorities.lowerCompilerThreads();
      }
      attemptCount = count;
      busyUntilNanos = System.nanoTime() + BUSY_PERIOD.toNanos();
    }
    if (System.nanoTime() < busyUntilNanos) {
      Thread.sleep(Duration.ofNanos(pauseNanos));
    }
  }

  private Transport startTransport(int nodeId, String clusterName) {
    return Transport.start(
        new TransportConfiguration(
            nodeId, clusterName, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls));
  }

  private static NodeDescriptor describeNode(Transport transport, NodeRole... roles) {
    InetSocketAddress address = transport.getListenAddress();
    return new NodeDescriptor(
        transport.getLocalNodeId(),
        address.getAddress().getHostAddress(),
        address.getPort(),
        List.of(roles));
  }

  private NodeServices startNode(
      Transport transport, NodeDescriptor node, List<NodeDescriptor> nodes) throws IOException {
    Path dataDirectory =
        Files.createDirectories(directory.resolve(Integer.toString(node.nodeId())));
    ClusterConfig config =
        new ClusterConfig(
            node,
            dataDirectory,
            nodes,
            SHARD_COUNT,
            1,
            ClusterConfig.DEFAULT_ELECTION_TIMEOUT,
            ClusterConfig.DEFAULT_REPLACEMENT_DELAY,
            MAX_LOG_BYTES);
    return NodeServices.start(
        config,
        transport,
        nodeResources,
        new io.prometheus.metrics.model.registry.PrometheusRegistry());
  }

  private static void waitUntilUp(Cluster cluster) throws InterruptedException {
    while (cluster.getState() != NodeState.UP) {
      Thread.sleep(100);
    }
  }

  private static List<String> readStatements(String scriptName) {
    return Resources.readText(WarmUp.class, scriptName)
        .transform(script -> List.of(script.split(";\n")));
  }

  private void deleteDirectory() throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
