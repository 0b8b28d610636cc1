package dev.convoy.cluster.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.convoy.types.Tag;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The shard logs that a directory had when it got its cluster id.
 *
 * @param logs keyed by group name
 * @param isVerified whether its metadata replica or its peers have confirmed its cluster
 */
@Tag("ShardLogs")
record ShardLogs(Map<String, LogFingerprint> logs, boolean isVerified) {
  static final ShardLogs NONE = new ShardLogs(Map.of(), true);

  boolean conflictsWith(ShardLogs other) {
    return matchesAnyShard(other, LogFingerprint::conflictsWith);
  }

  /**
   * Each conflicting peer must conflict with a verified one, or with more directories than this one
   * does. With {@code hasMissingPeer}, one of {@code peers} must also agree on an entry.
   */
  boolean isConfirmedBy(Collection<ShardLogs> peers, boolean hasMissingPeer) {
    List<ShardLogs> conflicts = listConflicts(peers);
    for (ShardLogs peer : conflicts) {
      List<ShardLogs> otherConflicts = peer.listConflicts(peers);
      if (peer.isVerified
          || (otherConflicts.size() < conflicts.size()
              && otherConflicts.stream().noneMatch(ShardLogs::isVerified))) {
        return false;
      }
    }
    if (!hasMissingPeer) {
      return !hasUnreplicatedCommit(peers);
    }
    return peers.stream()
        .anyMatch(
            peer ->
                !conflictsWith(peer) && matchesAnyShard(peer, LogFingerprint::sharesCommandWith));
  }

  /** A committed entry is on a majority, unless a directory was emptied. */
  private boolean hasUnreplicatedCommit(Collection<ShardLogs> peers) {
    if (peers.contains(NONE)) {
      return false;
    }
    for (Map.Entry<String, LogFingerprint> shard : logs.entrySet()) {
      List<LogFingerprint> peerLogs =
          peers.stream().flatMap(peer -> Stream.ofNullable(peer.logs.get(shard.getKey()))).toList();
      if (peerLogs.size() >= 2
          && peerLogs.stream().allMatch(log -> log.endsBefore(shard.getValue().commitIndex()))) {
        return true;
      }
    }
    return false;
  }

  private List<ShardLogs> listConflicts(Collection<ShardLogs> peers) {
    return peers.stream().filter(this::conflictsWith).toList();
  }

  private boolean matchesAnyShard(
      ShardLogs other, BiPredicate<LogFingerprint, LogFingerprint> predicate) {
    return Sets.intersection(logs.keySet(), other.logs.keySet()).stream()
        .anyMatch(
            name ->
                predicate.test(
                    requireNonNull(logs.get(name)), requireNonNull(other.logs.get(name))));
  }
}
