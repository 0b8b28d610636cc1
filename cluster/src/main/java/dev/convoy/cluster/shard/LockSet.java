package dev.convoy.cluster.shard;

import dev.convoy.types.Tag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows and primary keys that one prepare locks. Prepares with disjoint sets commute.
 *
 * @param keys row ids and hashes of primary keys, ascending; null stands for the whole table
 */
@Tag("LockSet")
public record LockSet(long tableId, long @Nullable [] keys) {
  public boolean intersects(LockSet other) {
    if (tableId != other.tableId) {
      return false;
    }
    if (keys == null || other.keys == null) {
      return true;
    }
    for (long key : keys) {
      if (Arrays.binarySearch(other.keys, key) >= 0) {
        return true;
      }
    }
    return false;
  }
}
