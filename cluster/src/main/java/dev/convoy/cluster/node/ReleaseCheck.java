package dev.convoy.cluster.node;

import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.membership.TopologyHolder;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.schema.PendingLoss;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Confirms that the files of released shard maps may be deleted. The entry of an accepted loss also
 * releases maps, which may have the last copy of the lost rows. The metadata leader takes those out
 * of the topology before it inspects the shards.
 */
final class ReleaseCheck {
  private final Gateway gateway;
  private final TopologyHolder latestTopology;
  private long checkedVersion;
  private CompletableFuture<Boolean> check = CompletableFuture.completedFuture(false);

  ReleaseCheck(Gateway gateway, TopologyHolder latestTopology) {
    this.gateway = gateway;
    this.latestTopology = latestTopology;
  }

  /**
   * Returns whether a linearizable read after {@code topology} has found no uninspected loss and no
   * later topology. Starts that read without blocking. Call from one thread.
   */
  boolean isReleaseConfirmed(Topology topology) {
    long version = topology.version();
    if (version == checkedVersion && check.state() == Future.State.SUCCESS && check.resultNow()) {
      return true;
    }
    if (check.isDone()) {
      checkedVersion = version;
      check =
          gateway
              .readMetadata()
              .thenApply(
                  metadata ->
                      !PendingLoss.isInspectionPending(metadata.catalog().schema())
                          && latestTopology.getTopology().version() == version);
    }
    return false;
  }
}
