package dev.convoy.cluster.raft;

import dev.convoy.cluster.raft.RecoveryDecision.Severity;
import dev.convoy.cluster.raft.RecoveryDecision.Start;
import dev.convoy.cluster.raft.RecoveryDecision.Wait;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica may start, for one start of that replica. Its disk may be empty or a
 * backup, and may have lost entries that it acknowledged and votes that it cast. This class has no
 * thread, clock, file or socket of its own, so a simulation can run it.
 *
 * <p>A replica starts only if some reachable log has the group's {@link CommitFloor}, and there is
 * a {@link StartReason}.
 */
public final class RecoveryProtocol {
  /** How long to wait for a missing member before a fence or barrier, which cost an election. */
  public static final Duration GRACE_PERIOD = Duration.ofSeconds(3);

  private final int groupId;
  private final Membership membership;
  private final DiskVerifier verifier;
  private final Set<Integer> namedIds = new ConcurrentSkipListSet<>();

  private volatile boolean isDiskConfirmed;
  private volatile boolean isConfirmationForced;
  private long barrierTerm;
  private boolean ignoresStalledSources;
  private boolean hasIgnoredReply;

  /** The nodes that were retired when this replica fenced its shard; null before that. */
  private @Nullable Set<Integer> fencedRetiredIds;

  public RecoveryProtocol(int groupId, Membership membership, DiskVerifier verifier) {
    this.groupId = groupId;
    this.membership = membership;
    this.verifier = verifier;
  }

  /**
   * Returns whether this node, which has no replica of {@code groupId}, must open one although the
   * topology assigns it none: it became a voter in a move that was cancelled, and has lost its
   * disk. Blocks.
   *
   * @param candidateId the node that has asked for its vote
   */
  public static boolean isMissingVoter(
      Membership membership, int groupId, int candidateId, ReplicaStatus local) {
    return new PollResult(membership, new Poll(groupId, 0, List.of(candidateId)), local, false)
        .needsLocalVote();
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
    ignoresStalledSources = true;
    hasIgnoredReply = false;
    RecoveryDecision decision = decideOnce(local, elapsed);
    // A stalled disk may still answer reads, so its log is the last resort.
    if (hasIgnoredReply
        && decision instanceof Wait wait
        && (wait.severity() != Severity.UNPROVEN || elapsed.compareTo(GRACE_PERIOD) >= 0)) {
      ignoresStalledSources = false;
      return decideOnce(local, elapsed);
    }
    return decision;
  }

