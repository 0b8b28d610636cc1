package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.RowSelector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins each left row with the first rows of its range, or with NULLs. */
final class AsOfProbe {
  private final AsOfJoin node;
  private final RangeIndex index;
  private final OperatorContext context;
  private final int nullRow;
  private final RowSelector leftSelector;
  private final RowSelector rightSelector;
  // Null if the index already has the join's order.
  private final int @Nullable [] ranks;

  AsOfProbe(AsOfJoin node, RangeIndex index, OperatorContext context) {
    this.node = node;
    this.index = index;
    this.context = context;
    Batch rows = index.getSortedRows();
    ranks =
        isOrderedByPosition(node)
            ? null
            : ValueRanks.compute(
                    rows, new RowOrder(node.right().getOutputColumns(), node.order()), context)
                .ranks();
    nullRow = rows.getRowCount();
    for (int column = 0; column < rows.getColumnCount(); column++) {
      rows.getVector(column).flatten().appendNull();
    }
    leftSelector = new RowSelector(ColumnLayout.getTypes(node.left().getOutputColumns()));
    rightSelector = new RowSelector(rows.getTypes());
  }

  static boolean isOrderedByPosition(AsOfJoin node) {
    return node.order().getFirst().column().equals(node.position());
  }

  BatchSource probe(BatchSource left) {
    if (ranks != null) {
      return index.mapLargeBatches(left, node.count(), this::joinBatch);
    }
    BatchSource ordered = index.orderProbeRows(left);
    return new Concatenation(
        () -> {
          Batch batch = ordered.readBatch();
          return batch == null ? null : joinBatch(batch);
        },
        ordered::close);
  }

  private BatchSource joinBatch(Batch left) {
    int[] starts = new int[left.getRowCount()];
    int[] ends = new int[left.getRowCount()];
    index.findRanges(left, starts, ends);
    if (ranks == null) {
      Arrays.setAll(
          ends, row -> starts[row] + (int) Math.min(node.count(), ends[row] - starts[row]));
      return new Pairs(left, starts, ends, null);
    }
    int[] offsets = new int[starts.length + 1];
    for (int row = 0; row < starts.length; row++) {
      offsets[row + 1] =
          Math.addExact(offsets[row], (int) Math.min(node.count(), ends[row] - starts[row]));
    }
    int[] searchStarts = new int[offsets[starts.length]];
    int[] searchEnds = new int[searchStarts.length];
    int[] ordinals = new int[searchStarts.length];
    for (int row = 0; row < starts.length; row++) {
      for (int i = offsets[row]; i < offsets[row + 1]; i++) {
        searchStarts[i] = starts[row];
        searchEnds[i] = ends[row];
        ordinals[i] = i - offsets[row];
      }
    }
    return new Pairs(
        left,
        offsets,
        Arrays.copyOfRange(offsets, 1, offsets.length),
        WaveletLevels.selectRows(ranks, searchStarts, searchEnds, ordinals, context));
  }

  /**
   * Pairs left row i with the entries {@code [starts[i], ends[i])} of {@code matches}, or of the
   * sorted rows if that is null.
   */
  private final class Pairs implements BatchSource {
    private final Batch left;
    private final int[] starts;
    private final int[] ends;
    private final int @Nullable [] matches;
    private final int[] leftIndexes = new int[Batch.MAX_ROW_COUNT];
    private final int[] rightIndexes = new int[Batch.MAX_ROW_COUNT];
    private int row;

    Pairs(Batch left, int[] starts, int[] ends, int @Nullable [] matches) {
      this.left = left;
      this.starts = starts;
      this.ends = ends;
      this.matches = matches;
    }

    @Override
    public @Nullable Batch readBatch() {
      int count = 0;
      while (row < left.getRowCount() && count < Batch.MAX_ROW_COUNT) {
        int entry = starts[row]++;
        leftIndexes[count] = row;
        rightIndexes[count++] =
            entry == ends[row] ? nullRow : matches == null ? entry : matches[entry];
        if (starts[row] >= ends[row]) {
          row++;
        }
      }
      return count == 0
          ? null
          : leftSelector
              .selectRows(left, leftIndexes, count)
              .appendColumns(rightSelector.selectRows(index.getSortedRows(), rightIndexes, count));
    }

    @Override
    public void close() {}
  }
}
