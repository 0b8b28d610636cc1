package dev.convoy.execution.range;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The step {@link RangeSlices.Step#DISTRIBUTE}. It merges one chunk of totals at a time, so it
 * never spills; a worker may get several totals for the same slices.
 */
final class SliceDistributor {
  private static final int MAX_CHUNK_ROW_COUNT = 16 * Batch.MAX_ROW_COUNT;

  private final RangeSlices node;
  private final RangeSlices.Definition definition;
  private final BatchSource input;
  private final OperatorContext context;
  private final List<Column> layout;
  private final SliceOwners owners;
  private final SliceClassifier classifier;
  private final RowSelector selector;

  /** For each worker, a value of the receiver column that is sent to it. */
  private final Map<Integer, Long> receiverValues;

  private boolean isEnded;
  private BatchBuilder chunk;

  SliceDistributor(
      RangeSlices node, BatchSource input, SliceOwners owners, OperatorContext context) {
    this.node = node;
    this.input = input;
    this.context = context;
    definition = node.definition();
    layout = node.input().getOutputColumns();
    this.owners = owners;
    classifier = new SliceClassifier(node, owners);
    selector = new RowSelector(ColumnLayout.getTypes(layout));
    chunk = new BatchBuilder(ColumnLayout.getTypes(layout));
    receiverValues = owners.findReceiverValues();
  }

  BatchSource openOutput() {
    return new Concatenation(this::readNextOutput, input::close);
  }

  private @Nullable BatchSource readNextOutput() {
    while (!isEnded && chunk.getRowCount() < MAX_CHUNK_ROW_COUNT) {
      Batch batch = input.readBatch();
      if (batch == null) {
        isEnded = true;
        break;
      }
      Batch rows = removeTotals(batch);
      if (rows.getRowCount() > 0) {
        return BatchSource.of(List.of(addReceivers(rows)));
      }
    }
    Batch totals = chunk.toBatch();
    chunk = new BatchBuilder(totals.getTypes());
    return totals.getRowCount() == 0 ? null : mergeTotals(totals);
  }

  /** Moves the totals of {@code batch} to the chunk, and returns its other rows. */
  private Batch removeTotals(Batch batch) {
    long[] roles =
        ((LongVector) batch.getVector(ColumnLayout.getIndex(layout, definition.role())).flatten())
            .getValues();
    int[] rows = new int[batch.getRowCount()];
    int otherCount = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[
              roles[row] == SliceOperators.TOTAL_ROLE
                  ? rows.length - 1 - row + otherCount
                  : otherCount++] =
          row;
    }
    chunk.appendSelected(batch, rows, otherCount, rows.length - otherCount);
    return selector.selectRows(batch, rows, otherCount);
  }

  private Batch addReceivers(Batch rows) {
    classifier.classifyRows(rows);
    LongVector receivers = new LongVector(SqlType.BIGINT);
    receivers.reset(rows.getRowCount());
    for (int run = 0; run < classifier.getRunCount(); run++) {
      Arrays.fill(
          receivers.getValues(),
          classifier.getStart(run),
          classifier.getStart(run + 1),
          requireNonNull(receiverValues.get(classifier.getReceiver(run))));
    }
    return rows.appendColumns(new Batch(rows.getRowCount(), receivers));
  }

  private BatchSource mergeTotals(Batch totals) {
    SortedTotals sorted = new SortedTotals(totals);
    Iterator<Integer> workers = receiverValues.keySet().iterator();
    return new Concatenation(
        () -> workers.hasNext() ? new BatchSlicer(sorted.mergeForWorker(workers.next())) : null,
        () -> {});
  }

  private boolean isDescending() {
    return definition.order().getFirst().isDescending();
  }

  /** Returns the order of the join, reversed if its position descends. */
  private List<SortKey> getAscendingOrder() {
    return definition.order().stream()
        .map(
            key ->
                new SortKey(
                    key.column(),
                    key.isDescending() != isDescending(),
                    key.isNullsFirst() != isDescending()))
        .toList();
  }

  /** A chunk of totals, ordered by keys and position. */
  private final class SortedTotals {
    private final Batch rows;
    private final int[] groupStarts;
    private final long[] slices;
    private final int[] buckets;
    private final List<RangeAggregator> aggregators;
    private final int[] starts;
    private final int[] ends;

    SortedTotals(Batch totals) {
      int rowCount = totals.getRowCount();
      GroupIdTable groups = new GroupIdTable(ColumnLayout.getTypes(definition.keys()));
      int[] groupIds = new int[rowCount];
      groups.insertGroups(
          totals.selectColumns(ColumnLayout.getIndexes(layout, definition.keys())), groupIds);
      RowSorter.SortedGroups sorted =
          RowSorter.sortGroups(
              totals,
              groupIds,
              groups.getGroupCount(),
              new RowOrder(layout, getAscendingOrder()),
              context);
      rows = sorted.selectRows(totals, layout, layout, definition.position());
      groupStarts = sorted.starts();
      long[] hashes = new long[rowCount];
      VectorHasher.hashVector(getVector(definition.keys().getFirst()), hashes);
      long[] positions = ((LongVector) getVector(definition.position())).getValues();
      slices = new long[rowCount];
      Arrays.setAll(slices, row -> owners.slices.getSlice(positions[row]));
      buckets = new int[rowCount];
      Arrays.setAll(buckets, row -> owners.getBucket(hashes[row], slices[row]));
      aggregators =
          definition.merges().stream()
              .map(call -> RangeAggregator.create(call, layout, rows, context))
              .toList();
      starts = new int[rowCount];
      ends = new int[rowCount];
    }

    private Vector getVector(Column column) {
      return rows.getVector(ColumnLayout.getIndex(layout, column));
    }

    Batch mergeForWorker(int worker) {
      int count = findRanges(owners.computeDistances(worker));
      int[] firstRows =
          isDescending() ? Arrays.stream(ends, 0, count).map(end -> end - 1).toArray() : starts;

      Map<Column, Vector> vectors = SliceOperators.selectVectors(node, rows, firstRows, count);
      vectors.put(
          definition.receiver(),
          ConstantVector.of(SqlType.BIGINT, receiverValues.get(worker), count));

      for (int index = 0; index < aggregators.size(); index++) {
        Column state = definition.merges().get(index).output();
        FlatVector results = FlatVector.create(state.type());
        aggregators.get(index).appendResults(starts, ends, 0, count, results);
        vectors.put(state, results);
      }
      return SliceOperators.createTotals(node, vectors, RangeSelfJoin.RIGHT, count);
    }

    /**
     * Finds the rows of each key between consecutive slices of a worker, and returns the range
     * count.
     */
    private int findRanges(int[] distances) {
      int count = 0;
      for (int group = 0; group + 1 < groupStarts.length; group++) {
        int row = groupStarts[group];
        int end = groupStarts[group + 1];
        while (row < end) {
          int start = row++;
          int distance = distances[buckets[start]];
          if (distance > 0) {
            row = SortedSearch.findFirstAbove(slices, start, end, slices[start] + distance - 1);
            starts[count] = start;
            ends[count++] = row;
          }
        }
      }
      return count;
    }
  }
}
