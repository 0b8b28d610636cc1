package dev.convoy.server;

import dev.convoy.types.function.NodeActions;
import dev.convoy.server.system.SystemActions;

import dev.convoy.cluster.node.ClusterNode;
import dev.convoy.execution.query.QueryCoordinator;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.activity.QueryLog;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.http.HttpEndpoint;
import dev.convoy.server.http.NodeMetrics;
import dev.convoy.server.protocol.SqlListener;
import dev.convoy.server.security.AccessPolicy;
import dev.convoy.server.security.Credentials;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/** One running node: its replicas, its query service, and its SQL and HTTP ports. */
public final class Node implements AutoCloseable {
  private static final double QUERY_MEMORY_FRACTION = 0.4;
  private static final double SPILL_DISK_FRACTION = 0.5;

  private final SqlListener sqlListener;
  private final Transport transport;
  private final NodeServices services;
  private final HttpEndpoint httpEndpoint;

  /** Starts the node, which is RECOVERING until it has reached its peers. */
  public Node(NodeConfiguration configuration) throws IOException {
    int nodeId = configuration.cluster().localNode().nodeId();
    InetAddress address = configuration.listenAddress();
    NodePorts ports = configuration.ports();
    Credentials credentials = configuration.credentials();
    Path directory = configuration.cluster().dataDirectory();
    sqlListener = new SqlListener(new InetSocketAddress(address, ports.sqlPort()));
    transport =
        Transport.start(
            new TransportConfiguration(
                nodeId,
                configuration.clusterName(),
                new InetSocketAddress(address, ports.getClusterPort()),
                credentials == null ? null : credentials.tlsFiles()));
    NodeResources resources =
        new NodeResources(
            Runtime.getRuntime().availableProcessors(),
            (long) (Runtime.getRuntime().maxMemory() * QUERY_MEMORY_FRACTION),
            directory.resolve("spill"),
            (long) (Files.getFileStore(directory).getUsableSpace() * SPILL_DISK_FRACTION));
    ClusterNode cluster = ClusterNode.start(configuration.cluster(), transport, resources);
    PrometheusRegistry registry = new PrometheusRegistry();
    QueryLog queryLog = new QueryLog(registry);
    services =
        new NodeServices(
            nodeId,
            cluster,
            resources,
            new QueryCoordinator(transport, resources, cluster::openShard),
            queryLog,
            new SessionRegistry(transport, queryLog));
    registry.register(new NodeMetrics(services, transport.getCounters()));
    NodeActions.installHandler(new SystemActions(cluster, services.sessions()));
AccessPolicy policy = new AccessPolicy(cluster, credentials);
    sqlListener.startAccepting(services, policy, configuration.maxConnectionCount());
    httpEndpoint =
        new HttpEndpoint(
            new InetSocketAddress(address, ports.getHttpPort()), services, policy, registry);
  }

  @Override
  public void close() throws IOException {
    httpEndpoint.close();
    sqlListener.close();
    services.sessions().terminateAll();
    services.coordinator().close();
    services.cluster().close();
    transport.close();
  }
}
