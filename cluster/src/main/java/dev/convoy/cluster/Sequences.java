package dev.convoy.cluster;

import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.plan.catalog.RelationDescriptor;

/** The counters of sequences. No rollback undoes their changes. */
public interface Sequences {
  /** Returns a value that no other call on any node returns. It may block for a round trip. */
  long allocateValue(RelationDescriptor.Sequence sequence);

  /** Returns the position after all values that nodes have cached. */
  SequencePosition readPosition(RelationDescriptor.Sequence sequence);

  /** Takes effect for each statement that starts afterwards, on every node. */
  void setPosition(RelationDescriptor.Sequence sequence, SequencePosition position);
}
