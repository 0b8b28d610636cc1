package dev.convoy.storage;

import static java.util.Objects.requireNonNull;

import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSet;
import org.jspecify.annotations.Nullable;

/**
 * Has the columns of one scan read from disk ahead of their use. A search for keys needs only the
 * key columns entirely, until two blocks of one segment match. Not thread-safe.
 */
final class ScanPrefetcher {
  private final ScanFilter filter;
  private final ScanTask task;
  private final int[] storedOrdinals;
  // By column index: the codes for which a segment's header makes reading the column unnecessary.
  private final @Nullable ValueSet[] sufficientCodes;
  private @Nullable Segment current;
  private int matchingBlockCount;
  private boolean hasManyMatches;

  ScanPrefetcher(ScanFilter filter, ScanTask task) {
    this.filter = filter;
    this.task = task;
    storedOrdinals = filter.getStoredOrdinals();
    sufficientCodes = new ValueSet[storedOrdinals.length];
    filter
        .getValueSets()
        .forEach(
            (index, codes) -> sufficientCodes[index] = filter.decodesColumn(index) ? null : codes);
  }

  /** Starts reading the columns of {@code segment}. */
  void prefetchSegment(Segment segment) {
    boolean isSearch = false;
    for (KeyHint hint : filter.getKeyHints()) {
      int ordinal = storedOrdinals[hint.getColumnIndex()];
      if (!hasManyMatches && hint.isSelective(segment.getColumn(ordinal))) {
        isSearch = true;
        segment.prefetchColumn(ordinal);
      }
    }
    for (int index = 0; index < storedOrdinals.length && !isSearch; index++) {
      ValueSet codes = sufficientCodes[index];
      if (codes == null || !segment.getColumn(storedOrdinals[index]).isWithin(codes)) {
        segment.prefetchColumn(storedOrdinals[index]);
      }
    }
  }

  /**
   * Moves to {@code segment}, and waits for its prefetched columns while other tasks use the core.
   */
  void awaitSegment(Segment segment) {
    current = segment;
    matchingBlockCount = 0;
    for (int ordinal : storedOrdinals) {
      if (segment.isColumnPending(ordinal)) {
        task.awaitDisk(() -> segment.loadColumn(ordinal));
      }
    }
  }

  /** Returns true once, if the segments that were prefetched so far now need more columns. */
  boolean recordMatchingBlock() {
    if (hasManyMatches || filter.getKeyHints().isEmpty() || ++matchingBlockCount < 2) {
      return false;
    }
    hasManyMatches = true;
    prefetchSegment(requireNonNull(current));
    awaitSegment(requireNonNull(current));
    return true;
  }
}
