package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.google.common.collect.Maps;
import dev.convoy.cluster.raft.ReplicaStatus.Phase;
import dev.convoy.types.SqlException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Carries out a {@link RecoveryDecision.Start} before the replica votes or answers: it raises the
 * term and copies the most current log. It needs no leader.
 */
final class RecoveryGate {
  private final RaftHost host;
  private final int groupId;
  private final ReplicaDisk disk;
  private final SnapshotRepair repair;

  RecoveryGate(RaftHost host, int groupId, ReplicaDisk disk, SnapshotRepair repair) {
    this.repair = repair;

    this.host = host;
    this.groupId = groupId;
    this.disk = disk;
  }

  /**
   * Makes one attempt. Throws an exception that names the cause if the replica must not start yet.
   *
   * @param corruptFiles snapshot files that failed their checksum; cleared once they are replaced
   *     or discarded
   */
  void catchUp(RecoveryDecision.Start start, List<String> corruptFiles) throws IOException {
    Map<Integer, ReplicaStatus> replies = new HashMap<>(start.replies());
    if (!corruptFiles.isEmpty() && !start.isLogSuspect()) {
      Map<Integer, SqlException> failures =
          repair.repairFiles(disk.getSnapshots(), corruptFiles, listPeersWithFiles(replies));
      if (!corruptFiles.isEmpty()) {
        excludeFailedPeers(replies, failures);
      }
    }
    if (!corruptFiles.isEmpty()) {
      discardDamagedData(replies, start.minSourcePosition(), corruptFiles);
    } else if (start.isLogSuspect()) {
      disk.discardData(List.of());
    }
    disk.getVotes()
        .forbidVotesThrough(
            Math.max(start.termFloor(), disk.getLastPosition().term()), host.getLocalNodeId());
    Optional<Map.Entry<Integer, ReplicaStatus>> source = findSource(replies);
    if (source.isPresent()) {
      fetchLog(source.get().getKey(), source.get().getValue().lastPosition());
    }
    // The source may have received entries of a later term since the poll.
    disk.getVotes().forbidVotesThrough(disk.getLastPosition().term(), host.getLocalNodeId());
    disk.releaseDamagedLogs();
  }

  /**
   * Removes the failed peers from {@code replies}. Throws the failure of one that is ahead of all
   * intact peers, because it may have committed entries that they lack.
   */
  static void excludeFailedPeers(
      Map<Integer, ReplicaStatus> replies, Map<Integer, SqlException> failures) {
    LogPosition intactPosition =
        findSource(
                Maps.filterEntries(
                    replies,
                    reply ->
                        !failures.containsKey(reply.getKey())
                            && reply.getValue().phase() != Phase.DAMAGED))
            .map(reply -> reply.getValue().lastPosition())
            .orElse(LogPosition.START);
    failures.forEach(
        (peerId, failure) -> {
          if (intactPosition.isBefore(
              Objects.requireNonNull(replies.remove(peerId)).lastPosition())) {
            throw failure;
          }
        });
  }

  private static List<Integer> listPeersWithFiles(Map<Integer, ReplicaStatus> replies) {
    return replies.entrySet().stream()
        .filter(reply -> reply.getValue().phase() != Phase.ABSENT)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Discards the local data once the most current intact peer has shown that it can replace them.
   */
  private void discardDamagedData(
      Map<Integer, ReplicaStatus> replies, LogPosition minPosition, List<String> corruptFiles)
      throws IOException {
    LogPosition localPosition = disk.getLastPosition();
    replies
        .values()
        .removeIf(
            reply ->
                reply.phase() == Phase.DAMAGED && !localPosition.isBefore(reply.lastPosition()));
    Map.Entry<Integer, ReplicaStatus> source =
        findSource(Maps.filterValues(replies, reply -> reply.phase() != Phase.DAMAGED))
            .filter(reply -> !reply.getValue().lastPosition().isBefore(minPosition))
            .orElseThrow(
                () ->
                    new IOException(
                        "the files "
                            + corruptFiles
                            + " are corrupt, and no intact replica is as current; start the nodes that are down"));
    Futures.await(
        host.callSource(
            source.getKey(),
            groupId,
            RaftProtocol.VERIFY_LOG,
            new RaftProtocol.VerifyLog(groupId, source.getValue().lastPosition())));
    disk.discardData(corruptFiles);
    corruptFiles.clear();
  }

  /** Returns the peer with the most current log. The phase only breaks ties. */
  static Optional<Map.Entry<Integer, ReplicaStatus>> findSource(
      Map<Integer, ReplicaStatus> replies) {
    return replies.entrySet().stream()
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparing(ReplicaStatus::lastPosition)
                    .thenComparing(reply -> reply.phase() != Phase.DAMAGED)
                    .thenComparing(reply -> reply.phase() != Phase.STALLED)));
  }

  private void fetchLog(int sourceId, LogPosition entryFloor) throws IOException {
    LogPosition previous = disk.getLastPosition();
    while (disk.getLastPosition().isBefore(entryFloor)) {
      RaftProtocol.FetchReply reply =
          Futures.await(
              host.callSource(
                  sourceId,
                  groupId,
                  RaftProtocol.FETCH,
                  new RaftProtocol.Fetch(groupId, previous)));
      switch (reply) {
        case RaftProtocol.SnapshotOffer(String uri) -> {
          disk.copySnapshot(uri);
          // Not a further fetch: under load, the source would offer a later snapshot each time.
          Futures.await(
              host.callSource(
                  sourceId,
                  groupId,
                  RaftProtocol.RELEASE_SNAPSHOT,
                  new RaftProtocol.ReleaseSnapshot(groupId)));
          previous = disk.getLastPosition();
        }
        case RaftProtocol.Mismatch(long retryIndex) -> {
          if (retryIndex >= disk.getSnapshotIndex()) {
            previous = new LogPosition(disk.getTerm(retryIndex), retryIndex);
          } else if (entryFloor.getEra() > Eras.getEra(disk.getTerm(disk.getSnapshotIndex()))) {
            // The snapshot has entries that a later era has dropped.
            disk.discardData(List.of());
            previous = LogPosition.START;
          } else {
            throw new IOException(
                "the log of node " + sourceId + " contradicts the local snapshot");
          }
        }
        case RaftProtocol.Entries(List<byte[]> encodedEntries) -> {
          if (encodedEntries.isEmpty()) {
            throw new IOException("node " + sourceId + " no longer has " + entryFloor);
          }
          appendEntries(previous, encodedEntries);
          previous = disk.getLastPosition();
        }
      }
    }
  }

  private void appendEntries(LogPosition previous, List<byte[]> encodedEntries) throws IOException {
    if (previous.index() < disk.getLog().getLastLogIndex()) {
      disk.getLog().removeAfter(previous.index());
    }
    disk.getLog().append(encodedEntries.stream().map(V2Decoder.INSTANCE::decode).toList());
  }
}
