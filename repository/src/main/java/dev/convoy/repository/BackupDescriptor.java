package dev.convoy.repository;

import dev.convoy.types.Tag;
import java.time.Instant;
import java.util.List;

/**
 * One complete backup.
 *
 * @param timeMillis no commit of the backup is later
 * @param maxVersion bounds the versions in the segments, which may hold excluded rows of later
 *     commits
 * @param maxRegistrationNumber bounds the prefixes of the row ids
 * @param shards by shard index
 * @param addedBytes the size of the objects that this backup has written
 */
@Tag("BackupDescriptor")
public record BackupDescriptor(
    long number,
    long timeMillis,
    long clusterId,
    long version,
    long maxVersion,
    long maxRegistrationNumber,
    ObjectKey catalog,
    List<Shard> shards,
    long addedBytes) {
  /** {@code segmentBytes} is the size of all segments in {@code manifest}. */
  @Tag("Shard")
  public record Shard(ObjectKey manifest, long segmentBytes) {}

  public Instant getTime() {
    return Instant.ofEpochMilli(timeMillis);
  }

  public long getSegmentBytes() {
    return shards.stream().mapToLong(Shard::segmentBytes).sum();
  }
}
