package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import dev.convoy.transport.Endpoint;
import dev.convoy.types.SqlException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the entries that a {@link DamagedLog} lacks from peers, which may lag or be damaged
 * themselves. It restores only what the replica had, so it needs no decision of the recovery gate.
 */
final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);

  private final RaftHost host;
  private final int groupId;
  private final ReplicaDisk disk;

  /** The peers that have not failed in this attempt. */
  private final List<Integer> peerIds = new ArrayList<>();

  private final Map<Integer, LogPosition> snapshotsByPeerId = new HashMap<>();

  LogRepair(RaftHost host, int groupId, ReplicaDisk disk) {
    this.host = host;
    this.groupId = groupId;
    this.disk = disk;
  }

  /**
   * Makes one attempt, if the log is damaged. The first copies no snapshot, because the gate may
   * then choose another source.
   *
   * @param isSnapshotIntact whether a copy may reuse the files of the local snapshot
   */
  void repairLog(boolean isSnapshotIntact) throws IOException {
    if (!disk.hasDamagedLog()) {
      return;
    }
    try {
      selectPeers();
      disk.restoreLog(this::fetchEntry);
      if (isSnapshotIntact && !disk.isRepairPending()) {
        for (Map.Entry<Integer, LogPosition> peer : Map.copyOf(snapshotsByPeerId).entrySet()) {
          if (disk.needsSnapshot(peer.getValue())) {
            copySnapshot(peer.getKey());
            disk.restoreLog(this::fetchEntry);
          }
        }
      }
    } finally {
      disk.finishRepairAttempt();
    }
  }

  private void selectPeers() {
    Membership membership = host.getMembership();
    snapshotsByPeerId.clear();
    peerIds.clear();
    Stream.of(
            membership.listMemberIds(groupId),
            membership.listTargetIds(groupId),
            PeerIds.toVoters(disk.getLastConfiguration()).listIds())
        .flatMap(List::stream)
        .distinct()
        .filter(id -> id != host.getLocalNodeId() && !membership.getRetiredIds().contains(id))
        .forEach(id -> peerIds.add(host.getTransport().isReachable(id) ? 0 : peerIds.size(), id));
  }

  private @Nullable LogEntry fetchEntry(long index, LogPosition anchor) {
    for (Integer peerId : List.copyOf(peerIds)) {
      try {
        RaftProtocol.EntryReply reply =
            callPeer(
                peerId,
                RaftProtocol.READ_ENTRY,
                new RaftProtocol.ReadEntry(groupId, index, anchor));
        if (reply.encodedEntry() != null) {
          return V2Decoder.INSTANCE.decode(reply.encodedEntry());
        }
        snapshotsByPeerId.put(peerId, reply.snapshotPosition());
      } catch (SqlException _) {
        peerIds.remove(/* element */ peerId);
      }
    }
    return null;
  }

  private void copySnapshot(int peerId) {
    try {
      if (callPeer(
              peerId, RaftProtocol.FETCH, new RaftProtocol.Fetch(groupId, disk.getLastPosition()))
          instanceof RaftProtocol.SnapshotOffer(String uri)) {
        disk.copySnapshot(uri);
        var _ =
            callPeer(
                peerId, RaftProtocol.RELEASE_SNAPSHOT, new RaftProtocol.ReleaseSnapshot(groupId));
      }
    } catch (IOException | SqlException e) {
      LOG.warn(
          "Cannot copy the snapshot of {} from node {}: {}",
          RaftHost.getGroupName(groupId),
          peerId,
          e.getMessage());
    }
  }

  private <Q, R> R callPeer(int peerId, Endpoint<Q, R> endpoint, Q request) {
    return Futures.await(host.callSource(peerId, groupId, endpoint, request));
  }
}
