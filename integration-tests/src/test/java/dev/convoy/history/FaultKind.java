package dev.convoy.history;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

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
  LOST_DISK_AFTER_MOVE,
  /** The target cannot send to one other node. This and all later kinds are extended ones. */
  ONE_WAY_LINK,
  /** Some of the target's links fail in one direction, each time for about an election timeout. */
  BRIEF_LINK_FAILURES,
  /** The connections between the target and one other node lose their last bytes, and close. */
  RESET_LINK,
  /** A second process with an empty disk starts under the id of the running target. */
  DUPLICATE_PROCESS,
  /** The paused target is replaced under its id and address, and then resumes. */
  REPLACE_PAUSED_NODE,
  /** A node is added, removed while it receives replicas, and killed once it is retired. */
  REMOVE_RECEIVER,
  /**
   * While the target is down, each log of the other nodes gets a corrupt record, in different
   * entries.
   */
  CORRUPT_LOGS,
  /** The target cannot save its terms and votes. */
  UNSAVED_TERM,
  /** All nodes die and lose their unsynced writes, twice. It needs loop devices. */
  POWER_LOSS,
  /** All nodes of one zone die for longer than the replacement delay. The zones take turns. */
  KILL_ZONE,
  /** The same for a zone whose nodes reach only each other. */
  ISOLATE_ZONE,
  /**
   * The shard count changes to 12 and to 5 in turn. Meanwhile the target is killed, paused or
   * isolated, or loses its disk.
   */
  RESHARD;

  /** Returns the kinds of {@code suite} that need neither zones nor another shard count. */
  static List<FaultKind> listKinds(Suite suite) {
    return Arrays.stream(values())
        .filter(kind -> kind != KILL_ZONE && kind != ISOLATE_ZONE && kind != RESHARD)
        .filter(kind -> suite != Suite.BASIC || kind.compareTo(ONE_WAY_LINK) < 0)
        .toList();
  }

  /** Returns why this machine cannot inject this kind, if it cannot. */
  Optional<String> findUnavailabilityReason() {
    if (this == CLOCK_JUMP && FaultyCluster.findClockLibrary().isEmpty()) {
      return Optional.of("the property convoy.faketime does not name libfaketimeMT.so.1");
    }
    return this == POWER_LOSS ? LoopVolume.findUnavailabilityReason() : Optional.empty();
  }
}
