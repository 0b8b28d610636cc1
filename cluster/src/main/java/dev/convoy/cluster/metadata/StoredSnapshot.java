package dev.convoy.cluster.metadata;

import dev.convoy.cluster.migration.catalog.StoredSchema;
import dev.convoy.cluster.raft.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a closed replica's {@link MetadataCheckpoint} that other packages may read.
 *
 * @param legacySchema null from cluster version 4 on
 */
public record StoredSnapshot(List<Shard> shards, @Nullable StoredSchema legacySchema) {
  /** What the commit log knows about one shard. */
  public record Shard(LogPosition position, long resolvedVersion, long lossVersion) {}

  public static StoredSnapshot readFrom(Path directory) throws IOException {
    MetadataCheckpoint.Image image = MetadataCheckpoint.readImage(directory);
    return new StoredSnapshot(
        image.commitLog().shards().stream()
            .map(shard -> new Shard(shard.position(), shard.resolvedVersion(), shard.lossVersion()))
            .toList(),
        image.catalog().legacySchema());
  }
}
