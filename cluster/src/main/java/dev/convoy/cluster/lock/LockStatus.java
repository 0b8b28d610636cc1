package dev.convoy.cluster.lock;

import dev.convoy.storage.TransactionId;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction holds and waits for.
 *
 * @param waits one for a table lock, or one for each transaction whose rows block a write
 * @param waitNanos for how long there has been a wait, if there is one
 */
@Tag("LockStatus")
public record LockStatus(
    TransactionId transaction, List<RelationLock> heldLocks, List<Wait> waits, long waitNanos) {
  /** {@code lock} is null in a wait for a locked or reserved row. */
  @Tag("Wait")
  public record Wait(@Nullable RelationLock lock, List<TransactionId> blockers) {}
}
