package dev.convoy.cluster.migration;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.Tag;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The logs that a directory had when it got its cluster id.
 *
 * @param logs keyed by group name
 * @param commitLog null without a metadata replica, whose random values prove the cluster
 * @param isVerified whether the node may open its shards
 */
@Tag("ShardLogs")
record ShardLogs(
    Map<String, LogFingerprint> logs, @Nullable StoredCommitLog commitLog, boolean isVerified) {
  static final ShardLogs NONE = new ShardLogs(Map.of(), null, true);

  boolean conflictsWith(ShardLogs other) {
    return logs.keySet().stream()
        .anyMatch(name -> matchesShard(name, other, LogFingerprint::conflictsWith));
  }

  /**
   * Returns whether a log disagrees with the commit log in {@code members}, which are some of the
   * {@code memberCount} metadata members. Only a majority has every commit.
   */
  boolean contradictsCommitLog(Collection<ShardLogs> members, int memberCount) {
    List<StoredCommitLog> commitLogs =
        members.stream().flatMap(member -> Stream.ofNullable(member.commitLog)).toList();
    boolean hasEveryCommit =
        commitLogs.size() > memberCount / 2
            && commitLogs.stream().noneMatch(stored -> stored.references().isEmpty());
    for (Map.Entry<String, LogFingerprint> shard : logs.entrySet()) {
      LogFingerprint log = shard.getValue();
      List<StoredCommitLog.EntryReference> references =
          commitLogs.stream()
              .flatMap(
                  stored -> stored.references().getOrDefault(shard.getKey(), List.of()).stream())
              .toList();
      long floorIndex =
          references.stream().mapToLong(reference -> reference.position().index()).max().orElse(0);
      if ((hasEveryCommit && log.commitIndex() > floorIndex)
          || references.stream().anyMatch(log::contradictsReference)
          || commitLogs.stream()
              .map(StoredCommitLog::columnTypes)
              .anyMatch(log::contradictsTypes)) {
        return true;
      }
    }
    return false;
  }

  /**
   * A conflict is decided by evidence, never by a majority: the peer must fail {@code isConsistent}
   * or conflict with a verified directory. With {@code hasMissingPeer}, a verified peer must also
   * share a write with this directory.
   */
  boolean isConfirmedBy(
      Collection<ShardLogs> peers, boolean hasMissingPeer, Predicate<ShardLogs> isConsistent) {
    List<ShardLogs> verifiedPeers = peers.stream().filter(ShardLogs::isVerified).toList();
    for (ShardLogs peer : peers) {
      if (conflictsWith(peer)
          && (peer.isVerified
              || (isConsistent.test(peer)
                  && verifiedPeers.stream().noneMatch(peer::conflictsWith)))) {
        return false;
      }
    }
    return !hasMissingPeer
        || logs.keySet().stream().anyMatch(name -> sharesWrite(name, verifiedPeers));
  }

  /** Returns whether each log shares a write with a directory that has a metadata replica. */
  boolean isProvenBy(Collection<ShardLogs> peers) {
    List<ShardLogs> members = peers.stream().filter(peer -> peer.commitLog != null).toList();
    return logs.keySet().stream().allMatch(name -> sharesWrite(name, members));
  }

  private boolean sharesWrite(String groupName, List<ShardLogs> peers) {
    return peers.stream()
        .anyMatch(peer -> matchesShard(groupName, peer, LogFingerprint::sharesWriteWith));
  }

  private boolean matchesShard(
      String groupName, ShardLogs other, BiPredicate<LogFingerprint, LogFingerprint> predicate) {
    LogFingerprint otherLog = other.logs.get(groupName);
    return otherLog != null && predicate.test(requireNonNull(logs.get(groupName)), otherLog);
  }
}
