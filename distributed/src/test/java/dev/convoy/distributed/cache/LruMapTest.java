package dev.convoy.distributed.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LruMapTest {
  @Test
  void evictsLeastRecentlyUsedBeyondCapacity() {
    LruMap<String, Integer> map = new LruMap<>(100);
    map.put("first", 1, 40);
    map.put("second", 2, 50);
    map.put("second", 3, 40);
    assertThat(map.find("first")).isEqualTo(1);
    map.put("third", 4, 40);
    assertThat(map.find("second")).isNull();
    assertThat(map.getUsedBytes()).isEqualTo(80);
    map.put("oversized", 5, 101);
    assertThat(map.find("oversized")).isNull();
    assertThat(map.find("first")).isEqualTo(1);
    assertThat(map.getUsedBytes()).isEqualTo(80);
  }
}
