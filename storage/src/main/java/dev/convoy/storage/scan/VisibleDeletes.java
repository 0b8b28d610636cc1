package dev.convoy.storage.scan;

import com.google.common.collect.Iterables;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.table.DeleteFilter;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.WriteStamp;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows of a segment that a snapshot sees as deleted. It starts from a cached
 * <em>base</em>, the deletes through an earlier version, and so visits only the later marks.
 */
final class VisibleDeletes implements SegmentCache.Entry {
  private static final Base EMPTY_BASE = new Base(Outcome.ABORTED, List.of(), PositionSet.EMPTY);
  // The number of deletes between the two older bases.
  private static final int OLDER_BASE_DISTANCE = 32;

  private final int rowCount;
  // Concurrent queries do not scan in the order of their snapshots, so there are older bases.
  // Every base is valid by itself, so a race between two offers only costs time.
  private volatile Base newest = EMPTY_BASE;
  private volatile Base older = EMPTY_BASE;
  private volatile Base oldest = EMPTY_BASE;

  /**
   * Holds the deletes through {@code version}, and those of {@code pendingStamps}. These may be a
   * reader's own, or be aborted after a loss of data.
   */
  private record Base(long version, List<WriteStamp> pendingStamps, PositionSet positions) {
    boolean isSubsetOf(DeleteFilter filter) {
      return version <= filter.throughVersion()
          && (pendingStamps.isEmpty() || Iterables.all(pendingStamps, filter::test));
    }
  }

  VisibleDeletes(int rowCount) {
    this.rowCount = rowCount;
  }

  /**
   * Returns the positions whose marks pass {@code filter}. Unless it includes all versions, it must
   * be that of a snapshot: the replica has every commit through its version.
   */
  static PositionSet collectPositions(StoredSegment stored, DeleteFilter filter) {
    if (stored.marks().isEmpty()) {
      return PositionSet.EMPTY;
    }
    if (filter.afterVersion() != Outcome.ABORTED) {
      return addMarks(PositionSet.EMPTY, stored.marks(), filter);
    }
    VisibleDeletes cached =
        SegmentCache.PROCESS.findEntry(stored.segment().getInstanceId(), VisibleDeletes.class, 0);
    if (cached == null) {
      cached = new VisibleDeletes(stored.segment().getRowCount());
      SegmentCache.PROCESS.putEntry(stored.segment().getInstanceId(), 0, cached);
    }
    return cached.derivePositions(stored.marks(), filter);
  }

  PositionSet derivePositions(DeleteMarks marks, DeleteFilter filter) {
    long version = filter.throughVersion();
    Base base = findBase(filter);
    if (!base.isSubsetOf(filter)) {
      PositionSet reverted = tryRevertDeletes(base, marks, filter);
      if (reverted != null) {
        return reverted;
      }
      base = EMPTY_BASE;
    }
    // The positions of these stamps are inherited, even if one has been decided since its test.
    Set<WriteStamp> pendingStamps = new LinkedHashSet<>(base.pendingStamps());
    pendingStamps.removeIf(stamp -> stamp.isCommittedThrough(version));
    Predicate<WriteStamp> includesPending =
        stamp -> {
          boolean isIncluded = filter.includesPending().test(stamp);
          if (isIncluded) {
            pendingStamps.add(stamp);
          }
          return isIncluded;
        };
    PositionSet positions =
        addMarks(
            base.positions(), marks, new DeleteFilter(base.version(), version, includesPending));
    if (version != WriteStamp.PENDING) {
      offerBase(new Base(version, List.copyOf(pendingStamps), positions));
    }
    return positions;
  }

  /** Removes the deletes of {@code base} that an older snapshot does not see, or returns null. */
  private static @Nullable PositionSet tryRevertDeletes(
      Base base, DeleteMarks marks, DeleteFilter filter) {
    long version = filter.throughVersion();
    int expectedSize = marks.countMarks(filter);
    if (version >= base.version() || base.positions().getSize() - expectedSize > expectedSize / 4) {
      return null;
    }
    PositionSet.Builder builder = new PositionSet.Builder(base.positions());
    marks.forEachPosition(
        new DeleteFilter(version, WriteStamp.PENDING, filter.includesPending().negate()),
        builder::removePosition);
    marks.forEachPosition(
        new DeleteFilter(version, version, filter.includesPending()), builder::addPosition);
    PositionSet superset = builder.buildSet();
    // It is larger if the base has an aborted delete, or one that is newer than the marks.
    return superset.getSize() == expectedSize ? superset : null;
  }

  private static PositionSet addMarks(PositionSet base, DeleteMarks marks, DeleteFilter filter) {
    PositionSet.Builder positions = new PositionSet.Builder(base);
    marks.forEachPosition(filter, positions::addPosition);
    return positions.buildSet();
  }

  private Base findBase(DeleteFilter filter) {
    Base base = newest;
    if (base.isSubsetOf(filter)) {
      return base;
    }
    base = older;
    return base.isSubsetOf(filter) ? base : oldest;
  }

  private void offerBase(Base base) {
    if (base.version() < newest.version()) {
      return;
    }
    newest = base;
    if (Math.abs(base.positions().getSize() - older.positions().getSize()) >= OLDER_BASE_DISTANCE) {
      oldest = older;
      older = base;
    }
  }

  @Override
  public long estimateBytes() {
    return 3 * PositionSet.estimateMaxBytes(rowCount);
  }
}
