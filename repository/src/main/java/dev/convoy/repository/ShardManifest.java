package dev.convoy.repository;

import dev.convoy.types.Tag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The rows of one shard. A replicated table is only in the manifest of shard 0. */
@Tag("ShardManifest")
public record ShardManifest(List<Entry> entries) {
  /**
   * A segment of a table or an index.
   *
   * @param rowCount does not count the excluded rows
   * @param excludedPositions the rows that are no part of the backup, as a portable Roaring bitmap
   */
  @Tag("Entry")
  public record Entry(
      long tableId, PackedSegment segment, int rowCount, byte[] excludedPositions) {}

  /**
   * A segment file within a pack.
   *
   * @param hash its SHA-256, in hex
   * @param replicaChecksum the checksum that replicas keep, by which a backup recognizes the file
   *     without reading it
   */
  @Tag("PackedSegment")
  public record PackedSegment(
      ObjectKey pack, int offset, int length, String hash, String replicaChecksum) {}

  public long getSegmentBytes() {
    return entries.stream().mapToLong(entry -> entry.segment().length()).sum();
  }

  /** Returns the bytes that the entries use in each pack. */
  Map<ObjectKey, Long> measurePackUsage() {
    return entries.stream()
        .map(Entry::segment)
        .distinct()
        .collect(
            Collectors.groupingBy(
                PackedSegment::pack,
                LinkedHashMap::new,
                Collectors.summingLong(PackedSegment::length)));
  }
}
