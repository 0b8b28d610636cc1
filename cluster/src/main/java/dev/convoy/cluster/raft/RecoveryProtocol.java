package dev.convoy.cluster.raft;

import dev.convoy.cluster.raft.RecoveryDecision.Severity;
import dev.convoy.cluster.raft.RecoveryDecision.Start;
import dev.convoy.cluster.raft.RecoveryDecision.Wait;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica may start, for one start of that replica. Its disk may be empty or a
 * backup, and may have lost entries that it acknowledged and votes that it cast. This class has no
 * thread, clock, file or socket of its own, so a simulation can run it.
 *
 * <p>A replica starts only if some reachable log has the group's {@link CommitFloor}, and one of
 * the following makes forgotten promises harmless:
 *
 * <ol>
 *   <li>Every possible voter has answered. Each promise is known to the node that asked for it.
 *   <li>A running quorum does not count the replica as a voter.
 *   <li>Nothing is forgotten: peers confirm a {@link CleanShutdown}, or an operator the disk.
 *   <li>For a shard, a <em>fence</em>: a quorum enters a new era, and the commit log then refuses
 *       positions of earlier ones. A forgotten entry beyond the floor never becomes a commit.
 *   <li>For the metadata group, a <em>barrier</em>: every majority contains a running replica that
 *       has moved to a later term. No forgotten promise can complete a quorum afterwards.
 * </ol>
 */
public final class RecoveryProtocol {
  /** How long to wait for a missing member before a fence or barrier, which cost an election. */
  public static final Duration GRACE_PERIOD = Duration.ofSeconds(3);

  private final int groupId;
  private final Membership membership;
  private final @Nullable CleanShutdown shutdown;
  private final DiskOrigin origin;
  private final Set<Integer> namedIds = new ConcurrentSkipListSet<>();

  private volatile boolean isDiskConfirmed;
  private volatile boolean isConfirmationForced;
  private long barrierTerm;

  /** The nodes that were retired when this replica fenced its shard; null before that. */
  private @Nullable Set<Integer> fencedRetiredIds;

  public RecoveryProtocol(
      int groupId, Membership membership, @Nullable CleanShutdown shutdown, DiskOrigin origin) {
    this.origin = origin;
    this.groupId = groupId;
    this.membership = membership;
    this.shutdown = shutdown;
  }

  /** Makes later attempts poll {@code nodeIds}, which an inbound request has named. Thread-safe. */
  public void addNamedIds(Collection<Integer> nodeIds) {
    namedIds.addAll(nodeIds);
  }

  /** Learns from an inbound poll. Thread-safe. */
  public void recordPoll(int senderId, Poll poll) {
    namedIds.add(senderId);
    namedIds.addAll(poll.knownIds());
  }

  /**
   * Records an operator's statement that the disk was not restored from a backup. A disk that is a
   * copy, or known to be old, needs {@code isForced}. Thread-safe.
   */
  public void confirmDisk(boolean isForced) {
    isConfirmationForced = isForced;
    isDiskConfirmed = true;
  }

  /**
   * Makes one attempt.
   *
   * @param elapsed the time since the first attempt
   */
  public RecoveryDecision decide(ReplicaStatus local, Duration elapsed) {
    // The floor comes first: under load, a later one would be ahead of every reply.
    CommitFloor floor = membership.readFloor(groupId);
    PollResult result = pollGroup(local);
    if (lacksEntries(result, floor)
        && result.listMissingIds().isEmpty()
        && namedIds.addAll(membership.listNodeIds())) {
      // The receiver of a move that no member remembers may have the entries.
      result = pollGroup(local);
    }
    if (result.getRetiredIds().contains(membership.getLocalNodeId())) {
      return new Wait(Severity.UNPROVEN, "this node was removed from the cluster");
    }
    if (isMetadataGroup()) {
      Optional<String> witnesses = membership.findAwaitedWitnesses(result.hasLeader());
      if (witnesses.isPresent()) {
        return new Wait(Severity.UNPROVEN, "waiting for " + witnesses.get());
      }
      // A leader checks the evidence of the other nodes itself.
      CommitFloor latest = membership.readFloor(groupId);
      if (latest.era() != floor.era() || (!result.hasLeader() && !latest.equals(floor))) {
        return new Wait(Severity.UNPROVEN, "waiting for replies that cover new evidence");
      }
    }
    if (lacksEntries(result, floor)) {
      return decideAfterLoss(local, result, floor, elapsed);
    }
    if (isProven(local, result, floor)) {
      return createStart(local, result, floor);
    }
    List<Integer> missingIds = result.listMissingIds();
    boolean mayExclude =
        missingIds.isEmpty() || (elapsed.compareTo(GRACE_PERIOD) >= 0 && result.hasQuorumAt(0));
    if (mayExclude && (isMetadataGroup() ? raiseBarrier(result) : fenceShard(local))) {
      return decide(local, elapsed);
    }
    return new Wait(
        Severity.UNPROVEN,
        "waiting for the nodes " + missingIds + describeRemedies(result),
        isDiskSuspect(result));
  }

