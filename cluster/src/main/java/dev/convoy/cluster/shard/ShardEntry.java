package dev.convoy.cluster.shard;

import dev.convoy.storage.AcceptedLoss;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a shard's log. Its parts are applied in the order of the components.
 *
 * @param loss makes the shard apply {@code resolution} although it has lost writes
 * @param horizon the oldest version that any snapshot may still read, or 0
 * @param finishedTransactions transactions that had finished before {@code resolution} was read, so
 *     that those still pending after it have aborted
 * @param clusterVersion a version that the cluster had reached when {@code resolution} was read. It
 *     raises that of the shard, and a lower one changes nothing.
 */
@Tag("VersionedShardEntry")
public record ShardEntry(
    Resolution resolution,
    @Nullable AcceptedLoss loss,
    long horizon,
    List<TransactionId> finishedTransactions,
    List<ShardCommand> commands,
    ClusterVersion clusterVersion) {
  /** Creates an entry with the cluster version that any read of the commit log implies. */
  public ShardEntry(
      Resolution resolution,
      List<TransactionId> finishedTransactions,
      List<ShardCommand> commands) {
    this(
        resolution,
        null,
        0,
        finishedTransactions,
        commands,
        resolution.version() == 0 ? ClusterVersion.UNVERSIONED : ClusterVersion.MIN_SUPPORTED);
  }

  public boolean isLossAccepted() {
    return loss != null;
  }
}
