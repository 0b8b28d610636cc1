package dev.convoy.storage.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.AcceptedLoss;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TableInventory;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.checkpoint.CheckpointLoader;
import dev.convoy.storage.compaction.Compaction;
import dev.convoy.storage.compaction.CompactionPlanner;
import dev.convoy.storage.migration.CommandReplay;
import dev.convoy.storage.migration.ManifestConverter;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.storage.statistics.TableSummarizer;
import dev.convoy.storage.statistics.TableSummary;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.PreservedRows;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.storage.write.TransactionState;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard replica. Thread-safe. Scans never wait for commands, and commands wait for compaction
 * only while it is far behind.
 */
public final class ReplicaStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStore.class);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  // Each merge slows one shard, and with it every query, so merges that gain little are rare.
  private static final Duration COLD_MERGE_INTERVAL = Duration.ofMinutes(5);

  // A search for a merge of this duration is followed by a pause of one settling time: 2% of a
  // core.
  private static final double SLOW_SEARCH_NANOS = 1e8;
  private static final int MAX_SEARCH_PAUSE = 4;

  /** The most heap that the committed recent rows of one replica should take. */
  public static final long MAX_RECENT_BYTES = 16 << 20;

  // For this many planning rounds after a flush, a fruitless search is repeated without a pause.
  private static final int STREAM_ROUND_COUNT = 5;
  // While every round flushes, only one in this many plans an optional rewrite.
  private static final int OPTIONAL_REWRITE_ROUND_COUNT = 8;

  private static final int MAX_REMOVAL_COUNT = 2048;
  private static final int MAX_REORDERED_JOB_COUNT = 512;
  private static final int MAX_CLEANUP_COUNT = 8;
  private static final int MAX_QUEUED_MERGE_COUNT = 64;

  // Beyond this multiple of the limits on recent rows and queued merges, commands wait for jobs.
  private static final int STALL_FACTOR = 4;

  // Commands that wait for flushes run jobs themselves, possibly on all replicas at once.
  private static final Semaphore JOB_PERMITS =
      new Semaphore(CompactionPlanner.MAX_RUNNING_JOB_COUNT, true);

  private final SegmentFiles files;
  private final DiskSpace diskSpace;
  private final Executor compactionExecutor;
  private final Consumer<SqlException> corruptionListener;
  // Held by whatever changes the state or needs all of it.
  private final Object commandLock = new Object();
  // By identity: a restored checkpoint can hold an equal job for other table objects.
  private final Set<CompactionJob> runningJobs = Sets.newIdentityHashSet();
  private final WriteThrottle throttle = new WriteThrottle();
  private volatile long recentByteLimit = MAX_RECENT_BYTES;
  private volatile boolean hasFullPeer;
  private volatile ReplicaState state;
  private volatile long searchEndNanos = System.nanoTime();
  // The pause before the next search for a merge, in units of the settling time.
  private volatile double searchPause = 1;
  private volatile long coldSearchNanos =
      System.nanoTime() - ThreadLocalRandom.current().nextLong(COLD_MERGE_INTERVAL.toNanos());
  // The calls of planCompactions: their count, and the last ones that planned these jobs.
  private final AtomicLong roundCount = new AtomicLong();
  private volatile long flushRound = -STREAM_ROUND_COUNT;
  private volatile long optionalRewriteRound;
  // The tasks that the executor has not started.
  private int waitingTaskCount;
  private boolean isClosed;

  /**
   * Creates an empty store and clears {@code directory}: durable state is a checkpoint plus the log
   * after it.
   *
   * @param corruptionListener is told when a stored block fails its checksum; it must not block
   * @param hasPeers whether another replica can replace a corrupt file
   */
  public ReplicaStore(
      Path directory,
      Executor compactionExecutor,
      Consumer<SqlException> corruptionListener,
      BooleanSupplier hasPeers,
      DiskSpace diskSpace) {
    this.diskSpace = diskSpace;
    this.files = new SegmentFiles(directory, corruptionListener, hasPeers);
    this.compactionExecutor = compactionExecutor;
    this.corruptionListener = corruptionListener;
    this.state = new ReplicaState(files);
  }

  /**
   * Applies the next command of the log. After an exception (XX001, or an I/O failure) the store
   * must be restored.
   */
  public CommandResult apply(ShardCommand command) {
    CommandResult result;
    synchronized (commandLock) {
      result = getOpenState().apply(command);
    }
    if (command instanceof ShardCommand.Compact) {
      startLoggedCompaction();
    } else if (command instanceof ShardCommand.Resolve) {
      scheduleCompaction();
    }
    return result;
  }

  /** As {@link #apply}, for a log entry that precedes the first cluster version. */
  public <T> T replayLegacyEntry(Function<CommandReplay, T> entry) {
    T result;
    boolean hasNewJob;
    synchronized (commandLock) {
      ReplicaState current = getOpenState();
      long compactionCount = current.compactionCount;
      result = entry.apply(new CommandReplay(current));
      hasNewJob = current.compactionCount > compactionCount;
    }
    if (hasNewJob) {
      startLoggedCompaction();
    }
    return result;
  }

  private ReplicaState getOpenState() {
    if (isClosed) {
      throw new IllegalStateException("the store is closed");
    }
    return state;
  }

  private long countQueuedMerges() {
    synchronized (commandLock) {
      return state.compactionJobs.stream().filter(job -> !job.command().isFlush()).count();
    }
  }

  private void startLoggedCompaction() {
    boolean hasProgressed = true;
    while (hasProgressed
        && (getRecentBytes() > STALL_FACTOR * recentByteLimit
            || countQueuedMerges() > STALL_FACTOR * MAX_QUEUED_MERGE_COUNT)) {
      hasProgressed = tryRunCompaction() || awaitRunningJob();
    }
    scheduleCompaction();
  }

  /**
   * Makes later commands follow the rules of {@code clusterVersion}, unless the store has a higher
   * one. Every commit that precedes the first cluster version must be resolved.
   */
  public void raiseClusterVersion(ClusterVersion clusterVersion) {
    synchronized (commandLock) {
      ReplicaState current = getOpenState();
      if (!current.clusterVersion.isAtLeast(clusterVersion)) {
        new CommandReplay(current).abortUnverifiedTransactions();
        current.clusterVersion = clusterVersion.requireKnown();
      }
    }
  }

  public ClusterVersion getClusterVersion() {
    return state.clusterVersion;
  }

  /** See {@link PreservedRows#acceptLoss}. */
  public void acceptLoss(AcceptedLoss loss, ShardCommand.Resolve survivors) {
    synchronized (commandLock) {
      getOpenState().preservedRows.acceptLoss(loss, survivors);
    }
  }

  /**
   * Returns the tables that had a commit at the loss at {@code lossVersion}, once that is applied.
   */
  public Optional<List<TableInventory>> listTablesAfterLoss(long lossVersion) {
    synchronized (commandLock) {
      return Optional.of(state.preservedRows)
          .filter(rows -> rows.getLossVersion() >= lossVersion)
          .map(PreservedRows::listTables);
    }
  }

  /** The caller ensures that this replica has applied every prepare that {@code snapshot} sees. */
  public TableReader createReader(ReadSnapshot snapshot) {
    return (request, task) -> state.startScan(snapshot, request, task);
  }

  public long getResolvedVersion() {
    return state.resolvedVersion;
  }

  public long getHorizon() {
    return state.horizon;
  }

  public List<TransactionId> getPendingTransactions() {
    return listTransactions(TransactionState::isPending);
  }

  /** Returns the pending transactions that the other replicas may lack. */
  public List<TransactionId> getUncertainTransactions() {
    return listTransactions(transaction -> transaction.isPending() && transaction.isUncertain());
  }

  private List<TransactionId> listTransactions(Predicate<TransactionState> isIncluded) {
    return state.transactions.entrySet().stream()
        .filter(entry -> isIncluded.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Sets the heap beyond which committed recent rows are flushed, also those of small tables. */
  public void setRecentByteLimit(long byteCount) {
    recentByteLimit = byteCount;
  }

  /** Sets whether the disk of another member of the shard is nearly full. */
  public void setFullPeer(boolean isPresent) {
    hasFullPeer = isPresent;
  }

  private long getRecentBytes() {
    return sumOverTables(StoredTable::getRecentBytes);
  }

  /** Returns the heap that recent rows and delete marks take. */
  public long estimateWriteHeapBytes() {
    return getRecentBytes()
        + sumOverTables(table -> table.getSegmentIndex().getTotals().markBytes());
  }

  /** Returns the heap that unresolved writes take besides their rows, marks and chunks. */
  public long estimateWriteOverheadBytes() {
    return sumOverTransactions(TransactionState::estimateOverheadBytes);
  }

  /** Returns the heap that the descriptions of the segments take. */
  public long estimateSegmentHeapBytes() {
    return sumOverTables(StoredTable::estimateSegmentBytes);
  }

  /** Returns the heap that the tables take however few rows they have. */
  public long estimateTableHeapBytes() {
    return sumOverTables(StoredTable::estimateMinimumBytes);
  }

  /** Returns the size of the chunks whose prepares have not been accepted. */
  public long getChunkBytes() {
    return sumOverTransactions(TransactionState::getChunkBytes);
  }

  private long sumOverTables(ToLongFunction<StoredTable> measure) {
    return state.tables.values().stream().mapToLong(measure).sum();
  }

  private long sumOverTransactions(ToLongFunction<TransactionState> measure) {
    return state.transactions.values().stream().mapToLong(measure).sum();
  }

  /** Returns the heap that the small writes of {@code transaction} take. */
  public long estimateHeapBytes(TransactionId transaction) {
    TransactionState found = state.transactions.get(transaction);
    return found == null ? 0 : found.heapBytes + found.getWiderSegmentBytes();
  }

  public boolean containsTable(long tableId) {
    return state.tables.containsKey(tableId);
  }

  public Set<Long> getTableIds() {
    return Set.copyOf(state.tables.keySet());
  }

  /** See {@link StoredTable#estimateRowCount}. */
  public long estimateRowCount(long tableId) {
    StoredTable table = state.tables.get(tableId);
    return table != null ? table.estimateRowCount() : 0;
  }

  /** Returns the size of each table's segment files, by table id. */
  public Map<Long, Long> measureTableBytes() {
    Map<Long, Long> byteCounts = new HashMap<>();
    state.tables.forEach(
        (tableId, table) ->
            byteCounts.put(
                tableId,
                table.getSegments().stream()
                    .mapToLong(stored -> stored.segment().getByteCount())
                    .sum()));
    return byteCounts;
  }

  /** Returns the size of all segment files. */
  public long getStoredBytes() {
    return files.getStoredBytes();
  }

  /** Returns the total size of the segments deleted so far. A checkpoint may still link them. */
  public long getDeletedBytes() {
    return files.getDeletedBytes();
  }

  public TableSummary summarizeTable(TableDescriptor table) {
    return TableSummarizer.summarize(
        Objects.requireNonNullElseGet(
            state.tables.get(table.tableId()), () -> new StoredTable(table, files)),
        table);
  }

  /**
   * Returns the compactions for the leader to log, in order: flushes, then merges. While a member
   * is short of disk space, jobs that free some come first.
   */
  public List<ShardCommand.Compact> planCompactions() {
    return planCompactions(SETTLING_TIME, COLD_MERGE_INTERVAL);
  }

  public List<ShardCommand.Compact> planCompactions(
      Duration settlingTime, Duration coldMergeInterval) {
    long now = System.nanoTime();
    ReplicaState current;
    List<StoredTable> tables;
    List<ShardCommand.Compact> commands;
    List<CompactionJob> queuedJobs;
    long compactionCount;
    boolean isShortOfSpace = isShortOfSpace();
    boolean needsCleanup = isShortOfSpace || hasFullPeer;
    synchronized (commandLock) {
      current = state;
      commands = new ArrayList<>(CompactionPlanner.planFlushes(current, recentByteLimit));
      queuedJobs = List.copyOf(current.compactionJobs);
      compactionCount = current.compactionCount;
      tables =
          current.tables.values().stream()
              .filter(table -> !current.dropVersions.containsKey(table.getDescriptor().tableId()))
              .collect(Collectors.toCollection(ArrayList::new));
    }
    long round = roundCount.incrementAndGet();
    if (!commands.isEmpty()) {
      flushRound = round;
    }
    // The search visits every segment, so one that is slow or finds nothing is not repeated at
    // once.
    if (now - searchEndNanos < searchPause * (double) settlingTime.toNanos()) {
      return commands;
    }
    List<Long> mergedTableIds =
        queuedJobs.stream()
            .map(CompactionJob::command)
            .filter(command -> !command.isFlush())
            .map(ShardCommand.Compact::tableId)
            .toList();
    tables.removeIf(
        table -> !needsCleanup && mergedTableIds.contains(table.getDescriptor().tableId()));
    // The tables take turns in the jobs of which a search plans one.
    Collections.rotate(tables, (int) compactionCount);
    List<CompactionPlanner> planners =
        tables.stream()
            .map(table -> new CompactionPlanner(table, current, now - settlingTime.toNanos()))
            .toList();
    List<ShardCommand.Compact> merges =
        needsCleanup ? planCleanups(planners, queuedJobs) : List.of();
    boolean isStreaming = round - flushRound < STREAM_ROUND_COUNT;
    boolean isFruitless = false;
    if (!isShortOfSpace && merges.isEmpty() && (!needsCleanup || mergedTableIds.isEmpty())) {
      merges =
          planners.stream()
              .flatMap(planner -> planner.planRequiredMerges().stream())
              .limit(Math.max(0, MAX_QUEUED_MERGE_COUNT - mergedTableIds.size()))
              .toList();
      if (merges.isEmpty() && mergedTableIds.isEmpty()) {
        merges = planFirst(planners, planner -> planner.planNeighbourMerge(false));
        if (merges.isEmpty()
            && (commands.isEmpty()
                || round - optionalRewriteRound >= OPTIONAL_REWRITE_ROUND_COUNT)) {
          optionalRewriteRound = round;
          merges = planFirst(planners, CompactionPlanner::planOptionalRewrite);
        }
        isFruitless = merges.isEmpty() && !isStreaming;
        if (merges.isEmpty() && now - coldSearchNanos >= coldMergeInterval.toNanos()) {
          coldSearchNanos = now;
          merges = planFirst(planners, planner -> planner.planNeighbourMerge(true));
        }
      }
    }
    merges.forEach(merge -> commands.add(merge.withNumber(compactionCount + commands.size())));
    searchEndNanos = System.nanoTime();
    searchPause =
        Math.clamp(
            (double) (searchEndNanos - now) / SLOW_SEARCH_NANOS,
            isFruitless && !needsCleanup ? 1 : 0,
            MAX_SEARCH_PAUSE);
    return commands;
  }

  /** Returns the removals of empty tables for the leader to log. */
  public List<ShardCommand.RemoveEmptyTable> planTableRemovals() {
    synchronized (commandLock) {
      ReplicaState current = state;
      return current.tables.entrySet().stream()
          .filter(entry -> entry.getValue().isEmpty())
          .limit(MAX_REMOVAL_COUNT)
          .map(entry -> new ShardCommand.RemoveEmptyTable(entry.getKey(), current.resolvedVersion))
          .toList();
    }
  }

  /** Plans one job for each of some tables. Behind {@code queuedJobs}, it only drops segments. */
  private List<ShardCommand.Compact> planCleanups(
      List<CompactionPlanner> planners, List<CompactionJob> queuedJobs) {
    long maxBytes = queuedJobs.isEmpty() ? diskSpace.measureMergeLimitBytes() : 0;
    Set<Long> queuedIds =
        queuedJobs.stream().flatMap(CompactionJob::streamSegmentIds).collect(Collectors.toSet());
    return planners.stream()
        .flatMap(planner -> planner.planCleanup(maxBytes, queuedIds).stream())
        .limit(MAX_CLEANUP_COUNT)
        .toList();
  }

  /** Returns whether the disk's reserve is in use. */
  public boolean isShortOfSpace() {
    return diskSpace.measureSpareBytes() < 0;
  }

  private static List<ShardCommand.Compact> planFirst(
      List<CompactionPlanner> planners,
      Function<CompactionPlanner, Optional<ShardCommand.Compact>> planJob) {
    return planners.stream().map(planJob).flatMap(Optional::stream).limit(1).toList();
  }

  /** Adapts the delay of writes to the unfinished jobs. Call about once a second. */
  public void updateWriteDelay() {
    synchronized (commandLock) {
      throttle.startRound(state);
    }
  }

  /**
   * Returns how long a leader waits before it logs an entry with rows. See {@link WriteThrottle}.
   */
  public Duration computeWriteDelay(int entryBytes) {
    return throttle.computeDelay(entryBytes);
  }

  /**
   * Starts the jobs that can run. Call regularly, to try again one that has failed or lacked disk
   * space.
   */
  public void scheduleCompaction() {
    int newTaskCount;
    synchronized (commandLock) {
      if (state.compactionJobs.isEmpty()
          || waitingTaskCount >= CompactionPlanner.MAX_RUNNING_JOB_COUNT) {
        return;
      }
      newTaskCount =
          Math.max(
              0,
              Math.min(listRunnableJobs().size(), CompactionPlanner.MAX_RUNNING_JOB_COUNT)
                  - waitingTaskCount);
      waitingTaskCount += newTaskCount;
    }
    for (int i = 0; i < newTaskCount; i++) {
      compactionExecutor.execute(this::runCompactionTask);
    }
  }

  private void runCompactionTask() {
    synchronized (commandLock) {
      waitingTaskCount--;
    }
    if (tryRunCompaction()) {
      scheduleCompaction();
    }
  }

  /**
   * Returns the jobs that have not started and share no rows with an earlier one, flushes first.
   * Their outputs are the same as in log order.
   */
  private List<CompactionJob> listRunnableJobs() {
    List<CompactionJob> runnable = new ArrayList<>();
    Set<Long> usedSegmentIds = new HashSet<>();
    Set<Long> flushedTableIds = new HashSet<>();
    for (CompactionJob job : Iterables.limit(state.compactionJobs, MAX_REORDERED_JOB_COUNT)) {
      boolean followsFlush =
          job.command().isFlush() && !flushedTableIds.add(job.command().tableId());
      if (!followsFlush
          && !runningJobs.contains(job)
          && job.streamSegmentIds().noneMatch(usedSegmentIds::contains)) {
        runnable.add(job);
      }
      job.streamSegmentIds().forEach(usedSegmentIds::add);
    }
    runnable.sort(Comparator.comparing(job -> !job.command().isFlush()));
    return runnable;
  }

  /** Runs one job. Returns false if none can run and has disk space, or if it fails. */
  private boolean tryRunCompaction() {
    JOB_PERMITS.acquireUninterruptibly();
    try {
      List<CompactionJob> jobs;
      synchronized (commandLock) {
        jobs = listRunnableJobs();
      }
      return jobs.stream().anyMatch(this::tryClaimAndRunJob);
    } catch (SqlException e) {
      corruptionListener.accept(e);
    } catch (UncheckedIOException e) {
      LOGGER.warn("compaction failed", e);
    } finally {
      JOB_PERMITS.release();
    }
    return false;
  }

  private boolean tryClaimAndRunJob(CompactionJob job) {
    synchronized (commandLock) {
      if (!runningJobs.add(job)) {
        return false;
      }
    }
    try {
      return tryRunJob(job);
    } finally {
      synchronized (commandLock) {
        runningJobs.remove(job);
        commandLock.notifyAll();
      }
    }
  }

  /** Waits for the end of a running job. Returns false if none is running. */
  private boolean awaitRunningJob() {
    synchronized (commandLock) {
      List<CompactionJob> awaited = List.copyOf(runningJobs);
      try {
        while (!awaited.isEmpty() && runningJobs.containsAll(awaited)) {
          commandLock.wait();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
      return !awaited.isEmpty();
    }
  }

  /** Returns false if {@code job} lacks disk space. */
  @SuppressWarnings(
      "ReferenceEquality") // A restored checkpoint can hold an equal job for other table objects.
  private boolean tryRunJob(CompactionJob job) {
    Compaction compaction;
    synchronized (commandLock) {
      if (state.compactionJobs.stream().noneMatch(queued -> queued == job)) {
        return true;
      }
      compaction =
          new Compaction(job, requireNonNull(state.tables.get(job.command().tableId())), files);
    }
    try (compaction) {
      long outputBytes = compaction.estimateMergedBytes();
      if (!diskSpace.tryStartMerge(outputBytes)) {
        return false;
      }
      boolean isMerged;
      try {
        isMerged = tryMerge(compaction);
      } finally {
        diskSpace.finishMerge(outputBytes);
      }
      synchronized (commandLock) {
        if (state.compactionJobs.stream().anyMatch(queued -> queued == job)) {
          if (isMerged) {
            compaction.install();
          }
          state.compactionJobs.remove(job);
        }
      }
    }
    return true;
  }

  /** Returns false if an input is corrupt for good. Its job would block all later ones. */
  private boolean tryMerge(Compaction compaction) {
    try {
      compaction.merge();
      return true;
    } catch (SqlException e) {
      if (!files.isPermanentCorruption(e)) {
        throw e;
      }
      LOGGER.error("Skipping a merge: {}", e.getMessage());
      return false;
    }
  }

  /** See {@link ReplicaState#needsLogReplay}. */
  public boolean needsLogReplay() {
    synchronized (commandLock) {
      return state.needsLogReplay();
    }
  }

  /** Captures the state after the last applied command. */
  public Checkpoint createCheckpoint() {
    synchronized (commandLock) {
      return new Checkpoint(state);
    }
  }

  /**
   * Replaces the state by that of a checkpoint on the same file system. Running scans are not
   * affected.
   */
  public void restoreCheckpoint(Path checkpointDirectory) throws IOException {
    ReplicaState restored = new ReplicaState(files);
    ReplicaState discarded = restored;
    try {
      new CheckpointLoader(checkpointDirectory, restored).loadState(new ManifestConverter());
      synchronized (commandLock) {
        if (!isClosed) {
          discarded = state;
          state = restored;
        }
      }
    } finally {
      discarded.discard();
    }
    scheduleCompaction();
  }

  @Override
  public void close() {
    synchronized (commandLock) {
      isClosed = true;
      state.discard();
    }
  }
}
