package dev.convoy.cluster.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.convoy.cluster.placement.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Founds a cluster, applies events under load, ends all faults, and requires that it serves. */
final class Schedule {
  private static final int SETTLING_ROUND_COUNT = 14;
  private static final int RECOVERY_ROUND_COUNT = 200;

  /** The rounds after which the operator believes that a reported loss is final. */
  private static final int ACCEPTANCE_ROUND_COUNT = 40;

  private final World world;
  private final Clients clients;
  private final Operator operator;
  private final DiskLosses losses;
  private final Map<Integer, Disk> backups = new TreeMap<>();
  private final Map<Integer, SharedMemory> idleMemories = new TreeMap<>();
  private final Deque<Event> pendingEvents = new ArrayDeque<>();
  private final List<Event> appliedLosses = new ArrayList<>();

  private int skippedLossCount;

  /** Whether backups are copies of the files, or else images of the volume. */
  private boolean copiesFiles;

  /** Whether shared memory outlasts a process, or else every start follows a reboot. */
  private boolean keepsSyncRecords;

  Schedule(Layout layout, long seed, boolean isReleasedProtocol) {
    world = new World(layout, seed, isReleasedProtocol);
    clients = new Clients(world);
    operator = new Operator(world);
    losses = new DiskLosses(world);
  }

  /** Returns the erasures, restores and abandonments that took effect. */
  List<Event> listAppliedLosses() {
    return appliedLosses;
  }

  /** Returns how many drawn losses {@link DiskLosses#tryAdd} has refused. */
  int getSkippedLossCount() {
    return skippedLossCount;
  }

  /** As {@link #runAtRandomTimes}, but skips only the losses that no protocol can detect. */
  void runWithAllDetectableLosses(List<Event> events) {
    losses.allowAllDetectableLosses();
    runAtRandomTimes(events);
  }

  void runRandomEvents() {
    runAtRandomTimes(Event.drawEvents(world.random, world.layout, copiesFiles, keepsSyncRecords));
  }

  Schedule keepSyncRecords() {
    keepsSyncRecords = true;
    return this;
  }

  /** Also allows old disks of a majority, which only their sync records show. */
  void runWithRolledBackMajority(List<Event> events) {
    losses.allowOldMajority();
    keepSyncRecords().runWithAllDetectableLosses(events);
  }

  /** Crashes {@code downId}, then stops and starts others at random. They must serve without it. */
  void runRestartsWithout(int downId) {
    List<Event> events = new ArrayList<>();
    List<Event.Kind> kinds =
        List.of(
            Event.Kind.CRASH, Event.Kind.STOP_CLEANLY, Event.Kind.RESTART, Event.Kind.RESTART_ALL);
    for (int count = world.random.nextInt(1, 12); count > 0; count--) {
      int offset = world.random.nextInt(world.layout.getNodeCount() - 1);
      events.add(new Event(world.pick(kinds), (downId + offset) % world.layout.getNodeCount() + 1));
    }
    events.add(world.random.nextInt(events.size() + 1), new Event(Event.Kind.CRASH, downId));
    keepSyncRecords().applyAtRandomTimes(events);
    requireRecovery(Set.of(downId));
  }

  Schedule useFileCopies() {
    copiesFiles = true;
    return this;
  }

  /**
   * Applies {@code events} in order, in bursts or after pauses, also between the replies to a poll.
   */
  void runAtRandomTimes(List<Event> events) {
    applyAtRandomTimes(events);
    requireRecovery(Set.of());
  }

  private void applyAtRandomTimes(List<Event> events) {
    foundCluster();
    pendingEvents.addAll(events);
    double burstRate = world.random.nextDouble(0.7);
    world.setInterruption(
        () -> {
          if (world.random.nextInt(4) == 0) {
            applyNextEvent();
          }
          runRounds(1);
        });
    while (!pendingEvents.isEmpty()) {
      applyNextEvent();
      runRounds(
          world.random.nextDouble() < burstRate
              ? 0
              : world.pick(List.of(1, 2, 3, 4, 5, 6, 8, SETTLING_ROUND_COUNT)));
    }
    world.setInterruption(() -> {});
  }

  /** Applies {@code events}, and lets the cluster settle after each. */
  void runEvents(List<Event> events) {
    foundCluster();
    pendingEvents.addAll(events);
    while (!pendingEvents.isEmpty()) {
      applyNextEvent();
      runRounds(SETTLING_ROUND_COUNT);
    }
    requireRecovery(Set.of());
  }

