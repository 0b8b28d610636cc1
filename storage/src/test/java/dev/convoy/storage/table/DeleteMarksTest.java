package dev.convoy.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeleteMarksTest {
  private static final int ROW_COUNT = 60_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 1_000_000})
  void matchesAnArrayOfStamps(int horizonLag) {
    Random random = new Random(horizonLag);
    WriteStamp[] model = new WriteStamp[ROW_COUNT];
    List<WriteStamp> pending = new ArrayList<>();
    DeleteMarks marks = DeleteMarks.NONE;
    long version = 0;
    for (int step = 0; step < 800; step++) {
      int[] positions =
          random
              .ints(
                  step % 200 == 199 ? 3000 : List.of(1, 1, 3, 10, 100).get(random.nextInt(5)),
                  0,
                  ROW_COUNT)
              .filter(position -> !DeleteMarks.isPresent(model[position]))
              .distinct()
              .sorted()
              .toArray();
      WriteStamp stamp = createStamp(step);
      Arrays.stream(positions).forEach(position -> model[position] = stamp);
      long horizon = Math.max(0, version - horizonLag);
      marks = marks.add(positions, stamp, horizon);
      pending.add(stamp);
      while (pending.size() > random.nextInt(8)) {
        pending
            .remove(random.nextInt(pending.size()))
            .decide(random.nextInt(5) == 0 ? Outcome.ABORTED : ++version);
      }
      assertMatches(
          marks,
          model,
          new DeleteFilter(
              random.nextBoolean() ? Outcome.ABORTED : random.nextLong(horizon, version + 1),
              random.nextLong(horizon, version + 1),
              open -> open.getTransaction().sequence() % 2 == 0),
          random.nextInt(ROW_COUNT - 2048));
    }
  }

  private static void assertMatches(
      DeleteMarks marks, WriteStamp[] model, DeleteFilter filter, int start) {
    int[] expected =
        IntStream.range(0, ROW_COUNT)
            .filter(row -> model[row] != null && filter.test(model[row]))
            .toArray();
    IntStream.Builder positions = IntStream.builder();
    marks.forEachPosition(filter, positions);
    assertThat(positions.build().sorted().toArray()).isEqualTo(expected);
    assertThat(marks.countMarks(filter)).isEqualTo(expected.length);
    for (int row = start; row < start + 2048; row++) {
      assertThat(marks.hasMark(row, filter)).isEqualTo(Arrays.binarySearch(expected, row) >= 0);
      WriteStamp found = marks.findStamp(row);
      assertThat(found != null).isEqualTo(DeleteMarks.isPresent(model[row]));
      if (found != null) {
        assertThat(filter.test(found)).isEqualTo(filter.test(model[row]));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "1000000, 13"})
  void boundsAllocationAndHeapOfEachMark(int horizonLag, long maxHeapBytes) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    DeleteMarks marks = DeleteMarks.NONE;
    for (int version = 1; version <= ROW_COUNT; version++) {
      WriteStamp stamp = createStamp(version);
      marks =
          marks.add(
              new int[] {version * 7919 % ROW_COUNT}, stamp, Math.max(0, version - horizonLag));
      stamp.decide(version);
    }
    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / ROW_COUNT)
        .isLessThan(4000);
    assertThat(marks.estimateHeapBytes()).isLessThan(maxHeapBytes * ROW_COUNT);
  }

  private static WriteStamp createStamp(int sequence) {
    return new WriteStamp(new TransactionId(1, sequence), 0, WriteStamp.PENDING);
  }
}
