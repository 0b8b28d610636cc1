package dev.convoy.cluster.raft;

import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One round of polls of a group, and what follows from the replies. */
final class PollResult {
  private final int localNodeId;

  /** By node id, the local replica included. */
  private final Map<Integer, ReplicaStatus> statuses = new TreeMap<>();

  private final Set<Integer> retiredIds;
  private final Map<Integer, LogPosition> storedPositions;

  /**
   * The configuration of the most current log that any node has, or saw before it deleted its own.
   */
  private final Voters voters;

  /** Those and the topology's members, before and after a move that no reply may know of. */
  private final Voters possibleVoters;

  private final boolean hasIgnoredReply;

  /**
   * Polls the nodes of {@code poll}, and then every node that a reply or the topology names.
   *
   * @param ignoresStalledSources whether a stalled replica that is ahead of all others counts as
   *     silent. That is as safe as the loss of its reply.
   */
  PollResult(Membership membership, Poll poll, ReplicaStatus local, boolean ignoresStalledSources) {
    localNodeId = membership.getLocalNodeId();
    statuses.put(localNodeId, local);
    int groupId = poll.groupId();
    Set<Integer> namedIds = new TreeSet<>(poll.knownIds());
    Set<Integer> polledIds = new HashSet<>(Set.of(localNodeId));
    Voters placed;
    while (true) {
      placed =
          new Voters(List.of(membership.listMemberIds(groupId), membership.listTargetIds(groupId)));
      namedIds.addAll(placed.listIds());
      for (ReplicaStatus status : statuses.values()) {
        status.voters().sets().forEach(namedIds::addAll);
        if (status.successors() != null) {
          namedIds.addAll(status.successors().memberIds());
        }
      }
      namedIds.removeAll(membership.getRetiredIds());
      List<Integer> nodeIds = namedIds.stream().filter(polledIds::add).toList();
      if (nodeIds.isEmpty()) {
        break;
      }
      statuses.putAll(
          membership.pollReplicas(
              new Poll(groupId, poll.barrierTerm(), List.copyOf(namedIds)), nodeIds));
    }
    retiredIds = membership.getRetiredIds();
    storedPositions = membership.getStoredPositions(groupId);
    statuses.keySet().removeAll(retiredIds);
    hasIgnoredReply = ignoresStalledSources && removeStalledSources(statuses);
    voters = findNewestVoters().orElse(new Voters(List.of(placed.sets().getFirst())));
    possibleVoters =
        new Voters(Stream.concat(voters.sets().stream(), placed.sets().stream()).toList());
  }

  private static boolean removeStalledSources(Map<Integer, ReplicaStatus> statuses) {
    LogPosition readableEnd =
        statuses.values().stream()
            .filter(status -> status.phase() != ReplicaStatus.Phase.STALLED)
            .map(ReplicaStatus::lastPosition)
            .reduce(LogPosition.START, LogPosition::max);
    return statuses.values().removeIf(status -> readableEnd.isBefore(status.lastPosition()));
  }

  boolean hasIgnoredReply() {
    return hasIgnoredReply;
  }

  private Optional<Voters> findNewestVoters() {
    NavigableMap<LogPosition, Voters> votersByPosition = new TreeMap<>();
    for (ReplicaStatus status : statuses.values()) {
      if (status.successors() instanceof ReplicaStatus.Successors(var position, var memberIds)) {
        votersByPosition.put(position, new Voters(List.of(memberIds)));
      }
      if (!status.voters().equals(Voters.NONE)) {
        votersByPosition.put(status.lastPosition(), status.voters());
      }
    }
    return Optional.ofNullable(votersByPosition.lastEntry()).map(Map.Entry::getValue);
  }

  /** Returns the replies of the other nodes. */
  Map<Integer, ReplicaStatus> getReplies() {
    return Maps.filterKeys(statuses, nodeId -> nodeId != localNodeId);
  }

  Set<Integer> getRetiredIds() {
    return retiredIds;
  }

  /** Returns the end of the most current log. */
  LogPosition getLastPosition() {
    return statuses.values().stream()
        .map(ReplicaStatus::lastPosition)
        .reduce(LogPosition.START, LogPosition::max);
  }

  long getHighestTerm() {
    return statuses.values().stream().mapToLong(ReplicaStatus::term).max().orElse(0);
  }

  /** Returns the possible voters that have not answered and may return. */
  List<Integer> listMissingIds() {
    return possibleVoters.listIds().stream()
        .filter(nodeId -> !statuses.containsKey(nodeId) && !retiredIds.contains(nodeId))
        .toList();
  }

  /**
   * Returns the voters of the most current log that have since left the group and report no
   * replica, if that log has no quorum without them.
   */
  Set<Integer> findDepartedIds() {
    Voters logged =
        Collections.max(statuses.values(), Comparator.comparing(ReplicaStatus::lastPosition))
            .voters();
    Set<Integer> departedIds =
        logged.listIdsExcept(retiredIds).stream()
            .filter(id -> !possibleVoters.listIds().contains(id))
            .filter(id -> !matches(id, status -> status.phase() != ReplicaStatus.Phase.ABSENT))
            .collect(Collectors.toSet());
    return logged.hasQuorum(id -> !retiredIds.contains(id) && !departedIds.contains(id))
        ? Set.of()
        : departedIds;
  }

