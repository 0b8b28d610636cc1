package dev.convoy.distributed.exchange;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.VectorHasher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the frequent hash keys of one sender in a sample of its rows. Each slot of a small table
 * holds a majority vote.
 */
final class KeySampler {
  private static final int SLOT_COUNT = 1 << 10;
  // A prime, so that periodic input is rarely sampled in phase.
  private static final int MAX_STRIDE = 61;
  private static final int MIN_SAMPLE_COUNT = 16;

  private final List<Column> keys;
  private final int[] keyIndexes;
  private final Set<Long> ignoredHashes;
  private final long minRowCount;
  private final int stride;
  private final RowSelector selector;
  private final VectorHasher hasher = new VectorHasher();
  private final int[] rows;
  private final long[] hashes;
  private final long[] slotHashes = new long[SLOT_COUNT];
  private final int[] slotCounts = new int[SLOT_COUNT];
  private final Map<Integer, List<Constant>> slotValues = new HashMap<>();
  private int nextRow;

  /**
   * Lists the keys with about {@code minRowCount} rows or more, other than the single-column keys
   * {@code ignoredValues}.
   */
  KeySampler(
      List<Column> layout, List<Column> keys, List<Constant> ignoredValues, long minRowCount) {
    this.keys = keys;
    this.keyIndexes = ColumnLayout.getIndexes(layout, keys);
    this.ignoredHashes =
        ignoredValues.stream()
            .map(value -> VectorHasher.hashValue(value.type(), value.value()))
            .collect(Collectors.toSet());
    this.minRowCount = minRowCount;
    this.stride = Math.clamp(minRowCount / MIN_SAMPLE_COUNT, 1, MAX_STRIDE);
    this.selector = new RowSelector(ColumnLayout.getTypes(keys));
    this.rows = new int[Math.ceilDiv(Batch.MAX_ROW_COUNT, stride)];
    this.hashes = new long[rows.length];
  }

  void addRows(Batch batch) {
    int count = 0;
    for (; nextRow < batch.getRowCount(); nextRow += stride) {
      rows[count++] = nextRow;
    }
    nextRow -= batch.getRowCount();
    if (count == 0) {
      return;
    }
    Batch sample = selector.selectRows(batch.selectColumns(keyIndexes), rows, count);
    hasher.hashRows(sample, IntStream.range(0, keyIndexes.length).toArray(), hashes);
    for (int row = 0; row < count; row++) {
      int slot = (int) hashes[row] & (SLOT_COUNT - 1);
      if (slotCounts[slot] == 0) {
        slotHashes[slot] = hashes[row];
      }
      boolean wasFrequent = isFrequent(slot);
      slotCounts[slot] += slotHashes[slot] == hashes[row] ? 1 : -1;
      if (wasFrequent != isFrequent(slot) && !ignoredHashes.contains(slotHashes[slot])) {
        if (wasFrequent) {
          slotValues.remove(slot);
        } else {
          slotValues.put(slot, readValues(sample, row));
        }
      }
    }
  }

  private List<Constant> readValues(Batch sample, int row) {
    return IntStream.range(0, keys.size())
        .mapToObj(key -> new Constant(keys.get(key).type(), sample.getVector(key).getValue(row)))
        .toList();
  }

  private boolean isFrequent(int slot) {
    return (long) slotCounts[slot] * stride >= minRowCount;
  }

  /** Returns the row count of the most frequent listed key, or 0. */
  long getMaxRowCount() {
    long maximum = 0;
    for (int slot : slotValues.keySet()) {
      maximum = Math.max(maximum, (long) slotCounts[slot] * stride);
    }
    return maximum;
  }

  List<ExchangeObservation.FrequentKey> getFrequentKeys() {
    return slotValues.entrySet().stream()
        .map(
            entry ->
                new ExchangeObservation.FrequentKey(
                    entry.getValue(), (long) slotCounts[entry.getKey()] * stride))
        .toList();
  }
}
