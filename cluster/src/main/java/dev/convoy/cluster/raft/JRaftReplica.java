package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.Task;
import com.google.common.annotations.VisibleForTesting;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a replica on JRaft. */
final class JRaftReplica<S extends ReplicatedState> implements RunningReplica<S> {
  private static final Logger LOG = LoggerFactory.getLogger(JRaftReplica.class);

  /** A local request passes no limit of the transport, but its entry must reach the peers. */
  private static final int MAX_COMMAND_BYTES = 255 << 20;

  private static final int TICKS_PER_DISK_PROBE = 5;

  private final RaftHost host;
  private final GroupOptions options;
  private final ReplicaDisk disk;
  private final S state;
  private final Runnable restarter;
  private final JRaftNode node;
  private final StateApplier applier;
  private final Duration stallTimeout;
  private final long startNanos = System.nanoTime();
  private final SnapshotScheduler snapshotScheduler;

  private final EarlyElection election;
  private final ReplicaFailures failures;
  private final AppliedPosition appliedPosition;
  private final PeerCallHandler callHandler;
  private final QuorumRepair quorumRepair;
  private final Set<StateApplier.Proposal> pendingProposals = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isConfirming = new AtomicBoolean();
  private final AtomicBoolean isSyncingMarker = new AtomicBoolean();
  private final AtomicBoolean isRestarting = new AtomicBoolean();
  private volatile CompletableFuture<Void> memberChange = CompletableFuture.allOf();
  private volatile boolean isCurrent;
  private long lastTickIndex;
  private int blockedTickCount;

  JRaftReplica(
      GroupOptions options,
      ReplicaDisk disk,
      S state,
      RecoveryDecision.Start startDecision,
      Runnable restarter) {

    this.restarter = restarter;
    this.host = options.getHost();
    this.options = options;
    this.disk = disk;
    this.state = state;
    stallTimeout = host.getElectionTimeout().multipliedBy(3).dividedBy(2);
    node = new JRaftNode(options, disk.getLog());
    applier = new StateApplier(node, state, host, options.getGroupId(), restarter);
    election = new EarlyElection(options, node, disk.getVotes());
    failures = new ReplicaFailures(host.getLocalNodeId(), node);
    appliedPosition = new AppliedPosition(node, disk, applier, failures);
    callHandler =
        new PeerCallHandler(
            node,
            disk,
            applier,
            appliedPosition,
            election,
            host.getExecutor(),
            stallTimeout,
            failures,
            this::restart);
    quorumRepair =
        new QuorumRepair(options, node, startDecision, this::getLastPosition, this::restart);
    snapshotScheduler = new SnapshotScheduler(node, disk.getLog(), state, host.getExecutor());
  }

  void start() throws IOException {
    maintainLog();
    options.setFsm(applier);
    options.setServiceFactory(disk);
    List<Integer> memberIds = host.getMembership().listMemberIds(options.getGroupId());
    options.setInitialConf(PeerIds.toConfiguration(memberIds));
    if (!node.start(options)) {
      throw new IOException("the snapshot is corrupt or unreadable");
    }
    applier.markStarted();
    // The preferred leader campaigns at once. Members that have a leader refuse the pre-vote.
    if (memberIds.indexOf(host.getLocalNodeId()) == 0) {
      node.expireLeader();
    }
  }

  void stop() throws InterruptedException {
    node.shutdown();
    node.join();
    if (disk.getLog().hasReadFailure()) {
      applier.saveFinalSnapshot(disk.getSnapshots());
    }
    state.close();
  }

  @Override
  public S getState() {
    return state;
  }

  @Override
  public boolean isCurrent() {
    return isCurrent
        && !isDiskStalled()
        && !disk.getVotes().hasFailedSave()
        && !state.hasDiverged();
  }

  boolean isDiskStalled() {
    return disk.getLog().isWriteOverdue(stallTimeout)
        || disk.getLog().isReadOverdue(stallTimeout)
        || disk.getVotes().isSaveOverdue(stallTimeout);
  }

  @Override
  public long getLeaderTerm() {
    return node.isLeader(false) ? applier.getLeaderTerm() : 0;
  }

  @Override
  public boolean isLeader() {
    return getLeaderTerm() != 0;
  }

  @Override
  public boolean isFollowing() {
    int leaderId = PeerIds.toNodeId(node.getLeaderId());
    return leaderId != 0 && leaderId != host.getLocalNodeId();
  }

  @Override
  public int peekLeaderId() {
    return node.peekLeaderId();
  }

  @Override
  public boolean isStableLeader() {
    ConfigurationEntry configuration = node.getLastConfiguration();
    return isLeader()
        && memberChange.isDone()
        && configuration.isStable()
        && configuration.getId().getIndex() <= node.getAppliedIndex();
  }

  @Override
  public List<Integer> listMemberIds() {
    return PeerIds.listMembers(node.getLastConfiguration());
  }

