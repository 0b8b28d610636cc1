package dev.convoy.execution.join;

import java.util.Arrays;
import dev.convoy.types.vector.Batch;
import java.util.Collection;
import dev.convoy.plan.expression.Column;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.types.vector.ConstantVector;
import java.util.List;
import org.jspecify.annotations.Nullable;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Vector;

/** Gathers some columns of both sides for pairs of rows. */
final class PairProjection {
  private final List<Column> columns;
  private final int[] probeIndexes;
  private final int[] buildIndexes;
  private final RowSelector probeSelector;
  private final RowSelector buildSelector;
  private final List<SqlType> probeTypes;

  /** Gathers those of {@code requestedColumns} that belong to an input of the join. */
  PairProjection(JoinLayout layout, Collection<Column> requestedColumns) {
    List<Column> probeColumns = layout.probe().payload().stream().filter(requestedColumns::contains).toList();
    List<Column> buildColumns = layout.build().payload().stream().filter(requestedColumns::contains).toList();
    columns = PlanNode.concatenate(probeColumns, buildColumns);
    int[] payloadIndexes = layout.probe().getPayloadIndexes();
    probeIndexes = Arrays.stream(ColumnLayout.getIndexes(layout.probe().payload(), probeColumns)).map(index -> payloadIndexes[index]).toArray();
    buildIndexes = ColumnLayout.getIndexes(layout.build().payload(), buildColumns);
    probeTypes = ColumnLayout.getTypes(probeColumns);
    probeSelector = new RowSelector(probeTypes);
    buildSelector = new RowSelector(ColumnLayout.getTypes(buildColumns));
  }

  /** Returns the columns of the gathered batches: those of the probe side, then of the build side. */
  List<Column> getColumns() {
    return columns;
  }

  /** Gathers {@code count} pairs. Null {@code probeRows} stands for all probe rows, which are not copied. */
  Batch gatherPairs(Batch probe, int @Nullable [] probeRows, Batch buildPayload, int[] buildRows, int count) {
    Batch probeColumns = probe.selectColumns(probeIndexes);
    if (probeRows != null && !isIdentity(probeRows, count, probe.getRowCount())) {
      probeColumns = probeSelector.selectRows(probeColumns, probeRows, count);
    }
    return probeColumns.appendColumns(gatherBuildColumns(buildPayload, buildRows, count));
  }

  /** Gathers {@code count} build rows, with NULL in the probe columns. */
  Batch gatherBuildRows(Batch buildPayload, int[] buildRows, int count) {
    Vector[] nulls = probeTypes.stream().map(type -> ConstantVector.of(type, null, count)).toArray(Vector[]::new);
    return new Batch(count, nulls).appendColumns(gatherBuildColumns(buildPayload, buildRows, count));
  }

  private Batch gatherBuildColumns(Batch buildPayload, int[] buildRows, int count) {
    return buildSelector.selectRows(buildPayload.selectColumns(buildIndexes), buildRows, count);
  }

  private static boolean isIdentity(int[] rows, int count, int rowCount) {
    if (count != rowCount) {
      return false;
    }
    for (int i = 0; i < count; i++) {
      if (rows[i] != i) {
        return false;
      }
    }
    return true;
  }
}
