package dev.convoy.cluster;

import java.util.Optional;

/** Changes the shard count of a running cluster. */
public interface Resharding {
  /**
   * Returns once the work is logged. Does nothing if the cluster has or is getting {@code
   * shardCount} shards.
   */
  void startResharding(int shardCount);

  /** Releases the new shards, unless the switch to them has committed. */
  void cancelResharding();

  Optional<ReshardStatus> findStatus();
}
