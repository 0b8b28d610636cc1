package dev.convoy.cluster.index;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.statistics.TableSummary;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts sampled keys of an index, and selects those that are frequent enough to be spread. */
public final class KeySample {
  /**
   * The share of one shard's rows above which the first sample spreads a key. The remaining keys of
   * a Zipf distribution then leave the largest of 64 shards about 15% above the mean.
   */
  private static final double FIRST_SHARD_SHARE = 1.0 / 16;

  /** Higher than the first, so that the noise of repeated samples adds no keys. */
  private static final double LATER_SHARD_SHARE = 1.0 / 7;

  /** The share that applies once an index has {@link #ORDINARY_KEY_COUNT} spread keys. */
  private static final double DOMINANT_SHARD_SHARE = 0.25;

  /** Fewer rows say too little about the keys that will follow. */
  public static final int MIN_ROW_COUNT = 1024;

  /** The heap of one sampled key. */
  public static final int ENTRY_BYTES = 96;

  private static final int ORDINARY_KEY_COUNT = 256;
  private static final int MAX_KEY_COUNT = 1024;
  private static final int MIN_OCCURRENCE_COUNT = 24;
  private static final int MAX_KEY_LENGTH = 256;
  private static final int MAX_DISTINCT_COUNT = 1 << 17;

  private final Map<Long, Entry> entriesByHash = new HashMap<>();

  private long offeredCount;

  private static final class Entry {
    final @Nullable Object key;
    int occurrenceCount;
    double rowCount;

    Entry(@Nullable Object key) {
      this.key = key;
    }
  }

  /**
   * Returns whether spreading can help. An index on the table's shard key is as balanced as the
   * table, and stays on the table's shards.
   */
  public static boolean canSpread(TableDescriptor table, IndexRouter router) {
    return router.getShardCount() > 1
        && !router.getIndex().isUnique()
        && router.getIndex().tableOrdinals().getFirst() != table.shardKey();
  }

  /**
   * Returns the keys to spread over {@code shardCount} shards, from the summary of the indexed
   * table on each shard.
   */
  public static List<@Nullable Object> findFrequentKeys(
      IndexProjection projection, List<TableSummary> summaries, int shardCount) {
    TableDescriptor table = projection.table();
    IndexRouter router = new IndexRouter(projection.index(), shardCount);
    KeySample sample = new KeySample();
    double rowCount = 0;
    for (TableSummary summary : summaries) {
      if (summary.rowCount() > 0 && canSpread(table, router)) {
        Batch tableRows = BatchCodec.read(new ByteReader(summary.sample()), table.getColumnTypes());
        Batch rows;
        try {
          rows = projection.projectRows(tableRows);
        } catch (SqlException _) {
          // A summary also samples deleted and uncommitted rows, on which a predicate may fail.
          Cancellation.checkCancellation();
          continue;
        }
        double weight = (double) summary.rowCount() / Math.max(1, tableRows.getRowCount());
        sample.addKeys(router, rows.getVector(0).flatten(), 1, weight);
        rowCount += weight * rows.getRowCount();
      }
    }
    return rowCount < MIN_ROW_COUNT ? List.of() : sample.takeFrequentKeys(router, rowCount);
  }

  /** Counts every {@code stride}-th key as {@code weight} rows, unless it is already spread. */
  public void addKeys(IndexRouter router, FlatVector keys, int stride, double weight) {
    if (entriesByHash.size() > MAX_DISTINCT_COUNT) {
      entriesByHash.values().removeIf(entry -> --entry.occurrenceCount == 0);
    }
    int firstRow = Math.floorMod(-offeredCount, stride);
    offeredCount += keys.getRowCount();
    for (int row = firstRow; row < keys.getRowCount(); row += stride) {
      // A character takes at most four bytes.
      if (!router.isSpread(keys, row)
          && BatchSizes.measureRows(keys, row, row + 1) <= 4 * MAX_KEY_LENGTH) {
        int sampledRow = row;
        Entry entry =
            entriesByHash.computeIfAbsent(
                VectorHasher.hashRow(keys, row), _ -> new Entry(keys.getValue(sampledRow)));
        entry.occurrenceCount++;
        entry.rowCount += weight;
      }
    }
  }

  /**
   * Removes and returns the keys to spread in an index of {@code rowCount} rows, most frequent
   * first.
   */
  public List<@Nullable Object> takeFrequentKeys(IndexRouter router, double rowCount) {
    int spreadCount = router.getIndex().spreadKeys().size();
    SqlType type = router.getIndex().storage().columns().getFirst().type();
    double shardRowCount = rowCount / router.getShardCount();
    double minRowCount = shardRowCount * (spreadCount == 0 ? FIRST_SHARD_SHARE : LATER_SHARD_SHARE);
    List<Entry> candidates =
        entriesByHash.values().stream()
            .filter(
                entry ->
                    entry.occurrenceCount >= MIN_OCCURRENCE_COUNT && entry.rowCount >= minRowCount)
            .filter(entry -> String.valueOf(entry.key).length() <= MAX_KEY_LENGTH)
            .sorted(Comparator.comparingDouble(entry -> -entry.rowCount))
            .toList();
    List<@Nullable Object> keys = new ArrayList<>();
    for (Entry entry : candidates) {
      entriesByHash.remove(VectorHasher.hashValue(type, entry.key));
      int maxCount =
          entry.rowCount >= DOMINANT_SHARD_SHARE * shardRowCount
              ? MAX_KEY_COUNT
              : ORDINARY_KEY_COUNT;
      if (spreadCount + keys.size() < maxCount
          && !router.isSpread(FlatVector.of(type, Collections.singletonList(entry.key)), 0)) {
        keys.add(entry.key);
      }
    }
    return keys;
  }
}
