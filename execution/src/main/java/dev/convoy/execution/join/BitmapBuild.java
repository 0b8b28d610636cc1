package dev.convoy.execution.join;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.KeyEncoder;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.RuntimeFilter;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The build side of an existence test whose keys, as longs or as the codes of a {@link KeyEncoder},
 * lie in a range that a bitmap can cover. Nothing is hashed: the right keys set bits, and the left
 * rows test them.
 */
final class BitmapBuild {
  // A smaller build gives a runtime filter that lists its keys.
  private static final int MIN_ROW_COUNT = 129;
  // Clearing this many bits costs a fraction of one insertion into a hash table.
  private static final int MAX_BITS_PER_ROW = 512;
  private static final long MAX_BUFFERED_BYTES = 64L << 20;

  private final JoinLayout layout;
  private final Deque<Batch> batches = new ArrayDeque<>();
  private final Map<Integer, KeyFilter> runtimeFilters = new HashMap<>();
  private final KeyRange range = new KeyRange();
  private final @Nullable KeyEncoder encoder;
  private @Nullable RangeBitmap keys;

  BitmapBuild(JoinLayout layout) {
    this.layout = layout;
    encoder =
        hasLongKey(layout) ? null : new KeyEncoder(ColumnLayout.getTypes(layout.build().keys()));
  }

  static boolean isApplicable(JoinLayout layout) {
    return !layout.returnsPairs()
        && !layout.hasResidual()
        && !layout.hasHashedTest()
        && layout.pairTest().equals(Constant.TRUE)
        && !layout.node().keys().isEmpty()
        && (hasLongKey(layout) || layout.node().runtimeFilters().isEmpty());
  }

  private static boolean hasLongKey(JoinLayout layout) {
    List<JoinKey> keys = layout.node().keys();
    return keys.size() == 1
        && !keys.getFirst().isNullSafe()
        && keys.getFirst().left().type().getPhysicalType() == PhysicalType.LONG;
  }

  /**
   * Reads {@code source}. Returns false, possibly before its end, if the rows are too many or their
   * keys too sparse.
   */
  boolean tryRead(BatchSource source, MemoryReservation memory, OperatorContext context) {
    long rowCount = 0;
    long byteCount = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      context.checkpoint();
      batches.add(batch.copyEncoded());

      rowCount += batch.getRowCount();
      byteCount += batches.getLast().getRetainedBytes();
      // The other half is for the hash table that may have to replace these rows.
      if (!includeKeys(batch)
          || !range.isSpanBelow(RangeBitmap.MAX_BIT_COUNT)
          || byteCount > MAX_BUFFERED_BYTES
          || !memory.tryResize(2 * byteCount)) {
        return false;
      }
    }
    if (rowCount < MIN_ROW_COUNT
        || (rowCount <= BuildKeyFilter.MAX_LISTED_KEY_COUNT && fetchesProbeRows())
        || range.getMinimum() > range.getMaximum()
        || !range.isSpanBelow(MAX_BITS_PER_ROW * rowCount)
        || !memory.tryResize(
            byteCount + 2 * (range.getMaximum() - range.getMinimum()) / Byte.SIZE)) {
      return false;
    }
    if (!layout.node().buildsLeft() || !layout.node().runtimeFilters().isEmpty()) {
      createKeyBitmap();
    }
    return true;
  }

  /** A fetch needs a runtime filter that lists its keys. */
  private boolean fetchesProbeRows() {
    return !new PhysicalPlan(layout.node(), null).listFetches().isEmpty();
  }

  private boolean includeKeys(Batch batch) {
    if (encoder == null) {
      range.includeKeys(batch.getVector(0));
      return true;
    }
    if (!encoder.includeKeys(batch.selectColumns(layout.build().getKeyIndexes()))) {
      return false;
    }
    range.includeRange(0, ~(-1L << encoder.getBitCount()));
    return true;
  }

  /**
   * Returns a function for one thread from the rows of either side to their keys as longs. A key
   * that cannot match is NULL.
   */
  private Function<Batch, LongVector> createKeyReader() {
    if (encoder == null) {
      return batch -> (LongVector) batch.getVector(0).flatten();
    }
    Function<Batch, LongVector> mapping = encoder.createMapping();
    int[] keyIndexes = layout.build().getKeyIndexes();
    return batch -> {
      LongVector codes = mapping.apply(batch.selectColumns(keyIndexes));
      for (int index : keyIndexes) {
        if (!layout.node().keys().get(index).isNullSafe()) {
          FlatOperand.mergeNulls(batch.getVector(index), codes);
        }
      }
      return codes;
    };
  }

  private void createKeyBitmap() {
    Function<Batch, LongVector> keyReader = createKeyReader();
    RangeBitmap bitmap = new RangeBitmap(range.getMinimum(), range.getMaximum(), true);
    batches.forEach(batch -> bitmap.addKeys(keyReader.apply(batch)));
    keys = bitmap;
    for (RuntimeFilter filter : layout.node().runtimeFilters()) {
      runtimeFilters.put(
          filter.filterId(),
          filter.isExclusion() ? new ExcludedKeyFilter(bitmap) : new BuildKeyFilter(bitmap));
    }
    if (!layout.node().buildsLeft()) {
      batches.clear();
    }
  }

  /** Returns the rows that were read, once, and frees each batch as it goes. */
  BatchSource drainRows() {
    return new Concatenation(
        () -> batches.isEmpty() ? null : BatchSource.of(List.of(batches.remove())), batches::clear);
  }

  Map<Integer, KeyFilter> getRuntimeFilters() {
    return runtimeFilters;
  }

  /**
   * Returns the result of the join with {@code probe}. Several threads may call this if the build
   * side is the right one.
   */
  BatchSource joinRows(BatchSource probe, OperatorContext context) {
    Function<Batch, LongVector> keyReader = createKeyReader();
    if (!layout.node().buildsLeft()) {
      return new BitmapProbe(
          layout, layout.probe(), probe, keyReader, requireNonNull(keys), context);
    }
    RangeBitmap probeKeys = new RangeBitmap(range.getMinimum(), range.getMaximum(), true);
    for (Batch batch = probe.readBatch(); batch != null; batch = probe.readBatch()) {
      context.checkpoint();
      probeKeys.addKeys(keyReader.apply(batch));
    }
    probe.close();
    return new BitmapProbe(layout, layout.build(), drainRows(), keyReader, probeKeys, context);
  }
}
