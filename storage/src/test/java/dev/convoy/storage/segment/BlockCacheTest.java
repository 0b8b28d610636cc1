package dev.convoy.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class BlockCacheTest {
  private static final int BLOCK_BYTES = 1000;
  private static final int BLOCK_COUNT = 10;
  private static final int CAPACITY_BYTES = 50_000;

  private final BlockCache cache = new BlockCache(CAPACITY_BYTES);

  @Test
  void rarelyReplacesBlocksOfALargeWorkingSetAndAdoptsASmallOne() {
    List<BlockCache.SegmentBlocks> large = createSegments(50);
    assertThat(readBlocks(large, 100)).isLessThan(100 * 50 * BLOCK_COUNT / 20);
    List<BlockCache.SegmentBlocks> small = createSegments(3);
    assertThat(readBlocks(small, 1000)).isEqualTo(3 * BLOCK_COUNT);
    large.forEach(BlockCache.SegmentBlocks::removeBlocks);
    small.forEach(BlockCache.SegmentBlocks::removeBlocks);
    assertThat(cache.getUsedBytes()).isZero();
  }

  private List<BlockCache.SegmentBlocks> createSegments(int segmentCount) {
    return Stream.generate(() -> cache.new SegmentBlocks(1, BLOCK_COUNT))
        .limit(segmentCount)
        .toList();
  }

  /** Returns the number of blocks that the cache has admitted. */
  private int readBlocks(List<BlockCache.SegmentBlocks> segments, int passCount) {
    int admittedCount = 0;
    for (int step = 0; step < passCount * BLOCK_COUNT; step++) {
      for (BlockCache.SegmentBlocks segment : segments) {
        if (segment.findBlock(0, step % BLOCK_COUNT) == null && cache.admitBlock(BLOCK_BYTES)) {
          segment.putBlock(0, step % BLOCK_COUNT, new byte[BLOCK_BYTES]);
          admittedCount++;
          assertThat(cache.getUsedBytes()).isLessThan(CAPACITY_BYTES + BLOCK_BYTES);
        }
      }
    }
    return admittedCount;
  }
}
