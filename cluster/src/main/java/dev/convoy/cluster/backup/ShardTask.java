package dev.convoy.cluster.backup;

import dev.convoy.cluster.schema.RestoreState;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.repository.ObjectKey;
import dev.convoy.repository.store.StoreLocation;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The work on one shard of a backup. */
@Tag("ShardTask")
sealed interface ShardTask {
  /** Runs on a replica of the shard. Once it has started, it needs the snapshot no longer. */
  @Tag("Upload")
  record Upload(
      StoreLocation location,
      long backupNumber,
      int shardIndex,
      byte[] readToken,
      List<TableDescriptor> tables,
      @Nullable ObjectKey previousManifest)
      implements ShardTask {}

  /** Continues after the last committed part. {@code shardCount} is that of the backup. */
  @Tag("Load")
  record Load(
      StoreLocation location,
      RestoreState.SourceShard source,
      int shardCount,
      ObjectKey manifest,
      List<BackupCatalog.Table> tables,
      @Nullable OidTranslation translation)
      implements ShardTask {}
}
