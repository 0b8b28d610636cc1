package dev.convoy.storage.replica;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.storage.table.DeleteFilter;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.MarkFile;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.types.SqlException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the heap that the versions of one replica's delete marks take. A <em>round</em> moves
 * those of the segments with the most to {@link MarkFile}s, and drops the files that the horizon
 * has passed. It changes no result, so it is not logged. Thread-safe; no caller may hold the
 * command lock.
 */
final class MarkSpiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkSpiller.class);

  // All replicas of a node load their checkpoints and replay their logs before they get a share.
  private static final long INITIAL_LIMIT_BYTES = 256 << 10;
  // Beyond this multiple of the limit, commands wait for a round.
  private static final int STALL_FACTOR = 3;
  private static final int CHECKS_PER_LIMIT = 4;

  private final Object commandLock;
  private final Supplier<ReplicaState> currentState;
  private final SegmentFiles files;
  private final Executor executor;
  // Precedes commandLock. Only its holder replaces a segment's file.
  private final Object roundLock = new Object();
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final AtomicLong uncheckedBytes = new AtomicLong();
  // The heap of the marks that the last round could not spill, or any lower total since.
  private final AtomicLong residentBytes = new AtomicLong();
  private volatile long limitBytes = INITIAL_LIMIT_BYTES;
  // No file is obsolete while the horizon is lower.
  private final AtomicLong firstObsoleteVersion = new AtomicLong(Long.MAX_VALUE);

  private record Candidate(StoredTable table, StoredSegment stored, long byteCount) {}

  MarkSpiller(
      Object commandLock,
      Supplier<ReplicaState> currentState,
      SegmentFiles files,
      Executor executor) {
    this.commandLock = commandLock;
    this.currentState = currentState;
    this.files = files;
    this.executor = executor;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  void setLimitBytes(long byteCount) {
    limitBytes = byteCount;
  }

  /** Call after a command that may have added {@code markCount} marks. */
  void recordMarks(int markCount) {
    if (uncheckedBytes.addAndGet((long) DeleteMarks.LISTED_MARK_BYTES * markCount)
        > limitBytes / CHECKS_PER_LIMIT) {
      checkUsage();
    }
  }

  /** Call after the state has been replaced. */
  void registerRestoredFiles() {
    synchronized (roundLock) {
      residentBytes.set(0);
      firstObsoleteVersion.set(Long.MAX_VALUE);
      for (StoredTable table : currentState.get().tables.values()) {
        table.getSegmentIndex().findMarked().forEach(stored -> register(stored.marks().getFile()));
      }
    }
  }

  private void register(@Nullable MarkFile file) {
    if (file != null) {
      firstObsoleteVersion.accumulateAndGet(file.getMaxVersion(), Math::min);
    }
  }

  /** Starts a round if the marks exceed the limit, and waits for it if they do by far. */
  void checkUsage() {
    long spillableBytes = measureSpillableBytes();
    if (spillableBytes / STALL_FACTOR > limitBytes) {
      runRound();
    } else if (spillableBytes > limitBytes) {
      scheduleRound();
    }
  }

  /** Starts a round if the marks exceed the limit or a file is obsolete. Never waits. */
  void scheduleRoundIfDue() {
    long version = firstObsoleteVersion.get();
    if (measureSpillableBytes() > limitBytes
        || (version != Long.MAX_VALUE && version <= currentState.get().horizon)) {
      scheduleRound();
    }
  }

  private long measureSpillableBytes() {
    uncheckedBytes.set(0);
    long markBytes = currentState.get().getMarkBytes();
    return markBytes - residentBytes.accumulateAndGet(markBytes, Math::min);
  }

  private void scheduleRound() {
    if (!isScheduled.getAndSet(true)) {
      executor.execute(
          () -> {
            isScheduled.set(false);
            runRound();
          });
    }
  }

  private void runRound() {
    synchronized (roundLock) {
      ReplicaState state = currentState.get();
      List<Candidate> candidates = surveySegments(state);
      candidates.sort(Comparator.comparingLong(Candidate::byteCount).reversed());
      long remainingBytes = candidates.stream().mapToLong(Candidate::byteCount).sum();
      try {
        for (int i = 0; i < candidates.size() && remainingBytes > limitBytes / 2; i++) {
          spillMarks(state, candidates.get(i));
          remainingBytes -= candidates.get(i).byteCount();
        }
      } catch (UncheckedIOException e) {
        LOGGER.warn("Cannot move delete marks to disk: {}", String.valueOf(e.getCause()));
      }
    }
  }

  /** Drops the obsolete files, and returns the segments whose marks are worth spilling. */
  @GuardedBy("roundLock")
  private List<Candidate> surveySegments(ReplicaState state) {
    long horizon;
    synchronized (commandLock) {
      horizon = state.getMarkHorizon();
    }
    firstObsoleteVersion.set(Long.MAX_VALUE);
    List<Candidate> candidates = new ArrayList<>();
    long unspillableBytes = 0;
    for (StoredTable table : state.tables.values()) {
      for (StoredSegment stored : table.getSegmentIndex().findMarked()) {
        MarkFile file = stored.marks().getFile();
        if (file != null && file.getMaxVersion() <= horizon) {
          updateMarks(state, table, stored, marks -> marks.dropFile(state.getMarkHorizon()));
          continue;
        }
        register(file);
        // Pending marks become spillable without any growth that would start a round.
        unspillableBytes +=
            stored.marks().estimateHeapBytes()
                - stored.estimateSpillableBytes(DeleteFilter.NOT_ABORTED);
        long byteCount = stored.estimateSpillableBytes(DeleteFilter.COMMITTED);
        if (byteCount > 0) {
          candidates.add(new Candidate(table, stored, byteCount));
        }
      }
    }
    residentBytes.set(unspillableBytes);
    return candidates;
  }

  @GuardedBy("roundLock")
  private void spillMarks(ReplicaState state, Candidate candidate) {
    try (SegmentFiles.Pin _ = files.pin()) {
      long horizon;
      StoredSegment stored;
      synchronized (commandLock) {
        horizon = state.getMarkHorizon();
        stored =
            updateMarks(
                state, candidate.table(), candidate.stored(), marks -> marks.compress(horizon));
      }
      if (stored == null || stored.estimateSpillableBytes(DeleteFilter.COMMITTED) == 0) {
        return;
      }
      MarkFile file = stored.marks().writeFile(horizon, files);
      if (file != null
          && updateMarks(state, candidate.table(), stored, marks -> marks.moveToFile(file))
              == null) {
        files.delete(requireNonNull(file.versions()).segment());
      } else {
        register(file);
      }
    } catch (SqlException e) {
      // The segment has reported its corrupt file, and is no candidate from now on.
      LOGGER.error("Cannot move delete marks to disk: {}", e.getMessage());
    }
  }

  /** Returns the changed segment, or null if the replica no longer has {@code stored}. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable StoredSegment updateMarks(
      ReplicaState state,
      StoredTable table,
      StoredSegment stored,
      UnaryOperator<DeleteMarks> update) {
    synchronized (commandLock) {
      return state == currentState.get() ? table.updateMarks(stored, update) : null;
    }
  }
}
