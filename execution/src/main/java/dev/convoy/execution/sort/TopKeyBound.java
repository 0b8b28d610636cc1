package dev.convoy.execution.sort;

import dev.convoy.execution.operator.UnaryOperatorBase;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last key among the first rows that a scan has returned so far, in the order of its consumer.
 * As the scan's runtime filter it skips the segments, blocks and rows beyond that key. Rows with an
 * equal key pass.
 */
public final class TopKeyBound implements KeyFilter {
  private static final int MAX_ROW_COUNT = 1 << 16;

  private final SortKey sortKey;
  private final int rowCount;
  // A key's rank is the key, or its complement in a descending order. Smaller ranks come first.
  private final long rankMask;
  private volatile long maxRank = Long.MAX_VALUE;

  private TopKeyBound(SortKey sortKey, int rowCount) {
    this.sortKey = sortKey;
    this.rowCount = rowCount;
    rankMask = sortKey.isDescending() ? -1 : 0;
  }

  /** Returns the bound for the input of {@code limit}, or null if that is no suitable scan. */
  public static @Nullable TopKeyBound tryCreate(Limit limit) {
    if (limit.order().isEmpty()
        || !(limit.count() instanceof Constant(_, Long count))
        || !(limit.offset() instanceof Constant offset)) {
      return null;
    }
    long skippedCount = offset.value() instanceof Long value ? value : 0;
    return count > 0 && skippedCount >= 0 && skippedCount <= MAX_ROW_COUNT - count
        ? tryCreate(limit.input(), limit.order().getFirst(), (int) (count + skippedCount), false)
        : null;
  }

  /** Returns the bound for the input of a single min or max without groups, else null. */
  public static @Nullable TopKeyBound tryCreate(Aggregate aggregate) {
    if (!aggregate.keys().isEmpty() || aggregate.aggregates().size() != 1) {
      return null;
    }
    AggregateCall call = aggregate.aggregates().getFirst();
    boolean isMaximum = call.name().equals("max");
    return (isMaximum || call.name().equals("min")) && call.filter() == null
        ? tryCreate(
            aggregate.input(), new SortKey(call.arguments().getFirst(), isMaximum, false), 1, true)
        : null;
  }

  /**
   * A runtime filter removes NULLs, and the errors that the scan's filter would raise on removed
   * rows.
   */
  private static @Nullable TopKeyBound tryCreate(
      PlanNode input, SortKey key, int rowCount, boolean ignoresNulls) {
    if (!(input instanceof Scan scan)
        || key.column().type().getPhysicalType() != PhysicalType.LONG
        || ExpressionFailures.canFail(scan.filter())) {
      return null;
    }
    int ordinal = scan.ordinals().get(scan.columns().indexOf(key.column()));
    return ordinal != TableDescriptor.ROW_ID_ORDINAL
            && (ignoresNulls || !scan.table().columns().get(ordinal).isNullable())
        ? new TopKeyBound(key, rowCount)
        : null;
  }

  public SortKey getSortKey() {
    return sortKey;
  }

  /**
   * Returns the rows of {@code scan}, which has {@code columns}, and tightens this bound as they
   * pass. Call once.
   */
  public BatchSource observeRows(BatchSource scan, List<Column> columns) {
    return new Observer(scan, columns.indexOf(sortKey.column()));
  }

  @Override
  public boolean mayOverlap(long minimum, long maximum) {
    return Math.min(minimum ^ rankMask, maximum ^ rankMask) <= maxRank;
  }

  @Override
  public int selectRows(Vector keys, int[] rows) {
    LongVector flat = (LongVector) keys.flatten();
    long[] values = flat.getValues();
    long limit = maxRank;
    int count = 0;
    for (int row = 0; row < keys.getRowCount(); row++) {
      if ((values[row] ^ rankMask) <= limit && !flat.isNull(row)) {
        rows[count++] = row;
      }
    }
    return count;
  }

  private final class Observer extends UnaryOperatorBase {
    private final int keyIndex;
    private final long[] ranks = new long[2 * rowCount + Batch.MAX_ROW_COUNT];
    private int rankCount;

    Observer(BatchSource scan, int keyIndex) {
      super(scan);
      this.keyIndex = keyIndex;
    }

    @Override
    public @Nullable Batch readBatch() {
      Batch batch = input.readBatch();
      if (batch != null) {
        addKeys((LongVector) batch.getVector(keyIndex).flatten());
      }
      return batch;
    }

    private void addKeys(LongVector keys) {
      long[] values = keys.getValues();
      long limit = maxRank;
      for (int row = 0; row < keys.getRowCount(); row++) {
        long rank = values[row] ^ rankMask;
        if (rank < limit && !keys.isNull(row)) {
          ranks[rankCount++] = rank;
        }
      }
      if (rankCount >= 2 * rowCount) {
        Arrays.sort(ranks, 0, rankCount);
        rankCount = rowCount;
        maxRank = ranks[rowCount - 1];
      }
    }
  }
}