  /** The last node joins at once, as a receiver for moves. */
  private void foundCluster() {
    world.startNode(world.layout.getNodeCount());
    requireRecovery(Set.of());
    world.disks.forEach((nodeId, disk) -> backups.put(nodeId, disk.copy()));
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      world.runRound();
      clients.runRound();
      losses.update();
    }
  }

  private void applyNextEvent() {
    Event event = pendingEvents.poll();
    if (event == null
        || (event.kind() != Event.Kind.START && !world.disks.containsKey(event.nodeId()))) {
      return;
    }
    int nodeId = event.nodeId();
    world.trace("== %s", event);
    switch (event.kind()) {
      case CRASH -> crashNode(nodeId);
      case STOP_CLEANLY -> {
        Optional.ofNullable(world.processes.get(nodeId)).ifPresent(NodeProcess::shutDownCleanly);
        crashNode(nodeId);
        backups.put(nodeId, world.disks.get(nodeId).copy());
      }
      case START -> world.startNode(nodeId);
      case RESTART -> restartNode(nodeId, world.disks.get(nodeId));
      case RESTART_ALL ->
          List.copyOf(world.processes.keySet()).forEach(id -> restartNode(id, world.disks.get(id)));
      case ERASE, RESTORE -> {
        Disk disk =
            event.kind() == Event.Kind.ERASE ? world.createEmptyDisk() : backups.get(nodeId);
        if (disk != null && tryLoseDisk(event)) {
          restartNode(nodeId, copiesFiles ? disk.copyFiles() : disk.copy());
        }
      }
      case BACK_UP -> backups.put(nodeId, world.disks.get(nodeId).copy());
      case PARTITION -> {
        if (!world.partitionedIds.remove(nodeId)) {
          world.partitionedIds.add(nodeId);
        }
      }
      case CUT_LINKS ->
          world.disks.keySet().stream()
              .filter(id -> id != nodeId && world.random.nextBoolean())
              .forEach(id -> world.cutLinks.add(Set.of(nodeId, id)));
      case PAUSE -> world.pausedIds.add(nodeId);
      case DROP_MESSAGES -> world.lossRate = 0.3;
      case HEAL -> healNetwork();
      case REPLACE -> world.replacedIds.add(nodeId);
      case REMOVE -> operator.removeNode(nodeId);
      case ABANDON -> operator.abandonNode(nodeId, () -> tryLoseDisk(event));
      case CONFIRM_DISKS -> {
        // The product must notice an old copy, and a disk behind its sync record, whatever the
        // operator says.
        if (copiesFiles || losses.isOldMajorityAllowed() || !losses.hasOldDisk()) {
          operator.confirmDisks(false);
        }
      }
      case MOVE_DIRECTORY -> restartNode(nodeId, world.disks.get(nodeId).copyFiles());
      case REBOOT -> restartOnMachine(nodeId, new SharedMemory());
      case SWITCH_MACHINE -> {
        SharedMemory other = idleMemories.put(nodeId, world.memories.get(nodeId));
        restartOnMachine(nodeId, other == null ? new SharedMemory() : other);
      }
      case FORCE_DISKS -> {
        if (losses.hasOldDisk()) {
          clients.allowOlderState();
        }
        operator.confirmDisks(true);
      }
    }
  }

  private boolean tryLoseDisk(Event event) {
    if (!losses.tryAdd(event)) {
      skippedLossCount++;
      return false;
    }
    return appliedLosses.add(event);
  }

  private void restartOnMachine(int nodeId, SharedMemory memory) {
    world.memories.put(nodeId, memory);
    restartNode(nodeId, world.disks.get(nodeId));
  }

  private void crashNode(int nodeId) {
    Optional.ofNullable(world.processes.remove(nodeId))
        .ifPresent(process -> process.memory.stopRecording());
    if (!keepsSyncRecords) {
      world.memories.remove(nodeId);
    }
    world.pausedIds.remove(nodeId);
  }

  private void restartNode(int nodeId, Disk disk) {
    world.trace("node %d restarts", nodeId);
    crashNode(nodeId);
    world.disks.put(nodeId, disk);
    world.startNode(nodeId);
  }

  private void healNetwork() {
    world.partitionedIds.clear();
    world.pausedIds.clear();
    world.cutLinks.clear();
    world.lossRate = 0;
  }

  /** Removed and abandoned nodes start too, and must do no harm. */
  private void requireRecovery(Set<Integer> downIds) {
    world.trace("== all faults end");
    healNetwork();
    world.replacedIds.clear();
    Sets.difference(world.disks.keySet(), downIds).forEach(world::startNode);
    for (int round = 1; round <= RECOVERY_ROUND_COUNT; round++) {
      runRounds(1);
      if (isServing()) {
        requireEqualMetadata();
        return;
      }
      if (round % ACCEPTANCE_ROUND_COUNT == 0
          && (losses.hasLostMajority() || clients.isOlderStateAllowed())) {
        operator.acceptDataLoss(clients::forfeitWrites);
      }
    }
    throw new Violation(Violation.Kind.NO_RECOVERY, "after the losses " + appliedLosses);
  }

  /** Raft compares only the terms of entries, and a restored disk can use a term again. */
  private void requireEqualMetadata() {
    Map<Long, Disk.Entry> entriesByIndex = new TreeMap<>();
    listMembers().stream()
        .flatMap(member -> member.findRaft(Topology.METADATA_GROUP_ID).stream())
        .flatMap(raft -> raft.listCommitted().stream())
        .forEach(
            entry -> {
              Disk.Entry other = entriesByIndex.put(entry.position().index(), entry);
              if (other != null && !other.equals(entry)) {
                throw new Violation(Violation.Kind.DIVERGED_METADATA, entry + " and " + other);
              }
            });
  }

  private boolean isServing() {
    Collection<NodeProcess> members = listMembers();
    return members.stream().allMatch(NodeProcess::isUp)
        && members.stream().allMatch(clients::isServedBy);
  }

  private Collection<NodeProcess> listMembers() {
    Set<Integer> retiredIds = new HashSet<>();
    world
        .processes
        .values()
        .forEach(process -> retiredIds.addAll(process.membership.getRetiredIds()));
    return Maps.filterKeys(world.processes, nodeId -> !retiredIds.contains(nodeId)).values();
  }
}
