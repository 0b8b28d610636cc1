package dev.convoy.server;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.WarmUpPhase;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.http.HttpEndpoint;
import dev.convoy.server.http.NodeMetrics;
import dev.convoy.server.http.NodeStates;
import dev.convoy.server.http.SubscriptionReport;
import dev.convoy.server.protocol.SqlListener;
import dev.convoy.server.security.AccessPolicy;
import dev.convoy.server.security.Credentials;
import dev.convoy.server.session.InternalSession;
import dev.convoy.server.session.UpgradeFinalizer;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.subscription.SubscriptionService;
import dev.convoy.server.system.SystemActions;
import dev.convoy.server.warmup.WarmUp;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import dev.convoy.types.function.NodeActions;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/** One running node: its replicas, its query service, and its SQL and HTTP ports. */
public final class Node implements AutoCloseable {
  private static final double SPILL_DISK_FRACTION = 0.5;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  // After this time, clients connect and learn why the node does not serve.
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(15);
  // A query on this many nodes waits for the coldest, so a node is ready only after its warm-up.
  private static final int MIN_WARM_UP_NODE_COUNT = 32;

  private final SqlListener sqlListener;
  private final Transport transport;
  private final NodeServices services;
  private final WarmUp warmUp;
  private final SubscriptionService subscriptions;
  private final HttpEndpoint httpEndpoint;
  private final Thread conversion;

  /** Starts the node, which is RECOVERING until it has reached its peers. */
  public Node(NodeConfiguration configuration) throws IOException {
    int nodeId = configuration.cluster().localNode().nodeId();
    InetAddress address = configuration.listenAddress();
    NodePorts ports = configuration.ports();
    Credentials credentials = configuration.credentials();
    var tlsFiles = credentials == null ? null : credentials.tlsFiles();
    Path directory = configuration.cluster().dataDirectory();
    restrictAccess(directory);
    sqlListener = new SqlListener(new InetSocketAddress(address, ports.sqlPort()));
    transport =
        Transport.bind(
            new TransportConfiguration(
                nodeId,
                configuration.clusterName(),
                new InetSocketAddress(address, ports.getClusterPort()),
                tlsFiles));
    NodeResources resources =
        new NodeResources(
            Runtime.getRuntime().availableProcessors(),
            new MemoryPool(Runtime.getRuntime().maxMemory()),
            directory.resolve("spill"),
            (long) (Files.getFileStore(directory).getUsableSpace() * SPILL_DISK_FRACTION));
    PrometheusRegistry registry = new PrometheusRegistry();
    services = NodeServices.start(configuration.cluster(), transport, resources, registry);
    Cluster cluster = services.cluster();
    warmUp = new WarmUp(directory, tlsFiles, configuration.warmUpRoundCount(), services);
    cluster.trackWarmUp(warmUp::getEffectivePhase);
    registry.register(new NodeMetrics(services, transport.getCounters(), warmUp));
    registry.register(new SubscriptionReport(services));
    subscriptions =
        new SubscriptionService(
            services, transport, (role, name) -> new InternalSession(services, role, name));
    UpgradeFinalizer finalizer = new UpgradeFinalizer(services);
    NodeActions.installHandler(
        new SystemActions(cluster, services.sessions(), finalizer::finalizeUpgrade));
    conversion = Thread.ofVirtual().name("conversion").start(finalizer::completePendingConversion);
    if (credentials != null) {
      services.administratorPassword().startRefreshing();
    }
    AccessPolicy policy = new AccessPolicy(cluster, credentials, services.administratorPassword());
    Runnable listening = () -> startListening(policy, configuration.maxConnectionCount());
    if (warmUp.getPhase() == WarmUpPhase.COLD) {
      Thread.startVirtualThread(
          () -> {
            awaitFirstWarmUpRounds();
            listening.run();
          });
    } else {
      listening.run();
    }
    int queryNodeCount =
        Math.min(
            configuration.cluster().initialShardMap().shardCount(),
            configuration.cluster().initialNodes().size());
    httpEndpoint =
        new HttpEndpoint(
            new InetSocketAddress(address, ports.getHttpPort()),
            services,
            new NodeStates(transport, cluster),
            policy,
            registry,
            () ->
                sqlListener.isBound()
                    && (queryNodeCount < MIN_WARM_UP_NODE_COUNT || warmUp.isWarm()));
    warmUp.start(queryNodeCount);
  }

  /**
   * The first statements of a cold node take seconds. Until then, its clients use other nodes, if
   * those are warm.
   */
  private void awaitFirstWarmUpRounds() {
    Cluster cluster = services.cluster();
    Futures.await(
        Futures.pollWhile(
            () -> cluster.getState() != NodeState.UP, POLL_INTERVAL, RECOVERY_TIMEOUT));
    Futures.await(
        Futures.pollWhile(
            () ->
                cluster.getState() == NodeState.UP
                    && cluster.isAvoided()
                    && warmUp.getPhase() == WarmUpPhase.COLD,
            POLL_INTERVAL,
            WARM_UP_TIMEOUT));
  }

  private void startListening(AccessPolicy policy, int maxConnectionCount) {
    try {
      sqlListener.startAccepting(services, policy, maxConnectionCount);
    } catch (IOException failure) {
      services.cluster().getFatalFailure().complete(failure);
    }
  }

  /** The data directory holds rows, password hashes, and the texts of recent queries. */
  private static void restrictAccess(Path directory) {
    try {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException failure) {
      // Only its owner can do this, which for a mounted volume may be root.
      LoggerFactory.getLogger(Node.class)
          .warn("Cannot set the mode of {} to 0700: {}", directory, failure.toString());
    }
  }

  /** Blocks until a failure requires the node to stop, and returns it. */
  public Throwable awaitFatalFailure() {
    return services.cluster().getFatalFailure().join();
  }

  @Override
  public void close() throws IOException {
    conversion.interrupt();
    subscriptions.close();
    httpEndpoint.close();
    warmUp.close();
    services.cluster().handOverLeadership();
    services.cluster().announceShutdown();
    sqlListener.drainSessions(services.sessions(), DRAIN_TIMEOUT);
    // A query of another node cannot restart elsewhere once it has sent rows to its client.
    Futures.await(
        Futures.pollWhile(
            () -> services.coordinator().getRunningAttemptCount() > 0,
            POLL_INTERVAL,
            DRAIN_TIMEOUT));
    services.close();
    transport.close();
  }
}
