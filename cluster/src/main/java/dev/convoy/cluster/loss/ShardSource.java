package dev.convoy.cluster.loss;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/** The rows that single shards store of a table. */
interface ShardSource {
  TableDescriptor table();

  void readColumns(int groupId, int[] ordinals, Consumer<Batch> consumer);

  /** Returns the shards of which the reads so far have left out corrupt rows. */
  default List<Integer> listCorruptShardIds() {
    return List.of();
  }

  /**
   * Adds the ids of a replicated table's rows to {@code rowIds}, and omits the rows that it had.
   */
  default void readRows(int groupId, Roaring64Bitmap rowIds, Consumer<Batch> consumer) {
    TableDescriptor table = table();
    int[] ordinals = IntStream.range(0, table.columns().size()).toArray();
    if (table.distribution() != TableDistribution.REPLICATED) {
      readColumns(groupId, ordinals, consumer);
      return;
    }
    readColumns(
        groupId,
        Ints.concat(ordinals, new int[] {TableDescriptor.ROW_ID_ORDINAL}),
        rows -> {
          int[] selection = new int[rows.getRowCount()];
          int count = 0;
          for (int row = 0; row < rows.getRowCount(); row++) {
            long rowId = (Long) requireNonNull(rows.getVector(ordinals.length).getValue(row));
            if (!rowIds.contains(rowId)) {
              rowIds.addLong(rowId);
              selection[count++] = row;
            }
          }
          BatchBuilder output = new BatchBuilder(table.getColumnTypes());
          output.appendSelected(rows.selectColumns(ordinals), selection, 0, count);
          consumer.accept(output.toBatch());
        });
  }
}
