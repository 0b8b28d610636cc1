package dev.convoy.storage.scan;

import dev.convoy.storage.segment.Chunk;
import dev.convoy.storage.segment.ResidentPages;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.StoredSegment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.ListIterator;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Returns the candidate segments of one scan, and has them read from disk ahead of their use. Not
 * thread-safe.
 */
final class ScanPrefetcher {
  // The limits of what is being read from disk while the current segment is scanned.
  private static final int MAX_SEGMENT_COUNT = 64;
  private static final int MAX_BYTES = 4 << 20;

  private static final int WINDOW_STEP = 2;
  private static final int SEGMENTS_PER_CHECKPOINT = 128;

  private final ListIterator<StoredSegment> segments;
  private final Predicate<StoredSegment> isCandidate;
  private final ScanTask task;
  private final Queue<Candidate> candidates = new ArrayDeque<>();
  private Function<Segment, List<Chunk>> listRanges;
  private long byteCount;
  // It grows slowly, because the first rows may end the scan, or set a bound that excludes most
  // segments.
  private int windowSize = WINDOW_STEP;

  private record Candidate(StoredSegment stored, ResidentPages.Prefetch prefetch, long byteCount) {}

  ScanPrefetcher(
      List<StoredSegment> segments,
      Predicate<StoredSegment> isCandidate,
      Function<Segment, List<Chunk>> listRanges,
      ScanTask task) {
    this.segments = segments.listIterator();
    this.isCandidate = isCandidate;
    this.listRanges = listRanges;
    this.task = task;
  }

  /** Returns the next candidate, or null. It waits for the disk while other tasks use the core. */
  @Nullable StoredSegment awaitNextSegment() {
    while (candidates.size() < windowSize && byteCount < MAX_BYTES && segments.hasNext()) {
      StoredSegment stored = segments.next();
      if (segments.nextIndex() % SEGMENTS_PER_CHECKPOINT == 0) {
        task.checkpoint();
      }
      if (isCandidate.test(stored)) {
        addCandidate(stored);
      }
    }
    if (candidates.isEmpty()) {
      return null;
    }
    windowSize = Math.min(MAX_SEGMENT_COUNT, windowSize + WINDOW_STEP);
    Candidate next = removeCandidate();
    next.prefetch().await(task::awaitDisk);
    return next.stored();
  }

  /** Reads other ranges from now on, starting with those of {@code current}. */
  void changeRanges(Function<Segment, List<Chunk>> newListRanges, Segment current) {
    listRanges = newListRanges;
    ResidentPages.Prefetch prefetch = current.prefetch(listRanges.apply(current));
    for (int remaining = candidates.size(); remaining > 0; remaining--) {
      addCandidate(removeCandidate().stored());
    }
    prefetch.await(task::awaitDisk);
  }

  private void addCandidate(StoredSegment stored) {
    List<Chunk> ranges = listRanges.apply(stored.segment());
    long rangeBytes = 0;
    for (Chunk range : ranges) {
      rangeBytes += range.length();
    }
    candidates.add(
        new Candidate(
            stored,
            ranges.isEmpty() ? ResidentPages.Prefetch.DONE : stored.segment().prefetch(ranges),
            rangeBytes));
    byteCount += rangeBytes;
  }

  private Candidate removeCandidate() {
    byteCount -= candidates.element().byteCount();
    return candidates.remove();
  }
}
