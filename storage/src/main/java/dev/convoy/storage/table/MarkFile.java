package dev.convoy.storage.table;

import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.SegmentWriter;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Committed delete marks of one segment whose versions are on disk. Immutable. The file is read
 * only for a filter that includes some of the versions and excludes others, so not for a new
 * snapshot or a conflict check. Each replica chooses by itself which marks it stores so.
 *
 * @param versions null if the file is lost, on a replica without peers
 */
public record MarkFile(
    RoaringBitmap positions, VersionHistogram histogram, @Nullable Versions versions) {
  private static final int OVERHEAD_BYTES = 384;

  /** A segment without table columns. It has the version of each mark, by ascending position. */
  public record Versions(Segment segment, String checksum) {}

  /**
   * Writes the marks of an array that has a commit version or 0 at each position, and not only 0.
   */
  static MarkFile write(long[] versionsByPosition, SegmentFiles files) {
    int[] marked = new int[versionsByPosition.length];
    int count = 0;
    for (int position = 0; position < marked.length; position++) {
      marked[count] = position;
      count += versionsByPosition[position] == 0 ? 0 : 1;
    }
    LongVector versions = new LongVector(SqlType.BIGINT);
    versions.reset(count);
    long[] values = versions.getValues();
    for (int row = 0; row < count; row++) {
      values[row] = versionsByPosition[marked[row]];
    }
    RoaringBitmap positions = new RoaringBitmap();
    positions.addN(marked, 0, count);
    positions.runOptimize();
    positions.trim();
    ByteWriter bytes = new ByteWriter();
    SegmentWriter.writeVersions(versions, bytes);
    return new MarkFile(
        positions,
        VersionHistogram.compute(values, count),
        new Versions(
            files.create(bytes.getBuffer(), bytes.getSize()),
            SegmentFiles.computeChecksum(bytes.getBuffer(), bytes.getSize())));
  }

  public long getMaxVersion() {
    return histogram.maximum();
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES + Segment.estimateHeapBytes(0) + positions.getLongSizeInBytes();
  }

  /** Returns whether the file is lost, or a read of it has failed. */
  boolean isCorrupt() {
    return versions == null || versions.segment().isCorrupt();
  }

  private Segment getSegment() {
    if (versions == null) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "the file with the deletes of versions %d to %d is corrupt"
              .formatted(histogram.minimum(), getMaxVersion()));
    }
    return versions.segment();
  }

  private boolean isIncluded(DeleteFilter filter) {
    return filter.includesVersion(histogram.minimum()) && filter.includesVersion(getMaxVersion());
  }

  private boolean isExcluded(DeleteFilter filter) {
    return filter.afterVersion() >= Math.min(getMaxVersion(), filter.throughVersion())
        || filter.throughVersion() < histogram.minimum();
  }

  int countMarks(DeleteFilter filter) {
    if (isIncluded(filter)) {
      return positions.getCardinality();
    }
    int[] count = {0};
    if (!isExcluded(filter)) {
      scanVersions(filter, (_, _) -> count[0]++);
    }
    return count[0];
  }

  /** {@code position} must be among {@link #positions}. */
  boolean isMarkIncluded(int position, DeleteFilter filter) {
    return isIncluded(filter)
        || (!isExcluded(filter) && filter.includesVersion(readVersion(position)));
  }

  private long readVersion(int position) {
    int row = positions.rank(position) - 1;
    int block = row / Batch.MAX_ROW_COUNT;
    ColumnReader reader = new ColumnReader(SqlType.BIGINT, Segment.VERSION_ORDINAL);
    reader.open(getSegment());
    RowSelection selection = new RowSelection();
    selection.selectBlock(block, getSegment().getBlockRowCount(block));
    selection.retainRows(new int[] {row % Batch.MAX_ROW_COUNT}, 1);
    return reader.readCodes(selection).getValues()[0];
  }

  void forEachPosition(DeleteFilter filter, IntConsumer visitor) {
    if (isIncluded(filter)) {
      positions.forEach((int position) -> visitor.accept(position));
    } else if (!isExcluded(filter)) {
      forEachVersion(filter, (_, position) -> visitor.accept(position));
    }
  }

  void forEachMark(ObjIntConsumer<WriteStamp> visitor) {
    forEachVersion(
        DeleteFilter.COMMITTED,
        (version, position) -> visitor.accept(WriteStamp.ofOutcome(version), position));
  }

  /** Visits the version and the position of each mark that passes {@code filter}. */
  void forEachVersion(DeleteFilter filter, ValueSelector.MatchVisitor visitor) {
    int[] positionsByRow = positions.toArray();
    scanVersions(filter, (version, row) -> visitor.visitMatch(version, positionsByRow[row]));
  }

  private void scanVersions(DeleteFilter filter, ValueSelector.MatchVisitor visitor) {
    ValueSelector.scanColumn(
        getSegment(),
        Segment.VERSION_ORDINAL,
        ValueSet.ofRange(filter.afterVersion() + 1, filter.throughVersion()),
        visitor);
  }
}
