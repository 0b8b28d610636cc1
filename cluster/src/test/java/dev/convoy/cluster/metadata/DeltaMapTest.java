package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class DeltaMapTest {
  private static final int KEY_COUNT = 300;

  @Test
  void hasTheEntriesAndTheOrderOfEachVersion() {
    Random random = new Random(1);
    Map<Integer, Integer> expected = new LinkedHashMap<>();
    Map<Integer, Integer> actual = Map.of();
    int sharedCount = 0;
    for (int step = 0; step < 2000; step++) {
      expected.remove(random.nextInt(2 * KEY_COUNT));
      expected.put(random.nextInt(KEY_COUNT), step);
      actual = DeltaMap.shareBase(actual, new LinkedHashMap<>(expected));
      sharedCount += actual instanceof DeltaMap ? 1 : 0;

      assertThat(actual.size()).isEqualTo(expected.size());
      assertThat(List.copyOf(actual.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
      for (int key = 0; key < KEY_COUNT; key++) {
        assertThat(actual.get(key)).isEqualTo(expected.get(key));
      }
    }
    assertThat(sharedCount).isGreaterThan(1500);
  }
}
