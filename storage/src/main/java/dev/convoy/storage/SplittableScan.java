package dev.convoy.storage;

import dev.convoy.plan.expression.Expression;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.vector.BatchSource;
import java.nio.IntBuffer;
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
    PartKey key();

    int getStoredRowCount();

    /**
     * Reads the rows. Only without the request's key filters are they exactly those that the key
     * identifies.
     */
    BatchSource open(boolean appliesKeyFilters);
  }

  /**
   * See {@link Part#key}. Columns are identified by their ordinal.
   *
   * @param version the snapshot's version if the segment has later rows, else the largest long
   */
  record PartKey(
      long segmentInstanceId,
      long version,
      IntBuffer deletedPositions,
      Map<Integer, ValueSet> valueSets,
      List<Expression> residuals) {}

  /**
   * Removes the segments with at least {@code minRowCount} rows from this unread scan, and returns
   * those that may match.
   */
  List<Part> detachParts(int minRowCount);
}
