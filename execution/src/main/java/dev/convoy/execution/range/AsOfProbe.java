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
      return pairRows(left, starts, ends, null);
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
    return pairRows(
        left,
        offsets,
        Arrays.copyOfRange(offsets, 1, offsets.length),
        WaveletLevels.selectRows(ranks, searchStarts, searchEnds, ordinals, context));
  }

  /**
   * Pairs left row i with the entries {@code [starts[i], ends[i])} of {@code matches}, or of the
   * sorted rows if that is null.
   */
  private BatchSource pairRows(Batch left, int[] starts, int[] ends, int @Nullable [] matches) {
    return new FirstMatches(
        left,
        starts,
        ends,
        node.count(),
        leftSelector,
        (entries, count) -> {
          for (int i = 0; i < count; i++) {
            entries[i] =
                entries[i] == FirstMatches.NONE
                    ? nullRow
                    : matches == null ? entries[i] : matches[entries[i]];
          }
          return rightSelector.selectRows(index.getSortedRows(), entries, count);
        });
  }
}
