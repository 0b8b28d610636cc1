package dev.convoy.optimizer.physical;

/** A restriction on which inputs of a join may move between workers. */
public enum JoinMovement {
  ANY,
  /** As ANY, for a join that may miss matches, so that the rows of spread keys need not move. */
  OPTIONAL,
  /** The left input stays where it is, and the right one is sent to it. */
  RIGHT_TO_LEFT,
  LEFT_TO_RIGHT,
  /** Both inputs are partitioned on the join keys. */
  PARTITIONED
}
