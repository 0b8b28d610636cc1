package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.RateLimiter;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas on one node. It routes their requests, and owns the directory that holds them. */
public final class RaftHost implements AutoCloseable {

  private static final String SHARD_PREFIX = "shard-";
  private static final String METADATA_NAME = "metadata";

  private static final int DISK_THREAD_COUNT = 16;

  /** Bounds the entries that a restart replays. */
  private static final long MAX_GROUP_LOG_BYTES = 64 << 20;

  /** Leaves most of each core to queries while peers copy snapshots. */
  private static final double COPY_BYTES_PER_CORE_SECOND = 48 << 20;

  private final RateLimiter copyLimiter =
      RateLimiter.create(COPY_BYTES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors());
  private final Transport transport;
  private final Membership membership;
  private final Path directory;
  private final SyncRecordFile syncRecordFile;
  private final Duration electionTimeout;
  private final Executor executor;
  private final Map<Integer, Replica<?>> replicas = new ConcurrentHashMap<>();

  /** The last node that asked for a vote in a group without an open replica, by group id. */
  private final Map<Integer, Integer> candidateIds = new ConcurrentHashMap<>();

  private final Map<Integer, CatchUpQueue> queuesBySourceId = new ConcurrentHashMap<>();
  private final CompletableFuture<Throwable> fatalFailure = new CompletableFuture<>();
  private final SharedLog sharedLog;
  private final Semaphore scrubPermit = new Semaphore(1, true);
  private final GroupThreads shardThreads;
  private final GroupThreads metadataThreads;
  private volatile boolean isStopping;

  /**
   * The threads that the shards share. The metadata group has its own, because all of them wait for
   * it.
   */
  record GroupThreads(LogWriter writer, Executor applyExecutor) {}

  /** Creates a host without open replicas. Tasks on {@code executor} may block. */
  public RaftHost(
      Transport transport,
      Membership membership,
      Path directory,
      SyncRecordFile syncRecordFile,
      Duration electionTimeout,
      Executor executor)
      throws IOException {
    this.transport = transport;
    this.membership = membership;
    this.directory = directory;
    this.syncRecordFile = syncRecordFile;
    this.electionTimeout = electionTimeout;
    this.executor = executor;
    Executor diskExecutor = new ElasticExecutor("raft-disk", DISK_THREAD_COUNT);
    sharedLog = new SharedLog(directory, membership.getOpenedFormatVersion(), diskExecutor);
    shardThreads =
        new GroupThreads(
            new LogWriter("raft-log", sharedLog, diskExecutor),
            new ElasticExecutor("apply", Runtime.getRuntime().availableProcessors()));
    metadataThreads =
        new GroupThreads(
            new LogWriter("metadata-log", sharedLog, diskExecutor),
            new ElasticExecutor("metadata-apply", 1));
    DurableFiles.createDirectory(directory);
    DurableFiles.deleteDirectory(getTrashDirectory());
    transport.addDisconnectListener(
        nodeId ->
            replicas
                .values()
                .forEach(
                    replica ->
                        replica
                            .findJRaftReplica()
                            .ifPresent(running -> running.getElection().handleDisconnect(nodeId))));
    transport.registerHandler(RaftProtocol.CONTROL_CALL, this::handleCall);
    transport.registerHandler(RaftProtocol.BULK_CALL, this::handleCall);
    transport.registerHandler(
        RaftProtocol.GET_TERM,
        (_, request) ->
            CompletableFuture.completedFuture(
                new RaftProtocol.Term(getReplica(request.groupId()).getJRaftReplica().getTerm())));

    transport.registerHandler(
        RaftProtocol.RELEASE_SNAPSHOT,
        (senderId, release) ->
            runAsync(
                () -> {
                  getReplica(release.groupId()).releaseSnapshot(senderId);
                  return release;
                }));
    transport.registerHandler(
        RaftProtocol.READ_FILE,
        (senderId, request) -> {
          recordCatchUpRequest(senderId);
          return runAsync(() -> readFile(request));
        });
    transport.registerHandler(
        RaftProtocol.READ_ENTRY,
        (_, request) -> runAsync(() -> getReplica(request.groupId()).readEntry(request)));
    transport.registerHandler(
        RaftProtocol.VERIFY_LOG,
        (_, request) ->
            runAsync(
                () -> {
                  getReplica(request.groupId()).verifyLog(request.minPosition());
                  return request;
                }));
    transport.registerHandler(
        RaftProtocol.FETCH,
        (senderId, fetch) -> {
          recordCatchUpRequest(senderId);
          return runAsync(() -> getReplica(fetch.groupId()).fetchAfter(senderId, fetch.previous()));
        });
  }

