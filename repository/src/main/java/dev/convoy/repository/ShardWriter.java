package dev.convoy.repository;

import static java.util.Objects.requireNonNull;

import dev.convoy.repository.ShardManifest.Entry;
import dev.convoy.repository.ShardManifest.PackedSegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard of a backup. It packs only the segments that neither the previous backup nor an
 * interrupted attempt has stored.
 */
public final class ShardWriter {
  private final Repository repository;
  private final AreaWriter objects;
  private final int targetPackBytes;
  private final @Nullable ObjectKey previousManifest;
  private final Map<FileIdentity, PackedSegment> segmentsByIdentity = new HashMap<>();
  private final Map<String, PackedSegment> segmentsByHash = new HashMap<>();
  private final List<AddedSegment> addedSegments = new ArrayList<>();
  private final Map<String, UnpackedSegment> unpackedSegmentsByHash = new LinkedHashMap<>();
  private final List<ObjectKey> indexKeys = new ArrayList<>();
  private final Set<ObjectKey> intactPacks = new HashSet<>();
  private int unpackedBytes;

  /** What a replica knows of a segment file without reading it. */
  public record FileIdentity(long tableId, String checksum, int length) {}

  private record AddedSegment(long tableId, String hash, int rowCount, byte[] excludedPositions) {}

  private record UnpackedSegment(FileIdentity identity, byte[] bytes) {}

  /**
   * {@code previousManifest} is that of the same shard index in the backup {@code backupNumber -
   * 1}.
   */
  public ShardWriter(
      Repository repository,
      long backupNumber,
      int shardIndex,
      @Nullable ObjectKey previousManifest,
      int targetPackBytes) {
    String area = ObjectKey.getShardArea(shardIndex);
    objects = new AreaWriter(repository, area, backupNumber);
    this.repository = repository;
    this.previousManifest = previousManifest;
    this.targetPackBytes = targetPackBytes;
    Map<String, Long> objectSizes =
        repository.getStore().listObjects(ObjectKey.DATA_PREFIX + area + "/");
    List<ObjectKey> attemptKeys =
        objectSizes.keySet().stream()
            .flatMap(key -> ObjectKey.parsePrefix(key).stream())
            .filter(key -> key.backupNumber() == backupNumber && key.kind() != ObjectKey.Kind.PACK)
            .toList();
    attemptKeys.stream().filter(key -> key.kind() == ObjectKey.Kind.INDEX).forEach(indexKeys::add);
    Stream.concat(Stream.ofNullable(previousManifest), attemptKeys.stream())
        .flatMap(key -> Repository.readIfIntact(() -> repository.readManifest(key)).stream())
        .forEach(manifest -> registerSegments(manifest, objectSizes));
  }

  /**
   * Skips a pack that is missing or truncated, and one of which less than half is in use, so that
   * pruning can free it.
   */
  private void registerSegments(ShardManifest manifest, Map<String, Long> objectSizes) {
    Map<ObjectKey, Long> usedBytes = manifest.measurePackUsage();
    for (Entry entry : manifest.entries()) {
      PackedSegment segment = entry.segment();
      long packBytes = objectSizes.getOrDefault(segment.pack().toString(), 0L);
      if (packBytes >= (long) segment.offset() + segment.length()
          && packBytes <= 2 * usedBytes.getOrDefault(segment.pack(), 0L)) {
        segmentsByIdentity.put(
            new FileIdentity(entry.tableId(), segment.replicaChecksum(), segment.length()),
            segment);
        segmentsByHash.put(segment.hash(), segment);
      }
    }
  }

  /** Calls {@code fileReader} unless an intact pack has the file. */
  public void addSegment(
      FileIdentity identity, Supplier<byte[]> fileReader, int rowCount, byte[] excludedPositions) {
    PackedSegment known = segmentsByIdentity.get(identity);

    String hash =
        known != null && hasIntactSegment(known.hash())
            ? known.hash()
            : addFile(identity, fileReader.get());
    addedSegments.add(new AddedSegment(identity.tableId(), hash, rowCount, excludedPositions));
  }

  /** Reads each pack once, and forgets the segments of a corrupt one. */
  private boolean hasIntactSegment(String hash) {
    PackedSegment segment = segmentsByHash.get(hash);
    if (segment == null) {
      return false;
    }
    ObjectKey pack = segment.pack();
    if (intactPacks.contains(pack)
        || Repository.readIfIntact(() -> repository.readObject(pack)).isPresent()) {
      intactPacks.add(pack);
      return true;
    }
    segmentsByHash.values().removeIf(other -> other.pack().equals(pack));
    return false;
  }

  private String addFile(FileIdentity identity, byte[] bytes) {
    String hash = ObjectKey.computeHash(bytes);
    if (!hasIntactSegment(hash)
        && unpackedSegmentsByHash.putIfAbsent(hash, new UnpackedSegment(identity, bytes)) == null) {
      unpackedBytes += bytes.length;
      if (unpackedBytes >= targetPackBytes) {
        indexKeys.add(
            objects.writeObject(ObjectKey.Kind.INDEX, Repository.encodeRecord(writePack())));
      }
    }
    return hash;
  }

  private ShardManifest writePack() {
    ByteBuffer pack = ByteBuffer.allocate(unpackedBytes);
    unpackedSegmentsByHash.values().forEach(segment -> pack.put(segment.bytes()));
    ObjectKey key = objects.writeObject(ObjectKey.Kind.PACK, pack.array());
    intactPacks.add(key);
    List<Entry> entries = new ArrayList<>();
    int offset = 0;
    for (Map.Entry<String, UnpackedSegment> unpacked : unpackedSegmentsByHash.entrySet()) {
      FileIdentity identity = unpacked.getValue().identity();
      PackedSegment segment =
          new PackedSegment(key, offset, identity.length(), unpacked.getKey(), identity.checksum());
      segmentsByHash.put(segment.hash(), segment);
      entries.add(new Entry(identity.tableId(), segment, 0, new byte[0]));
      offset += segment.length();
    }
    unpackedSegmentsByHash.clear();
    unpackedBytes = 0;
    return new ShardManifest(entries);
  }

  /** Writes the last pack and the manifest, which replaces the indexes. */
  public BackupDescriptor.Shard finishShard() {
    if (unpackedBytes > 0) {
      var _ = writePack();
    }
    ShardManifest manifest =
        new ShardManifest(
            addedSegments.stream()
                .map(
                    added ->
                        new Entry(
                            added.tableId(),
                            requireNonNull(segmentsByHash.get(added.hash())),
                            added.rowCount(),
                            added.excludedPositions()))
                .toList());
    ObjectKey key = objects.writeManifest(manifest, previousManifest);
    indexKeys.forEach(objects::deleteObject);
    return new BackupDescriptor.Shard(key, manifest.getSegmentBytes());
  }

  public long getAddedBytes() {
    return objects.getAddedBytes();
  }
}
