package dev.convoy.storage.table;

import com.google.common.primitives.Ints;
import dev.convoy.storage.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Delete marks by ascending position. Immutable. A mark that was committed when the run was built
 * keeps only its version, so that its stamp can be freed.
 */
final class MarkRun {
  private static final int OVERHEAD_BYTES = 96;

  private final int size;
  private final int[] positions;
  // A commit version, or the complement of an index in pendingStamps.
  private final long[] versions;
  private final List<WriteStamp> pendingStamps;
  private final int[] pendingPositions;
  private final long minVersion;
  private final long maxVersion;

  private MarkRun(Builder builder) {
    size = builder.size;
    boolean isFull = size == builder.positions.length;
    positions = isFull ? builder.positions : Arrays.copyOf(builder.positions, size);
    versions = isFull ? builder.versions : Arrays.copyOf(builder.versions, size);
    pendingStamps = List.copyOf(builder.pendingStamps);
    pendingPositions = builder.pendingPositions;
    minVersion = builder.minVersion;
    maxVersion = builder.maxVersion;
  }

  /** Takes marks by ascending position, and omits the aborted ones. */
  static final class Builder {
    private final int[] positions;
    private final long[] versions;
    private final List<WriteStamp> pendingStamps = new ArrayList<>();
    private int[] pendingPositions = new int[0];
    private int size;
    private long minVersion = Long.MAX_VALUE;
    private long maxVersion = Long.MIN_VALUE;

    Builder(int capacity) {
      positions = new int[capacity];
      versions = new long[capacity];
    }

    void addMark(int position, WriteStamp stamp) {
      long version = stamp.getVersion();
      if (version == WriteStamp.PENDING) {
        positions[size] = position;
        versions[size++] = ~pendingStamps.size();
        pendingPositions =
            Ints.ensureCapacity(
                pendingPositions, pendingStamps.size() + 1, pendingStamps.size() + 3);
        pendingPositions[pendingStamps.size()] = position;
        pendingStamps.add(stamp);
      } else if (version != Outcome.ABORTED) {
        addCommittedMark(position, version);
      }
    }

    private void addCommittedMark(int position, long version) {
      positions[size] = position;
      versions[size++] = version;
      minVersion = Math.min(minVersion, version);
      maxVersion = Math.max(maxVersion, version);
    }

    private void copyMark(MarkRun run, int index) {
      if (run.versions[index] < 0) {
        addMark(run.positions[index], run.getStamp(index));
      } else {
        addCommittedMark(run.positions[index], run.versions[index]);
      }
    }

    MarkRun buildRun() {
      return new MarkRun(this);
    }
  }

  /** Returns marks at the ascending {@code positions}. */
  static MarkRun of(int[] positions, WriteStamp stamp) {
    Builder builder = new Builder(positions.length);
    for (int position : positions) {
      builder.addMark(position, stamp);
    }
    return builder.buildRun();
  }

  MarkRun mergeWith(MarkRun other) {
    Builder merged = new Builder(size + other.size);
    for (int left = 0, right = 0; left < size || right < other.size; ) {
      if (right == other.size || (left < size && positions[left] < other.positions[right])) {
        merged.copyMark(this, left++);
      } else {
        merged.copyMark(other, right++);
      }
    }
    return merged.buildRun();
  }

  MarkRun removeMarks(RoaringBitmap removedPositions) {
    Builder remaining = new Builder(size);
    for (int i = 0; i < size; i++) {
      if (!removedPositions.contains(positions[i])) {
        remaining.copyMark(this, i);
      }
    }
    return remaining.buildRun();
  }

  /** Returns 0 if the run is empty. */
  int getLastPosition() {
    return size == 0 ? 0 : positions[size - 1];
  }

  int getSize() {
    return size;
  }

  private WriteStamp getStamp(int index) {
    long version = versions[index];
    return version < 0 ? pendingStamps.get((int) ~version) : WriteStamp.ofOutcome(version);
  }

  @Nullable WriteStamp findStamp(int position) {
    int index = Arrays.binarySearch(positions, 0, size, position);
    return index < 0 ? null : getStamp(index);
  }

  boolean hasAbortedMark() {
    return pendingStamps.stream().anyMatch(WriteStamp::isAborted);
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + (long) DeleteMarks.LISTED_MARK_BYTES * positions.length
        + (long) Integer.BYTES * pendingStamps.size();
  }

