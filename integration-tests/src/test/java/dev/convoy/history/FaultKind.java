package dev.convoy.history;

import java.util.Arrays;
import java.util.List;

/**
 * The injected faults. Every node is a gateway; the target is a random node, a shard's leader or
 * the metadata leader.
 */
enum FaultKind {
  KILL,
  /** SIGTERM, which hands over leadership. */
  STOP,
  PAUSE,
  /** The target neither reaches nor hears any other node. */
  ISOLATE,
  BLOCK_OUTBOUND,
  BLOCK_INBOUND,
  /** The target and one other node cannot reach each other; both reach the rest. */
  CUT_LINK,
  /**
   * Longer than a gateway's lease and the replacement delay, so that transactions are aborted and
   * replicas move.
   */
  LONG_PAUSE,
  LONG_ISOLATE,
  /** Random links fail in one direction, and change every second or so. */
  FLAPPING_LINKS,
  /** The target's wall clock jumps by up to a day and stays there. It needs libfaketime. */
  CLOCK_JUMP,
  /** Every file write of the target fails, through a file size limit of 0. */
  FULL_DISK,
  /** The target restarts with an empty disk, and is killed again while it copies its data. */
  KILL_DURING_RECOVERY,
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
  RESTART_CLUSTER_WITH_LOST_DISK,
  /**
   * While another node is down, the target restarts: cleanly, or with its own, an old or no disk.
   */
  RESTART_WHILE_DOWN,
  /** The same while the other node is isolated, and keeps running with what the others may drop. */
  RESTART_WHILE_ISOLATED,
  /**
   * A node is added, and removed while another is down. During or after those moves, the target
   * loses its disk.
   */
  LOST_DISK_AFTER_MOVE;

  /** Returns the kinds that this machine can inject. */
  static List<FaultKind> listAvailable() {
    return Arrays.stream(values())
        .filter(kind -> kind != CLOCK_JUMP || FaultyCluster.findClockLibrary().isPresent())
        .toList();
  }
}