  private RecoveryDecision decideOnce(ReplicaStatus local, Duration elapsed) {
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
      Optional<String> awaitedNodes = membership.findAwaitedNodes(result.hasLeader());
      if (awaitedNodes.isPresent()) {
        return new Wait(
            Severity.UNPROVEN, "waiting for " + awaitedNodes.get(), isDiskSuspect(result));
      }
      // A leader checks the evidence of the other nodes itself.
      CommitFloor latest = membership.readFloor(groupId);
      if (latest.era() != floor.era() || (!result.hasLeader() && !latest.equals(floor))) {
        return new Wait(
            Severity.UNPROVEN,
            "waiting for replies that cover new evidence",
            isDiskSuspect(result));
      }
    }
    if (lacksEntries(result, floor)) {
      return decideAfterLoss(local, result, floor, elapsed);
    }
    Optional<StartReason> reason = findStartReason(local, result, floor);
    if (reason.isPresent()) {
      return createStart(reason.get(), local, result, floor);
    }
    List<Integer> missingIds = result.listMissingIds();
    boolean mayExclude =
        missingIds.isEmpty() || (elapsed.compareTo(GRACE_PERIOD) >= 0 && result.hasQuorumAt(0));
    if (mayExclude && (isMetadataGroup() ? raiseBarrier(result) : fenceShard(local))) {
      return decideOnce(local, elapsed);
    }
    return new Wait(
        Severity.UNPROVEN,
        "waiting for the nodes " + listAwaitedIds(result, floor) + describeRemedies(result),
        isDiskSuspect(result));
  }

  private boolean isMetadataGroup() {
    return groupId < 0;
  }

  private PollResult pollGroup(ReplicaStatus local) {
    PollResult result =
        new PollResult(
            membership,
            new Poll(groupId, barrierTerm, List.copyOf(namedIds)),
            local,
            ignoresStalledSources);
    hasIgnoredReply |= result.hasIgnoredReply();
    return result;
  }

  /** The floor of a shard is exact. That of the metadata group is only what reachable nodes saw. */
  private boolean lacksEntries(PollResult result, CommitFloor floor) {
    return result.getLastPosition().isBefore(floor.position())
        || (isMetadataGroup() && !isNewGroup(result, floor) && result.hasLostMajority())
        || (hasRolledBackMajority(result, floor)
            && (!result.areAllVotersRestored() || listAwaitedIds(result, floor).isEmpty()));
  }

  /**
   * Returns whether all metadata members have answered, and a majority was rolled back. While one
   * is missing, {@code confirm-disks --force} can discard what it holds.
   */
  private boolean hasRolledBackMajority(PollResult result, CommitFloor floor) {
    return isMetadataGroup()
        && !isNewGroup(result, floor)
        && result.listMissingIds().isEmpty()
        && result.hasRolledBackMajority();
  }

  /** If all members were restored, a data node that was not may have seen later commits. */
  private List<Integer> listAwaitedIds(PollResult result, CommitFloor floor) {
    return hasRolledBackMajority(result, floor)
        ? membership.listSilentDataNodeIds().stream()
            .filter(id -> !result.getRetiredIds().contains(id))
            .toList()
        : result.listMissingIds();
  }

  /** A leader proposes its second entry only after it has committed the first. */
  private static boolean isNewGroup(PollResult result, CommitFloor floor) {
    return floor.position().index() == 0 && result.getLastPosition().index() <= 1;
  }

  private Optional<StartReason> findStartReason(
      ReplicaStatus local, PollResult result, CommitFloor floor) {
    if (result.isJoining()) {
      return Optional.of(new StartReason.NotAVoter());
    }
    return findConfirmation(result, floor)
        .or(() -> verifier.proveIntact(membership, local, result, floor))
        .filter(_ -> !needsFenceForRepair(local, result))
        .or(
            () ->
                isMetadataGroup()
                    ? findMetadataReason(result, floor)
                    : findShardReason(result, floor));
  }

  private Optional<StartReason> findMetadataReason(PollResult result, CommitFloor floor) {
    // Abandoning a member has started a new era.
    if (result.listMissingIds().isEmpty() && !hasRolledBackMajority(result, floor)) {
      return Optional.of(new StartReason.AllMembersAnswered());
    }
    return barrierTerm > 0 && result.coversEveryMajority(barrierTerm)
        ? Optional.of(new StartReason.BarrierRaised(barrierTerm))
        : Optional.empty();
  }

  private Optional<StartReason> findShardReason(PollResult result, CommitFloor floor) {
    if (result.getRetiredIds().equals(fencedRetiredIds)) {
      return Optional.of(new StartReason.ShardFenced(Eras.getEra(barrierTerm)));
    }
    // A majority that has restarted may have forgotten the prepare of a transaction that is open.
    boolean isComplete =
        result.listMissingIds().isEmpty()
            && !result.hasRetiredVoter()
            && ((isNewGroup(result, floor) && membership.isFirstProcess())
                || !result.hasRestartedMajority());
    return isComplete ? Optional.of(new StartReason.AllMembersAnswered()) : Optional.empty();
  }

  /** A damaged replica that is ahead of its peers may have to forget the end of its log. */
  private boolean needsFenceForRepair(ReplicaStatus local, PollResult result) {
    return !isMetadataGroup()
        && local.phase() == ReplicaStatus.Phase.DAMAGED
        && result.getReplies().values().stream()
            .allMatch(reply -> reply.lastPosition().isBefore(local.lastPosition()));
  }

  private Optional<StartReason> findConfirmation(PollResult result, CommitFloor floor) {
    // A confirmation follows a new era, which may have arrived since the floor was read.
    boolean isConfirmed =
        isDiskConfirmed
            && mayConfirmDisk(result)
            && membership.readFloor(groupId).era() == floor.era()
            && (isConfirmationForced || !isDiskSuspect(result));
    return isConfirmed
        ? Optional.of(new StartReason.ConfirmedByOperator(isConfirmationForced))
        : Optional.empty();
  }

  private boolean isDiskSuspect(PollResult result) {
    int nodeId = membership.getLocalNodeId();
    return verifier.origin() == DiskOrigin.COPY
        || result.isEmpty(nodeId)
        || result.isKnownToBeOld(nodeId);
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
            : "a majority of the members have lost their logs, have corrupt ones, were restored"
                + " from backups or were abandoned";
    // A departed voter that does not answer may still run its replica.
    Set<Integer> missingIds = new TreeSet<>(result.findDepartedIds());
    missingIds.removeAll(result.getReplies().keySet());
    missingIds.addAll(result.listMissingIds());
    if (!missingIds.isEmpty()) {
      return new Wait(Severity.INCOMPLETE, "waiting for the nodes " + missingIds + ": " + loss);
    }
    // The new entries of a shard must come after the lost ones, which the commit log still names.
    // The fence precedes the report of the loss, so no lost prepare commits after its acceptance.
    boolean isFenced =
        result.getRetiredIds().equals(fencedRetiredIds) && floor.position().term() < barrierTerm;
    if (!isMetadataGroup() && !isFenced) {
      return fenceShard(local) ? decideOnce(local, elapsed) : new Wait(Severity.INCOMPLETE, loss);
    }
    if (lastPosition.max(floor.position()).getEra() >= floor.acceptedEra()) {
      return new Wait(
          Severity.LOST,
          loss + ". Start a node that has the data, or run 'convoy admin accept-data-loss'");
    }
    if (!isMetadataGroup()) {
      membership.recordSurvivingLog(groupId, lastPosition);
    }
    return createStart(new StartReason.LossAccepted(floor.acceptedEra()), local, result, floor);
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

  private Start createStart(
      StartReason reason, ReplicaStatus local, PollResult result, CommitFloor floor) {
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
        reason,
        result.getReplies(),
        termFloor,
        mayReduce ? result.getRetiredIds() : Set.of(),
        reason instanceof StartReason.LossAccepted ? result.findDepartedIds() : Set.of(),
        isLogSuspect,
        mayDropEntries && floor.position().isBefore(local.lastPosition())
            ? floor.position()
            : local.lastPosition());
  }

  private String describeRemedies(PollResult result) {
    String remedy = ", which may hold writes that this disk lacks. Start them; or, ";
    if (!mayConfirmDisk(result)) {
      return remedy + "if they are lost for good, run 'convoy admin abandon-node'";
    }
    return remedy
        + (result.isKnownToBeOld(membership.getLocalNodeId())
            ? "since this disk was rolled back, discard those writes with 'convoy admin"
                + " confirm-disks --force'"
            : "if no running node was restored from a backup, run 'convoy admin confirm-disks'");
  }
}
