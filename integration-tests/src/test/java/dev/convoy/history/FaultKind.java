package dev.convoy.history;

/**
 * The injected faults. Every node is a gateway; the target is a random node, a shard's leader or
 * the metadata leader.
 */
enum FaultKind {
  KILL,
  PAUSE,
  /** The target neither reaches nor hears any other node. */
  ISOLATE,
  BLOCK_OUTBOUND,
  BLOCK_INBOUND,
  /** The target and one other node cannot reach each other; both reach the rest. */
  CUT_LINK,
  EMPTY_DISK,
  OLD_DISK,
  CORRUPT_DISK,
  /** The target and one other node, which together are the majority of some groups. */
  KILL_TWO,
  RESTART_CLUSTER,
  /**
   * While another node is down, the target helps to commit writes. Then all stop, and the target
   * returns first, without those writes.
   */
  RESTART_CLUSTER_WITH_LOST_DISK
}