  private boolean excludesAllCommits(DeleteFilter filter) {
    return maxVersion <= filter.afterVersion() || minVersion > filter.throughVersion();
  }

  /** Visits the committed marks only if {@code filter} divides their versions. */
  int countMarks(DeleteFilter filter) {
    int count = 0;
    for (WriteStamp stamp : pendingStamps) {
      count += filter.test(stamp) ? 1 : 0;
    }
    if (excludesAllCommits(filter)) {
      return count;
    }
    if (filter.includesVersion(minVersion) && filter.includesVersion(maxVersion)) {
      return count + size - pendingStamps.size();
    }
    for (int i = 0; i < size; i++) {
      count += versions[i] >= 0 && filter.includesVersion(versions[i]) ? 1 : 0;
    }
    return count;
  }

  /** Visits the positions whose marks pass {@code filter}, in any order. */
  void forEachPosition(DeleteFilter filter, IntConsumer visitor) {
    for (int i = 0; i < pendingStamps.size(); i++) {
      if (filter.test(pendingStamps.get(i))) {
        visitor.accept(pendingPositions[i]);
      }
    }
    if (excludesAllCommits(filter)) {
      return;
    }
    for (int i = 0; i < size; i++) {
      if (versions[i] >= 0 && filter.includesVersion(versions[i])) {
        visitor.accept(positions[i]);
      }
    }
  }

  /** Visits the stamp and the position of each mark that is not aborted. */
  void forEachMark(ObjIntConsumer<WriteStamp> visitor) {
    for (int i = 0; i < size; i++) {
      WriteStamp stamp = getStamp(i);
      if (!stamp.isAborted()) {
        visitor.accept(stamp, positions[i]);
      }
    }
  }

  /**
   * Writes the marks to {@code target} from {@code offset} on. See {@link
   * DeleteMarks#encodeListedMarks}.
   */
  void encodeMarks(
      ToLongFunction<WriteStamp> encodeStamp, DeleteMarks.EncodedMarks target, int offset) {
    System.arraycopy(positions, 0, target.positions(), offset, size);
    long[] stamps = target.stamps();
    for (int i = 0; i < size; i++) {
      stamps[offset + i] = versions[i] < 0 ? encodeStamp.applyAsLong(getStamp(i)) : versions[i];
    }
  }

  /**
   * Visits stamps with their mark counts: that of each pending mark, one for all commits through
   * {@code horizon}, and one for each later commit that has {@code minCount} marks.
   */
  void countOutcomes(long horizon, int minCount, ObjIntConsumer<WriteStamp> visitor) {
    pendingStamps.forEach(stamp -> visitor.accept(stamp, 1));
    long[] laterVersions = new long[size];
    int laterCount = 0;
    int earlierCount = 0;
    for (int i = 0; i < size; i++) {
      if (versions[i] > horizon) {
        laterVersions[laterCount++] = versions[i];
      } else if (versions[i] >= 0) {
        earlierCount++;
      }
    }
    visitor.accept(WriteStamp.ofOutcome(horizon), earlierCount);
    if (laterCount >= minCount) {
      Arrays.sort(laterVersions, 0, laterCount);
      for (int start = 0, end = 1; end <= laterCount; end++) {
        if (end == laterCount || laterVersions[end] != laterVersions[start]) {
          if (end - start >= minCount) {
            visitor.accept(WriteStamp.ofOutcome(laterVersions[start]), end - start);
          }
          start = end;
        }
      }
    }
  }

  /** Moves each mark to the layer of its outcome, and returns the marks that have none. */
  MarkRun moveMarks(Map<WriteStamp.OutcomeKey, DeleteMarks.Layer> layers, long horizon) {
    DeleteMarks.Layer earliest = layers.get(WriteStamp.ofOutcome(horizon).getOutcomeKey(horizon));
    boolean hasOtherLayers = layers.size() > (earliest == null ? 0 : 1);
    Builder remaining = new Builder(size);
    for (int i = 0; i < size; i++) {
      DeleteMarks.Layer target = null;
      if (versions[i] >= 0 && versions[i] <= horizon) {
        target = earliest;
      } else if (versions[i] < 0 || hasOtherLayers) {
        target = layers.get(getStamp(i).getOutcomeKey(horizon));
      }
      if (target == null) {
        remaining.copyMark(this, i);
      } else {
        target.positions().add(positions[i]);
      }
    }
    return remaining.buildRun();
  }
}
