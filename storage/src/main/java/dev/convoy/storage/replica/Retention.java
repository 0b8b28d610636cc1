package dev.convoy.storage.replica;

import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.DeleteFilter;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import java.util.Collection;
import java.util.Set;

/** About how much disk and heap a replica could free if no snapshot held it at {@code horizon}. */
public record Retention(long horizon, long diskBytes, long heapBytes) {
  /** {@code pinnedBytes} is the size of the replaced files that running scans keep. */
  static Retention measure(
      long horizon, Collection<StoredTable> tables, Set<Long> droppedTableIds, long pinnedBytes) {
    double diskBytes = (double) pinnedBytes;
    double heapBytes = 0;
    for (StoredTable table : tables) {
      boolean isDropped = droppedTableIds.contains(table.getDescriptor().tableId());
      for (StoredSegment stored :
          isDropped ? table.getSegments() : table.getSegmentIndex().findMarked()) {
        Segment segment = stored.segment();
        int retainedCount =
            isDropped
                ? segment.getRowCount()
                : stored.marks().countMarks(DeleteFilter.COMMITTED)
                    - stored.estimateDeletesThrough(horizon);
        if (retainedCount > 0) {
          double share = (double) retainedCount / segment.getRowCount();
          diskBytes +=
              share * segment.getByteCount()
                  + stored.marks().findFileSegment().map(Segment::getByteCount).orElse(0);
          heapBytes +=
              share * (double) Segment.estimateHeapBytes(segment.getColumnCount())
                  + (double) stored.marks().estimateHeapBytes();
        }
      }
    }
    return new Retention(horizon, (long) diskBytes, (long) heapBytes);
  }
}
