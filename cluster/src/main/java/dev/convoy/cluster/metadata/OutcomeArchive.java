package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.Outcome;
import dev.convoy.types.Tag;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits that some replica of a shard may not have resolved. The {@link CommitLog} forgets one
 * once a majority has. If that majority is lost, a survivor that holds the prepares needs it again.
 * No result of an entry depends on this class.
 */
final class OutcomeArchive {
  /** For all shards together. The commits that a majority has not resolved do not count. */
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  /** The latest resolved commits that are kept in addition, for all shards together. */
  private static final int MAX_RECENT_COUNT = 1 << 15;

  private final CommitLog commitLog;
  private final Map<Integer, Deque<ArchivedOutcome>> entries = new TreeMap<>();

  /** The shards whose entries were all compared with the surviving log since the last loss. */
  private final Set<Integer> checkedGroupIds = new HashSet<>();

  /** The shard's log has all prepares of the transaction at {@code position}. */
  @Tag("ArchivedOutcome")
  record ArchivedOutcome(Outcome outcome, LogPosition position) {}

  @Tag("Image")
  record Image(Map<Integer, List<ArchivedOutcome>> entries, Set<Integer> checkedGroupIds) {}

  OutcomeArchive(CommitLog commitLog) {
    this.commitLog = commitLog;
  }

  /** Adds the latest commit of the log. */
  void addCommit(CommitRequest request) {
    Outcome outcome = new Outcome(request.transaction(), commitLog.getVersion());
    for (CommitRequest.Participant participant : request.participants()) {
      getEntries(participant.shardId()).add(new ArchivedOutcome(outcome, participant.position()));
    }
  }

  /** Returns whether {@link #releaseEntries} would remove an entry. */
  boolean hasReleasableEntry(int groupId, long version) {
    return hasEntryThrough(groupId, version)
        || streamResolved(groupId).count() > getCapacity() + getRecentCapacity();
  }

  /**
   * Removes the commits through {@code version}, which every replica has resolved. Beyond the
   * capacity, it keeps those with the lowest positions: a replica that has stopped holds their
   * prepares, however late they committed. It also keeps the latest, for a replica that follows its
   * leader but cannot report.
   */
  void releaseEntries(int groupId, long version) {
    while (hasEntryThrough(groupId, version)) {
      getEntries(groupId).removeFirst();
    }
    long olderCount = Math.max(0, streamResolved(groupId).count() - getRecentCapacity());
    Set<ArchivedOutcome> excess =
        streamResolved(groupId)
            .limit(olderCount)
            .sorted(Comparator.comparing(ArchivedOutcome::position))
            .skip(getCapacity())
            .collect(Collectors.toSet());
    getEntries(groupId).removeAll(excess);
  }

  private boolean hasEntryThrough(int groupId, long version) {
    Deque<ArchivedOutcome> shardEntries = getEntries(groupId);
    return !shardEntries.isEmpty()
        && shardEntries.getFirst().outcome().version()
            <= Math.min(version, commitLog.getResolvedVersion(groupId));
  }

  private Stream<ArchivedOutcome> streamResolved(int groupId) {
    long resolvedVersion = commitLog.getResolvedVersion(groupId);
    return getEntries(groupId).stream()
        .takeWhile(entry -> entry.outcome().version() <= resolvedVersion);
  }

  private int getCapacity() {
    return MAX_ENTRY_COUNT / commitLog.getShardMap().shardCount();
  }

  private int getRecentCapacity() {
    return MAX_RECENT_COUNT / commitLog.getShardMap().shardCount();
  }

  void removeReleasedGroups() {
    entries.keySet().removeIf(groupId -> !commitLog.containsGroup(groupId));
    checkedGroupIds.removeIf(groupId -> !commitLog.containsGroup(groupId));
  }

  void acceptLoss(List<Integer> groupIds) {
    groupIds.forEach(checkedGroupIds::remove);
  }

  /** Drops the commits of which a log that stops at {@code end} may have only a part. */
  void retainSurvivors(int groupId, LogPosition end) {
    // A delayed report must not drop the commits that follow the loss.
    if (commitLog.isLossPending(groupId)) {
      getEntries(groupId).removeIf(entry -> end.isBefore(entry.position()));
      checkedGroupIds.add(groupId);
    }
  }

  /** Returns the commits whose prepares have all survived, if the shard has lost its log's end. */
  Optional<List<Outcome>> findSurvivors(int groupId) {
    return checkedGroupIds.contains(groupId)
        ? Optional.of(getEntries(groupId).stream().map(ArchivedOutcome::outcome).toList())
        : Optional.empty();
  }

  Image capture() {
    Map<Integer, List<ArchivedOutcome>> copies = new TreeMap<>();
    entries.forEach((groupId, shardEntries) -> copies.put(groupId, List.copyOf(shardEntries)));
    return new Image(copies, Set.copyOf(checkedGroupIds));
  }

  /** Call after the commit log is restored. Without {@code image}, only its commits are known. */
  void restore(@Nullable Image image) {
    entries.clear();
    checkedGroupIds.clear();
    if (image == null) {
      commitLog.getShardMap().listGroupIds().forEach(this::addUnresolvedCommits);
      return;
    }
    image.entries().forEach((groupId, saved) -> getEntries(groupId).addAll(saved));
    checkedGroupIds.addAll(image.checkedGroupIds());
  }

  /** The shard's position is the only known bound of their prepares. */
  private void addUnresolvedCommits(int groupId) {
    for (Outcome outcome : commitLog.listUnresolvedOutcomes(groupId)) {
      getEntries(groupId).add(new ArchivedOutcome(outcome, commitLog.getPosition(groupId)));
    }
  }

  private Deque<ArchivedOutcome> getEntries(int groupId) {
    return entries.computeIfAbsent(groupId, _ -> new ArrayDeque<>());
  }
}
