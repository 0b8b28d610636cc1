package dev.convoy.cluster;

import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;

/**
 * The counters of sequences. No rollback undoes their changes. Each {@code cancellationCheck} runs
 * while its call waits, and ends the wait by throwing.
 */
public interface Sequences {
  /**
   * Returns a value that no other call on any node returns. It may block for a round trip.
   *
   * @param reservedCount if positive, such a trip reserves at least about this many values, even of
   *     a small sequence. That needs cluster version 5, and a later call of {@link #releaseValues}.
   * @param lockCheck runs after each such trip, and throws if the caller may have lost its lock on
   *     {@code sequence}. The values that were taken are then discarded.
   */
  long allocateValue(
      RelationDescriptor.Sequence sequence,
      long reservedCount,
      Runnable lockCheck,
      Runnable cancellationCheck);

  /**
   * Gives back this node's unused reserved values, unless another node has taken later ones.
   * Returns the number of requests, at most two.
   */
  int releaseValues(RelationDescriptor.Sequence sequence, Runnable cancellationCheck);

  /** Returns the position after all values that nodes have cached. */
  SequencePosition readPosition(RelationDescriptor.Sequence sequence, Runnable cancellationCheck);

  /**
   * As {@link #readPosition}, for a caller that copies the position. Throws 55000 if a loss of data
   * has made it uncertain, which the copy would hide.
   */
  SequencePosition readCertainPosition(
      RelationDescriptor.Sequence sequence, Runnable cancellationCheck);

  /**
   * As {@link #readCertainPosition}, but no setval after {@code snapshot} moves the result back.
   * Below cluster version 5, it is the latest position.
   */
  SequencePosition readFurthestPosition(
      RelationDescriptor.Sequence sequence, Snapshot snapshot, Runnable cancellationCheck);

  static SqlException createUnknownPosition(RelationDescriptor.Sequence sequence) {
    return createUnknownPosition(sequence.name());
  }

  static SqlException createUnknownPosition(String sequenceName) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the position of sequence \"%s\" is unknown after a loss of data; call setval with a value beyond all that are in use"
            .formatted(sequenceName));
  }

  /** Takes effect for each statement that starts afterwards, on every node. */
  void setPosition(
      RelationDescriptor.Sequence sequence, SequencePosition position, Runnable cancellationCheck);
}
