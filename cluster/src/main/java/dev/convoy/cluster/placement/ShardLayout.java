package dev.convoy.cluster.placement;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.ShardMap;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shard maps of a cluster. No two share a group id.
 *
 * @param retired the earlier maps that snapshots may still read, oldest first
 * @param target the map that a resharding is filling
 * @param released the maps whose replicas every node deletes. A group that no map names may have
 *     the last copy of lost rows, and keeps its files until they are in recovered tables.
 */
@Tag("ShardLayout")
public record ShardLayout(
    List<RetiredMap> retired,
    ShardMap current,
    @Nullable ShardMap target,
    List<ShardMap> released) {
  /** The snapshots below {@code switchVersion} read {@code map} or an earlier one. */
  @Tag("RetiredMap")
  public record RetiredMap(ShardMap map, long switchVersion) {}

  public static ShardLayout of(ShardMap map) {
    return new ShardLayout(List.of(), map, null, List.of());
  }

  /** Returns the ids of the groups that exist, ascending. */
  List<Integer> listGroupIds() {
    return streamMaps().flatMap(map -> map.listGroupIds().stream()).toList();
  }

  private Stream<ShardMap> streamMaps() {
    return Stream.concat(
        retired.stream().map(RetiredMap::map),
        target == null ? Stream.of(current) : Stream.of(current, target));
  }

  /** Returns the index of {@code groupId} in {@link #listGroupIds}, or -1. */
  int findGroupIndex(int groupId) {
    int offset = 0;
    for (RetiredMap earlier : retired) {
      if (earlier.map().containsGroup(groupId)) {
        return offset + earlier.map().getShardIndex(groupId);
      }
      offset += earlier.map().shardCount();
    }
    if (current.containsGroup(groupId)) {
      return offset + current.getShardIndex(groupId);
    }
    return target != null && target.containsGroup(groupId)
        ? offset + current.shardCount() + target.getShardIndex(groupId)
        : -1;
  }

  /** Returns an id above that of every group that has existed. */
  public int computeNextGroupId() {
    return Stream.concat(streamMaps(), released.stream())
        .mapToInt(map -> map.firstGroupId() + map.shardCount())
        .max()
        .orElseThrow();
  }

  public boolean isReleased(int groupId) {
    return released.stream().anyMatch(map -> map.containsGroup(groupId));
  }

  /** Returns the map of the snapshot at {@code version}, if that is a retired one. */
  public Optional<ShardMap> findRetiredMap(long version) {
    return retired.stream()
        .filter(earlier -> version < earlier.switchVersion())
        .map(RetiredMap::map)
        .findFirst();
  }

  ShardLayout withTarget(ShardMap map) {
    return new ShardLayout(retired, current, map, released);
  }

  public ShardLayout switchToTarget(long switchVersion) {
    return new ShardLayout(
        Stream.concat(retired.stream(), Stream.of(new RetiredMap(current, switchVersion))).toList(),
        requireNonNull(target),
        null,
        released);
  }

  public ShardLayout releaseTarget() {
    return new ShardLayout(
        retired,
        current,
        null,
        Stream.concat(released.stream(), Stream.ofNullable(target)).toList());
  }

  /** The nodes that still have files of a released map before the current one keep them. */
  public ShardLayout forgetReplacedMaps() {
    return new ShardLayout(
        retired,
        current,
        target,
        released.stream().filter(map -> !precedesCurrentMap(map)).toList());
  }

  /** Returns whether the nodes delete the replicas of any group. */
  public boolean hasReleasedGroup() {
    return released.stream().anyMatch(map -> map.shardCount() > 0);
  }

  /**
   * Makes the nodes keep the files of all released maps. A map without shards keeps their group ids
   * from being used again.
   */
  public ShardLayout forgetReleasedMaps() {
    int nextGroupId = computeNextGroupId();
    return new ShardLayout(
        retired, current, target, List.of(new ShardMap(nextGroupId, nextGroupId, 0)));
  }

  public boolean precedesCurrentMap(ShardMap map) {
    return map.version() < current.version();
  }

  /** Releases the retired maps that no snapshot at or above {@code horizon} reads. */
  public ShardLayout releaseRetiredMaps(long horizon) {
    return new ShardLayout(
        retired.stream().filter(earlier -> earlier.switchVersion() > horizon).toList(),
        current,
        target,
        Stream.concat(
                released.stream(),
                retired.stream()
                    .filter(earlier -> earlier.switchVersion() <= horizon)
                    .map(RetiredMap::map))
            .toList());
  }
}
