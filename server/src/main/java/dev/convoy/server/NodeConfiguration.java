package dev.convoy.server;

import dev.convoy.cluster.ClusterConfig;
import dev.convoy.server.security.Credentials;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node. {@code credentials} is required unless {@code listenAddress} is loopback.
 */
public record NodeConfiguration(
    ClusterConfig cluster,
    String clusterName,
    InetAddress listenAddress,
    NodePorts ports,
    @Nullable Credentials credentials,
    int maxConnectionCount,
    int warmUpRoundCount) {
  public NodeConfiguration {
    if (credentials == null && !listenAddress.isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "listening on "
              + listenAddress.getHostAddress()
              + " requires --credentials; create them with 'convoy credentials'");
    }
  }
}
