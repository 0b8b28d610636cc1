package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.UnaryOperatorBase;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates the steps of {@link RangeSlices}. */
public final class SliceOperators {
  /** The role of a total of one slice, between the steps SUMMARIZE and DISTRIBUTE. */
  static final long TOTAL_ROLE = 4;

  private SliceOperators() {}

  /** {@code worker} runs the operator. */
  public static BatchSource create(
      RangeSlices node,
      BatchSource input,
      SliceOwners owners,
      int worker,
      OperatorContext context) {
    return switch (node.step()) {
      case KEEP -> keepResidentRows(node, input, owners, worker);
      case SUMMARIZE -> new SliceSummarizer(node, input, owners, worker).openOutput();
      case DISTRIBUTE -> new SliceDistributor(node, input, owners, context).openOutput();
    };
  }

  private static BatchSource keepResidentRows(
      RangeSlices node, BatchSource rows, SliceOwners owners, int worker) {
    SliceClassifier classifier = new SliceClassifier(node, owners);
    RowSelector selector = new RowSelector(ColumnLayout.getTypes(node.getOutputColumns()));
    return new UnaryOperatorBase(rows) {
      @Override
      public @Nullable Batch readBatch() {
        for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
          classifier.classifyRows(batch);
          Batch resident =
              classifier.selectRuns(batch, run -> classifier.isResident(run, worker), selector);
          if (resident.getRowCount() > 0) {
            return resident;
          }
        }
        return null;
      }
    };
  }

  /**
   * Returns {@code rowCount} rows of {@code node} with {@code role}. A column without a vector is
   * NULL.
   */
  static Batch createTotals(
      RangeSlices node, Map<Column, Vector> vectors, long role, int rowCount) {
    return new Batch(
        rowCount,
        node.getOutputColumns().stream()
            .map(
                column ->
                    column.equals(node.definition().role())
                        ? ConstantVector.of(column.type(), role, rowCount)
                        : Objects.requireNonNullElseGet(
                            vectors.get(column),
                            () -> ConstantVector.of(column.type(), null, rowCount)))
            .toArray(Vector[]::new));
  }

  /** Returns the columns that totals copy from the rows {@code rows[0, count)} of {@code batch}. */
  static Map<Column, Vector> selectVectors(RangeSlices node, Batch batch, int[] rows, int count) {
    List<Column> layout = node.input().getOutputColumns();
    RangeSlices.Definition definition = node.definition();
    List<Column> columns =
        definition.merges().isEmpty()
            ? layout
            : ImmutableLists.concatenate(definition.keys(), List.of(definition.position()));
    Map<Column, Vector> vectors = new HashMap<>();
    for (Column column : columns) {
      FlatVector values = FlatVector.create(column.type());
      values.appendSelected(batch.getVector(ColumnLayout.getIndex(layout, column)), rows, 0, count);
      vectors.put(column, values);
    }
    return vectors;
  }
}
