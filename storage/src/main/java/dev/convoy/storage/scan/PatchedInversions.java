package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.Inversions;
import dev.convoy.storage.segment.PatchLog;
import dev.convoy.storage.segment.PatchOverlay;
import dev.convoy.storage.segment.PatchedColumn;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The {@link Inversions} among the patches of the earlier column of a pair, with copies of the same
 * columns. Each patch is compared once, whatever the number of queries. Thread-safe.
 */
final class PatchedInversions implements SegmentCache.Entry {
  private static final int NOT_INVERTED = -1;

  private final int rowCount;
  // The stored ordinals of the copies.
  private final List<Integer> ordinals;
  private final BatchBuilder copies;
  private final BitSet equalCopies = new BitSet();
  // For each patch that has been compared, its row in copies.
  private int[] copyRows = new int[0];
  // The block of each row in copies.
  private int[] copyBlocks = new int[0];
  private int comparedCount;

  /** A snapshot's rows with a patch in the pair, and the output columns of those that match. */
  record Result(PositionSet replacedPositions, Batch matches) {}

  private PatchedInversions(Segment segment, ScanFilter filter, Inversions stored) {
    rowCount = segment.getRowCount();
    ordinals = List.copyOf(stored.copies().keySet());
    copies = new BatchBuilder(ordinals.stream().map(filter::getStoredType).toList());
  }

  static boolean isApplicable(Segment view, Inversions stored) {
    return view.isPatched(stored.earlierOrdinal())
        && !view.isPatched(stored.laterOrdinal())
        && stored.copies().keySet().stream().noneMatch(view::isPatched);
  }

  /**
   * Omits the matches at {@code deleted}, which the result's positions include, and those whose
   * block fails {@code isIncluded}.
   */
  static Result findRows(
      Segment view,
      ScanFilter filter,
      InversionFilter inversions,
      PositionSet deleted,
      IntPredicate isIncluded) {
    int variant = view.getOrigin().getInversions().indexOf(inversions.stored());
    PatchedInversions cached =
        SegmentCache.PROCESS.findEntry(view.getInstanceId(), PatchedInversions.class, variant);
    if (cached == null) {
      cached = new PatchedInversions(view, filter, inversions.stored());
      SegmentCache.PROCESS.putEntry(view.getInstanceId(), variant, cached);
    }
    return cached.selectRows(view, filter, inversions, deleted, isIncluded);
  }

  private synchronized Result selectRows(
      Segment view,
      ScanFilter filter,
      InversionFilter inversions,
      PositionSet deleted,
      IntPredicate isIncluded) {
    PatchOverlay overlay = requireNonNull(view.findOverlay());
    PatchedColumn column =
        requireNonNull(overlay.log().findColumn(inversions.stored().earlierOrdinal()));
    if (comparedCount < overlay.selection().getEnd()) {
      comparePatches(
          view.getOrigin(), filter, overlay.log(), column, inversions.stored().laterOrdinal());
    }
    PositionSet.Builder replaced = new PositionSet.Builder(deleted);
    int[] rows = new int[copies.getRowCount()];
    int count = 0;
    for (int entry = overlay.selection().getEnd() - 1; entry >= 0; entry--) {
      int position = overlay.log().getPosition(entry);
      if (overlay.selection().contains(entry)
          && column.hasValue(entry)
          && replaced.tryAddPosition(position)
          && copyRows[entry] != NOT_INVERTED
          && (equalCopies.get(copyRows[entry])
              ? inversions.includesEqual()
              : inversions.includesGreater())
          && isIncluded.test(copyBlocks[copyRows[entry]])) {
        rows[count++] = copyRows[entry];
      }
    }
    Batch outputs =
        copies
            .toBatch()
            .selectColumns(
                Arrays.stream(filter.getStoredOrdinals(), 0, filter.getRequest().outputCount())
                    .map(ordinals::indexOf)
                    .toArray());
    BatchBuilder matches = new BatchBuilder(outputs.getTypes());
    matches.appendSelected(outputs, rows, 0, count);
    return new Result(replaced.buildSet(), matches.toBatch());
  }

  /** Compares the new patches, block by block. */
  private void comparePatches(
      Segment segment, ScanFilter filter, PatchLog log, PatchedColumn column, int laterOrdinal) {
    copyRows = Ints.ensureCapacity(copyRows, log.getEntryCount(), log.getEntryCount() / 2);
    Arrays.fill(copyRows, comparedCount, log.getEntryCount(), NOT_INVERTED);
    // Each is a position, and then an entry.
    long[] patches =
        IntStream.range(comparedCount, log.getEntryCount())
            .filter(entry -> column.hasValue(entry) && !column.isNull(entry))
            .mapToLong(entry -> ((long) log.getPosition(entry) << Integer.SIZE) | entry)
            .sorted()
            .toArray();
    ColumnReader later = filter.createReader(laterOrdinal);
    later.open(segment);
    ColumnReader[] readers =
        ordinals.stream().map(filter::createReader).toArray(ColumnReader[]::new);
    Arrays.stream(readers).forEach(reader -> reader.open(segment));
    RowSelection selection = new RowSelection();
    int block = 0;
    for (long patch : patches) {
      int position = (int) (patch >>> Integer.SIZE);
      block = selection.selectPosition(segment, block, position);
      LongVector bound = later.readCodes(selection);
      int order = Long.compare(column.getCode((int) patch), bound.getValues()[0]);
      if (order >= 0 && !bound.isNull(0)) {
        copies.appendAll(ColumnReader.readBatch(readers, selection));
        copyRows[(int) patch] = copies.getRowCount() - 1;
        copyBlocks = Ints.ensureCapacity(copyBlocks, copies.getRowCount(), copies.getRowCount());
        copyBlocks[copies.getRowCount() - 1] = block;
        equalCopies.set(copies.getRowCount() - 1, order == 0);
      }
    }
    comparedCount = log.getEntryCount();
  }

  /** Assumes a patch for every other row, of which every fourth is inverted. */
  @Override
  public long estimateBytes() {
    return (long) rowCount * (Integer.BYTES / 2 + ordinals.size());
  }
}
