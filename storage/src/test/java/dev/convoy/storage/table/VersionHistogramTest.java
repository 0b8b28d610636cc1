package dev.convoy.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionHistogramTest {
  /** An estimate that is too high would drop a segment whose rows a snapshot still sees. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 31, 32, 33, 64, 1000, 1L << 40})
  void neverExceedsCountAndLagsByAtMostOneInterval(long range) {
    long[] versions = new Random(range).longs(500, 100, 100 + range).toArray();
    VersionHistogram histogram = VersionHistogram.compute(versions, versions.length);
    for (long version :
        LongStream.of(versions).flatMap(v -> LongStream.of(0, v - 1, v)).toArray()) {
      assertThat((long) histogram.estimateCountThrough(version))
          .isBetween(countThrough(versions, version - range / 16), countThrough(versions, version));
    }
    assertThat(histogram.estimateCountThrough(histogram.maximum())).isEqualTo(versions.length);
  }

  private static long countThrough(long[] versions, long limit) {
    return LongStream.of(versions).filter(version -> version <= limit).count();
  }
}
