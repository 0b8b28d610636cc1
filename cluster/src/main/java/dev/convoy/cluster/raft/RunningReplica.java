package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.common.annotations.VisibleForTesting;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica that has passed the recovery gate, until it is stopped or fails. Futures fail with
 * 57P03.
 */
public final class RunningReplica<S extends ReplicatedState> {
  private static final Logger LOG = LoggerFactory.getLogger(RunningReplica.class);

  /** A local request passes no limit of the transport, but its entry must reach the peers. */
  private static final int MAX_COMMAND_BYTES = 255 << 20;

  /** A replica refuses calls once a write to its log has taken this many stall timeouts. */
  private static final int REFUSAL_TIMEOUT_FACTOR = 20;

  private static final int TICKS_PER_DISK_PROBE = 5;
  private static final long APPLY_TIMEOUT_MILLIS = 200;
  private static final long CAPACITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long CAPACITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final RaftHost host;
  private final GroupOptions options;
  private final ReplicaDisk disk;
  private final S state;
  private final Set<Integer> excludableIds;
  private final Runnable restarter;
  private final JRaftNode node;
  private final StateApplier applier;
  private final OrderedExecutor appendExecutor;
  private final Duration stallTimeout;
  private final long startNanos = System.nanoTime();
  private final SnapshotScheduler snapshotScheduler;

  private final EarlyElection election;
  private final Set<StateApplier.Proposal> pendingProposals = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isConfirming = new AtomicBoolean();
  private final AtomicBoolean isSyncingMarker = new AtomicBoolean();
  private final AtomicBoolean isRestarting = new AtomicBoolean();
  private volatile CompletableFuture<Void> memberChange = CompletableFuture.allOf();
  private volatile boolean isCurrent;
  private volatile boolean hasMissedEra;
  private long lastTickIndex;
  private int blockedTickCount;

  /** At most the era of the last applied entry. */
  private volatile long appliedEra;

