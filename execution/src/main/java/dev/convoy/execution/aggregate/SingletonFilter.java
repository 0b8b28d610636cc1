package dev.convoy.execution.aggregate;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.operator.Spool;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Exchange;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.VectorHasher;
import java.util.List;

/**
 * Removes most rows whose key occurs only once, ahead of an aggregate whose groups of one row are
 * discarded. Two bits per hash bucket replace a hash table entry per row, at the price of holding
 * the input.
 */
public final class SingletonFilter {
  private static final int BUCKETS_PER_ROW = 8;
  private static final int MAX_BUCKET_BITS = 28;
  private static final int BUCKETS_PER_WORD_BITS = 5;

  private final int[] keyIndexes;
  private final OperatorContext context;
  private final VectorHasher hasher = new VectorHasher();
  private final long[] hashes = new long[Batch.MAX_ROW_COUNT];
  private final long[] words = new long[Batch.MAX_ROW_COUNT];
  // The low bit of a bucket is set by its first row, and the high bit by its second.
  private long[] buckets = new long[0];

  private SingletonFilter(int[] keyIndexes, OperatorContext context) {
    this.keyIndexes = keyIndexes;
    this.context = context;
  }

  /**
   * Returns whether {@code predicate} rejects the groups of one row, and most groups are expected
   * to be such: the planner sends rows to an aggregate without reducing them first only if their
   * keys are nearly unique.
   */
  public static boolean isApplicable(Aggregate aggregate, Expression predicate) {
    return !aggregate.isPartial()
        && !aggregate.keys().isEmpty()
        && aggregate.input() instanceof Exchange
        && aggregate.aggregates().stream().allMatch(call -> call.findMergingName() != null)
        && aggregate.aggregates().stream()
            .filter(call -> call.name().equals("count"))
            .anyMatch(
                call ->
                    Expressions.getConjuncts(predicate).stream()
                        .anyMatch(conjunct -> requiresTwoRows(conjunct, call.output())));
  }

  private static boolean requiresTwoRows(Expression conjunct, Column count) {
    return conjunct
            instanceof
            Comparison(ComparisonOperator operator, Column column, Constant(_, Long bound))
        && column.equals(count)
        && operator.isLowerBound()
        && bound >= (operator == ComparisonOperator.GREATER ? 1 : 2);
  }

  /** Returns a subset of {@code input} with all rows whose key is repeated, in their order. */
  public static BatchSource create(
      Aggregate aggregate, BatchSource input, OperatorContext context) {
    List<Column> columns = aggregate.input().getOutputColumns();
    SingletonFilter filter =
        new SingletonFilter(ColumnLayout.getIndexes(columns, aggregate.keys()), context);
    MemoryReservation reservation = context.createReservation();
    return Concatenation.defer(
        () -> filter.filterRows(input, ColumnLayout.getTypes(columns), reservation),
        () -> {
          input.close();
          reservation.close();
        });
  }

  private BatchSource filterRows(
      BatchSource input, List<SqlType> types, MemoryReservation reservation) {
    Spool spool = new Spool(input, types, context);
    input.close();
    int bucketBits =
        Math.clamp(
            Long.SIZE - Long.numberOfLeadingZeros(BUCKETS_PER_ROW * spool.getRowCount()),
            BUCKETS_PER_WORD_BITS,
            MAX_BUCKET_BITS);
    while (!reservation.tryResize((long) Long.BYTES << (bucketBits - BUCKETS_PER_WORD_BITS))) {
      if (--bucketBits < BUCKETS_PER_WORD_BITS) {
        return spool.openReader();
      }
    }
    buckets = new long[1 << (bucketBits - BUCKETS_PER_WORD_BITS)];
    try (BatchSource rows = spool.openReader()) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        countRows(batch);
      }
    }
    RowSelector selector = new RowSelector(types);
    int[] selected = new int[Batch.MAX_ROW_COUNT];
    return new MapOperator(
        spool.openReader(),
        batch -> selector.selectRows(batch, selected, selectRepeatedRows(batch, selected)));
  }

  /** Hashes the rows, and loads the word of each bucket in a loop whose cache misses overlap. */
  private void loadWords(Batch batch) {
    context.checkpoint();
    hasher.hashRows(batch, keyIndexes, hashes);
    long[] buckets = this.buckets;
    for (int row = 0, rowCount = batch.getRowCount(); row < rowCount; row++) {
      words[row] = buckets[(int) (hashes[row] >>> BUCKETS_PER_WORD_BITS) & (buckets.length - 1)];
    }
  }

  private void countRows(Batch batch) {
    loadWords(batch);
    long[] buckets = this.buckets;
    for (int row = 0, rowCount = batch.getRowCount(); row < rowCount; row++) {
      int index = (int) (hashes[row] >>> BUCKETS_PER_WORD_BITS) & (buckets.length - 1);
      long firstBit = 1L << (2 * hashes[row]);
      buckets[index] |= firstBit | ((buckets[index] & firstBit) << 1);
    }
  }

  private int selectRepeatedRows(Batch batch, int[] selected) {
    loadWords(batch);
    int count = 0;
    for (int row = 0, rowCount = batch.getRowCount(); row < rowCount; row++) {
      selected[count] = row;
      count += (int) (words[row] >>> (2 * hashes[row] + 1)) & 1;
    }
    return count;
  }
}
