package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import java.util.List;

/** How an exchange chooses the receivers of a row. */
public sealed interface Routing {
  /** Returns the columns whose hash selects a receiver, if any. */
  default List<Column> getHashKeys() {
    return switch (this) {
      case Hash hash -> hash.keys();
      case SkewedHash skewed -> List.of(skewed.key());
      case Relayed relayed -> List.of(relayed.key());
      case Broadcast _, Merge _, Fetch _ -> List.of();
    };
  }

  /** Returns whether the rows of some keys, but not all rows, go to every receiver. */
  default boolean replicatesKeys() {
    return switch (this) {
      case SkewedHash skewed -> skewed.replicatesFrequent();
      case Relayed relayed -> relayed.replicates();
      case Broadcast _, Merge _, Hash _, Fetch _ -> false;
    };
  }

  /** To every receiver. With one receiver, this is a gather. */
  record Broadcast() implements Routing {}

  /** To the only receiver, which merges the senders' sorted streams. */
  record Merge(List<SortKey> order) implements Routing {}

  /**
   * By the hash of {@code keys}. Sent to all workers on one key, a row reaches the worker that owns
   * the shard of that value.
   */
  record Hash(List<Column> keys) implements Routing {}

  /**
   * For the two inputs of a join: as Hash on {@code key}, except for the rows that hold one of
   * {@code frequentValues}, which may include NULL. They go to every receiver if {@code
   * replicatesFrequent}; otherwise they stay on their worker, or go to any one receiver.
   */
  record SkewedHash(Column key, List<Constant> frequentValues, boolean replicatesFrequent)
      implements Routing {}

  /**
   * From all workers to all workers. A row stays on its worker unless its {@code key} is one of
   * {@code spreadKeys}, which may include NULL. Those rows go to the <em>relay</em>, the worker of
   * {@code SomeWorkers(1)}. If {@code replicates}, they must be on the relay already, and go to
   * every worker.
   */
  record Relayed(Column key, List<Constant> spreadKeys, boolean replicates) implements Routing {}

  /**
   * A gather to the coordinator that starts at its first read. Its input is one scan below unary
   * operators, and runs only on the shards of the keys that the scan's filter or the coordinator's
   * runtime filters list. The rows of {@code spreadKeys} may be on any shard.
   */
  record Fetch(List<Constant> spreadKeys) implements Routing {}
}
