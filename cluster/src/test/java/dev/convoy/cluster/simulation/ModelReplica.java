package dev.convoy.cluster.simulation;

import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.DiskOrigin;
import dev.convoy.cluster.raft.DiskState;
import dev.convoy.cluster.raft.DiskVerifier;
import dev.convoy.cluster.raft.Eras;
import dev.convoy.cluster.raft.Poll;
import dev.convoy.cluster.raft.RecoveryDecision;
import dev.convoy.cluster.raft.RecoveryProtocol;
import dev.convoy.cluster.raft.ReplicaStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One start of a replica: the recovery protocol, the copy of a log, and then Raft. */
final class ModelReplica {
  final Disk.Log log;
  final RecoveryProtocol recovery;
  private final NodeProcess process;
  private final World world;
  private final int groupId;
  private final Duration startTime;
  private @Nullable RecoveryDecision decision;
  private @Nullable ModelRaft raft;
  private DiskState diskState = DiskState.UNKNOWN;
  private boolean isDeciding;

  ModelReplica(NodeProcess process, int groupId) {
    this.process = process;
    this.world = process.world;
    this.groupId = groupId;
    startTime = world.getTime();
    log = process.disk.logs.computeIfAbsent(groupId, _ -> new Disk.Log());
    recovery =
        new RecoveryProtocol(
            groupId,
            process.membership,
            new DiskVerifier(log.shutdown, log.origin, process.memory.processes));
    if (groupId == Topology.METADATA_GROUP_ID) {
      process.memory.stopRecording();
      diskState = process.memory.classifyDisk(log);
    }
    if (log.shutdown != null) {
      log.shutdown =
          log.shutdown.withWaitingIncarnation(
              process.exchange.getIncarnations().getLocalIncarnation());
    }
  }

  Optional<ModelRaft> findRaft() {
    return Optional.ofNullable(raft);
  }

  boolean hasLostData() {
    return decision instanceof RecoveryDecision.Wait wait
        && wait.severity() == RecoveryDecision.Severity.LOST;
  }

  ReplicaStatus answerPoll(int senderId, Poll poll) {
    if (raft == null) {
      recovery.recordPoll(senderId, poll);
    }
    if (poll.barrierTerm() > 0) {
      findRaft()
          .ifPresentOrElse(
              running -> running.raiseTerm(poll.barrierTerm()),
              () -> log.forbidVotesThrough(poll.barrierTerm(), process.nodeId));
    }
    return getStatus();
  }

  private ReplicaStatus getStatus() {
    return process.memory.addMissingCommit(
        groupId,
        new ReplicaStatus(
            getPhase(),
            log.term,
            log.getLastPosition(),
            log.entries.getLast().voters(),
            process.disk.successors.get(groupId),
            raft != null && raft.listCommitted().size() > 1 ? DiskState.UNKNOWN : diskState));
  }

  private ReplicaStatus.Phase getPhase() {
    if (raft == null) {
      return ReplicaStatus.Phase.RECOVERING;
    }
    if (raft.isLeader()) {
      return raft.isStableLeader() ? ReplicaStatus.Phase.STABLE_LEADER : ReplicaStatus.Phase.LEADER;
    }
    return ReplicaStatus.Phase.STARTED;
  }

  /** The copy is a later step than the decision, so that anything can happen in between. */
  void runPeriodicTasks() {
    if (raft != null && hasMissedAcceptance()) {
      process.restartReplica(groupId);
    } else if (raft != null) {
      raft.runPeriodicTasks();
    } else if (decision instanceof RecoveryDecision.Start start) {
      decision = null;
      catchUp(start);
    } else if (!isDeciding) {
      isDeciding = true;
      try {
        decision =
            world.isReleasedProtocol
                ? ReleasedGate.decide(groupId, process.membership, getStatus())
                : recovery.decide(getStatus(), world.getTime().minus(startTime));
        world.trace("node %d, group %d: %s", process.nodeId, groupId, decision);
      } finally {
        isDeciding = false;
      }
    }
  }

  private boolean hasMissedAcceptance() {
    return groupId == Topology.METADATA_GROUP_ID
        && Eras.getEra(log.term) < process.history.getKnowledge().metadataFloor().acceptedEra();
  }

  private void catchUp(RecoveryDecision.Start start) {
    if (start.isLogSuspect()) {
      log.copyEntriesAfter(0, new Disk.Log());
    }
    log.forbidVotesThrough(start.termFloor(), process.nodeId);
    Optional<Map.Entry<Integer, ReplicaStatus>> newest =
        start.replies().entrySet().stream()
            .filter(reply -> log.getLastPosition().isBefore(reply.getValue().lastPosition()))
            .max(Map.Entry.comparingByValue(Comparator.comparing(ReplicaStatus::lastPosition)));
    if (newest.isPresent()) {
      Disk.Log source =
          world
              .connect(process.nodeId, newest.get().getKey())
              .map(peer -> peer.disk.logs.get(groupId))
              .filter(
                  other ->
                      !other.getLastPosition().isBefore(newest.get().getValue().lastPosition()))
              .orElseThrow(() -> World.UNAVAILABLE);
      log.copyEntriesAfter(log.findMatchIndex(source), source);
    }
    log.forbidVotesThrough(log.getLastPosition().term(), process.nodeId);
    if (groupId == Topology.METADATA_GROUP_ID) {
      process.memory.startRecording(log, world.createDiskToken());
      process.memory.processes =
          process.memory.processes.withStartedProcess(process.membership, start.replies().keySet());
    }
    log.shutdown = null;
    log.origin = DiskOrigin.ORIGINAL;
    raft = new ModelRaft(process, groupId, log, start);
  }
}
