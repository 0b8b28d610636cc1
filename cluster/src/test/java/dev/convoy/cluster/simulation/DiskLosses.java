package dev.convoy.cluster.simulation;

import com.google.common.collect.Maps;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Voters;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The disks that are lost and not yet rebuilt, which bound the faults that a schedule may add. */
final class DiskLosses {
  private final World world;
  private final Map<Integer, Event.Kind> losses = new TreeMap<>();

  /**
   * Every set of voters that the metadata group has had. A stale disk can take any for the last.
   */
  private final Set<List<Integer>> metadataSets = new HashSet<>();

  private boolean hasLostMajority;
  private boolean isOldMajorityAllowed;
  private boolean areAllDetectableLossesAllowed;

  DiskLosses(World world) {
    this.world = world;
    metadataSets.add(world.initialTopology.metadataGroup().nodeIds());
  }

  /** Returns whether a group has at some time lacked a majority of its disks, and so may refuse. */
  boolean hasLostMajority() {
    return hasLostMajority;
  }

  /** Also allows old disks of any minority of the metadata group, and abandoning a majority. */
  void allowAllDetectableLosses() {
    areAllDetectableLossesAllowed = true;
  }

  void allowOldMajority() {
    isOldMajorityAllowed = true;
  }

  boolean isOldMajorityAllowed() {
    return isOldMajorityAllowed;
  }

  boolean hasOldDisk() {
    return losses.containsValue(Event.Kind.RESTORE);
  }

  boolean isAbandoned(int nodeId) {
    return losses.get(nodeId) == Event.Kind.ABANDON;
  }

  /** Records the loss, unless no protocol could tell its result from an intact cluster. */
  boolean tryAdd(Event event) {
    if (isAbandoned(event.nodeId())) {
      return false;
    }
    Map<Integer, Event.Kind> added = new TreeMap<>(losses);
    added.put(event.nodeId(), event.kind());
    update();
    if ((!areAllDetectableLossesAllowed
            && Collections.frequency(added.values(), Event.Kind.RESTORE)
                > world.layout.getOldDiskLimit())
        || metadataSets.stream().anyMatch(nodeIds -> isUndetectable(nodeIds, added))
        || listCurrentSets(0).stream()
            .anyMatch(
                nodeIds -> nodeIds.stream().allMatch(id -> added.get(id) == Event.Kind.ABANDON))) {
      return false;
    }
    losses.putAll(added);
    recordMajorities();
    return true;
  }

  /**
   * A lost majority shows only by its empty or abandoned disks, and only to a member that has kept
   * its own.
   */
  private boolean isUndetectable(List<Integer> nodeIds, Map<Integer, Event.Kind> losses) {
    List<Event.Kind> kinds = nodeIds.stream().map(losses::get).filter(Objects::nonNull).toList();
    return kinds.size() == nodeIds.size()
        || (kinds.size() > nodeIds.size() / 2
            && ((!isOldMajorityAllowed && kinds.contains(Event.Kind.RESTORE))
                || (!areAllDetectableLossesAllowed && !kinds.contains(Event.Kind.ERASE))));
  }

  private void recordMajorities() {
    metadataSets.addAll(listCurrentSets(Topology.METADATA_GROUP_ID));
    for (int groupId :
        losses.isEmpty() ? List.<Integer>of() : world.initialTopology.listGroupIds()) {
      hasLostMajority |=
          listCurrentSets(groupId).stream()
              .anyMatch(ids -> ids.stream().filter(losses::containsKey).count() > ids.size() / 2);
    }
  }

  /** Call after every round. */
  void update() {
    recordMajorities();
    losses
        .keySet()
        .removeIf(
            nodeId ->
                !isAbandoned(nodeId)
                    && Optional.ofNullable(world.processes.get(nodeId))
                        .filter(this::isRebuilt)
                        .isPresent());
  }

  private boolean isRebuilt(NodeProcess process) {
    return process.isUp()
        && process.disk.topology.equals(process.getTopology())
        && world.initialTopology.listGroupIds().stream()
            .filter(
                groupId -> new Voters(listCurrentSets(groupId)).listIds().contains(process.nodeId))
            .allMatch(groupId -> process.findRaft(groupId).isPresent());
  }

  /** Those of the most current log, and of the most current one that the survivors can find. */
  private List<List<Integer>> listCurrentSets(int groupId) {
    return Stream.of(world.disks, Maps.filterKeys(world.disks, nodeId -> !isAbandoned(nodeId)))
        .flatMap(disks -> listLastSets(disks.values(), groupId).stream())
        .toList();
  }

  private static List<List<Integer>> listLastSets(Collection<Disk> disks, int groupId) {
    return disks.stream()
        .map(disk -> disk.logs.get(groupId))
        .filter(Objects::nonNull)
        .max(Comparator.comparing(Disk.Log::getLastPosition))
        .map(log -> log.entries.getLast().voters().sets())
        .orElse(List.of());
  }
}
