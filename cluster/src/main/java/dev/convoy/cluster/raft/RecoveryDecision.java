package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;
import java.util.Map;
import java.util.Set;

/** The result of one attempt of the {@link RecoveryProtocol}. */
public sealed interface RecoveryDecision {
  /**
   * The replica may start once it has the most current log of {@code replies}.
   *
   * @param termFloor the replica must not vote in this term or an earlier one
   * @param retiredIds the nodes without which the group may form a quorum
   * @param departedIds the voters of the surviving log that a lost entry had removed
   * @param isLogSuspect whether the local log may belong to another history with the same
   *     positions, and must be discarded before the copy
   * @param minSourcePosition a peer must have reached it before a damaged replica discards its log
   */
  record Start(
      StartReason reason,
      Map<Integer, ReplicaStatus> replies,
      long termFloor,
      Set<Integer> retiredIds,
      Set<Integer> departedIds,
      boolean isLogSuspect,
      LogPosition minSourcePosition)
      implements RecoveryDecision {
    /** Returns no ids once the log, which ends at {@code end}, has an entry of the new era. */
    public Set<Integer> getDepartedIds(LogPosition end) {
      return end.getEra() < Eras.getEra(termFloor) ? departedIds : Set.of();
    }
  }

  /**
   * The replica must not start yet.
   *
   * @param isDiskSuspect whether its disk is a copy, empty or known to be old
   */
  @Tag("Wait")
  record Wait(Severity severity, String reason, boolean isDiskSuspect) implements RecoveryDecision {
    public Wait(Severity severity, String reason) {
      this(severity, reason, false);
    }
  }

  /** What a wait says about the group. */
  @Tag("Severity")
  enum Severity {
    /** Nothing shows that an entry is missing. */
    UNPROVEN,
    /** Committed entries are on no reachable node; a missing node may have them. */
    INCOMPLETE,
    /** Every member has answered, and committed entries are or may be lost. */
    LOST
  }
}
