package dev.convoy.storage.scan;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.Map;

/** A scan from which whole segments can be detached, so that results can be cached per segment. */
public interface SplittableScan extends BatchSource {
  /** The rows that a scan returns from one segment. Valid until that scan is closed. */
  interface Part {
    /**
     * Returns a key that identifies the segment, its visible rows, and the filter as far as it
     * matters in this segment. In one process, and if the filter does not depend on the evaluation
     * context, parts with equal keys have the same rows.
     */
    PartKey getKey();

    /** Returns the segment's id, which is equal on all replicas of the shard. */
    long getSegmentId();

    String getSegmentChecksum();

    int getStoredRowCount();

    /** Returns whether any row has a delete mark, visible or not. */
    boolean hasDeleteMarks();

    /** Returns whether the segment holds rows that were inserted after the snapshot. */
    boolean hasLaterRows();

    /**
     * Returns whether compaction wrote the segment, and will merge it again because it has few
     * rows.
     */
    boolean isTransient();
  }

  /**
   * See {@link Part#getKey}. Columns are identified by their ordinal.
   *
   * @param version the snapshot's version if the segment has later rows, else the largest long
   */
  record PartKey(
      long segmentInstanceId,
      long version,
      PositionSet deletedPositions,
      Map<Integer, ValueSet> valueSets,
      List<Expression> residuals) {
    private static final int FIXED_BYTES = 256;

    /** Returns the key of the same segment and filter, with all rows visible. */
    public PartKey removeVisibility() {
      return new PartKey(
          segmentInstanceId, WriteStamp.PENDING, PositionSet.EMPTY, valueSets, residuals);
    }

    public long estimateBytes() {
      return FIXED_BYTES
          + deletedPositions.estimateBytes()
          + valueSets.values().stream().mapToLong(ValueSet::getByteCount).sum()
          + residuals.stream().mapToLong(PartKey::estimateConstantBytes).sum();
    }

    private static long estimateConstantBytes(Expression expression) {
      if (expression instanceof Constant constant) {
        return BoxedValues.estimateBytes(constant.value());
      }
      // One value stands for all, because a scan may have thousands of parts.
      long listBytes =
          expression instanceof InList list && !list.values().isEmpty()
              ? list.values().size()
                  * estimateConstantBytes(list.values().get(list.values().size() / 2))
              : 0;
      return listBytes
          + expression.getOperands().stream().mapToLong(PartKey::estimateConstantBytes).sum();
    }
  }

  /**
   * Removes the segments with at least {@code minRowCount} rows from this unread scan, and returns
   * those that may match.
   */
  List<Part> detachParts(int minRowCount);

  /**
   * Returns one of {@code shareCount} disjoint shares of this unread scan, which must outlive it.
   * {@code request} may differ from this scan's only in its key filters. Callable from any thread.
   */
  SplittableScan openShare(ScanRequest request, ScanTask task, int shareIndex, int shareCount);

  /** Returns whether a runtime filter lists few enough keys to search for each. */
  boolean searchesJoinKeys();

  /** Makes the scan read its segments newest first. Call it before the first read. */
  void reverseSegments();

  /**
   * Reads parts of this scan. Only without the request's key filters are the rows exactly those
   * that the parts' keys identify.
   */
  BatchSource openParts(List<Part> parts, boolean appliesKeyFilters);

  /**
   * Reads the matching rows at some positions of parts of this scan, deleted or not. Ignores the
   * key filters.
   */
  BatchSource openPositions(Map<Part, PositionSet> positions);

  /**
   * Returns about how many times fewer rows a {@link SummaryScan} returns than this unread scan.
   */
  double estimateRowsPerRun(List<Statistic> statistics);
}
