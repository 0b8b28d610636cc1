package dev.convoy.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.cluster.raft.ReplicaStatus.Phase;
import dev.convoy.transport.RetryHint;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of this node's replica of one group: open the disk, pass the recovery gate, run.
 * Every failure, such as a full disk or a corrupt file, starts it again.
 */
public final class Replica<S extends ReplicatedState> {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** A step of a recovery that takes longer is logged. */
  static final Duration SLOW_RECOVERY = Duration.ofSeconds(3);

  private static final long MIN_RETRY_MILLIS = 50;
  private static final long MAX_RETRY_MILLIS = 500;
  private static final long MAX_RESTART_MILLIS = 4000;
  private static final long SHUTDOWN_POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final RaftHost host;
  private final int groupId;
  private final Path directory;
  private final ReplicatedState.Factory<S> factory;
  private final LogExporter exporter = new LogExporter();
  private final Semaphore restartRequests = new Semaphore(0);
  private final List<String> corruptFiles = new CopyOnWriteArrayList<>();
  private final Thread supervisor;
  private final CountDownLatch closeRequest = new CountDownLatch(1);

  /** Null while the files are not open, or while JRaft is stopping. */
  private volatile @Nullable Session<S> session;

  /** Keeps a poll from changing the vote file while JRaft reads it at its start. */
  private final ReentrantLock startLock = new ReentrantLock();

  private final AtomicBoolean isTicking = new AtomicBoolean();
  private volatile RecoveryDecision.@Nullable Wait lastWait;

  /** See {@link ReplicaStatus#diskState}. */
  private volatile DiskState diskState = DiskState.UNKNOWN;

  /** Why the last session failed; null once the replica runs again. */
  private volatile @Nullable String sessionFailure;

  /** When each peer last polled this replica. */
  private final Map<Integer, Long> pollNanos = new ConcurrentHashMap<>();

  /** The state in which this process last stopped the replica, if that may prove the next start. */
  private @Nullable CleanShutdown intactState;

  /** The confirming peers of a clean shutdown; null before one begins. */
  private volatile @Nullable List<Integer> confirmingPeerIds;

  private long lastWarningNanos = System.nanoTime();

  /** The open files, and the running replica once the gate is passed. */
  private record Session<S extends ReplicatedState>(
      ReplicaDisk disk, RecoveryProtocol recovery, @Nullable JRaftReplica<S> running) {
    LogView getLog() {
      return running == null ? disk : running.getNode();
    }
  }

  Replica(RaftHost host, int groupId, Path directory, ReplicatedState.Factory<S> factory) {
    this.host = host;
    this.groupId = groupId;
    this.directory = directory;
    this.factory = factory;
    supervisor =
        Thread.ofVirtual()
            .name("replica-" + RaftHost.getGroupName(groupId))
            .unstarted(this::runSessions);
  }

  void start() {
    supervisor.start();
  }

  /** Starts stopping; {@link #awaitClosed} waits for it. */
  void requestClose() {
    closeRequest.countDown();
    restartRequests.release();
    host.cancelSourceCalls(groupId);
  }

  void awaitClosed() {
    Uninterruptibles.joinUninterruptibly(supervisor);
  }

  public Optional<RunningReplica<S>> findRunning() {
    return Optional.ofNullable(session).map(Session::running);
  }

  Optional<JRaftReplica<S>> findJRaftReplica() {
    return Optional.ofNullable(session).map(Session::running);
  }

  /** Throws 57P03 before the replica has passed its gate, or XX001 if the group has lost data. */
  public RunningReplica<S> getRunning() {
    return getJRaftReplica();
  }

  JRaftReplica<S> getJRaftReplica() {
    return findJRaftReplica().orElseThrow(this::createUnavailable);
  }

  Optional<RecoveryDecision.Wait> findWait() {
    return Optional.ofNullable(lastWait);
  }

  void confirmDisk(boolean isForced) {
    Optional.ofNullable(session).ifPresent(current -> current.recovery().confirmDisk(isForced));
  }

  /** Blocks. */
  void chooseConfirmingPeers() {
    confirmingPeerIds = findJRaftReplica().map(this::pollUntilQuorum).orElse(null);
  }

