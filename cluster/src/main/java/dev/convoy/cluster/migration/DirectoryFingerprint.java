package dev.convoy.cluster.migration;

import com.google.common.hash.Hashing;
import dev.convoy.cluster.ClusterIdAssignment;
import dev.convoy.cluster.metadata.StoredRegistrations;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What identifies a data directory that has no cluster id, as release 0.1.0 wrote them. Such a
 * directory gets its id from an operator, and verifies it, before its node opens a connection.
 *
 * @param topology the saved one, or null if that file is lost
 */
public record DirectoryFingerprint(StoredRegistrations registrations, @Nullable Topology topology) {
  /** Returns the assignment that most of {@code directories} accept, if one proposes any. */
  public static Optional<ClusterIdAssignment> chooseAssignment(
      List<DirectoryFingerprint> directories) {
    return directories.stream()
        .filter(DirectoryFingerprint::hasMetadata)
        .map(DirectoryFingerprint::proposeAssignment)
        .max(
            Comparator.comparingLong(
                proposal ->
                    directories.stream()
                        .filter(other -> other.matchesAssignment(proposal))
                        .count()));
  }

  /** Returns the cluster id, or throws an exception that names the remedy. */
  public long resolveClusterId(@Nullable ClusterIdAssignment assignment) throws IOException {
    if (assignment != null) {
      if (!matchesAssignment(assignment)) {
        throw new IOException(describeMismatch(assignment));
      }
      return assignment.clusterId();
    }
    // A cluster of one node joins no other directory.
    boolean isSingleNode = topology != null && topology.nodes().size() == 1;
    if (hasMetadata() && (registrations.clusterId() != 0 || isSingleNode)) {
      return proposeAssignment().clusterId();
    }
    throw new IOException(
        "it has data but no cluster id, as after release 0.1.0. If it belongs to this cluster, start every node once with --assign-cluster-id "
            + (hasMetadata()
                ? proposeAssignment()
                : "and the value that a metadata member prints at its start")
            + " (for a local cluster: convoy cluster start --assign-cluster-id)");
  }

  public boolean hasMetadata() {
    return !registrations.nonces().isEmpty();
  }

  private List<Long> listAcceptedIds() {
    return registrations.clusterId() == 0
        ? registrations.nonces()
        : List.of(registrations.clusterId());
  }

  private ClusterIdAssignment proposeAssignment() {
    return new ClusterIdAssignment(listAcceptedIds().getFirst(), computeTopologyChecksum());
  }

  private boolean matchesAssignment(ClusterIdAssignment assignment) {
    return hasMetadata()
        ? listAcceptedIds().contains(assignment.clusterId())
        : computeTopologyChecksum() == assignment.topologyChecksum();
  }

  private int computeTopologyChecksum() {
    return topology == null ? 0 : Hashing.crc32c().hashBytes(RecordCodec.encode(topology)).asInt();
  }

  private String describeMismatch(ClusterIdAssignment assignment) {
    String mismatch =
        "its %s does not match --assign-cluster-id %s, so it belongs to another cluster or is outdated. Start the node with its own directory, or with an empty one"
            .formatted(hasMetadata() ? "metadata" : "topology", assignment);
    return hasMetadata()
        ? mismatch
        : mismatch
            + ". Only if it belongs to this cluster for certain, start this node with --assign-cluster-id "
            + new ClusterIdAssignment(assignment.clusterId(), computeTopologyChecksum());
  }
}
