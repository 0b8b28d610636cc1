package dev.convoy.cluster.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.cluster.raft.ReplicaStatus.Phase;
import dev.convoy.types.SqlException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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

  private long lastWarningNanos = System.nanoTime();

  /** The open files, and the running replica once the gate is passed. */
  private record Session<S extends ReplicatedState>(
      ReplicaDisk disk, @Nullable RunningReplica<S> running) {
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
        Thread.ofPlatform()
            .daemon()
            .name("replica-" + RaftHost.getGroupName(groupId))
            .unstarted(this::supervise);
  }

  void start() {
    supervisor.start();
  }

  /** Starts stopping; {@link #awaitClosed} waits for it. */
  void requestClose() {
    closeRequest.countDown();
    restartRequests.release();
  }

  void awaitClosed() {
    Uninterruptibles.joinUninterruptibly(supervisor);
  }

  public Optional<RunningReplica<S>> findRunning() {
    return Optional.ofNullable(session).map(Session::running);
  }

  /** Throws 57P03 if the replica has not passed the recovery gate. */
  public RunningReplica<S> getRunning() {
    return findRunning().orElseThrow(this::createUnavailable);
  }

  ReplicaStatus getStatus() {
    Session<S> current = getSession();
    LogPosition position = current.getLog().getLastPosition();
    List<Integer> memberIds =
        position.index() == 0
            ? host.getMembership().listMemberIds(groupId)
            : PeerIds.listMembers(current.getLog().getLastConfiguration());
    return new ReplicaStatus(
        getPhase(current.running()),
        Math.max(current.disk().getVotes().getTerm(), position.term()),
        position,
        memberIds,
        host.findSuccessors(groupId));
  }

  private Phase getPhase(@Nullable RunningReplica<S> running) {
    if (running == null) {
      return corruptFiles.isEmpty() ? Phase.RECOVERING : Phase.DAMAGED;
    }
    if (running.isStableLeader()) {
      return Phase.STABLE_LEADER;
    }
    return running.isCurrent() ? Phase.CURRENT : Phase.STARTED;
  }

  RaftProtocol.FetchReply fetchAfter(int peerId, LogPosition previous) {
    Session<S> current = getSession();
    return exporter.fetchAfter(peerId, previous, current.getLog(), current.disk().getSnapshots());
  }

  void tick(long maxLogBytes) {
    exporter.releaseSnapshots(peerId -> !host.getTransport().isReachable(peerId));
    findRunning().ifPresent(running -> running.tick(maxLogBytes));
  }

  private Session<S> getSession() {
    return Optional.ofNullable(session).orElseThrow(this::createUnavailable);
  }

  private SqlException createUnavailable() {
    return Futures.createUnavailable(
        "node "
            + host.getLocalNodeId()
            + " is recovering its replica of "
            + RaftHost.getGroupName(groupId));
  }

  private void supervise() {
    long delayMillis = 0;
    while (!isClosed()) {
      long startNanos = System.nanoTime();
      try {
        runSession(delayMillis > 0);
      } catch (IOException | RuntimeException | InterruptedException e) {
        LOG.error("The replica of {} cannot run: {}", RaftHost.getGroupName(groupId), e.toString());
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
    ReplicaDisk disk = new ReplicaDisk(directory, options, hasPeers());
    try {
      corruptFiles.clear();
      long snapshotBytes = host.measureSnapshotBytes(groupId);
      // A single replica starts in any case, because its other files are still readable.
      if (hasPeers() && (hasFailed || snapshotBytes <= SnapshotScrubber.MAX_STARTUP_BYTES)) {
        corruptFiles.addAll(disk.getSnapshots().findCorruptFiles(factory));
      }
      session = new Session<>(disk, null);
      if (passGate(new RecoveryGate(host, groupId, disk, this::isClosed))) {
        runUntilFailure(options, disk);
      }
    } finally {
      session = null;
      exporter.releaseSnapshots(_ -> true);
      disk.getLog().close();
    }
  }

  /** Returns false if the replica was closed first. */
  private boolean passGate(RecoveryGate gate) {
    long startNanos = System.nanoTime();
    String lastFailure = "none";
    for (long delayMillis = MIN_RETRY_MILLIS;
        !isClosed();
        delayMillis = Math.min(delayMillis + MIN_RETRY_MILLIS, MAX_RETRY_MILLIS)) {
      try {
        gate.catchUp(corruptFiles);
        Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
        if (duration.compareTo(SLOW_RECOVERY) > 0) {
          LOG.info(
              "The replica of {} passed its recovery gate after {} ms; last failure: {}",
              RaftHost.getGroupName(groupId),
              duration.toMillis(),
              lastFailure);
        }
        return true;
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
    return false;
  }

  private void runUntilFailure(GroupOptions options, ReplicaDisk disk)
      throws IOException, InterruptedException {
    restartRequests.drainPermits();
    S state = factory.createState(directory.resolve("work"), this::reportCorruption);
    RunningReplica<S> running =
        new RunningReplica<>(options, disk, state, restartRequests::release);
    try {
      running.start();
      session = new Session<>(disk, running);
      if (!isClosed()) {
        new SnapshotScrubber(disk.getSnapshots(), factory, this::reportCorruption)
            .scrubUntil(restartRequests);
      }
    } finally {
      session = null;
      running.stop();
    }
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
    return host.getMembership().listMemberIds(groupId).stream()
        .anyMatch(id -> id != host.getLocalNodeId());
  }

  private boolean isClosed() {
    return closeRequest.getCount() == 0;
  }

  private void waitBeforeRetry(long delayMillis) {
    var _ = Uninterruptibles.awaitUninterruptibly(closeRequest, delayMillis, TimeUnit.MILLISECONDS);
  }
}
