package dev.convoy.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.datasketches.hll.HllUnion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DistinctSketchTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100, 600, 5000, 1_000_000})
  void equalsSketchThatWasGivenEveryValue(int valueCount) {
    Random random = new Random(valueCount);
    long[] hashes =
        LongStream.range(0, 100_001)
            .map(
                row ->
                    row % 7 == 0
                        ? VectorHasher.NULL_HASH
                        : VectorHasher.hashLong(random.nextInt(valueCount)))
            .toArray();
    HllUnion expected = new HllUnion(10);
    Arrays.stream(hashes).filter(hash -> hash != VectorHasher.NULL_HASH).forEach(expected::update);
    DistinctSketch sketch = new DistinctSketch();
    sketch.addHashes(hashes, hashes.length);
    assertThat(sketch.toByteArray()).isEqualTo(expected.getResult().toCompactByteArray());

    DistinctSketch byRegister = new DistinctSketch();
    byRegister.addHashesByRegister(hashes, hashes.length);
    DistinctSketch stored = new DistinctSketch();
    stored.addSketch(byRegister.toByteArray());
    assertThat(stored.getEstimate())
        .isEqualTo(byRegister.getEstimate())
        .isEqualTo(valueCount < 600 ? expected.getEstimate() : expected.getCompositeEstimate());
  }
}
