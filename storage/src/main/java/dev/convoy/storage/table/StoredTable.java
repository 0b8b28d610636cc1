package dev.convoy.storage.table;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table on one replica. One thread at a time changes it, and may read it freely;
 * other threads use the synchronized methods. Its descriptor has the stored columns that committed
 * writes have used.
 */
public final class StoredTable {
  private static final int OVERHEAD_BYTES = 512;

  private volatile TableDescriptor descriptor;
  private final SegmentFiles files;
  private final SketchCache sketchCache = new SketchCache();
  private long appendedRowCount;
  private long polledRowCount;
  private SegmentIndex segments = SegmentIndex.EMPTY;
  private RecentRows recentRows;
  private volatile long recentBytes;
  private long lastCommitVersion;
  private int droppedColumnCount;
  private volatile boolean isDamaged;
  private final List<UnreadableSegment> unreadableSegments = new CopyOnWriteArrayList<>();

  public StoredTable(TableDescriptor table, SegmentFiles files) {
    descriptor = StoredColumns.intern(StoredColumns.describeOriginal(table));
    this.files = files;
    this.recentRows = new RecentRows(descriptor);
  }

  public static List<SqlType> getTypesWithRowId(TableDescriptor table) {
    List<SqlType> types = new ArrayList<>(table.columns().size() + 1);
    table.columns().forEach(column -> types.add(column.type()));
    types.add(SqlType.BIGINT);
    return types;
  }

  public TableDescriptor getDescriptor() {
    return descriptor;
  }

  /** Adopts the further columns of {@code committed}, which has no dropped ones. */
  public synchronized void widenTo(TableDescriptor committed) {
    if (committed.columns().size() > descriptor.columns().size()) {
      descriptor = StoredColumns.intern(committed);
      recentRows = recentRows.widenTo(descriptor);
      recentBytes = recentRows.estimateHeapBytes();
    }
  }

  /** Returns 0 if there was no commit, or if its version is unknown. */
  public long getLastCommitVersion() {
    return lastCommitVersion;
  }

  /** Returns the most columns that an insert has stored as NULL because they were dropped. */
  public int getDroppedColumnCount() {
    return droppedColumnCount;
  }

  public void recordDroppedColumns(int count) {
    droppedColumnCount = Math.max(droppedColumnCount, count);
  }

  public void recordCommit(long version) {
    lastCommitVersion = Math.max(lastCommitVersion, version);
  }

  /**
   * Returns whether the table is intact, and has no segment and no recent row that is not aborted.
   */
  public boolean isEmpty() {
    return !isDamaged
        && unreadableSegments.isEmpty()
        && segments.getTotals().segmentCount() == 0
        && !recentRows.hasInsert(stamp -> !stamp.isAborted());
  }

  public boolean hasPendingRows() {
    return hasInsert(WriteStamp::isPending);
  }

  public boolean hasCommit() {
    return lastCommitVersion > 0 || hasInsert(WriteStamp::isCommitted);
  }

  private boolean hasInsert(Predicate<WriteStamp> condition) {
    return recentRows.hasInsert(condition)
        || getSegments().stream().map(StoredSegment::stamp).anyMatch(condition);
  }

  /** Drops the recent rows if all are aborted. Otherwise a running flush needs their indexes. */
  public void clearAbortedRecentRows() {
    if (recentRows.getRowCount() > 0 && !recentRows.hasInsert(stamp -> !stamp.isAborted())) {
      replaceContents(List.of(), List.of(), new RecentRows(descriptor));
    }
  }

  /**
   * Returns whether a committed write is missing, so that this replica must not serve the table.
   */
  public boolean isDamaged() {
    return isDamaged;
  }

  public void markDamaged() {
    isDamaged = true;
  }

  public List<UnreadableSegment> getUnreadableSegments() {
    return List.copyOf(unreadableSegments);
  }

  public void addUnreadableSegment(UnreadableSegment segment) {
    unreadableSegments.add(segment);
  }

  /** Lets scans return the rows that remain. Returns whether any are missing. */
  public boolean acceptMissingRows() {
    boolean hasMissingRows = findDamageError(descriptor).isPresent();
    isDamaged = false;
    removeUnreadableSegments(_ -> true);
    return hasMissingRows;
  }

