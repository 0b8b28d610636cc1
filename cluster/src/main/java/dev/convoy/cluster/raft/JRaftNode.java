package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.Ballot;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.SegmentList;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A JRaft node with access to its log and commit index. */
final class JRaftNode extends NodeImpl implements LogView {
  private static final VarHandle LOG_MANAGER = findField("logManager", LogManager.class);
  private static final VarHandle BALLOT_BOX = findField("ballotBox", BallotBox.class);
  private static final VarHandle FSM_CALLER = findField("fsmCaller", FSMCaller.class);
  private static final VarHandle LEADER_TIMESTAMP = findField("lastLeaderTimestamp", long.class);

  private static final VarHandle LEADER_ID = findField("leaderId", PeerId.class);
  private static final VarHandle CURRENT_TERM = findField("currTerm", long.class);
  private static final VarHandle CONFIGURATION = findField("conf", ConfigurationEntry.class);
  private static final VarHandle PRE_VOTES = findField("prevVoteCtx", Ballot.class);
  private static final VarHandle SNAPSHOT_ID =
      PrivateFields.findHandle(LogManagerImpl.class, "lastSnapshotId", LogId.class);
  private static final VarHandle ENTRIES_IN_MEMORY =
      PrivateFields.findHandle(LogManagerImpl.class, "logsInMemory", SegmentList.class);
  private static final Method INCREASE_TERM =
      findMethod("increaseTermTo", long.class, Status.class);
  private static final Method ELECTION_TIMEOUT = findMethod("handleElectionTimeout");

  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(100);
  private static final Duration WRITER_LOCK_TIMEOUT = Duration.ofMillis(1);
  private static final long MAX_LOG_MEMORY_BYTES = 48 << 20;

  private final RaftLog log;
  private final GroupOptions groupOptions;
  private final RaftHost host;
  private final int groupId;
  private volatile boolean hasPeers;
  private final Set<Thread> votingThreads = new HashSet<>();

  /** The last term in which this replica left an election to a peer. Guarded by writeLock. */
  private long yieldedTerm = -1;

  JRaftNode(GroupOptions options, RaftLog log) {
    super(options.getGroupName(), PeerIds.toPeerId(options.getHost().getLocalNodeId()));
    this.log = log;
    groupOptions = options;
    host = options.getHost();
    groupId = options.getGroupId();
  }

  /** Loads the snapshot and starts the timers. Returns false if the snapshot cannot be loaded. */
  boolean start(GroupOptions options) {
    // RaftHost routes our requests. JRaft's global registry would allow one cluster per process.
    NodeManager.getInstance().addAddress(getServerId().getEndpoint());
    GroupExecutor.register(getGroupId());
    options.setFollowerCheck(() -> getNodeState() == State.STATE_FOLLOWER);
    boolean isStarted = init(options);
    NodeManager.getInstance().remove(this);
    if (isStarted) {
      replaceThreads();
      NonBlockingReplicators.installIn(this, host.getExecutor());
    }
    return isStarted;
  }

  /** JRaft starts five threads for each group. Those of the host take over their work. */
  private void replaceThreads() {
    if (groupId >= 0) {
      log.setSharedLog(host.getSharedLog(), groupId);
    }
    LogWriter writer = host.getThreads(groupId).writer();
    EventQueue.replaceThread(this, "applyDisruptor", queue -> writer.submitProposals(this, queue));
    EventQueue.replaceThread(
        getLogManager(), "disruptor", queue -> writer.submitDiskOperations(this, queue));
    EventQueue.replaceThread(
        FSM_CALLER.get(this),
        "disruptor",
        EventQueue.scheduleOn(host.getThreads(groupId).applyExecutor()));
    Object readService = PrivateFields.readField(this, "readOnlyService", Object.class);
    EventQueue.replaceThread(
        readService, "readIndexDisruptor", EventQueue.scheduleOn(SharedTimerFactory.TASK_EXECUTOR));
    // It completes the reads that a snapshot has overtaken. JRaftReplica repeats those.
    PrivateFields.readField(readService, "scheduledExecutorService", ExecutorService.class)
        .shutdown();
  }

  void setHasPeers(boolean hasPeers) {
    this.hasPeers = hasPeers;
  }

  boolean isOnlyGroupOfWriter() {
    return groupId < 0 || host.countShardReplicas() <= 1;
  }

  /**
   * Returns null if {@code entries} need a sync of their own. A single replica depends on no second
   * file.
   */
  RaftLog.@Nullable SharedAppend prepareSharedAppend(List<LogEntry> entries) {
    return hasPeers && !isOnlyGroupOfWriter() ? log.prepareSharedAppend(entries) : null;
  }

  /**
   * Runs {@code append}, and sends its entries on this thread, unless a replicator may read the log
   * first: one that has failed still waits for the next entry, and then sends the older ones too.
   */
  void appendAndSend(Runnable append) {
    if (groupOptions.pollFailedAppend()) {
      append.run();
    } else {
      GroupExecutor.runWithInlineTasks(append);
    }
  }

