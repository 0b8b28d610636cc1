package dev.convoy.cluster;

import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.plan.catalog.RelationDescriptor;

/**
 * The counters of sequences. No rollback undoes their changes. Each {@code cancellationCheck} runs
 * while its call waits, and ends the wait by throwing.
 */
public interface Sequences {
  /**
   * Returns a value that no other call on any node returns. It may block for a round trip.
   *
   * @param lockCheck runs after each such trip, and throws if the caller may have lost its lock on
   *     {@code sequence}. The values that were taken are then discarded.
   */
  long allocateValue(
      RelationDescriptor.Sequence sequence, Runnable lockCheck, Runnable cancellationCheck);

  /** Returns the position after all values that nodes have cached. */
  SequencePosition readPosition(RelationDescriptor.Sequence sequence, Runnable cancellationCheck);

  /** Takes effect for each statement that starts afterwards, on every node. */
  void setPosition(
      RelationDescriptor.Sequence sequence, SequencePosition position, Runnable cancellationCheck);
}
