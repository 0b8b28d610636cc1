package dev.convoy.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.vector.Batch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RowSelectionTest {
  @Test
  void removesPositionsFromWholeAndFilteredBlocks() {
    Random random = new Random(1);
    RowSelection selection = new RowSelection();
    for (int trial = 0; trial < 2000; trial++) {
      int blockStart = random.nextInt(5000);
      int rowCount = 1 + random.nextInt(Batch.MAX_ROW_COUNT);
      BitSet removed = new BitSet();
      random.ints(1L << random.nextInt(15), 0, 8000).forEach(removed::set);
      PositionSet.Builder positions = new PositionSet.Builder(PositionSet.EMPTY);
      removed.stream().forEach(positions::addPosition);
      int gapInterval = 1 << random.nextInt(1, 20);
      int[] filtered =
          IntStream.range(0, rowCount).filter(row -> (row + 1) % gapInterval > 0).toArray();
      selection.selectBlock(0, rowCount);
      selection.retainRows(filtered, filtered.length);
      selection.removePositions(positions.buildSet(), blockStart);
      assertThat(Arrays.copyOf(selection.getRows(), selection.getRowCount()))
          .isEqualTo(
              Arrays.stream(filtered).filter(row -> !removed.get(blockStart + row)).toArray());
    }
  }

  @Test
  void retainsTheSameRowsAsGapsAndAsIndexes() {
    Random random = new Random(1);
    RowSelection selection = new RowSelection();
    for (int trial = 0; trial < 2000; trial++) {
      int rowCount = 1 + random.nextInt(Batch.MAX_ROW_COUNT);
      BitSet retained = new BitSet();
      retained.set(0, rowCount);
      for (int remaining = random.nextInt(25); remaining > 0; remaining--) {
        int start = Math.clamp(random.nextInt(-50, rowCount + 50), 0, rowCount - 1);
        retained.clear(start, start + 1 + random.nextInt(4));
      }
      int[] expected = retained.stream().toArray();
      selection.selectBlock(0, rowCount);
      selection.retainRows(expected, expected.length);
      assertThat(Arrays.copyOf(selection.getRows(), selection.getRowCount())).isEqualTo(expected);
    }
  }
}