  private boolean isMetadataGroup() {
    return groupId < 0;
  }

  private PollResult pollGroup(ReplicaStatus local) {
    return new PollResult(membership, new Poll(groupId, barrierTerm, List.copyOf(namedIds)), local);
  }

  /** The floor of a shard is exact. That of the metadata group is only what reachable nodes saw. */
  private boolean lacksEntries(PollResult result, CommitFloor floor) {
    return result.getLastPosition().isBefore(floor.position())
        || (isMetadataGroup() && !isNewGroup(result, floor) && result.hasLostMajority());
  }

  /** A leader proposes its second entry only after it has committed the first. */
  private static boolean isNewGroup(PollResult result, CommitFloor floor) {
    return floor.position().index() == 0 && result.getLastPosition().index() <= 1;
  }

  private boolean isProven(ReplicaStatus local, PollResult result, CommitFloor floor) {
    boolean isComplete = result.listMissingIds().isEmpty();
    if (result.isJoining()
        || (hasForgottenNothing(local, result, floor) && !needsFenceForRepair(local, result))) {
      return true;
    }
    if (isMetadataGroup()) {
      // Abandoning a member has started a new era.
      return isComplete || (barrierTerm > 0 && result.coversEveryMajority(barrierTerm));
    }
    // A majority that has restarted may have forgotten the prepare of a transaction that is open.
    return result.getRetiredIds().equals(fencedRetiredIds)
        || (isComplete
            && !result.hasRetiredVoter()
            && ((isNewGroup(result, floor) && membership.isFirstProcess())
                || !result.hasRestartedMajority()));
  }

  /** A damaged replica that is ahead of its peers may have to forget the end of its log. */
  private boolean needsFenceForRepair(ReplicaStatus local, PollResult result) {
    return !isMetadataGroup()
        && local.phase() == ReplicaStatus.Phase.DAMAGED
        && result.getReplies().values().stream()
            .allMatch(reply -> reply.lastPosition().isBefore(local.lastPosition()));
  }

  private boolean hasForgottenNothing(ReplicaStatus local, PollResult result, CommitFloor floor) {
    // A confirmation follows a new era, which may have arrived since the floor was read.
    if (isDiskConfirmed
        && mayConfirmDisk(result)
        && membership.readFloor(groupId).era() == floor.era()
        && (isConfirmationForced || !isDiskSuspect(result))) {
      return true;
    }
    if (shutdown == null || local.term() < shutdown.term()) {
      return false;
    }
    if (shutdown.incarnation() == membership.getIncarnation()) {
      // A failed write may have left further entries.
      return !local.lastPosition().isBefore(shutdown.lastPosition());
    }
    // A later process could have started the replica without polling a witness only behind a fence,
    // or on an operator's word. A copy may also have been restored together with its witnesses.
    return origin == DiskOrigin.ORIGINAL
        && local.lastPosition().equals(shutdown.lastPosition())
        && floor.era() <= Eras.getEra(shutdown.term())
        && result.isAnsweringQuorum(shutdown.witnessIds())
        && shutdown.witnessIds().stream()
            .map(membership::listPreviousIncarnations)
            .allMatch(shutdown::isConfirmedBy);
  }

  private boolean isDiskSuspect(PollResult result) {
    return origin == DiskOrigin.COPY || result.hasLostEntries(membership.getLocalNodeId());
  }

