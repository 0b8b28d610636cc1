package dev.convoy.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DenseValuesTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 63, 0xFFF, 0xFFFF, Long.MIN_VALUE, -1})
  void agreesWithASort(long mask) {
    Random random = new Random(mask);
    for (int count : new int[] {0, 40, 5000}) {
      for (long offset : new long[] {-77, Long.MIN_VALUE, Long.MAX_VALUE - 63}) {
        long[] values = random.longs(count + 1).map(value -> (value & mask) + offset).toArray();
        assertThat(DenseValues.sortDistinct(values, count))
            .isEqualTo(Arrays.stream(values, 0, count).sorted().distinct().toArray());
      }
    }
  }
}
