package dev.convoy.transport;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a node listens.
 *
 * @param clusterName peers with another name are refused
 * @param tls required unless {@code listenAddress} is a loopback address
 */
public record TransportConfiguration(
    int nodeId, String clusterName, InetSocketAddress listenAddress, @Nullable TlsFiles tls) {
  /**
   * PEM files for mutual TLS. A peer is trusted if {@code authorityCertificate} signed its
   * certificate.
   */
  public record TlsFiles(Path authorityCertificate, Path certificate, Path privateKey) {}
}
