package dev.convoy.cluster;

import java.util.HexFormat;

/**
 * The value of {@code --assign-cluster-id}. Each directory verifies the part for which it has data.
 *
 * @param clusterId the nonce of a registration in the cluster's metadata
 * @param topologyChecksum the checksum of the topology that the nodes saved last
 */
public record ClusterIdAssignment(long clusterId, int topologyChecksum) {
  public static ClusterIdAssignment parse(String text) {
    if (!text.matches("(?!0{16})\\p{XDigit}{16}-\\p{XDigit}{8}")) {
      throw new IllegalArgumentException(
          "--assign-cluster-id "
              + text
              + ": expected 16 and 8 hexadecimal digits around a hyphen, as a metadata member prints them when it starts without this option");
    }
    return new ClusterIdAssignment(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigits(text, 17, 25));
  }

  @Override
  public String toString() {
    return "%016x-%08x".formatted(clusterId, topologyChecksum);
  }
}
