package dev.convoy.plan.node;

/** The workers that run a fragment. */
public sealed interface Placement {
  /**
   * Every worker. A scan of a sharded table reads the worker's shards; a scan of a replicated table
   * reads one whole copy.
   */
  record AllWorkers() implements Placement {}

  /**
   * At most {@code width} workers, the same ones for equal widths in one query. They scan only
   * replicated tables.
   */
  record SomeWorkers(int width) implements Placement {}

  /** One worker on the coordinator, which owns no shard. It scans only virtual tables. */
  record Coordinator() implements Placement {}
}