  boolean hasLeader() {
    return statuses.values().stream().anyMatch(ReplicaStatus::isLeader);
  }

  boolean hasRetiredVoter() {
    return voters.listIds().stream().anyMatch(retiredIds::contains);
  }

  /**
   * Returns whether the local replica and the replies that have reached {@code term} are a quorum.
   */
  boolean hasQuorumAt(long term) {
    return voters.hasQuorum(
        nodeId -> nodeId == localNodeId || matches(nodeId, status -> status.term() >= term));
  }

  /**
   * Returns whether a running quorum does not count this node, whose promises then do not matter.
   */
  boolean isJoining() {
    return !voters.listIds().contains(localNodeId) && voters.hasQuorum(this::isRunning);
  }

  /**
   * Returns whether all members have answered, none leads, and the newest configuration has this
   * node and no quorum among the other nodes that have a replica.
   */
  boolean needsLocalVote() {
    return listMissingIds().isEmpty()
        && !hasLeader()
        && voters.listIds().contains(localNodeId)
        && !voters.hasQuorum(
            id -> matches(id, status -> status.phase() != ReplicaStatus.Phase.ABSENT));
  }

  /** Returns whether all of {@code nodeIds} have answered, and are a quorum with this node. */
  boolean isAnsweringQuorum(List<Integer> nodeIds) {
    return statuses.keySet().containsAll(nodeIds)
        && voters.hasQuorum(nodeId -> nodeId == localNodeId || nodeIds.contains(nodeId));
  }

  /**
   * Returns whether a majority has lost entries or is retired, so that an entry may have been
   * committed on those alone.
   */
  boolean hasLostMajority() {
    return hasRetiredMajorityWith(this::hasLostEntries);
  }

  /**
   * As {@link #hasLostMajority}, but also counts the logs that are behind their sync records. If
   * every member has answered, one record of a commit that no log has proves the same.
   */
  boolean hasRolledBackMajority() {
    return lacksRecordedCommit()
        || hasRetiredMajorityWith(
            id ->
                hasLostEntries(id)
                    || isRecoveringFrom(id, state -> state == DiskState.ROLLED_BACK));
  }

  /** Beside a running majority, the record belongs to a history that the group has already left. */
  private boolean lacksRecordedCommit() {
    return hasRestartedMajority()
        && statuses.values().stream()
            .flatMap(status -> Stream.ofNullable(status.missingCommit()))
            .anyMatch(getLastPosition()::isBefore);
  }

  private boolean hasRetiredMajorityWith(Predicate<Integer> filter) {
    return voters.sets().stream()
        .anyMatch(nodeIds -> Voters.isMajority(nodeIds, filter.or(retiredIds::contains)));
  }

  boolean areAllVotersRestored() {
    return voters.listIds().stream()
        .allMatch(id -> !isEmpty(id) && matches(id, status -> status.diskState().isRestored()));
  }

  /** Returns whether some majority has no running replica. */
  boolean hasRestartedMajority() {
    return voters.sets().stream()
        .anyMatch(nodeIds -> Voters.isMajority(nodeIds, id -> !isRunning(id)));
  }

  /**
   * Returns whether every majority contains a running replica that has reached {@code term}. Any
   * number of the others may have been restored from backups.
   */
  boolean coversEveryMajority(long term) {
    return possibleVoters.sets().stream()
        .noneMatch(
            nodeIds ->
                Voters.isMajority(
                    nodeIds,
                    id ->
                        hasLostEntries(id)
                            || !matches(
                                id, status -> status.isRunning() && status.term() >= term)));
  }

  boolean isRunning(int nodeId) {
    return matches(nodeId, ReplicaStatus::isRunning);
  }

  /** Returns whether the log of {@code nodeId} is empty, or lacks an entry that any disk names. */
  private boolean hasLostEntries(int nodeId) {
    return isEmpty(nodeId) || lacksStoredEntry(nodeId);
  }

  /**
   * Returns whether a disk or a sync record names an entry or vote that {@code nodeId} has lost.
   */
  boolean isKnownToBeOld(int nodeId) {
    return lacksStoredEntry(nodeId) || isRecoveringFrom(nodeId, DiskState::isBehindRecord);
  }

  private boolean isRecoveringFrom(int nodeId, Predicate<DiskState> condition) {
    return matches(nodeId, status -> !status.isRunning() && condition.test(status.diskState()));
  }

  private boolean lacksStoredEntry(int nodeId) {
    LogPosition stored = storedPositions.getOrDefault(nodeId, LogPosition.START);
    // A running replica may have synced that entry since its reply.
    return matches(
        nodeId,
        status ->
            !status.isRunning()
                && (status.diskState() == DiskState.DAMAGED
                    || status.lastPosition().isBefore(stored)));
  }

  boolean isEmpty(int nodeId) {
    return matches(nodeId, status -> status.lastPosition().equals(LogPosition.START));
  }

  private boolean matches(int nodeId, Predicate<ReplicaStatus> condition) {
    ReplicaStatus status = statuses.get(nodeId);
    return status != null && condition.test(status);
  }
}