  @Override
  public List<Integer> listReachablePeerIds() {
    return listMemberIds().stream()
        .filter(
            nodeId -> nodeId != host.getLocalNodeId() && host.getTransport().isReachable(nodeId))
        .toList();
  }

  @Override
  public LogPosition getLastPosition() {
    return node.getLastPosition();
  }

  @Override
  public LogPosition getStoredPosition() {
    long index = Math.min(node.getAppliedIndex(), disk.getLog().getLastLogIndex());
    long term = disk.getLog().getTerm(index);
    // The file may still have an entry that a later leader has replaced.
    return term != 0 && term == node.getTerm(index)
        ? new LogPosition(term, index)
        : LogPosition.START;
  }

  @Override
  public <R> CompletableFuture<R> propose(byte[] command, Class<R> replyType) {
    return propose(command, getTerm(), replyType);
  }

  @Override
  public <R> CompletableFuture<R> propose(byte[] command, long term, Class<R> replyType) {
    if (!node.isLeader(false)) {
      return failures.createFailedFuture("does not lead");
    }
    if (command.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "an entry of %d bytes for %s exceeds the limit of %d"
                  .formatted(command.length, node.getGroupId(), MAX_COMMAND_BYTES)));
    }
    if (command.length > 0 && node.exceedsLogMemory()) {
      return failures.createFailedFuture("has too many unapplied entries of");
    }
    CompletableFuture<Object> reply = new CompletableFuture<>();
    StateApplier.Proposal proposal = addPendingProposal(reply);
    try {
      node.apply(new Task(ByteBuffer.wrap(command), proposal, term));
    } catch (IllegalStateException e) {
      reply.completeExceptionally(failures.createUnavailable("is stopping its replica of"));
    }
    return reply.thenApply(replyType::cast);
  }

  /** Until {@code reply} completes, the disk is probed, and a stall fails it. */
  private StateApplier.Proposal addPendingProposal(CompletableFuture<Object> reply) {
    StateApplier.Proposal proposal = new StateApplier.Proposal(reply);
    pendingProposals.add(proposal);
    var _ = reply.whenComplete((_, _) -> pendingProposals.remove(proposal));
    return proposal;
  }

  @Override
  public LeaderClaim claimLeadership() {
    long term = getLeaderTerm();
    if (term == 0) {
      throw failures.createUnavailable("does not lead");
    }
    return new LeaderClaim(term, PeerIds.toVoters(node.getLastConfiguration()));
  }

  @Override
  public CompletableFuture<Void> awaitApplied(LogPosition position) {
    return appliedPosition.awaitApplied(position);
  }

  @Override
  public void changeMembers(List<Integer> nodeIds) {
    CompletableFuture<Void> change = new CompletableFuture<>();
    memberChange = change;
    node.changePeers(PeerIds.toConfiguration(nodeIds), status -> complete(change, status));
  }

  @Override
  public boolean transferLeadership(int nodeId) {
    return node.transferLeadershipTo(PeerIds.toPeerId(nodeId)).isOk();
  }

  @Override
  public boolean transferToCurrentFollower() {
    List<Integer> candidateIds =
        host.pollReplicas(options.getGroupId(), listReachablePeerIds()).entrySet().stream()
            .filter(reply -> reply.getValue().phase() == ReplicaStatus.Phase.CURRENT)
            .sorted(
                Map.Entry.comparingByValue(
                    Comparator.comparing(ReplicaStatus::lastPosition).reversed()))
            .map(Map.Entry::getKey)
            .toList();
    for (int candidateId : candidateIds) {
      if (transferLeadership(candidateId)) {
        return true;
      }
    }
    return false;
  }

  /** Heartbeats need no disk, so no follower would replace a leader that cannot write. */
  private void resignIfDiskStalled() {
    if (isDiskStalled() && node.isLeader(false) && transferToCurrentFollower()) {
      LOG.warn("Handing over {}: a read or write of its log does not return", node.getGroupId());
      failStalledProposals();
    }
  }

  /** Lets the clients of a former leader that cannot write try its successor. Takes no lock. */
  void failStalledProposals() {
    if (isDiskStalled() && !node.isLeader(false)) {
      pendingProposals.forEach(
          proposal ->
              proposal
                  .reply()
                  .completeExceptionally(failures.createUnavailable("cannot write the log of")));
    }
  }

  /**
   * Returns true periodically while no pending proposal is applied. An entry may wait for the disk
   * to create a segment, and only a write to the log shows whether the disk is stalled.
   */
  private boolean needsDiskProbe() {
    long index = node.getAppliedIndex();
    blockedTickCount =
        pendingProposals.isEmpty() || index != lastTickIndex ? 0 : blockedTickCount + 1;
    lastTickIndex = index;
    return blockedTickCount > 0 && blockedTickCount % TICKS_PER_DISK_PROBE == 0;
  }

  /** A leader that this deposes campaigns again at once. Throws 57P03 if the term is unsaved. */
  void raiseTerm(long term) {
    boolean isDeposed = node.isLeader(false) && term > getTerm();
    node.raiseTerm(term);
    if (isDeposed) {
      node.expireLeader();
    }
    callHandler.requireSavedTerm();
  }

  EarlyElection getElection() {
    return election;
  }

  JRaftNode getNode() {
    return node;
  }

  CompletableFuture<RaftProtocol.Reply> handleCall(RaftProtocol.Call call) {
    return callHandler.handleCall(call);
  }

  /** See {@link PeerCallHandler#hasMissedEra}. */
  boolean hasMissedEra() {
    return callHandler.hasMissedEra();
  }

  /** Returns the highest term in which this replica has voted, led or followed. */
  long getTerm() {
    return disk.getVotes().getTerm();
  }

  /** Returns whether the replica has asked to pass the recovery gate again, without a failure. */
  boolean hasRequestedRestart() {
    return isRestarting.get();
  }

  private void restart(String reason) {
    if (isRestarting.compareAndSet(false, true)) {
      LOG.info("Restarting the replica of {}: {}", node.getGroupId(), reason);
      restarter.run();
    }
  }

  @Override
  public void requireEra(long era) {
    if (Eras.getEra(getTerm()) < era) {
      restart("an operator has accepted a loss of data");
    }
  }

  /** Does the periodic work. A snapshot is due after {@code maxLogBytes} of log. */
  void runPeriodicTasks(long maxLogBytes) {
    resignIfDiskStalled();
    maintainLog();
    if (disk.getVotes().hasFailedSave()) {
      // The replica may have refused entries meanwhile.
      isCurrent = false;
      node.retrySave(disk.getVotes());
    }
    if (appliedPosition.getAppliedEra() < Eras.getEra(getTerm())) {
      var _ = appliedPosition.refreshAppliedEra();
    }
    election.checkLeader();
    int leaderId = PeerIds.toNodeId(node.getLeaderId());
    if (leaderId == 0) {
      quorumRepair.repairVoters();
    } else if (!isCurrent
        && host.getTransport().isReachable(leaderId)
        && isConfirming.compareAndSet(false, true)) {
      // A read that outlasts its timeout still counts: the replica may be replaying a long log.
      var _ =
          readIndex()
              .thenRun(this::markCurrent)
              .copy()
              .orTimeout(host.getElectionTimeout().toMillis(), TimeUnit.MILLISECONDS)
              .whenComplete((_, _) -> isConfirming.set(false));
    }
    // Only a new entry makes JRaft notice that a new member has caught up, or save a new snapshot.
    if (needsDiskProbe() || !memberChange.isDone() || snapshotScheduler.needsEntry()) {
      var _ = propose(new byte[0], Object.class);
    }
    snapshotScheduler.saveIfDue(maxLogBytes);
  }

  private void maintainLog() {
    RaftLog log = disk.getLog();
    int groupId = options.getGroupId();
    boolean hasPeers = host.hasPeers(groupId);
    node.setHasPeers(hasPeers);
    // After a power loss, the commit log shows what a shard had committed. Only the marker shows
    // that for the metadata group, whose last batch may be damaged on every disk.
    // See journal/decisions/recovery/torn_writes_and_damaged_commits.md.
    log.setSyncsMarker(groupId < 0);
    // A single replica keeps running, because its next snapshot may make the entry unnecessary.
    if (log.hasReadFailure() && hasPeers) {
      restarter.run();
    }
    if (log.getMarker().pollIdle() && isSyncingMarker.compareAndSet(false, true)) {
      host.getExecutor().execute(this::syncMarker);
    }
  }

  private void syncMarker() {
    try {
      disk.getLog().getMarker().sync();
    } catch (IOException e) {
      LOG.debug("Cannot sync the log marker of {}", node.getGroupId(), e);
    } finally {
      isSyncingMarker.set(false);
    }
  }

  @VisibleForTesting
  void markCurrent() {
    boolean wasCurrent = isCurrent;
    isCurrent = true;
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    if (!wasCurrent && duration.compareTo(Replica.SLOW_RECOVERY) > 0) {
      LOG.info(
          "The replica of {} became current {} ms after its recovery gate",
          node.getGroupId(),
          duration.toMillis());
    }
  }

  private CompletableFuture<Void> readIndex() {
    CompletableFuture<Void> read = new CompletableFuture<>();
    try {
      // Without JRaft's timeout, whose timer thread wakes every millisecond.
      node.readIndex(
          new byte[0],
          new ReadIndexClosure(-1) {
            @Override
            public void run(Status status, long index, byte[] context) {
              complete(read, status);
            }
          });
    } catch (IllegalStateException e) {
      return failures.createFailedFuture("is stopping its replica of");
    }
    return read;
  }

  private void complete(CompletableFuture<Void> future, Status status) {
    if (status.isOk()) {
      future.complete(null);
    } else {
      future.completeExceptionally(Futures.createUnavailable(node.getGroupId() + ": " + status));
    }
  }
}