  /** Returns the name of a group: a shard id, or a negative id for the metadata group. */
  public static String getGroupName(int groupId) {
    return groupId < 0 ? METADATA_NAME : SHARD_PREFIX + groupId;
  }

  /** Returns whether this node has files of {@code groupId}, open or not. */
  public boolean hasFiles(int groupId) {
    return Files.exists(getGroupDirectory(groupId));
  }

  /** Returns the shards of which this node has files, open or not, by ascending group id. */
  public List<Integer> listStoredShardIds() {
    return listFiles(directory.toFile())
        .map(File::getName)
        .filter(name -> name.startsWith(SHARD_PREFIX))
        .flatMap(name -> Stream.ofNullable(Ints.tryParse(name.substring(SHARD_PREFIX.length()))))
        .sorted()
        .toList();
  }

  /** Returns the size of the snapshot files of {@code groupId}, those of a copy in progress too. */
  public long measureSnapshotBytes(int groupId) {
    // File, unlike Files, tolerates entries that vanish meanwhile.
    return listFiles(getGroupDirectory(groupId).resolve(ReplicaDisk.SNAPSHOT_DIRECTORY).toFile())
        .flatMap(RaftHost::listFiles)
        .mapToLong(File::length)
        .sum();
  }

  private static Stream<File> listFiles(File directory) {
    return Stream.ofNullable(directory.listFiles()).flatMap(Arrays::stream);
  }

  /** Opens or creates the replica of {@code groupId}, which then recovers in the background. */
  public <S extends ReplicatedState> Replica<S> openReplica(
      int groupId, ReplicatedState.Factory<S> factory) {
    Replica<S> replica = new Replica<>(this, groupId, getGroupDirectory(groupId), factory);
    if (replicas.putIfAbsent(groupId, replica) != null) {
      throw new IllegalStateException(getGroupName(groupId) + " is already open");
    }
    replica.start();
    return replica;
  }

  /**
   * Durably records the committed configuration of {@code groupId} that no longer has this node. A
   * stale member that polls this node learns it in place of the deleted log.
   */
  public void saveSuccessors(int groupId, ReplicaStatus.Successors successors) throws IOException {
    DurableFiles.writeFile(getSuccessorsFile(groupId), RecordCodec.encode(successors));
  }