  /** Returns whether an event is unlikely to wait for the lock, or for room in the apply queue. */
  boolean isResponsive() {
    if (!Uninterruptibles.tryLockUninterruptibly(readLock, WRITER_LOCK_TIMEOUT)) {
      return false;
    }
    readLock.unlock();
    return hasApplyCapacity();
  }

  private boolean hasApplyCapacity() {
    return ((FSMCaller) FSM_CALLER.get(this))
        .hasAvailableCapacity(getRaftOptions().getDisruptorBufferSize() / 2);
  }

  /**
   * Applies the log through {@code position}, if it has that entry, without waiting for the
   * leader's next message. The entry must have been committed by the leader of its own term: every
   * later leader then has it, and the log up to it is final. Does nothing if the lock stays held,
   * as during the save of a vote on a stalled disk.
   */
  void commitThrough(LogPosition position) {
    if (!Uninterruptibles.tryLockUninterruptibly(readLock, LOCK_TIMEOUT)) {
      return;
    }
    try {
      boolean isFollowing =
          getNodeState() == State.STATE_FOLLOWER || getNodeState() == State.STATE_CANDIDATE;
      if (isFollowing && getTerm(position.index()) == position.term()) {
        ((BallotBox) BALLOT_BOX.get(this)).setLastCommittedIndex(position.index());
      }
    } finally {
      readLock.unlock();
    }
  }

  /**
   * Runs {@code append} on this thread if it need not wait for the lock, and returns whether it
   * has. The apply thread may need that lock, so its queue must have room for what an append adds.
   */
  boolean tryRunAppend(Runnable append) {
    if (!writeLock.tryLock()) {
      return false;
    }
    try {
      boolean hasCapacity = hasApplyCapacity();
      if (hasCapacity) {
        append.run();
      }
      return hasCapacity;
    } finally {
      writeLock.unlock();
    }
  }

  /**
   * Lets the next timer check start an election. This is safe because no read relies on a lease.
   */
  void expireLeader() {
    LEADER_TIMESTAMP.setVolatile(this, Utils.monotonicMs() - getOptions().getElectionTimeoutMs());
  }

  /** Makes a follower send pre-votes now. Blocks until the log is synced. */
  void campaign() {
    expireLeader();
    var _ = trackVote(() -> invoke(ELECTION_TIMEOUT));
  }

  /** Unlike {@link #getLeaderId}, takes no lock, which a vote holds during its fsync. */
  int peekLeaderId() {
    return PeerIds.toNodeId((PeerId) LEADER_ID.getVolatile(this));
  }

  /** Makes a follower grant pre-votes, without starting an election itself. */
  void forgetLeader() {
    writeLock.lock();
    try {
      if (getNodeState() == State.STATE_FOLLOWER) {
        LEADER_ID.set(this, PeerId.emptyPeer());
      }
    } finally {
      writeLock.unlock();
    }
  }

  /** Steps down to {@code term} if that is later than the current term. */
  void raiseTerm(long term) {
    writeLock.lock();
    try {
      if (term > (long) CURRENT_TERM.get(this)) {
        var _ =
            invoke(
                INCREASE_TERM,
                term,
                new Status(RaftError.EHIGHERTERMREQUEST, "a peer requires term %d", term));
      }
    } finally {
      writeLock.unlock();
    }
  }

  /** Saves {@code votes} again, unless the node has shut down and its successor owns the file. */
  void retrySave(VoteFile votes) {
    writeLock.lock();
    try {
      if (getNodeState().isActive()) {
        var _ = votes.setTerm(votes.getTerm());
      }
    } finally {
      writeLock.unlock();
    }
  }

  /** Returns the configuration that elections use: the log's, the initial or a forced one. */
  Voters getVoters() {
    readLock.lock();
    try {
      return PeerIds.toVoters((ConfigurationEntry) CONFIGURATION.get(this));
    } finally {
      readLock.unlock();
    }
  }

  /** Makes elections use {@code voters} without a log entry. The next leader logs them. */
  void forceVoters(Voters voters) {
    writeLock.lock();
    try {
      // Unlike resetPeers, this also ends a joint configuration whose new half stays the same.
      LogId id = ((ConfigurationEntry) CONFIGURATION.get(this)).getId();
      if (getNodeState() == State.STATE_FOLLOWER) {
        CONFIGURATION.set(
            this,
            new ConfigurationEntry(
                id,
                PeerIds.toConfiguration(voters.sets().getFirst()),
                PeerIds.toConfiguration(
                    voters.sets().size() > 1 ? voters.sets().getLast() : List.of())));
      }
    } finally {
      writeLock.unlock();
    }
  }

