package dev.convoy.cluster.shard;

import dev.convoy.types.Tag;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows and primary keys that one prepare locks. Prepares with disjoint sets commute.
 *
 * @param keys row ids and hashes of primary keys, ascending; null stands for the whole table
 */
@Tag("LockSet")
public record LockSet(long tableId, long @Nullable [] keys) {
  /** {@code sets} belong to one table. */
  public static LockSet createUnion(List<LockSet> sets) {
    long tableId = sets.getFirst().tableId;
    return sets.stream().anyMatch(set -> set.keys == null)
        ? new LockSet(tableId, null)
        : new LockSet(
            tableId,
            sets.stream().flatMapToLong(set -> Arrays.stream(set.keys)).sorted().toArray());
  }
}