  private boolean mayConfirmDisk(PollResult result) {
    return isMetadataGroup()
        && result.hasQuorumAt(0)
        && !result.isEmpty(membership.getLocalNodeId());
  }

  private RecoveryDecision decideAfterLoss(
      ReplicaStatus local, PollResult result, CommitFloor floor, Duration elapsed) {
    LogPosition lastPosition = result.getLastPosition();
    String loss =
        lastPosition.isBefore(floor.position())
            ? "entry %d was committed, but the reachable logs end at entry %d"
                .formatted(floor.position().index(), lastPosition.index())
            : "a majority of the members have lost their logs, were restored from backups or were abandoned";
    List<Integer> missingIds = result.listMissingIds();
    if (!missingIds.isEmpty()) {
      return new Wait(Severity.INCOMPLETE, "waiting for the nodes " + missingIds + ": " + loss);
    }
    // The new entries of a shard must come after the lost ones, which the commit log still names.
    // The fence precedes the report of the loss, so no lost prepare commits after its acceptance.
    boolean isFenced =
        result.getRetiredIds().equals(fencedRetiredIds) && floor.position().term() < barrierTerm;
    if (!isMetadataGroup() && !isFenced) {
      return fenceShard(local) ? decide(local, elapsed) : new Wait(Severity.INCOMPLETE, loss);
    }
    if (lastPosition.max(floor.position()).getEra() >= floor.acceptedEra()) {
      return new Wait(
          Severity.LOST,
          loss + ". Start a node that has the data, or run 'convoy admin accept-data-loss'");
    }
    if (!isMetadataGroup()) {
      membership.recordSurvivingLog(groupId, lastPosition);
    }
    return createStart(local, result, floor);
  }

  /** Returns whether the next poll has a new barrier. */
  private boolean raiseBarrier(PollResult result) {
    if (barrierTerm > 0 || !result.coversEveryMajority(0)) {
      return false;
    }
    // A candidate is at most one term ahead of the majority that granted its pre-vote.
    barrierTerm = result.getHighestTerm() + 1;
    return true;
  }

  /** The terms rise first, or a shard could stay in an era whose positions are refused. */
  private boolean fenceShard(ReplicaStatus local) {
    Set<Integer> retiredIds = membership.getRetiredIds();
    long era = membership.allocateEra();
    fencedRetiredIds = null;
    barrierTerm = Eras.getFirstTerm(era);
    PollResult result = pollGroup(local);
    if (!result.hasQuorumAt(barrierTerm) && !result.listMissingIds().isEmpty()) {
      return false;
    }
    membership.fenceShard(groupId, era);
    fencedRetiredIds = retiredIds;
    return true;
  }

  private Start createStart(ReplicaStatus local, PollResult result, CommitFloor floor) {
    long termFloor =
        Math.max(Math.max(result.getHighestTerm(), barrierTerm), Eras.getFirstTerm(floor.era()));
    boolean isLogSuspect =
        isMetadataGroup()
            && local.lastPosition().getEra() < floor.acceptedEra()
            && local.lastPosition().isBefore(result.getLastPosition());
    // The survivors can form a smaller group only if all of them have been heard.
    boolean mayReduce =
        result.listMissingIds().isEmpty()
            && (isMetadataGroup() || result.getRetiredIds().equals(fencedRetiredIds));
    // Behind a fence, no entry beyond the floor becomes a commit. If every majority has a running
    // replica, the most current of those has all committed entries.
    boolean mayDropEntries =
        result.getRetiredIds().equals(fencedRetiredIds)
            || (result.listMissingIds().isEmpty() && result.coversEveryMajority(0));
    return new Start(
        result.getReplies(),
        termFloor,
        mayReduce ? result.getRetiredIds() : Set.of(),
        isLogSuspect,
        mayDropEntries && floor.position().isBefore(local.lastPosition())
            ? floor.position()
            : local.lastPosition());
  }

  private String describeRemedies(PollResult result) {
    return ", which may hold writes that this disk lacks. Start them"
        + (mayConfirmDisk(result)
            ? "; or, if no running node was restored from a backup, run 'convoy admin confirm-disks'"
            : "; or, if they are lost for good, run 'convoy admin abandon-node'");
  }
}