  @Override
  public Message handlePreVoteRequest(RpcRequests.RequestVoteRequest request) {
    Message response = trackVote(() -> super.handlePreVoteRequest(request));
    if (response instanceof RpcRequests.RequestVoteResponse vote
        && vote.getGranted()
        && PeerIds.toNodeId(PeerId.parsePeer(request.getServerId()))
            < PeerIds.toNodeId(getServerId())) {
      return vote.toBuilder().setTerm(yieldElection()).build();
    }
    return response;
  }

  /**
   * Discards the pre-votes that this replica has collected, because two followers whose pre-votes
   * cross would split the votes. It does so once per term: the peer may be unable to receive.
   *
   * @return the current term, which stops the peer if this replica has just become a candidate
   */
  private long yieldElection() {
    writeLock.lock();
    try {
      long term = (long) CURRENT_TERM.get(this);
      if (term > yieldedTerm) {
        yieldedTerm = term;
        // A ballot without voters is never granted.
        ((Ballot) PRE_VOTES.get(this)).init(PeerIds.toConfiguration(List.of()), null);
      }
      return term;
    } finally {
      writeLock.unlock();
    }
  }

  @Override
  public Message handleRequestVoteRequest(RpcRequests.RequestVoteRequest request) {
    return trackVote(() -> super.handleRequestVoteRequest(request));
  }

  private <T extends @Nullable Object> T trackVote(Supplier<T> vote) {
    synchronized (votingThreads) {
      votingThreads.add(Thread.currentThread());
    }
    try {
      return vote.get();
    } finally {
      synchronized (votingThreads) {
        votingThreads.remove(Thread.currentThread());
      }
    }
  }

  /**
   * Also interrupts the votes that await the log: after a failed append, JRaft never wakes them.
   */
  @Override
  public synchronized void join() throws InterruptedException {
    super.join();
    synchronized (votingThreads) {
      votingThreads.forEach(Thread::interrupt);
    }
  }

  /** JRaft keeps an entry in memory until it is both synced and applied. */
  boolean exceedsLogMemory() {
    return ((SegmentList<?>) ENTRIES_IN_MEMORY.get((LogManagerImpl) getLogManager()))
            .estimatedBytes()
        > MAX_LOG_MEMORY_BYTES;
  }

  /**
   * Returns false while a follower has too many entries in memory, and some are unsynced, or
   * committed and unapplied. The others may need a further entry to commit, and their leader has
   * limited their size.
   */
  boolean hasLogCapacity() {
    LogManager manager = getLogManager();
    return manager.hasAvailableCapacityToAppendEntries(1)
        && (!exceedsLogMemory()
            || (log.getLastLogIndex() >= manager.getLastLogIndex()
                && getAppliedIndex()
                    >= ((BallotBox) BALLOT_BOX.get(this)).getLastCommittedIndex()));
  }

  /** Returns whether the current leader's entry at {@code position} is synced or applied here. */
  boolean isDurable(LogPosition position) {
    // In this order: a concurrent compaction removes only applied entries.
    return log.getTerm(position.index()) == position.term()
        || position.index() <= getAppliedIndex();
  }

  /** Returns the last snapshot that was saved or loaded. Call after {@link #join}. */
  LogPosition getSnapshotPosition() {
    // A failed start may have created no log manager.
    return Optional.ofNullable((LogManagerImpl) LOG_MANAGER.get(this))
        .map(manager -> (LogId) SNAPSHOT_ID.get(manager))
        .map(id -> new LogPosition(id.getTerm(), id.getIndex()))
        .orElse(LogPosition.START);
  }

  long getAppliedIndex() {
    return ((FSMCaller) FSM_CALLER.get(this)).getLastAppliedIndex();
  }

  ConfigurationEntry getConfigurationAt(long index) {
    return getLogManager().getConfiguration(index);
  }

  @Override
  public LogPosition getLastPosition() {
    LogId id = getLogManager().getLastLogId(false);
    return new LogPosition(id.getTerm(), id.getIndex());
  }

  @Override
  public long getFirstIndex() {
    return getLogManager().getFirstLogIndex();
  }

  @Override
  public long getTerm(long index) {
    return getLogManager().getTerm(index);
  }

  @Override
  public @Nullable LogEntry findEntry(long index) {
    return getLogManager().getEntry(index);
  }

  @Override
  public ConfigurationEntry getLastConfiguration() {
    return getConfigurationAt(Long.MAX_VALUE);
  }

  private LogManager getLogManager() {
    return (LogManager) LOG_MANAGER.get(this);
  }

  private @Nullable Object invoke(Method method, Object... arguments) {
    try {
      return method.invoke(this, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("NodeImpl." + method.getName() + " failed", e);
    }
  }

  private static Method findMethod(String name, Class<?>... parameterTypes) {
    try {
      Method method = NodeImpl.class.getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("this JRaft version has no method NodeImpl." + name, e);
    }
  }

  private static VarHandle findField(String name, Class<?> type) {
    return PrivateFields.findHandle(NodeImpl.class, name, type);
  }
}
