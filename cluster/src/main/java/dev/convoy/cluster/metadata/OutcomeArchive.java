package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.Outcome;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The commits that some replica of a shard may not have resolved. The {@link CommitLog} forgets one
 * once a majority has. If that majority is lost, a survivor that holds the prepares needs it again.
 * No result of an entry depends on this class.
 */
final class OutcomeArchive {
  /**
   * For all shards together. A full archive keeps the oldest commits: a replica that has stopped
   * holds the prepares of those.
   */
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  private final Map<Integer, Deque<ArchivedOutcome>> entries = new TreeMap<>();

  /** The shards whose entries were all compared with the surviving log since the last loss. */
  private final Set<Integer> checkedShardIds = new HashSet<>();

  /** The shard's log has all prepares of the transaction at {@code position}. */
  record ArchivedOutcome(Outcome outcome, LogPosition position) {}

  record Image(Map<Integer, List<ArchivedOutcome>> entries, Set<Integer> checkedShardIds) {
    static final Image EMPTY = new Image(Map.of(), Set.of());
  }

  void addCommit(CommitRequest request, long version, int shardCount) {
    Outcome outcome = new Outcome(request.transaction(), version);
    for (CommitRequest.Participant participant : request.participants()) {
      Deque<ArchivedOutcome> shardEntries = getEntries(participant.shardId());
      if (shardEntries.size() < MAX_ENTRY_COUNT / shardCount) {
        shardEntries.add(new ArchivedOutcome(outcome, participant.position()));
      }
    }
  }

  boolean hasEntryThrough(int shardId, long version) {
    Deque<ArchivedOutcome> shardEntries = getEntries(shardId);
    return !shardEntries.isEmpty() && shardEntries.getFirst().outcome().version() <= version;
  }

  void removeThrough(int shardId, long version) {
    while (hasEntryThrough(shardId, version)) {
      getEntries(shardId).removeFirst();
    }
  }

  void acceptLoss(List<Integer> shardIds) {
    shardIds.forEach(checkedShardIds::remove);
  }

  /** Drops the commits of which a log that stops at {@code end} may have only a part. */
  void retainSurvivors(int shardId, LogPosition end) {
    getEntries(shardId).removeIf(entry -> end.isBefore(entry.position()));
    checkedShardIds.add(shardId);
  }

  /** Returns the commits through {@code version} whose prepares have all survived a loss. */
  List<Outcome> listSurvivors(int shardId, long version) {
    return checkedShardIds.contains(shardId)
        ? getEntries(shardId).stream()
            .map(ArchivedOutcome::outcome)
            .takeWhile(outcome -> outcome.version() <= version)
            .toList()
        : List.of();
  }

  Image capture() {
    Map<Integer, List<ArchivedOutcome>> copies = new TreeMap<>();
    entries.forEach((shardId, shardEntries) -> copies.put(shardId, List.copyOf(shardEntries)));
    return new Image(copies, Set.copyOf(checkedShardIds));
  }

  void restore(Image image) {
    entries.clear();
    image.entries().forEach((shardId, saved) -> getEntries(shardId).addAll(saved));
    checkedShardIds.clear();
    checkedShardIds.addAll(image.checkedShardIds());
  }

  private Deque<ArchivedOutcome> getEntries(int shardId) {
    return entries.computeIfAbsent(shardId, _ -> new ArrayDeque<>());
  }
}
