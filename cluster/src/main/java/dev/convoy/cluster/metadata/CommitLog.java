package dev.convoy.cluster.metadata;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.storage.AcceptedLoss;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.ClusterVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest version, and for each shard the commits that it has not yet resolved. */
final class CommitLog {
  /** By group id, for the current map, the retired ones and the target of a resharding. */
  private final Map<Integer, Shard> shards = new TreeMap<>();

  /** The drops that some shard has not yet logged. */
  private final List<ShardCommand.DropTable> drops = new ArrayList<>();

  private ShardMap shardMap = ShardMap.createInitial(0);
  private long version;
  private long horizon;

  /**
   * A null {@code shardMap} means the initial map of {@code shards}. {@code otherShards} has the
   * groups of the other maps, by id.
   */
  @Tag("Image")
  record Image(
      long version,
      long horizon,
      List<ShardCommand.DropTable> drops,
      List<ShardImage> shards,
      @Appended @Nullable ShardMap shardMap,
      @Appended @Nullable Map<Integer, ShardImage> otherShards) {}

  @Tag("ShardImage")
  record ShardImage(
      LogPosition position,
      long resolvedVersion,
      long changedVersion,
      long horizon,
      long pushedVersion,
      long lossVersion,
      long changeIndex,
      List<Outcome> outcomes) {}

  private static final class Shard {
    /** Covers every committed prepare, and the entry that resolved {@link #resolvedVersion}. */
    LogPosition position = LogPosition.START;

    long resolvedVersion;

    /** The last commit, drop or loss. A horizon beyond it frees nothing more. */
    long changedVersion;

    long horizon;

    /** The version of the last entry from the metadata leader; only those carry drops. */
    long pushedVersion;

    /** The version at which an operator last accepted a loss of the shard's writes. */
    long lossVersion;

    /** The metadata entry that last changed what a snapshot gets for this shard. */
    long changeIndex;

    final ArrayDeque<Outcome> outcomes = new ArrayDeque<>();

    static Shard restoreImage(ShardImage saved) {
      Shard shard = new Shard();
      shard.position = saved.position();
      shard.resolvedVersion = saved.resolvedVersion();
      shard.changedVersion = saved.changedVersion();
      shard.horizon = saved.horizon();
      shard.pushedVersion = saved.pushedVersion();
      shard.lossVersion = saved.lossVersion();
      shard.changeIndex = saved.changeIndex();
      shard.outcomes.addAll(saved.outcomes());
      return shard;
    }

    ShardImage captureImage() {
      return new ShardImage(
          position,
          resolvedVersion,
          changedVersion,
          horizon,
          pushedVersion,
          lossVersion,
          changeIndex,
          List.copyOf(outcomes));
    }

    void advanceTo(LogPosition newPosition, long newResolvedVersion, long index) {
      position = position.max(newPosition);
      resolvedVersion = Math.max(resolvedVersion, newResolvedVersion);
      changeIndex = index;
      while (!outcomes.isEmpty() && outcomes.getFirst().version() <= resolvedVersion) {
        outcomes.removeFirst();
      }
    }
  }

  void initializeShards(ShardMap initialMap) {
    setGroups(initialMap, initialMap.listGroupIds(), 0);
  }

  /** Adds and removes groups, so that the log has {@code groupIds}. */
  void setGroups(ShardMap currentMap, List<Integer> groupIds, long index) {
    shardMap = currentMap;
    shards.keySet().retainAll(Set.copyOf(groupIds));
    groupIds.forEach(
        groupId -> shards.computeIfAbsent(groupId, _ -> new Shard()).changeIndex = index);
  }

  boolean containsGroup(int groupId) {
    return shards.containsKey(groupId);
  }

  long getVersion() {
    return version;
  }

  long getHorizon() {
    return horizon;
  }

  /** Publishes the next version. */
  void commit(CommitRequest request, List<Long> droppedTableIds, long index) {
    Outcome outcome = new Outcome(request.transaction(), ++version);
    for (CommitRequest.Participant participant : request.participants()) {
      Shard shard = getShard(participant.shardId());
      shard.outcomes.add(outcome);
      shard.advanceTo(participant.position(), participant.resolvedVersion(), index);
      shard.changedVersion = version;
    }
    for (long tableId : droppedTableIds) {
      drops.add(new ShardCommand.DropTable(tableId, version));
      shards.values().forEach(shard -> shard.changedVersion = version);
    }
  }

  ShardMap getShardMap() {
    return shardMap;
  }

  private Shard getShard(int groupId) {
    Shard shard = shards.get(groupId);
    if (shard == null) {
      throw ShardMap.createReleasedFailure(groupId);
    }
    return shard;
  }

  long getResolvedVersion(int shardId) {
    return getShard(shardId).resolvedVersion;
  }

  LogPosition getPosition(int shardId) {
    return getShard(shardId).position;
  }

  List<Outcome> listUnresolvedOutcomes(int shardId) {
    return List.copyOf(getShard(shardId).outcomes);
  }

  /** Returns whether the shard has yet to log an accepted loss. */
  boolean isLossPending(int shardId) {
    return getShard(shardId).lossVersion > getShard(shardId).pushedVersion;
  }

  /** Returns the version of the shard's last accepted loss, or 0. */
  long getLossVersion(int shardId) {
    return getShard(shardId).lossVersion;
  }

