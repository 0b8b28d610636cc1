package dev.convoy.storage.segment;

import dev.convoy.types.io.ClusterVersion;

/**
 * The formats that {@link SegmentWriter} writes. The earlier ones serve only the log entries and
 * compactions of earlier cluster versions, whose bytes must not change.
 */
public enum SegmentFormat {
  /** Has no position indexes. */
  UNINDEXED(2),
  INDEXED(3),
  /** Its header consists of {@link HeaderSections}, so it can be extended. */
  SECTIONED(4);

  private final int version;

  SegmentFormat(int version) {
    this.version = version;
  }

  /** Returns the number in the trailer. */
  int getVersion() {
    return version;
  }

  /** Returns the format of a compaction that was logged at {@code clusterVersion}. */
  public static SegmentFormat selectForCompaction(ClusterVersion clusterVersion) {
    if (clusterVersion.isAtLeast(ClusterVersion.V6)) {
      return SECTIONED;
    }
    return clusterVersion.isAtLeast(ClusterVersion.V4) ? INDEXED : UNINDEXED;
  }

  /** Returns the format to which a row list is converted at {@code clusterVersion}. */
  public static SegmentFormat selectForRowList(ClusterVersion clusterVersion) {
    return clusterVersion.isAtLeast(ClusterVersion.V6) ? SECTIONED : UNINDEXED;
  }

  /** From {@link #SECTIONED} on, the checksum also detects a corrupt {@code formatVersion}. */
  static int computeHeaderChecksum(int formatVersion, byte[] bytes, int offset, int length) {
    return Chunk.computeChecksum(bytes, offset, length)
        ^ (formatVersion >= SECTIONED.version ? formatVersion : 0);
  }
}
