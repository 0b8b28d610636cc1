package dev.convoy.storage.scan;

import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSelector;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.function.ToIntBiFunction;

/**
 * One condition of a scan, applied block by block. It records its cost, by which the scan orders
 * its conditions.
 */
abstract sealed class BlockFilter {
  // Older measurements count less, and one garbage collection must not decide the order.
  private static final double DECAY = 0.9;
  private static final double MAX_OUTLIER_FACTOR = 4;

  private double nanos;
  private double rowCount;
  private double rejectedRowCount;

  /** Returns false only if the statistics of {@code block} show that no row matches. */
  abstract boolean mayMatchBlock(int block);

  /** Returns true only if the scan may return all rows of {@code block}. */
  abstract boolean matchesBlock(int block);

  /** Removes the rows that do not match from {@code selection}, which has rows of {@code block}. */
  abstract void filterRows(int block, RowSelection selection, int[] scratch);

  /**
   * As {@link #filterRows}, and updates the cost. Costs are comparable only if measured on whole
   * blocks.
   */
  final void filterAndMeasureRows(int block, RowSelection selection, int[] scratch) {
    int inputCount = selection.getRowCount();
    long start = System.nanoTime();
    filterRows(block, selection, scratch);
    double elapsed = (double) (System.nanoTime() - start);
    nanos =
        nanos * DECAY
            + (rowCount == 0
                ? elapsed
                : Math.min(elapsed, MAX_OUTLIER_FACTOR * nanos / rowCount * inputCount + 1000));
    rowCount = rowCount * DECAY + inputCount;
    rejectedRowCount = rejectedRowCount * DECAY + inputCount - selection.getRowCount();
  }

  final double getNanosPerRejectedRow() {
    return nanos / (rejectedRowCount + 1);
  }

  /**
   * Requires the codes of a column to be in a set. Without {@link ColumnFormat#storesCodes} it only
   * prunes.
   */
  static final class CodeSet extends BlockFilter {
    private final ColumnReader reader;
    private final ValueSet codes;
    private final ValueSelector selector;

    CodeSet(ColumnReader reader, ValueSet codes, ValueSelector selector) {
      this.reader = reader;
      this.codes = codes;
      this.selector = selector;
    }

    boolean mayMatchSegment(Segment segment) {
      ColumnHeader column = segment.getColumn(reader.getStoredOrdinal());
      return (column.hasNulls() && codes.containsNull())
          || codes.overlaps(column.minimum(), column.maximum());
    }

    /**
     * Returns whether all rows match whose column of {@code keyReader} has a key of {@code hint}.
     */
    boolean isImpliedBy(ColumnReader keyReader, KeyHint hint) {
      return reader.equals(keyReader) && hint.isWithin(codes);
    }

    boolean matchesSegment(Segment segment) {
      return segment.getColumn(reader.getStoredOrdinal()).isWithin(codes);
    }

    @Override
    boolean mayMatchBlock(int block) {
      return (codes.containsNull() && reader.getNullCount(block) > 0)
          || codes.overlaps(reader.getMinimum(block), reader.getMaximum(block));
    }

    @Override
    boolean matchesBlock(int block) {
      return (codes.containsNull() || reader.getNullCount(block) == 0)
          && codes.containsAll(reader.getMinimum(block), reader.getMaximum(block));
    }

    @Override
    void filterRows(int block, RowSelection selection, int[] scratch) {
      if (matchesBlock(block) || !reader.storesCodes()) {
        return;
      }
      long minimum = reader.getMinimum(block);
      long maximum = reader.getMaximum(block);
      if (selection.isWholeBlock() && codes.containsAll(minimum, maximum)) {
        selection.removeRows(scratch, reader.readNullRows(block, scratch));
        return;
      }
      if (selection.isWholeBlock() && codes.containsNull() && !codes.overlaps(minimum, maximum)) {
        selection.retainRows(scratch, reader.readNullRows(block, scratch));
        return;
      }
      if (codes.overlaps(minimum, maximum)
          && codes.findFirst(minimum) == codes.findLast(maximum)
          && reader.tryFilterEqual(selection, codes.findFirst(minimum), scratch)) {
        return;
      }
      ToIntBiFunction<LongVector, int[]> selectCodes =
          (vector, rows) -> selector.selectRows(codes, vector, minimum, maximum, rows);
      if (!reader.tryFilterRuns(selection, selectCodes, scratch)) {
        selection.retainRows(scratch, selectCodes.applyAsInt(reader.readCodes(selection), scratch));
      }
    }
  }

  /**
   * A runtime filter. While it rejects almost nothing, it is skipped for a doubling number of
   * blocks.
   */
  static final class JoinKeys extends BlockFilter {
    private static final int MAX_SKIPPED_BLOCK_COUNT = 16;

    private final ColumnReader reader;
    private final KeyFilter filter;
    private final boolean hasRanges;
    private int uselessBlockCount;
    private int remainingSkipCount;

    JoinKeys(ColumnReader reader, ScanRequest.ColumnKeyFilter source) {
      this.reader = reader;
      this.filter = source.filter();
      this.hasRanges = source.column().type().getPhysicalType() == PhysicalType.LONG;
    }

    boolean mayMatchSegment(Segment segment) {
      ColumnHeader column = segment.getColumn(reader.getStoredOrdinal());
      return !hasRanges || mayOverlap(column.minimum(), column.maximum());
    }

    @Override
    boolean mayMatchBlock(int block) {
      return !hasRanges || mayOverlap(reader.getMinimum(block), reader.getMaximum(block));
    }

    @Override
    boolean matchesBlock(int block) {
      // A runtime filter is only a hint.
      return true;
    }

    private boolean mayOverlap(long minimum, long maximum) {
      return minimum <= maximum && filter.mayOverlap(minimum, maximum);
    }

    @Override
    void filterRows(int block, RowSelection selection, int[] scratch) {
      if (hasRanges
          && reader.getMinimum(block) != reader.getMaximum(block)
          && reader.tryFilterRuns(selection, filter::selectRows, scratch)) {
        return;
      }
      if (remainingSkipCount > 0) {
        remainingSkipCount--;
        return;
      }
      Vector keys = reader.read(selection);
      int count = filter.selectRows(keys, scratch);
      if (count * 10L <= selection.getRowCount() * 9L) {
        selection.retainRows(scratch, count);
        uselessBlockCount = 0;
      } else if (!(keys instanceof ConstantVector)) {
        remainingSkipCount = uselessBlockCount;
        uselessBlockCount = Math.min(MAX_SKIPPED_BLOCK_COUNT, 2 * uselessBlockCount + 1);
      }
    }
  }

  /** A conjunct that is evaluated on decoded values. */
  static final class Conjunct extends BlockFilter {
    private final ColumnReader[] readers;
    private final ScanFilter.Residual residual;

    Conjunct(ColumnReader[] allReaders, ScanFilter.Residual residual) {
      this.readers =
          Arrays.stream(residual.getColumnIndexes())
              .mapToObj(index -> allReaders[index])
              .toArray(ColumnReader[]::new);
      this.residual = residual;
    }

    ScanFilter.Residual getResidual() {
      return residual;
    }

    @Override
    boolean matchesBlock(int block) {
      return false;
    }

    @Override
    boolean mayMatchBlock(int block) {
      return true;
    }

    @Override
    void filterRows(int block, RowSelection selection, int[] scratch) {
      selection.retainRows(
          scratch, residual.selectRows(ColumnReader.readBatch(readers, selection), scratch));
    }
  }
}
