package dev.convoy.types.io;

import dev.convoy.types.Tag;

/**
 * Selects the formats that a cluster writes, and the rules by which its replicas apply log entries.
 * Only a log entry raises it, so every replica changes its rules at the same position. Code that
 * affects stored bytes or an entry's result reads the logged version, never {@link #LATEST}.
 */
@Tag("ClusterVersion")
public record ClusterVersion(int number) implements Comparable<ClusterVersion> {
  /** The version of a log before the first entry that names one. */
  public static final ClusterVersion UNVERSIONED = new ClusterVersion(3);

  public static final ClusterVersion V4 = new ClusterVersion(4);

  /** The formats and rules of release 0.3.1. */
  public static final ClusterVersion V5 = new ClusterVersion(5);

  /** The formats and rules of release 0.4.0. */
  public static final ClusterVersion V6 = new ClusterVersion(6);

  /** The lowest version at which this build serves. It only replays the entries of lower ones. */
  public static final ClusterVersion MIN_SUPPORTED = V6;

  public static final ClusterVersion LATEST = V6;

  public boolean isAtLeast(ClusterVersion other) {
    return number >= other.number;
  }

  /** Returns this version, or throws if this build lacks its rules. */
  public ClusterVersion requireKnown() {
    if (!LATEST.isAtLeast(this)) {
      throw new UnsupportedClusterVersionException(this);
    }
    return this;
  }

  /** Returns this version, or throws unless this build serves at it. */
  public ClusterVersion requireSupported() {
    if (!isAtLeast(MIN_SUPPORTED)) {
      throw new UnsupportedClusterVersionException(this);
    }
    return requireKnown();
  }

  @Override
  public int compareTo(ClusterVersion other) {
    return Integer.compare(number, other.number);
  }
}