  /**
   * Returns the confirming peers. A peer that has just fallen silent still seems reachable, and one
   * that has just returned does not yet.
   */
  private List<Integer> pollUntilQuorum(JRaftReplica<S> running) {
    long deadlineNanos = System.nanoTime() + SHUTDOWN_POLL_TIMEOUT_NANOS;
    while (true) {
      Map<Integer, ReplicaStatus> replies =
          host.pollReplicas(groupId, running.listReachablePeerIds());
      Voters voters = running.getNode().getVoters();
      Set<Integer> peerIds = excludeStalledPeers(replies, voters);
      if (voters.hasQuorum(id -> id == host.getLocalNodeId() || peerIds.contains(id))
          || System.nanoTime() - deadlineNanos > 0) {
        return CleanShutdown.chooseConfirmingPeers(
            voters, host.getLocalNodeId(), peerIds, Map.copyOf(pollNanos));
      }
      waitBeforeRetry(MIN_RETRY_MILLIS);
    }
  }

  /**
   * Returns the ids in {@code replies}, without the stalled peers unless a quorum needs them. Such
   * a peer answers no poll of the next process, whose incarnation it cannot save.
   */
  private Set<Integer> excludeStalledPeers(Map<Integer, ReplicaStatus> replies, Voters voters) {
    Set<Integer> healthyIds =
        Maps.filterValues(replies, reply -> reply.phase() != Phase.STALLED).keySet();
    return voters.hasQuorum(id -> id == host.getLocalNodeId() || healthyIds.contains(id))
        ? healthyIds
        : replies.keySet();
  }

  CompletableFuture<RaftProtocol.Reply> handleCall(int senderId, RaftProtocol.Call call) {
    Session<S> current = getSession();
    if (current.running() == null) {
      current.recovery().addNamedIds(List.of(senderId));
    }
    return getJRaftReplica().handleCall(call);
  }

  ReplicaStatus answerPoll(int senderId, Poll poll) {
    pollNanos.put(senderId, System.nanoTime());
    getSession().recovery().recordPoll(senderId, poll);
    // The sender would report as lost the entries that the repair is about to restore.
    if (getSession().disk().isRepairPending()) {
      throw createUnavailable();
    }
    if (poll.barrierTerm() > 0) {
      raiseTerm(poll.barrierTerm());
    }
    return getStatus();
  }

