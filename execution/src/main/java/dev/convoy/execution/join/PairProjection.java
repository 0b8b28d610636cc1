package dev.convoy.execution.join;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers some columns of both sides for pairs of rows. */
final class PairProjection {
  private static final int MIN_CONSTANT_ROW_COUNT = 64;
  private static final int MAX_DICTIONARY_SIZE = 8192;

  private final List<Column> columns;
  private final int[] probeIndexes;
  private final int[] buildIndexes;
  private final RowSelector probeSelector;
  private final RowSelector[] buildSelectors;
  private final List<SqlType> probeTypes;

  /** Gathers those of {@code requestedColumns} that belong to an input of the join. */
  PairProjection(JoinLayout layout, Collection<Column> requestedColumns) {
    List<Column> probeColumns =
        layout.probe().payload().stream().filter(requestedColumns::contains).toList();
    List<Column> buildColumns =
        layout.build().payload().stream().filter(requestedColumns::contains).toList();
    columns = ImmutableLists.concatenate(probeColumns, buildColumns);
    int[] payloadIndexes = layout.probe().getPayloadIndexes();
    probeIndexes =
        Arrays.stream(ColumnLayout.getIndexes(layout.probe().payload(), probeColumns))
            .map(index -> payloadIndexes[index])
            .toArray();
    buildIndexes = ColumnLayout.getIndexes(layout.build().payload(), buildColumns);
    probeTypes = ColumnLayout.getTypes(probeColumns);
    probeSelector = new RowSelector(probeTypes);
    buildSelectors =
        buildColumns.stream()
            .map(column -> new RowSelector(List.of(column.type())))
            .toArray(RowSelector[]::new);
  }

  /**
   * Returns the columns of the gathered batches: those of the probe side, then of the build side.
   */
  List<Column> getColumns() {
    return columns;
  }

  /**
   * Gathers {@code count} pairs. Null {@code probeRows} stands for all probe rows, which are not
   * copied.
   */
  Batch gatherPairs(
      Batch probe, int @Nullable [] probeRows, Batch buildPayload, int[] buildRows, int count) {
    Batch probeColumns = probe.selectColumns(probeIndexes);
    if (probeRows != null && !RowPairs.isIdentity(probeRows, count, probe.getRowCount())) {
      probeColumns = probeSelector.selectRows(probeColumns, probeRows, count);
    }
    return probeColumns.appendColumns(gatherBuildColumns(buildPayload, buildRows, count));
  }

  /** Gathers {@code count} build rows, with NULL in the probe columns. */
  Batch gatherBuildRows(Batch buildPayload, int[] buildRows, int count) {
    Vector[] nulls =
        probeTypes.stream()
            .map(type -> ConstantVector.of(type, null, count))
            .toArray(Vector[]::new);
    return new Batch(count, nulls)
        .appendColumns(gatherBuildColumns(buildPayload, buildRows, count));
  }

  /**
   * Returns constants if all pairs have one build row, and the text of a small table as a
   * dictionary.
   */
  private Batch gatherBuildColumns(Batch buildPayload, int[] buildRows, int count) {
    Vector[] vectors = new Vector[buildIndexes.length];
    boolean isOneRow =
        count >= MIN_CONSTANT_ROW_COUNT
            && Arrays.equals(buildRows, 0, count - 1, buildRows, 1, count);
    for (int i = 0; i < vectors.length; i++) {
      Vector source = buildPayload.getVector(buildIndexes[i]);
      if (isOneRow) {
        FlatVector singleRow = FlatVector.create(source.getType());
        singleRow.appendRow(source, buildRows[0]);
        vectors[i] = new ConstantVector(singleRow, count);
      } else if (source instanceof TextVector text && text.getRowCount() <= MAX_DICTIONARY_SIZE) {
        vectors[i] = new DictionaryVector(text, buildRows, count);
      } else {
        vectors[i] =
            buildSelectors[i]
                .selectRows(new Batch(source.getRowCount(), source), buildRows, count)
                .getVector(0);
      }
    }
    return new Batch(count, vectors);
  }
}