  /** The group may form a quorum without {@code excludableIds}. */
  RunningReplica(
      GroupOptions options,
      ReplicaDisk disk,
      S state,
      Set<Integer> excludableIds,
      Runnable restarter) {
    this.excludableIds = excludableIds;
    this.restarter = restarter;
    this.host = options.getHost();
    this.options = options;
    this.disk = disk;
    this.state = state;
    stallTimeout = host.getElectionTimeout().multipliedBy(3).dividedBy(2);
    node = new JRaftNode(options, disk.getLog());
    applier = new StateApplier(node, state, host, restarter);
    election = new EarlyElection(options, node, disk.getVotes());
    appendExecutor = new OrderedExecutor(host.getExecutor());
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

  public S getState() {
    return state;
  }

  /**
   * Returns whether the replica has at some time applied everything that a leader had committed,
   * and it can write its log and its vote.
   */
  public boolean isCurrent() {
    return isCurrent && !isDiskStalled() && !disk.getVotes().hasFailedSave();
  }

  boolean isDiskStalled() {
    return disk.getLog().isWriteOverdue(stallTimeout)
        || disk.getVotes().isSaveOverdue(stallTimeout);
  }

  /** Returns the term in which this replica believes that it leads, else 0. */
  public long getLeaderTerm() {
    return node.isLeader(false) ? applier.getLeaderTerm() : 0;
  }

  public boolean isLeader() {
    return getLeaderTerm() != 0;
  }

  /** Returns whether this replica knows another one as its leader. */
  public boolean isFollowing() {
    int leaderId = PeerIds.toNodeId(node.getLeaderId());
    return leaderId != 0 && leaderId != host.getLocalNodeId();
  }

  /** Returns the leader that this replica knows, or 0. Does not block. */
  public int peekLeaderId() {
    return node.peekLeaderId();
  }

  /** Returns whether this replica leads, and no membership change is in progress. */
  public boolean isStableLeader() {
    ConfigurationEntry configuration = node.getLastConfiguration();
    return isLeader()
        && memberChange.isDone()
        && configuration.isStable()
        && configuration.getId().getIndex() <= node.getAppliedIndex();
  }

  public List<Integer> listMemberIds() {
    return PeerIds.listMembers(node.getLastConfiguration());
  }

  /** Returns the other members to which this node has a working connection. */
  public List<Integer> listReachablePeerIds() {
    return listMemberIds().stream()
        .filter(
            nodeId -> nodeId != host.getLocalNodeId() && host.getTransport().isReachable(nodeId))
        .toList();
  }

  public LogPosition getLastPosition() {
    return node.getLastPosition();
  }

  /** Returns a recent entry that is both committed and synced here, or the start of the log. */
  public LogPosition getStoredPosition() {
    long index = Math.min(node.getAppliedIndex(), disk.getLog().getLastLogIndex());
    long term = disk.getLog().getTerm(index);
    // The file may still have an entry that a later leader has replaced.
    return term != 0 && term == node.getTerm(index)
        ? new LogPosition(term, index)
        : LogPosition.START;
  }

  /**
   * Appends {@code command} and returns the state's reply. After a failure it may still be applied.
   */
  public <R> CompletableFuture<R> propose(byte[] command, Class<R> replyType) {
    return propose(command, getTerm(), replyType);
  }

  /**
   * As the other form, for a command that was decided in {@code term} and is logged in no other.
   */
  public <R> CompletableFuture<R> propose(byte[] command, long term, Class<R> replyType) {
    if (!node.isLeader(false)) {
      return fail("does not lead");
    }
    if (command.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "an entry of %d bytes for %s exceeds the limit of %d"
                  .formatted(command.length, node.getGroupId(), MAX_COMMAND_BYTES)));
    }
    if (command.length > 0 && node.exceedsLogMemory()) {
      return fail("has too many unapplied entries of");
    }
    CompletableFuture<Object> reply = new CompletableFuture<>();
    StateApplier.Proposal proposal = addPendingProposal(reply);
    try {
      node.apply(new Task(ByteBuffer.wrap(command), proposal, term));
    } catch (IllegalStateException e) {
      reply.completeExceptionally(createUnavailable("is stopping its replica of"));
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

  /**
   * Returns this replica's claim to lead. If a quorum confirms it, the state has from now on every
   * entry whose effect anyone has seen: only a leader's state answers clients.
   */
  public LeaderClaim claimLeadership() {
    long term = getLeaderTerm();
    if (term == 0) {
      throw createUnavailable("does not lead");
    }
    return new LeaderClaim(term, PeerIds.toVoters(node.getLastConfiguration()));
  }

  /** Completes once {@code position}, which a leader has acknowledged, is applied here. */
  public CompletableFuture<Void> awaitApplied(LogPosition position) {
    if (position.getEra() == Eras.getEra(getTerm()) && position.getEra() == appliedEra) {
      return awaitIndex(position);
    }
    // Logs of different eras can have different entries at one index.
    return awaitIndex(position)
        .thenCompose(
            _ ->
                hasAppliedEntry(position) ? CompletableFuture.allOf() : fail("has another era of"));
  }

  /** The index of {@code position} must have been applied. */
  private boolean hasAppliedEntry(LogPosition position) {
    long term = node.getTerm(position.index());
    return term == 0 ? position.getEra() <= refreshAppliedEra() : term == position.term();
  }

  private long refreshAppliedEra() {
    long era = Math.max(appliedEra, Eras.getEra(node.getTerm(node.getAppliedIndex())));
    appliedEra = era;
    return era;
  }

  private CompletableFuture<Void> awaitIndex(LogPosition position) {
    if (applier.hasApplied(position)) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<Void> waiter = applier.addWaiter(position);
    if (!disk.getVotes().isSaving()) {
      node.commitThrough(position);
    }
    return waiter
        .orTimeout(APPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(_ -> fail("lags behind in"));
  }

  /** Changes the voters by joint consensus. New members must be running. */
  public void changeMembers(List<Integer> nodeIds) {
    CompletableFuture<Void> change = new CompletableFuture<>();
    memberChange = change;
    node.changePeers(PeerIds.toConfiguration(nodeIds), status -> complete(change, status));
  }

  public void transferLeadership(int nodeId) {
    node.transferLeadershipTo(PeerIds.toPeerId(nodeId));
  }

  /**
   * Starts to pass the leadership to the most current follower. Returns false if none is. Blocks.
   */
  public boolean transferToCurrentFollower() {
    Optional<Integer> successorId =
        host.pollReplicas(options.getGroupId(), listReachablePeerIds()).entrySet().stream()
            .filter(reply -> reply.getValue().phase() == ReplicaStatus.Phase.CURRENT)
            .max(Map.Entry.comparingByValue(Comparator.comparing(ReplicaStatus::lastPosition)))
            .map(Map.Entry::getKey);
    successorId.ifPresent(this::transferLeadership);
    return successorId.isPresent();
  }

  /** Heartbeats need no disk, so no follower would replace a leader that cannot write. */
  private void resignIfDiskStalled() {
    if (isDiskStalled() && node.isLeader(false) && transferToCurrentFollower()) {
      LOG.warn("Handing over {}: a write to its log does not return", node.getGroupId());
      failStalledProposals();
    }
  }

  /** Lets the clients of a former leader that cannot write try its successor. Takes no lock. */
  void failStalledProposals() {
    if (isDiskStalled() && !node.isLeader(false)) {
      pendingProposals.forEach(
          proposal ->
              proposal.reply().completeExceptionally(createUnavailable("cannot write the log of")));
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
    requireSavedTerm();
  }

  /** When JRaft steps down to a higher term, it only logs a failed save, and continues. */
  private void requireSavedTerm() {
    if (disk.getVotes().hasUnsavedTerm()) {
      throw createUnavailable("cannot save its term in");
    }
  }

  EarlyElection getElection() {
    return election;
  }

  JRaftNode getNode() {
    return node;
  }

  CompletableFuture<RaftProtocol.Reply> handleCall(RaftProtocol.Call call) {
    // Each call would keep a thread waiting for the node's lock.
    if (disk.getVotes().isSaveOverdue(stallTimeout)) {
      return fail("cannot save its vote in");
    }
    // Answers to heartbeats would keep a leader from stepping down, although it cannot commit.
    if (disk.getLog().isWriteOverdue(stallTimeout.multipliedBy(REFUSAL_TIMEOUT_FACTOR))) {
      return fail("cannot write the log of");
    }
    return CompletableFuture.completedFuture(call)
        .thenComposeAsync(this::dispatch, selectExecutor(call))
        .thenApply(
            reply -> {
              requireSavedTerm();
              return reply;
            });
  }

  /**
   * Entries stay in order, and heartbeats overtake them. An append of the current term only queues
   * its entries, so a small one can run on the event loop, unless the lock is held, perhaps for the
   * save of a vote.
   */
  private Executor selectExecutor(RaftProtocol.Call call) {
    boolean isCurrentAppend =
        call.kind() == RaftProtocol.Kind.APPEND_ENTRIES && call.term() == getTerm();
    boolean mayRunInline =
        isCurrentAppend
            && (!call.hasEntries()
                || (call.body().length <= RaftProtocol.MAX_CONTROL_BYTES
                    && node.hasLogCapacity()
                    && appendExecutor.isIdle()));
    Executor executor = call.hasEntries() ? this::enqueueAppend : host.getExecutor();
    return task -> {
      if (!mayRunInline || !node.tryRunAppend(task)) {
        executor.execute(task);
      }
    };
  }

  private void enqueueAppend(Runnable append) {
    appendExecutor.execute(
        () -> {
          awaitLogCapacity();
          append.run();
        });
  }

  /** Delays the entries before it refuses them: the leader would send them again at once. */
  private void awaitLogCapacity() {
    long deadlineNanos = System.nanoTime() + CAPACITY_TIMEOUT_NANOS;
    while (!node.hasLogCapacity()
        && node.getNodeState().isActive()
        && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(CAPACITY_POLL_NANOS);
    }
  }

  /** Returns the highest term in which this replica has voted, led or followed. */
  long getTerm() {
    return disk.getVotes().getTerm();
  }

  private CompletableFuture<RaftProtocol.Reply> dispatch(RaftProtocol.Call call) {
    // JRaft would let a leadership transfer start an election on a node that has shut down.
    if (!node.getNodeState().isActive()) {
      return fail("is stopping its replica of");
    }
    if (mayHaveDiverged(call)) {
      hasMissedEra = true;
      restart("its group has entered a later era");
      return fail("is restarting its replica of");
    }
    if (call.hasEntries() && !node.hasLogCapacity()) {
      LOG.warn("Refusing entries of {}: too many are unsynced or unapplied", node.getGroupId());
      return fail("has too many unapplied entries of");
    }
    if (call.kind() == RaftProtocol.Kind.REQUEST_VOTE) {
      return election.handleVoteRequest(call);
    }
    CompletableFuture<RaftProtocol.Reply> reply = RequestDispatcher.dispatch(node, call);
    applier.commitAwaitedEntries();
    return reply;
  }

  /** Returns whether the replica has asked to pass the recovery gate again, without a failure. */
  boolean hasRequestedRestart() {
    return isRestarting.get();
  }

  /** Returns whether the replica restarts only to rebuild its state from a later era's log. */
  boolean hasMissedEra() {
    return hasMissedEra;
  }

  private boolean mayHaveDiverged(RaftProtocol.Call call) {
    if (Eras.getEra(call.term()) <= appliedEra || call.term() < getTerm()) {
      return false;
    }
    LogPosition leaderPosition =
        call.parseRequest() instanceof RpcRequests.AppendEntriesRequest append
            ? new LogPosition(append.getPrevLogTerm(), append.getPrevLogIndex())
            : LogPosition.START;
    return Eras.mayHaveDiverged(
        call.term(), leaderPosition, node.getLastPosition(), refreshAppliedEra());
  }

  private void restart(String reason) {
    if (isRestarting.compareAndSet(false, true)) {
      LOG.info("Restarting the replica of {}: {}", node.getGroupId(), reason);
      restarter.run();
    }
  }

  /** Passes the recovery gate again, unless the replica has entered {@code era}. */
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
    if (appliedEra < Eras.getEra(getTerm())) {
      var _ = refreshAppliedEra();
    }
    election.checkLeader();
    int leaderId = PeerIds.toNodeId(node.getLeaderId());
    if (leaderId == 0) {
      resumeOwnRemoval();
      excludeRetiredMajority();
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
    // After a power loss, peers show what a log had committed, and the commit log does for a shard.
    // See journal/decisions/recovery/torn_writes_and_damaged_commits.md.
    log.setSyncsMarker(groupId < 0 && !host.hasPeers(groupId));
    // A single replica keeps running, because its next snapshot may make the entry unnecessary.
    if (log.hasReadFailure() && host.hasPeers(groupId)) {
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

  /**
   * JRaft stops campaigning once it has logged its own removal. If that entry reached no other
   * member, they still need this replica's vote, which their shorter logs cannot get. So it
   * campaigns under the joint configuration, each of whose quorums is one of the new configuration
   * too.
   */
  private void resumeOwnRemoval() {
    long index = node.getLastConfiguration().getId().getIndex();
    if (index > node.getAppliedIndex()
        && !node.getVoters().listIds().contains(host.getLocalNodeId())) {
      Voters previous = PeerIds.toVoters(node.getConfigurationAt(index - 1));
      if (previous.isJointWith(host.getLocalNodeId())) {
        node.forceVoters(previous);
      }
    }
  }

  /**
   * Forms a group of the survivors once the operator has abandoned so many that no quorum is left.
   */
  private void excludeRetiredMajority() {
    Voters voters = node.getVoters();
    Set<Integer> retiredIds = host.getMembership().getRetiredIds();
    if (voters.hasQuorum(id -> !retiredIds.contains(id))) {
      return;
    }
    if (!excludableIds.containsAll(retiredIds)) {
      restart("its group has no quorum without the abandoned nodes");
      return;
    }
    List<Integer> survivorIds = voters.listIdsExcept(retiredIds);
    if (survivorIds.isEmpty()) {
      // The placement has replaced a member, and is the same on every node that it names.
      survivorIds =
          new Voters(List.of(host.getMembership().listMemberIds(options.getGroupId())))
              .listIdsExcept(retiredIds);
    }
    if (!survivorIds.isEmpty()) {
      LOG.warn(
          "Reducing {} from the nodes {} to {}", node.getGroupId(), voters.listIds(), survivorIds);
      node.forceVoters(new Voters(List.of(survivorIds)));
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
      return fail("is stopping its replica of");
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

  private <T> CompletableFuture<T> fail(String predicate) {
    return CompletableFuture.failedFuture(createUnavailable(predicate));
  }

  private SqlException createUnavailable(String predicate) {
    return Futures.createUnavailable(
        "node " + host.getLocalNodeId() + " " + predicate + " " + node.getGroupId());
  }
}