  void skipVersions(long count) {
    version += count;
  }

  /** Makes the shards continue from whatever their remaining replicas hold. */
  void acceptLoss(List<Integer> shardIds, long index) {
    version++;
    for (int shardId : shardIds) {
      Shard shard = getShard(shardId);
      shard.lossVersion = version;
      shard.changedVersion = version;
      shard.changeIndex = index;
    }
  }

  void recordProgress(MetadataCommand.RecordProgress progress, long index) {
    horizon = Math.clamp(progress.horizon(), horizon, version);
    for (MetadataCommand.ShardProgress report : progress.shards()) {
      Shard shard = getShard(report.shardId());
      shard.advanceTo(report.position(), report.version(), index);
      shard.pushedVersion = Math.max(shard.pushedVersion, report.version());
      shard.horizon = Math.max(shard.horizon, report.horizon());
    }
    drops.removeIf(
        drop -> shards.values().stream().allMatch(shard -> shard.pushedVersion >= drop.version()));
  }

  /**
   * Returns the shards changed after {@code knownIndex}, with the outcomes above {@code
   * knownVersion}.
   */
  List<MetadataUpdate.ShardUpdate> listUpdates(long knownIndex, long knownVersion) {
    List<MetadataUpdate.ShardUpdate> updates = new ArrayList<>();
    for (int shardId : shards.keySet()) {
      Shard shard = getShard(shardId);
      if (shard.changeIndex > knownIndex) {
        // Only the loss entry resolves the versions through a loss, so reads and writes need it.
        long baseVersion = Math.max(shard.resolvedVersion, shard.lossVersion);
        List<Outcome> outcomes =
            shard.outcomes.reversed().stream()
                .takeWhile(outcome -> outcome.version() > Math.max(knownVersion, baseVersion))
                .toList();
        updates.add(
            new MetadataUpdate.ShardUpdate(
                shardId, shard.position, baseVersion, outcomes.reversed()));
      }
    }
    return updates;
  }

  /**
   * Returns the entry that brings a shard up to date, if it needs one. Prepares carry outcomes too,
   * so a shard with steady writes needs one only for its horizon.
   *
   * @param overdueVersion the outcomes through this version have waited long enough for a prepare
   */
  Optional<ShardEntry> findDueEntry(
      int shardId, long overdueVersion, boolean isHorizonDue, ClusterVersion clusterVersion) {
    Shard shard = getShard(shardId);
    List<ShardCommand> commands = List.copyOf(listUnloggedDrops(shard));
    boolean isOverdue =
        !shard.outcomes.isEmpty() && shard.outcomes.getFirst().version() <= overdueVersion;
    boolean isHorizonBehind =
        isHorizonDue && shard.horizon < Math.min(horizon, shard.changedVersion);
    if (commands.isEmpty() && !isOverdue && !isHorizonBehind) {
      return Optional.empty();
    }
    Resolution resolution =
        new Resolution(shard.resolvedVersion, version, List.copyOf(shard.outcomes));
    return Optional.of(
        new ShardEntry(resolution, null, horizon, List.of(), commands, clusterVersion));
  }

  /**
   * Returns the entry that ends the pending loss of a shard.
   *
   * @param survivors the commits whose prepares have all survived; absent if the log is intact
   * @param tableIds the tables and indexes of the catalog, whose drops may be among lost entries
   */
  ShardEntry createLossEntry(
      int shardId,
      Optional<List<Outcome>> survivors,
      Set<Long> tableIds,
      ClusterVersion clusterVersion) {
    Shard shard = getShard(shardId);
    // With a base of 0, the shard's own resolved version decides which of the outcomes it lacks.
    Resolution resolution =
        new Resolution(0, version, survivors.orElseGet(() -> List.copyOf(shard.outcomes)));
    return new ShardEntry(
        resolution,
        new AcceptedLoss(shard.lossVersion, Set.copyOf(tableIds)),
        horizon,
        List.of(),
        List.copyOf(listUnloggedDrops(shard)),
        clusterVersion);
  }

  private List<ShardCommand.DropTable> listUnloggedDrops(Shard shard) {
    return drops.stream().filter(drop -> drop.version() > shard.pushedVersion).toList();
  }

  long countOutcomes() {
    return shards.values().stream().mapToLong(shard -> shard.outcomes.size()).sum();
  }

  Image capture() {
    Map<Integer, ShardImage> images =
        new TreeMap<>(Maps.transformValues(shards, Shard::captureImage));
    List<ShardImage> current = shardMap.listGroupIds().stream().map(images::remove).toList();
    return new Image(
        version, horizon, List.copyOf(drops), current, shardMap, images.isEmpty() ? null : images);
  }

  void restore(Image image) {
    shardMap = requireNonNullElse(image.shardMap(), ShardMap.createInitial(image.shards().size()));
    version = image.version();
    horizon = image.horizon();
    drops.clear();
    drops.addAll(image.drops());
    shards.clear();

    for (int shardIndex = 0; shardIndex < shardMap.shardCount(); shardIndex++) {
      shards.put(
          shardMap.getGroupId(shardIndex), Shard.restoreImage(image.shards().get(shardIndex)));
    }
    if (image.otherShards() != null) {
      image
          .otherShards()
          .forEach((groupId, saved) -> shards.put(groupId, Shard.restoreImage(saved)));
    }
  }
}