  private void raiseTerm(long term) {
    if (!startLock.tryLock()) {
      throw createUnavailable();
    }
    try {
      Session<S> current = getSession();
      if (current.running() == null) {
        current.disk().getVotes().forbidVotesThrough(term, host.getLocalNodeId());
      } else {
        current.running().raiseTerm(term);
      }
    } catch (IOException e) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "cannot save term " + term + " in " + directory + ": " + e.getMessage(),
          e);
    } finally {
      startLock.unlock();
    }
  }

  private ReplicaStatus getStatus() {
    Session<S> current = getSession();
    LogPosition position = current.getLog().getLastPosition();
    ReplicaStatus status =
        new ReplicaStatus(
            getPhase(current.running()),
            Math.max(current.disk().getVotes().getTerm(), position.term()),
            position,
            position.index() == 0
                ? Voters.NONE
                : PeerIds.toVoters(current.getLog().getLastConfiguration()),
            host.findSuccessors(groupId),
            diskState);
    return host.addMissingCommit(groupId, status);
  }

  private Phase getPhase(@Nullable JRaftReplica<S> running) {
    if (running == null) {
      return corruptFiles.isEmpty() ? Phase.RECOVERING : Phase.DAMAGED;
    }
    if (running.isLeader()) {
      return running.isStableLeader() ? Phase.STABLE_LEADER : Phase.LEADER;
    }
    if (running.isDiskStalled()) {
      return Phase.STALLED;
    }
    return running.isCurrent() && !host.isStopping() ? Phase.CURRENT : Phase.STARTED;
  }

  RaftProtocol.FetchReply fetchAfter(int peerId, LogPosition previous) {
    Session<S> current = getSession();
    return exporter.fetchAfter(peerId, previous, current.getLog(), current.disk().getSnapshots());
  }

  RaftProtocol.EntryReply readEntry(RaftProtocol.ReadEntry request) {
    return getSession().disk().readEntry(request);
  }

  RaftProtocol.FileChunk readFile(RaftProtocol.ReadFile request) {
    SnapshotDirectory snapshots = getSession().disk().getSnapshots();
    if (corruptFiles.contains(request.name())) {
      return new RaftProtocol.FileChunk(null);
    }
    try {
      if (request.offset() == 0 && snapshots.isFileCorrupt(factory, request.name())) {
        reportCorruption();
        throw new IOException("it is corrupt");
      }
      byte[] bytes = snapshots.readChunk(request);
      return new RaftProtocol.FileChunk(
          bytes != null
              ? bytes
              : getSession().disk().getDamagedSnapshots().readChunk(factory, request));
    } catch (IOException e) {
      throw createSendFailure(request.name(), e);
    }
  }

  /** An unreadable entry also makes this replica save a snapshot and restart. */
  void verifyLog(LogPosition minPosition) {
    Session<S> current = getSession();
    if (current.getLog().getLastPosition().isBefore(minPosition)) {
      throw createUnavailable();
    }
    RaftLog log = current.disk().getLog();
    for (long index = log.getLastLogIndex(); index >= log.getFirstLogIndex(); index--) {
      if (log.getEntry(index) == null) {
        throw new SqlException(
            SqlState.IO_ERROR, "cannot read entry " + index + " of " + directory);
      }
    }
  }

  private SqlException createSendFailure(String fileName, IOException cause) {
    return new SqlException(
        SqlState.IO_ERROR,
        "cannot send " + fileName + " of " + directory + ": " + cause.getMessage(),
        cause);
  }

  void recordCatchUpRequest(int peerId) {
    exporter.recordCatchUpRequest(peerId);
  }

  void releaseSnapshot(int peerId) {
    exporter.releaseSnapshots(nodeId -> nodeId == peerId);
  }

  /** Keeps a corrupt file from spreading to a peer, which then copies from another replica. */
  void requireIntactFile(GetFileRequest request) {
    SnapshotDirectory snapshots = getSession().disk().getSnapshots();
    try {
      if (hasPeers() && OfferedFiles.isCorrupt(factory, request)) {
        // A replaced snapshot needs no repair: the peer's next copy gets the current one.
        if (snapshots.isFileCorrupt(factory, request.getFilename())) {
          reportCorruption();
        }
        throw new IOException("it is corrupt");
      }
    } catch (IOException e) {
      throw createSendFailure(request.getFilename(), e);
    }
  }

  /** Runs on another thread, so that a group whose lock is held delays no other group. */
  void submitPeriodicTasks(long maxLogBytes) {
    findJRaftReplica().ifPresent(JRaftReplica::failStalledProposals);
    if (isTicking.compareAndSet(false, true)) {
      SharedTimerFactory.TASK_EXECUTOR.execute(() -> runPeriodicTasks(maxLogBytes));
    }
  }

  private void runPeriodicTasks(long maxLogBytes) {
    try {
      exporter.releaseSilentPeers();
      if (findJRaftReplica().filter(JRaftReplica::isCurrent).isPresent()) {
        diskState = DiskState.UNKNOWN;
      }
      findJRaftReplica().ifPresent(running -> running.runPeriodicTasks(maxLogBytes));
    } finally {
      isTicking.set(false);
    }
  }

  private Session<S> getSession() {
    return Optional.ofNullable(session).orElseThrow(this::createUnavailable);
  }

  private SqlException createUnavailable() {
    RecoveryDecision.Wait wait = lastWait;
    String reason = wait == null ? sessionFailure : wait.reason();
    return new SqlException(
        wait != null && wait.severity() == RecoveryDecision.Severity.LOST
            ? SqlState.DATA_CORRUPTED
            : SqlState.CANNOT_CONNECT_NOW,
        "node "
            + host.getLocalNodeId()
            + " is recovering its replica of "
            + RaftHost.getGroupName(groupId)
            + (reason == null ? "" : ": " + reason),
        new RetryHint(0, true));
  }

  private void runSessions() {
    long delayMillis = 0;
    while (!isClosed()) {
      long startNanos = System.nanoTime();
      try {
        runSession(delayMillis > 0);
      } catch (IOException | RuntimeException | InterruptedException e) {
        LOG.error("The replica of {} cannot run: {}", RaftHost.getGroupName(groupId), e.toString());
        sessionFailure = e.getMessage();
      }
      boolean isRepeated =
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) < MAX_RESTART_MILLIS;
      delayMillis =
          Math.clamp(isRepeated ? 2 * delayMillis : 0, MAX_RETRY_MILLIS, MAX_RESTART_MILLIS);
      waitBeforeRetry(delayMillis);
    }
  }

  private void runSession(boolean hasFailed) throws IOException, InterruptedException {
    GroupOptions options = new GroupOptions(host, groupId);
    ReplicaDisk disk = callBlocking(() -> openDisk(options));
    try {
      RecoveryDecision.Start start = callBlocking(() -> recover(disk, hasFailed)).orElse(null);
      if (start != null) {
        runUntilFailure(options, getSession(), start);
      }
    } finally {
      session = null;
      lastWait = null;
      exporter.releaseSnapshots(_ -> true);
      disk.getLog().close();
    }
  }

  /** The supervisor is a virtual thread, whose carrier must not wait for the disk. */
  private <T> T callBlocking(Callable<T> step) throws IOException, InterruptedException {
    FutureTask<T> task = new FutureTask<>(step);
    Thread.ofPlatform().daemon().name(supervisor.getName()).start(task);
    try {
      return task.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    }
  }

  private ReplicaDisk openDisk(GroupOptions options) throws IOException {
    if (groupId >= 0) {
      host.getSharedLog().checkpointClosedLog(groupId);
    } else if (!hasPeers()) {
      SyncRecorder.restoreMarker(host.getSyncRecordFile(), directory);
    }
    return new ReplicaDisk(directory, options, hasPeers(), this::reportCorruption);
  }

  /** Returns nothing if the replica was closed first. */
  private Optional<RecoveryDecision.Start> recover(ReplicaDisk disk, boolean hasFailed)
      throws IOException {
    corruptFiles.clear();
    long snapshotBytes = host.measureSnapshotBytes(groupId);
    // A single replica starts in any case, because its other files are still readable.
    if (hasPeers() && (hasFailed || snapshotBytes <= SnapshotScrubber.MAX_STARTUP_BYTES)) {
      corruptFiles.addAll(disk.getSnapshots().findCorruptFiles(factory));
    }
    if (!hasPeers()) {
      disk.getSnapshots().createMissingFiles(factory::isSegmentFile);
    }
    CleanShutdown shutdown =
        intactState != null
            ? intactState
            : disk.claimCleanShutdown(host.getMembership().getIncarnation());
    if (intactState != null) {
      // The last write of the term may have failed.
      disk.getVotes().forbidVotesThrough(intactState.term(), host.getLocalNodeId());
    }
    DiskOrigin origin = DiskOrigin.readFrom(directory);
    SyncRecordFile recordFile = host.getSyncRecordFile();
    // A shard needs no sync record, because it can be fenced.
    SyncRecorder recorder =
        groupId < 0 ? new SyncRecorder(recordFile, directory, disk, origin) : null;
    updateDiskState(disk, recorder);
    RecoveryProtocol recovery =
        new RecoveryProtocol(
            groupId,
            host.getMembership(),
            new DiskVerifier(shutdown, origin, recordFile.getProcesses()));
    session = new Session<>(disk, recovery, null);
    SnapshotRepair repair = new SnapshotRepair(host, groupId, factory, directory.resolve("repair"));
    RecoveryDecision.Start start =
        passGate(recovery, recorder, new RecoveryGate(host, groupId, disk, repair));
    if (start != null) {
      disk.getDamagedSnapshots().releaseSnapshots(start.reason());
      disk.deleteCleanShutdown();
      DiskOrigin.markOriginal(directory);
    }
    return Optional.ofNullable(start);
  }

  private void updateDiskState(ReplicaDisk disk, @Nullable SyncRecorder recorder) {
    if (disk.hasDamagedLog()) {
      diskState = DiskState.DAMAGED;
    } else {
      diskState = recorder == null ? DiskState.UNKNOWN : recorder.classifyDisk();
    }
  }

  /** Returns null if the replica was closed first. */
  private RecoveryDecision.@Nullable Start passGate(
      RecoveryProtocol recovery, @Nullable SyncRecorder recorder, RecoveryGate gate) {
    long startNanos = System.nanoTime();
    String lastFailure = "none";
    LogRepair logRepair = new LogRepair(host, groupId, getSession().disk());
    for (long delayMillis = MIN_RETRY_MILLIS;
        !isClosed();
        delayMillis = Math.min(delayMillis + MIN_RETRY_MILLIS, MAX_RETRY_MILLIS)) {
      try {
        logRepair.repairLog(corruptFiles.isEmpty());
        updateDiskState(getSession().disk(), recorder);
        ReplicaStatus local = getStatus();
        RecoveryDecision.Start start =
            requireStart(recovery.decide(local, Duration.ofNanos(System.nanoTime() - startNanos)));
        // An empty node finds its sync record only once a peer has told it the cluster id.
        if (!Objects.equals(local.missingCommit(), getStatus().missingCommit())) {
          throw Futures.createUnavailable("the sync record was found during the poll");
        }
        if (recorder != null && diskState == DiskState.INTACT) {
          // The disk must stay intact if the process is killed while it replaces entries.
          recorder.startRecording();
        }
        gate.catchUp(start, corruptFiles);
        if (recorder != null) {
          recorder.startRecording();
          host.getSyncRecordFile().recordStart(host.getMembership(), start.replies().keySet());
        }
        Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
        LOG.info(
            "The replica of {} passed its recovery gate after {} ms: {}{}",
            RaftHost.getGroupName(groupId),
            duration.toMillis(),
            start.reason(),
            duration.compareTo(SLOW_RECOVERY) > 0 ? "; last failure: " + lastFailure : "");
        return start;
      } catch (IOException | SqlException e) {
        lastFailure = String.valueOf(e.getMessage());
        if (System.nanoTime() - lastWarningNanos > WARNING_INTERVAL_NANOS) {
          lastWarningNanos = System.nanoTime();
          LOG.warn(
              "The replica of {} is recovering: {}",
              RaftHost.getGroupName(groupId),
              e.getMessage());
        }
      }
      waitBeforeRetry(delayMillis);
    }
    return null;
  }

  private RecoveryDecision.Start requireStart(RecoveryDecision decision) {
    return switch (decision) {
      case RecoveryDecision.Start start -> {
        lastWait = null;
        yield start;
      }
      case RecoveryDecision.Wait wait -> {
        lastWait = wait;
        throw Futures.createUnavailable(wait.reason());
      }
    };
  }

  private void runUntilFailure(
      GroupOptions options, Session<S> recovered, RecoveryDecision.Start start)
      throws IOException, InterruptedException {
    ReplicaDisk disk = recovered.disk();
    restartRequests.drainPermits();
    S state =
        callBlocking(() -> factory.createState(directory.resolve("work"), this::reportCorruption));
    JRaftReplica<S> running =
        new JRaftReplica<>(options, disk, state, start, restartRequests::release);
    try {
      var _ = callBlocking(() -> startRunning(recovered, running));
      if (!isClosed()) {
        new SnapshotScrubber(disk.getSnapshots(), factory, this::reportCorruption)
            .scrubUntil(restartRequests, host.getScrubPermit());
      }
    } finally {
      session = null;
      intactState = null;
      intactState =
          callBlocking(
                  () -> {
                    running.stop();
                    return Optional.ofNullable(describeIntactState(running, disk));
                  })
              .orElse(null);
    }
    List<Integer> chosenIds = confirmingPeerIds;
    if (isClosed() && chosenIds != null) {
      disk.saveCleanShutdown(describeShutdown(running, chosenIds));
    }
  }

  private Session<S> startRunning(Session<S> recovered, JRaftReplica<S> running)
      throws IOException {
    startLock.lock();
    try {
      running.start();
      Session<S> started = new Session<>(recovered.disk(), recovered.recovery(), running);
      session = started;
      sessionFailure = null;
      return started;
    } finally {
      startLock.unlock();
    }
  }

  /**
   * A failed metadata replica has promised only what it has synced. A shard needs no such proof,
   * because it can be fenced.
   */
  private @Nullable CleanShutdown describeIntactState(JRaftReplica<S> stopped, ReplicaDisk disk) {
    if (stopped.hasMissedEra()) {
      return describeShutdown(stopped, List.of());
    }
    if (groupId >= 0 || isClosed() || stopped.hasRequestedRestart()) {
      return null;
    }
    long incarnation = host.getMembership().getIncarnation();
    LogPosition position = disk.getSyncedPosition().max(stopped.getNode().getSnapshotPosition());
    return new CleanShutdown(incarnation, stopped.getTerm(), position, List.of());
  }

  private CleanShutdown describeShutdown(JRaftReplica<S> stopped, List<Integer> peerIds) {
    return new CleanShutdown(
        host.getMembership().getIncarnation(),
        stopped.getTerm(),
        stopped.getLastPosition(),
        peerIds);
  }

  /** A single replica keeps running, because its other files are still readable. */
  private void reportCorruption() {
    if (hasPeers()) {
      LOG.warn(
          "Restarting the replica of {} to replace a corrupt file", RaftHost.getGroupName(groupId));
      restartRequests.release();
    }
  }

  private boolean hasPeers() {
    return host.hasPeers(groupId);
  }

  boolean isClosed() {
    return closeRequest.getCount() == 0;
  }

  private void waitBeforeRetry(long delayMillis) {
    var _ = Uninterruptibles.awaitUninterruptibly(closeRequest, delayMillis, TimeUnit.MILLISECONDS);
  }
}
