package dev.convoy.server.warmup;

import com.google.common.io.Closer;
import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.ShardMap;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Two nodes within this process, which listen on loopback ports. */
public final class ScratchCluster implements AutoCloseable {
  private static final int SHARD_COUNT = 4;
  private static final long MAX_LOG_BYTES = 32 << 20;

  private final Path directory;
  private final TransportConfiguration.@Nullable TlsFiles tls;
  private final NodeResources nodeResources;
  private final Closer closer = Closer.create();

  public ScratchCluster(
      Path directory, TransportConfiguration.@Nullable TlsFiles tls, NodeResources nodeResources) {
    this.directory = directory;
    this.tls = tls;
    this.nodeResources = nodeResources;
  }

  /** Returns the first node once both are up. */
  public NodeServices startNodes() throws IOException, InterruptedException {
    return startNodes(ShardMap.createInitial(SHARD_COUNT));
  }

  NodeServices startNodes(ShardMap shardMap) throws IOException, InterruptedException {
    String clusterName = UUID.randomUUID().toString();
    Transport first = startTransport(WarmUp.MAX_REAL_NODE_ID + 1, clusterName);
    closer.register(first::close);
    Transport second = startTransport(WarmUp.MAX_REAL_NODE_ID + 2, clusterName);
    closer.register(second::close);
    List<NodeDescriptor> nodes =
        List.of(
            describeNode(first, NodeRole.DATA),
            describeNode(second, NodeRole.DATA, NodeRole.METADATA));
    NodeServices gateway = startNode(first, nodes.getFirst(), nodes, shardMap);
    closer.register(gateway::close);
    NodeServices other = startNode(second, nodes.getLast(), nodes, shardMap);
    closer.register(other::close);
    waitUntilUp(gateway.cluster());
    waitUntilUp(other.cluster());
    return gateway;
  }

  @Override
  public void close() throws IOException {
    closer.close();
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
      Transport transport, NodeDescriptor descriptor, List<NodeDescriptor> nodes, ShardMap shardMap)
      throws IOException {
    Path dataDirectory =
        Files.createDirectories(directory.resolve(Integer.toString(descriptor.nodeId())));
    ClusterConfig config =
        new ClusterConfig(
            descriptor,
            dataDirectory,
            nodes,
            shardMap,
            1,
            ClusterConfig.DEFAULT_ELECTION_TIMEOUT,
            ClusterConfig.DEFAULT_REPLACEMENT_DELAY,
            MAX_LOG_BYTES,
            null,
            null);
    return NodeServices.start(config, transport, nodeResources, new PrometheusRegistry());
  }

  static void waitUntilUp(Cluster cluster) throws InterruptedException {
    while (cluster.getState() != NodeState.UP) {
      Thread.sleep(100);
    }
  }
}