  ReplicaStatus.@Nullable Successors findSuccessors(int groupId) {
    Path file = getSuccessorsFile(groupId);
    try {
      return Files.notExists(file)
          ? null
          : DurableFiles.readFile(file)
              .map(bytes -> RecordCodec.decode(bytes, ReplicaStatus.Successors.class))
              .orElse(null);
    } catch (IOException e) {
      throw new SqlException(SqlState.IO_ERROR, "cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Stops the replica of {@code groupId}, if it is open, and keeps its files. */
  public void closeReplica(int groupId) {
    Replica<?> replica = replicas.get(groupId);
    if (replica != null) {
      replica.requestClose();
      replica.awaitClosed();
      replicas.remove(groupId);
    }
  }

  /**
   * The state of a closed replica; {@code isComplete} unless a damaged log has ended the replay.
   */
  public record Replay<S>(S state, boolean isComplete) {}

  /**
   * Replays a closed replica, in which a missing segment counts as corrupt. The caller closes the
   * state. Throws XX001 if the snapshot cannot be loaded.
   */
  public <S extends ReplicatedState> Replay<S> replayReplica(
      int groupId, ReplicatedState.Factory<S> factory) throws IOException {
    if (replicas.containsKey(groupId)) {
      throw Futures.createUnavailable(getGroupName(groupId) + " is still open");
    }
    sharedLog.checkpointClosedLog(groupId);
    StoredReplica stored = new StoredReplica(getGroupDirectory(groupId));
    S state = factory.createState(getGroupDirectory(groupId).resolve("work"), () -> {});
    try {
      return new Replay<>(state, stored.replayInto(state, factory::isSegmentFile));
    } catch (IOException | RuntimeException failure) {
      state.close();
      throw failure;
    }
  }

  /** Moves the files of a closed replica to the returned directory, which nothing reads. */
  public Path archiveReplica(int groupId) throws IOException {
    sharedLog.checkpointClosedLog(groupId);
    Path archive = directory.resolve(getGroupName(groupId) + ".recovered");
    // A lost switch can bring back a group that was archived before.
    for (int number = 2; Files.exists(archive); number++) {
      archive = directory.resolve(getGroupName(groupId) + "-" + number + ".recovered");
    }
    Files.move(getGroupDirectory(groupId), archive, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
    return archive;
  }

  /** Deletes the files of a closed replica. Call after {@link #saveSuccessors}. */
  public void deleteReplica(int groupId) throws IOException {
    sharedLog.checkpointClosedLog(groupId);
    DurableFiles.deleteDirectory(getTrashDirectory());
    // An earlier call may have failed after the move.
    if (hasFiles(groupId)) {
      Files.move(getGroupDirectory(groupId), getTrashDirectory(), StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.deleteDirectory(getTrashDirectory());
    }
  }

  /** Polls {@code nodeIds} in parallel, and returns the replies of those that answered. Blocks. */
  public Map<Integer, ReplicaStatus> pollReplicas(int groupId, Collection<Integer> nodeIds) {
    return membership.pollReplicas(new Poll(groupId, 0, List.of()), nodeIds);
  }

  /** Returns the groups for which {@link #isMissingVoter} may hold. */
  public List<Integer> listGroupIdsWithCandidate() {
    return List.copyOf(candidateIds.keySet());
  }

  /**
   * Returns whether {@code groupId} has asked for this node's vote since the last call, and can
   * elect no leader until this node creates a replica. Blocks after such a request.
   */
  public boolean isMissingVoter(int groupId) {
    Integer candidateId = candidateIds.remove(groupId);
    return candidateId != null
        && !hasFiles(groupId)
        && RecoveryProtocol.isMissingVoter(
            membership, groupId, candidateId, ReplicaStatus.createAbsent(findSuccessors(groupId)));
  }

  /** Throws 57P03 if the group has files here that are not open. May block. */
  public ReplicaStatus answerPoll(int senderId, Poll poll) {
    int groupId = poll.groupId();
    if (!replicas.containsKey(groupId) && !hasFiles(groupId)) {
      return addMissingCommit(groupId, ReplicaStatus.createAbsent(findSuccessors(groupId)));
    }
    return getReplica(groupId).answerPoll(senderId, poll);
  }

  /**
   * Opens the sync record, and passes on its era, which a restored disk may lack. Call before any
   * peer is answered, and then periodically: see {@link SyncRecordFile#ensureOpen}.
   */
  public void loadSyncRecord() {
    syncRecordFile.ensureOpen(membership.getClusterId());
    syncRecordFile
        .findRecord()
        .ifPresent(saved -> membership.recordMetadataEra(Eras.getEra(saved.term())));
  }

  /** Returns {@code status} with the commit that the sync record names and its log lacks. */
  ReplicaStatus addMissingCommit(int groupId, ReplicaStatus status) {
    if (groupId >= 0 || status.isRunning()) {
      return status;
    }
    loadSyncRecord();
    return syncRecordFile
        .findCommitAfter(status.lastPosition())
        .map(status::withMissingCommit)
        .orElse(status);
  }

  /** Call before an applied entry is acknowledged. */
  void recordCommit(int groupId, LogPosition position) {
    if (groupId < 0) {
      syncRecordFile.recordCommit(position);
    }
  }

  /** Returns why replicas are waiting in their recovery gates, by group id. */
  public Map<Integer, RecoveryDecision.Wait> describeWaits() {
    Map<Integer, RecoveryDecision.Wait> waits = new TreeMap<>();
    replicas.forEach(
        (groupId, replica) -> replica.findWait().ifPresent(wait -> waits.put(groupId, wait)));
    return waits;
  }

  /**
   * Tells the waiting replicas that this disk was not restored from a backup. See {@link
   * RecoveryProtocol#confirmDisk}.
   */
  public void confirmDisk(boolean isForced) {
    replicas.values().forEach(replica -> replica.confirmDisk(isForced));
  }

  /** Declines leadership transfers from now on, and makes {@link #close} a clean shutdown. */
  public void prepareShutdown() {
    isStopping = true;
    try (ExecutorService polls = Executors.newVirtualThreadPerTaskExecutor()) {
      replicas.values().forEach(replica -> polls.execute(replica::chooseConfirmingPeers));
    }
  }

  /** Does the periodic work of all replicas. Call about ten times a second. */
  public void runPeriodicTasks(long maxLogBytes) {
    // JRaft keeps the log since the second-last snapshot, so a log spans two intervals.
    long intervalBytes =
        Math.min(maxLogBytes / 2 / Math.max(1, replicas.size()), MAX_GROUP_LOG_BYTES);
    replicas.values().forEach(replica -> replica.submitPeriodicTasks(intervalBytes));
    queuesBySourceId.values().forEach(CatchUpQueue::probeSource);
  }

  /** Completes with the first failure after which a replica can never run in this process. */
  public CompletableFuture<Throwable> getFatalFailure() {
    return fatalFailure;
  }

  @Override
  public void close() {
    replicas.values().forEach(Replica::requestClose);
    replicas.values().forEach(Replica::awaitClosed);
    sharedLog.close();
  }

  Semaphore getScrubPermit() {
    return scrubPermit;
  }

  SharedLog getSharedLog() {
    return sharedLog;
  }

  GroupThreads getThreads(int groupId) {
    return groupId < 0 ? metadataThreads : shardThreads;
  }

  int countShardReplicas() {
    return replicas.size() - (replicas.containsKey(-1) ? 1 : 0);
  }

  boolean isStopping() {
    return isStopping;
  }

  Transport getTransport() {
    return transport;
  }

  /** Sends a request for the log or snapshot of {@code groupId} through a {@link CatchUpQueue}. */
  <Q, R> CompletableFuture<R> callSource(
      int sourceId, int groupId, Endpoint<Q, R> endpoint, Q request) {
    CatchUpQueue queue =
        queuesBySourceId.computeIfAbsent(
            sourceId, _ -> new CatchUpQueue(transport, sourceId, executor, System::nanoTime));
    CompletableFuture<R> reply = queue.submitRequest(groupId, endpoint, request);
    // After the submission, so that a concurrent close cannot miss the request.
    Replica<?> replica = replicas.get(groupId);
    if (replica == null || replica.isClosed()) {
      queue.cancelRequests(groupId);
    }
    return reply;
  }

  void cancelSourceCalls(int groupId) {
    queuesBySourceId.values().forEach(queue -> queue.cancelRequests(groupId));
  }

  /** Returns whether {@code groupId} has a member other than this node. */
  public boolean hasPeers(int groupId) {
    return getMembership().listMemberIds(groupId).stream().anyMatch(id -> id != getLocalNodeId());
  }

  SyncRecordFile getSyncRecordFile() {
    return syncRecordFile;
  }

  Membership getMembership() {
    return membership;
  }

  public int getLocalNodeId() {
    return transport.getLocalNodeId();
  }

  Duration getElectionTimeout() {
    return electionTimeout;
  }

  Executor getExecutor() {
    return executor;
  }

  private <T> CompletableFuture<T> runAsync(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, executor);
  }

  private CompletableFuture<RaftProtocol.Reply> handleCall(int senderId, RaftProtocol.Call call) {
    if (membership.getRetiredIds().contains(senderId)) {
      throw Futures.createUnavailable("node " + senderId + " was removed from the cluster");
    }
    if (call.kind() == RaftProtocol.Kind.GET_FILE) {
      recordCatchUpRequest(senderId);
      Replica<?> replica = getReplica(call.groupId());
      return runAsync(() -> readFile(replica, call));
    }
    if (call.kind() == RaftProtocol.Kind.REQUEST_VOTE && !replicas.containsKey(call.groupId())) {
      candidateIds.put(call.groupId(), senderId);
    }
    return getReplica(call.groupId()).handleCall(senderId, call);
  }

  /** Keeps all snapshots offered to the peer, whose other requests may wait in its queue. */
  private void recordCatchUpRequest(int peerId) {
    replicas.values().forEach(replica -> replica.recordCatchUpRequest(peerId));
  }

  private RaftProtocol.FileChunk readFile(RaftProtocol.ReadFile request) {
    RaftProtocol.FileChunk chunk = getReplica(request.groupId()).readFile(request);
    copyLimiter.acquire(chunk.bytes() == null ? 1 : Math.max(1, chunk.bytes().length));
    return chunk;
  }

  private RaftProtocol.Reply readFile(Replica<?> replica, RaftProtocol.Call call) {
    if (call.parseRequest() instanceof RpcRequests.GetFileRequest request
        && request.getOffset() == 0) {
      replica.requireIntactFile(request);
    }
    RaftProtocol.Reply reply = RequestDispatcher.readFile(call);
    copyLimiter.acquire(Math.max(1, reply.body().length));
    return reply;
  }

  private Replica<?> getReplica(int groupId) {
    Replica<?> replica = replicas.get(groupId);
    if (replica == null) {
      throw Futures.createUnavailable(
          "node " + getLocalNodeId() + " has no open replica of " + getGroupName(groupId));
    }
    return replica;
  }

  private Path getGroupDirectory(int groupId) {
    return directory.resolve(getGroupName(groupId));
  }

  private Path getSuccessorsFile(int groupId) {
    return directory.resolve(getGroupName(groupId) + ".successors");
  }

  private Path getTrashDirectory() {
    return directory.resolve("deleted");
  }
}
