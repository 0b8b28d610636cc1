package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import dev.convoy.cluster.raft.ReplicaStatus.Phase;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Restores what a replica may have forgotten, before it votes or answers. The disk may be empty or
 * a backup, and may have lost entries that the replica acknowledged and votes that it cast.
 *
 * <p>Each such entry or vote is known to the leader or candidate that asked for it. The gate
 * therefore polls every other member, copies the most current log, and forbids votes through the
 * highest term. It needs no leader. A majority of replies is not enough, with one exception: a node
 * that is not a member in the newest configuration of a majority has promised nothing that counts.
 */
final class RecoveryGate {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

  private final RaftHost host;
  private final int groupId;
  private final ReplicaDisk disk;
  private final BooleanSupplier isCancelled;

  RecoveryGate(RaftHost host, int groupId, ReplicaDisk disk, BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
    this.host = host;
    this.groupId = groupId;
    this.disk = disk;
  }

  /**
   * Makes one attempt. Throws an exception that names what it waits for if the replica must not
   * start yet.
   *
   * @param corruptFiles snapshot files that failed their checksum; cleared once they are discarded
   */
  void catchUp(List<String> corruptFiles) throws IOException {
    Map<Integer, ReplicaStatus> replies = pollMembers();
    if (!corruptFiles.isEmpty()) {
      LogPosition localPosition = disk.getLastPosition();
      replies
          .values()
          .removeIf(
              reply ->
                  reply.phase() == Phase.DAMAGED && reply.lastPosition().isBefore(localPosition));
      if (replies.values().stream()
          .noneMatch(
              reply ->
                  reply.phase() != Phase.DAMAGED
                      && !reply.lastPosition().isBefore(localPosition))) {
        throw new IOException(
            "the files " + corruptFiles + " are corrupt, and no intact replica is as current");
      }
      disk.discardData(corruptFiles);
      corruptFiles.clear();
    }
    long termFloor = replies.values().stream().mapToLong(ReplicaStatus::term).max().orElse(0);
    disk.getVotes()
        .forbidVotesThrough(
            Math.max(termFloor, disk.getLastPosition().term()), host.getLocalNodeId());
    Optional<Map.Entry<Integer, ReplicaStatus>> source =
        replies.entrySet().stream()
            .max(
                Map.Entry.comparingByValue(
                    Comparator.comparing(ReplicaStatus::lastPosition)
                        .thenComparing(reply -> reply.phase() != Phase.DAMAGED)));
    if (source.isPresent()) {
      fetchLog(source.get().getKey(), source.get().getValue().lastPosition());
    }
    // The source may have received entries of a later term since the poll.
    disk.getVotes().forbidVotesThrough(disk.getLastPosition().term(), host.getLocalNodeId());
  }

  /**
   * Polls everyone whom any reply names, until the newest configuration and the topology's members
   * have answered.
   */
  private Map<Integer, ReplicaStatus> pollMembers() throws IOException {
    int localNodeId = host.getLocalNodeId();
    List<Integer> knownIds = host.getMembership().listMemberIds(groupId);
    ReplicaStatus.Voters newest =
        new ReplicaStatus(
                Phase.RECOVERING,
                0,
                disk.getLastPosition(),
                PeerIds.listMembers(disk.getLastConfiguration()),
                host.findSuccessors(groupId))
            .getNewestVoters();
    Map<Integer, ReplicaStatus> replies = new HashMap<>();
    Set<Integer> namedIds = new TreeSet<>(knownIds);
    namedIds.addAll(newest.memberIds());
    Set<Integer> polledIds = new HashSet<>(Set.of(localNodeId));
    while (!polledIds.containsAll(namedIds)) {
      List<Integer> nodeIds =
          namedIds.stream()
              .filter(polledIds::add)
              .filter(id -> !host.getMembership().isRetired(id))
              .toList();
      replies.putAll(host.pollReplicas(groupId, nodeIds));
      for (ReplicaStatus reply : replies.values()) {
        ReplicaStatus.Voters voters = reply.getNewestVoters();
        namedIds.addAll(reply.memberIds());
        namedIds.addAll(voters.memberIds());
        newest = newest.position().isBefore(voters.position()) ? voters : newest;
      }
    }
    boolean isNewGroup = newest.position().equals(LogPosition.START);
    Set<Integer> memberIds = isNewGroup ? namedIds : new TreeSet<>(newest.memberIds());
    // The topology can know of a move that no reply does: its source may be retired, or have an old
    // disk.
    Set<Integer> possibleIds = new TreeSet<>(memberIds);
    possibleIds.addAll(knownIds);
    List<Integer> missingIds =
        listRequiredIds(possibleIds, replies).stream()
            .filter(
                id ->
                    id != localNodeId
                        && !replies.containsKey(id)
                        && !host.getMembership().isRetired(id))
            .toList();
    long confirmationCount =
        memberIds.stream()
            .map(replies::get)
            .filter(reply -> reply != null && reply.isRunning())
            .count();
    boolean isJoining =
        !memberIds.contains(localNodeId) && confirmationCount > memberIds.size() / 2;
    if (memberIds.isEmpty() || (!missingIds.isEmpty() && !isJoining)) {
      throw new IOException("waiting for the nodes " + missingIds);
    }
    return replies;
  }

