package dev.convoy.types.io;

/**
 * The cluster, a log or a checkpoint has a version that this build does not support. The node must
 * stop.
 */
public final class UnsupportedClusterVersionException extends RuntimeException {
  UnsupportedClusterVersionException(ClusterVersion version) {
    super(
        ClusterVersion.LATEST.isAtLeast(version)
            ? "the cluster has version %d, and this build needs at least %d; start the previous build and run 'convoy admin finalize-upgrade' first"
                .formatted(version.number(), ClusterVersion.MIN_SUPPORTED.number())
            : "the cluster has version %d, and this build supports versions up to %d; start the node with a later build"
                .formatted(version.number(), ClusterVersion.LATEST.number()));
  }
}
