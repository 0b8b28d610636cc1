package dev.convoy.storage.scan;

import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from the clustering key of a segment to its runs of rows. A segment with many days
 * has a key in most of its blocks, so their ranges do not locate it. The <em>code</em> of a key is
 * its value in a {@link LongVector}, and else its hash. Immutable.
 */
final class KeyDirectory implements SegmentCache.Entry {
  // Building a directory costs about as much as this many searches of each block.
  private static final int SEARCHES_PER_BLOCK = 4;
  private static final int RUNS_PER_BUCKET = 2;

  // The first run of each bucket, and then the run count.
  private final int[] firstRuns;
  // For each run its code, and then its start in the high half and its end in the low half.
  private final long[] runs;

  /** The searches of a segment without a directory. A race only loses a count. */
  private static final class SearchCounter implements SegmentCache.Entry {
    int searchCount;

    @Override
    public long estimateBytes() {
      return 0;
    }
  }

  private KeyDirectory(long[] unsortedRuns) {
    firstRuns = new int[Integer.highestOneBit(1 + unsortedRuns.length / RUNS_PER_BUCKET) + 1];
    runs = new long[unsortedRuns.length];
    for (int i = 0; i < runs.length; i += 2) {
      firstRuns[getBucket(unsortedRuns[i])]++;
    }
    for (int bucket = 1; bucket < firstRuns.length; bucket++) {
      firstRuns[bucket] += firstRuns[bucket - 1];
    }
    for (int i = runs.length - 2; i >= 0; i -= 2) {
      int run = --firstRuns[getBucket(unsortedRuns[i])];
      runs[2 * run] = unsortedRuns[i];
      runs[2 * run + 1] = unsortedRuns[i + 1];
    }
  }

  /**
   * Counts a search, and returns null until the searches of {@code segment} have cost as much as a
   * directory.
   */
  static @Nullable KeyDirectory findDirectory(Segment segment, SqlType keyType) {
    if (segment.getClusteringOrdinal() == RowLayout.NONE || segment.isCorrupt()) {
      return null;
    }
    long instanceId = segment.getInstanceId();
    KeyDirectory directory = SegmentCache.PROCESS.findEntry(instanceId, KeyDirectory.class, 0);
    if (directory != null) {
      return directory;
    }
    SearchCounter counter = SegmentCache.PROCESS.findEntry(instanceId, SearchCounter.class, 0);
    if (counter == null) {
      SegmentCache.PROCESS.putEntry(instanceId, 0, new SearchCounter());
    } else if (++counter.searchCount >= SEARCHES_PER_BLOCK * segment.getBlockCount()) {
      counter.searchCount = 0;
      directory = new KeyDirectory(readRuns(segment, keyType));
      SegmentCache.PROCESS.putEntry(instanceId, 0, directory);
    }
    return directory;
  }

  static long[] computeCodes(FlatVector keys) {
    if (keys instanceof LongVector longs) {
      return Arrays.copyOf(longs.getValues(), keys.getRowCount());
    }
    long[] hashes = new long[keys.getRowCount()];
    VectorHasher.hashVector(keys, hashes);
    return hashes;
  }

  /** Omits the rows with a NULL key. */
  private static long[] readRuns(Segment segment, SqlType keyType) {
    ColumnReader reader = new ColumnReader(keyType, segment.getClusteringOrdinal());
    reader.open(segment);
    RowSelection selection = new RowSelection();
    LongStream.Builder found = LongStream.builder();
    for (int block = 0; block < segment.getBlockCount(); block++) {
      selection.selectBlock(block, segment.getBlockRowCount(block));
      FlatVector keys = reader.read(selection).flatten();
      long[] codes = computeCodes(keys);
      long blockStart = segment.getBlockStart(block);
      for (int start = 0, end = 1; start < codes.length; start = end++) {
        if (!keys.isNull(start)) {
          while (end < codes.length && codes[end] == codes[start] && !keys.isNull(end)) {
            end++;
          }
          found.add(codes[start]).add((blockStart + start) << Integer.SIZE | (blockStart + end));
        }
      }
    }
    return found.build().toArray();
  }

  private int getBucket(long code) {
    return (int) VectorHasher.hashLong(code) & (firstRuns.length - 2);
  }

  /**
   * Returns the ascending positions with one of the distinct {@code codes}, or null if there are
   * over {@code maxCount}.
   */
  int @Nullable [] findPositions(long[] codes, int maxCount) {
    long[] ranges = new long[codes.length];
    int rangeCount = 0;
    int count = 0;
    for (long code : codes) {
      int bucket = getBucket(code);
      for (int run = firstRuns[bucket]; run < firstRuns[bucket + 1]; run++) {
        if (runs[2 * run] == code) {
          long range = runs[2 * run + 1];
          count += (int) range - getStart(range);
          if (count > maxCount) {
            return null;
          }
          ranges = rangeCount < ranges.length ? ranges : Arrays.copyOf(ranges, 4 * rangeCount);
          ranges[rangeCount++] = range;
        }
      }
    }
    Arrays.sort(ranges, 0, rangeCount);
    int[] positions = new int[count];
    for (int i = 0, index = 0; i < rangeCount; i++) {
      for (int position = getStart(ranges[i]); position < (int) ranges[i]; position++) {
        positions[index++] = position;
      }
    }
    return positions;
  }

  private static int getStart(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  @Override
  public long estimateBytes() {
    return (long) Integer.BYTES * firstRuns.length + (long) Long.BYTES * runs.length;
  }
}
