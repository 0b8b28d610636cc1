package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;

/** Where the rows of a table are. */
@Tag("TableDistribution")
public enum TableDistribution {
  /** On the shard that the hash of the shard key selects. */
  SHARDED,
  /** A copy on every shard. */
  REPLICATED,
  /** Computed on the coordinator: a system view. */
  VIRTUAL
}
