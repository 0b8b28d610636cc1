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
      case Broadcast _, Merge _ -> List.of();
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
}
