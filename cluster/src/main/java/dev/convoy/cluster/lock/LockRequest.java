package dev.convoy.cluster.lock;

import com.google.common.collect.Iterables;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.Tag;
import java.util.List;

/**
 * A transaction's request for a lock, granted or not.
 *
 * @param number positive, and higher than that of each earlier request of the process
 * @param heldModes the modes in which the transaction already holds the relation
 */
@Tag("LockRequest")
public record LockRequest(
    TransactionId transaction, long number, RelationLock lock, List<LockMode> heldModes) {
  long getRelationId() {
    return lock.relationId();
  }

  /** {@code other} is for the same relation. */
  boolean conflictsWith(LockRequest other) {
    return !transaction.equals(other.transaction) && lock.mode().conflictsWith(other.lock.mode());
  }

  /**
   * Returns the index at which this request enters {@code queue}: before the first request that
   * waits for one of {@code heldModes}, since waiting behind that would be a deadlock.
   */
  int findInsertionIndex(List<LockRequest> queue) {
    // The metadata group applies this for each request, while all commits wait.
    if (heldModes.isEmpty()) {
      return queue.size();
    }
    int index =
        Iterables.indexOf(
            queue,
            other ->
                !transaction.equals(other.transaction)
                    && heldModes.stream().anyMatch(other.lock.mode()::conflictsWith));
    return index < 0 ? queue.size() : index;
  }
}