  /**
   * Returns the nodes that must answer. A member without a log may have deleted it after a
   * configuration change that only the members it names still know, because the others were down or
   * lost their disks. So those must answer too.
   */
  static Set<Integer> listRequiredIds(Set<Integer> memberIds, Map<Integer, ReplicaStatus> replies) {
    Set<Integer> requiredIds = new TreeSet<>(memberIds);
    Deque<Integer> unvisitedIds = new ArrayDeque<>(memberIds);
    while (!unvisitedIds.isEmpty()) {
      ReplicaStatus reply = replies.get(unvisitedIds.remove());
      if (reply != null && reply.lastPosition().equals(LogPosition.START)) {
        reply.memberIds().stream().filter(requiredIds::add).forEach(unvisitedIds::add);
      }
    }
    return requiredIds;
  }

  private void fetchLog(int sourceId, LogPosition entryFloor) throws IOException {
    LogPosition previous = disk.getLastPosition();
    // The request after a copy also makes the source release its snapshot.
    boolean isSnapshotHeld = false;
    while (isSnapshotHeld || disk.getLastPosition().isBefore(entryFloor)) {
      RaftProtocol.FetchReply reply =
          Futures.await(
              host.getTransport()
                  .call(
                      sourceId,
                      RaftProtocol.FETCH,
                      new RaftProtocol.Fetch(groupId, previous),
                      FETCH_TIMEOUT));
      isSnapshotHeld = reply instanceof RaftProtocol.SnapshotOffer;
      switch (reply) {
        case RaftProtocol.SnapshotOffer(String uri) -> {
          disk.copySnapshot(uri, isCancelled);
          previous = disk.getLastPosition();
        }
        case RaftProtocol.Mismatch(long retryIndex) -> {
          if (retryIndex < disk.getSnapshotIndex()) {
            throw new IOException(
                "the log of node " + sourceId + " contradicts the local snapshot");
          }
          previous = new LogPosition(disk.getTerm(retryIndex), retryIndex);
        }
        case RaftProtocol.Entries(List<byte[]> encodedEntries) -> {
          if (encodedEntries.isEmpty() && disk.getLastPosition().isBefore(entryFloor)) {
            throw new IOException("node " + sourceId + " no longer has " + entryFloor);
          }
          appendEntries(previous, encodedEntries);
          previous = disk.getLastPosition();
        }
      }
    }
  }

  private void appendEntries(LogPosition previous, List<byte[]> encodedEntries) throws IOException {
    if (encodedEntries.isEmpty()) {
      return;
    }
    if (previous.index() < disk.getLog().getLastLogIndex()) {
      disk.getLog().removeAfter(previous.index());
    }
    disk.getLog().append(encodedEntries.stream().map(V2Decoder.INSTANCE::decode).toList());
  }
}