  private void removeUnreadableSegments(Predicate<UnreadableSegment> isRemoved) {
    for (UnreadableSegment segment : getUnreadableSegments()) {
      if (isRemoved.test(segment) && unreadableSegments.remove(segment)) {
        SegmentFiles.deleteFile(segment.path());
        files.retireFiles(segment.marks().findFileSegment().stream().toList());
      }
    }
  }

  /**
   * Returns the XX001 for every read and write of {@code table}, if some of its rows are missing.
   */
  public Optional<SqlException> findDamageError(TableDescriptor table) {
    if (isDamaged) {
      return Optional.of(createDamageError(table));
    }
    return unreadableSegments.stream()
        .findFirst()
        .map(
            segment ->
                new SqlException(
                    SqlState.DATA_CORRUPTED,
                    "cannot open segment %d of table \"%s\": %s"
                        .formatted(segment.id(), table.name(), segment.failureMessage())));
  }

  /**
   * Throws XX001 if a segment is unreadable. Call before a search that succeeds without its rows: a
   * checkpoint would store that partial result, and truncate the log that can repeat the search.
   */
  void requireReadableSegments() {
    if (!unreadableSegments.isEmpty()) {
      throw findDamageError(descriptor).orElseThrow();
    }
  }

  public static SqlException createDamageError(TableDescriptor table) {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "a replica of table \"" + table.name() + "\" lacks a committed write");
  }

  public SketchCache getSketchCache() {
    return sketchCache;
  }

  public List<StoredSegment> getSegments() {
    return getSegmentIndex().listSegments();
  }

  public synchronized SegmentIndex getSegmentIndex() {
    return segments;
  }

  public synchronized RecentRows getRecentRows() {
    return recentRows;
  }

  /** What a scan reads: pinned segments, and its own copy of the matching recent rows. */
  public record Contents(
      List<StoredSegment> segments, RecentValues recentRows, SegmentFiles.Pin pin) {}

  public synchronized Contents captureContents(RowFilter filter, Visibility visibility) {
    StoredColumns.requireCompatible(descriptor, filter.getTable());
    RecentValues recent =
        (Arrays.stream(filter.getStoredOrdinals())
                    .allMatch(ordinal -> ordinal < descriptor.columns().size())
                ? recentRows
                : recentRows.widenTo(filter.getTable()))
            .copyVisibleRows(filter, visibility);
    return new Contents(segments.findCandidates(filter), recent, files.pin());
  }

  /** Counts the rows that exist if every pending transaction commits. */
  public long estimateRowCount() {
    return estimateRecentRowCount()
        + getSegments().stream()
            .mapToLong(
                stored ->
                    stored.segment().getRowCount()
                        - stored.marks().countMarks(DeleteFilter.NOT_ABORTED))
            .sum();
  }

  private synchronized long estimateRecentRowCount() {
    long rowCount = 0;
    for (int row = 0; row < recentRows.getRowCount(); row++) {
      rowCount +=
          Visibility.PROBABLE_ROWS.seesRow(
                  recentRows.getInsertStamp(row), recentRows.findDeleteStamp(row))
              ? 1
              : 0;
    }
    return rowCount;
  }

  public synchronized void appendRows(Batch rows, WriteStamp stamp) {
    recentRows.appendRows(rows, 0, rows.getRowCount(), stamp, null);
    appendedRowCount += rows.getRowCount();
    recentBytes = recentRows.estimateHeapBytes();
  }

  /** Returns the heap of the segments' descriptions. */
  public long estimateSegmentBytes() {
    return getSegmentIndex().getTotals().segmentCount()
        * Segment.estimateHeapBytes(descriptor.columns().size());
  }

  /** Returns the heap that stays after all compactions: this object, a segment and its ranges. */
  public long estimateMinimumBytes() {
    int columnCount = descriptor.columns().size();
    return OVERHEAD_BYTES + Segment.estimateHeapBytes(columnCount) + 2L * Long.BYTES * columnCount;
  }

  public long getRecentBytes() {
    return recentBytes;
  }

  /**
   * Returns the recent rows appended since the last call, or those before that call if they were
   * fewer.
   */
  public synchronized long pollSustainedRowCount() {
    long rowCount = Math.min(appendedRowCount, polledRowCount);
    polledRowCount = appendedRowCount;
    appendedRowCount = 0;
    return rowCount;
  }

  /** Sets the segments of a restored table, whose recent rows are complete. */
  public synchronized void finishRestore(List<StoredSegment> restored) {
    segments = SegmentIndex.of(restored);
    recentBytes = recentRows.estimateHeapBytes();
    if (!restored.isEmpty()) {
      // Otherwise the first query and the first delete would compute these.
      var _ = segments.getRanges();
      var _ = segments.getRowIds();
    }
  }

  /**
   * Atomically removes and adds segments, and replaces the recent rows. {@code removed} must have
   * their current marks, whose files it retires.
   */
  public void replaceContents(
      List<StoredSegment> removed, List<StoredSegment> added, RecentRows newRecentRows) {
    SegmentIndex newSegments = getSegmentIndex();
    for (StoredSegment stored : removed) {
      newSegments = newSegments.remove(stored);
    }
    for (StoredSegment stored : added) {
      newSegments = newSegments.put(stored);
    }
    synchronized (this) {
      segments = newSegments;
      recentRows = newRecentRows;
      recentBytes = recentRows.estimateHeapBytes();
    }
    files.retire(removed);
  }

  public synchronized void addSegment(StoredSegment stored) {
    segments = segments.put(stored);
  }

  public void removeAllSegments() {
    removeUnreadableSegments(_ -> true);
    List<StoredSegment> removed = getSegments();
    synchronized (this) {
      segments = SegmentIndex.EMPTY;
    }
    files.retire(removed);
  }

  /** Removes the aborted segments, whose ids are at least {@code firstSegmentId}. */
  public void removeAbortedSegments(long firstSegmentId) {
    removeUnreadableSegments(segment -> segment.stamp().isAborted());
    replaceContents(
        getSegmentIndex().findByIds(ValueSet.ofRange(firstSegmentId, Long.MAX_VALUE)).stream()
            .filter(stored -> stored.stamp().isAborted())
            .toList(),
        List.of(),
        getRecentRows());
  }

  public void removeAbortedMarks() {
    replaceContents(
        List.of(),
        getSegmentIndex().findMarked().stream()
            .filter(stored -> stored.marks().hasAbortedMark())
            .map(stored -> stored.withMarks(stored.marks().compress(Outcome.ABORTED)))
            .toList(),
        getRecentRows());
  }

  /**
   * Marks the rows at {@code locations}, which {@link RowLocations#find} returned since the last
   * change. See {@link DeleteMarks#add} for {@code horizon}.
   */
  public void markDeleted(RowLocations locations, WriteStamp stamp, long horizon) {

    List<StoredSegment> marked = new ArrayList<>(locations.segmentRows().size());
    for (RowLocations.SegmentRows rows : locations.segmentRows()) {
      marked.add(
          rows.stored().withMarks(rows.stored().marks().add(rows.positions(), stamp, horizon)));
    }
    replaceMarks(locations.recentRows(), stamp, marked);
  }

  /**
   * Changes the representation of the current marks of {@code stored}, and retires a file that they
   * no longer use. Returns the result, or null if the table no longer has the segment.
   */
  public @Nullable StoredSegment updateMarks(
      StoredSegment stored, UnaryOperator<DeleteMarks> update) {
    StoredSegment current = getSegmentIndex().findCurrent(stored);
    if (current == null) {
      return null;
    }
    StoredSegment updated = current.withMarks(update.apply(current.marks()));
    synchronized (this) {
      segments = segments.replaceMarks(List.of(updated));
    }
    Optional<Segment> oldFile = current.marks().findFileSegment();
    if (!oldFile.equals(updated.marks().findFileSegment())) {
      files.retireFiles(oldFile.stream().toList());
    }
    return updated;
  }

  /** Marks {@code deletedRecentRows}, and adopts the marks of the segments in {@code marked}. */
  synchronized void replaceMarks(
      int[] deletedRecentRows, WriteStamp stamp, List<StoredSegment> marked) {
    for (int row : deletedRecentRows) {
      recentRows.markDeleted(row, stamp);
    }
    segments = segments.replaceMarks(marked);
  }
}
