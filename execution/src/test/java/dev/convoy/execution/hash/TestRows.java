package dev.convoy.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/** Converts between rows of boxed values and batches. */
public final class TestRows {
  private TestRows() {}

  /** Returns a plan node that only supplies {@code columns}. */
  public static PlanNode createInput(List<Column> columns) {
    return new Values(columns, List.of());
  }

  /** Returns {@code rows} in batches of random sizes and encodings. */
  public static BatchSource createSource(
      List<Column> columns, List<List<Object>> rows, Random random) {
    List<Batch> batches = new ArrayList<>();
    for (int start = 0, end; start < rows.size(); start = end) {
      end =
          Math.min(
              rows.size(),
              start + 1 + random.nextInt(random.nextBoolean() ? 20 : Batch.MAX_ROW_COUNT));
      batches.add(createBatch(ColumnLayout.getTypes(columns), rows.subList(start, end), random));
    }
    return BatchSource.of(batches);
  }

  static Batch createBatch(List<SqlType> types, List<List<Object>> rows, Random random) {
    Vector[] vectors = new Vector[types.size()];
    for (int i = 0; i < vectors.length; i++) {
      int column = i;
      List<Object> values = rows.stream().map(row -> row.get(column)).toList();
      List<Object> entries = values.stream().distinct().toList();
      if (random.nextBoolean()) {
        vectors[i] = FlatVector.of(types.get(i), values);
      } else if (entries.size() == 1) {
        vectors[i] = ConstantVector.of(types.get(i), entries.getFirst(), rows.size());
      } else {
        Map<Object, Integer> indexes = new HashMap<>();
        entries.forEach(entry -> indexes.put(entry, indexes.size()));
        vectors[i] =
            new DictionaryVector(
                FlatVector.of(types.get(i), entries),
                values.stream().mapToInt(indexes::get).toArray(),
                rows.size());
      }
    }
    return new Batch(rows.size(), vectors);
  }

  /** Reads and closes {@code source}. */
  public static List<List<Object>> readRows(BatchSource source) {
    List<List<Object>> rows = new ArrayList<>();
    try (source) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        assertThat(batch.getRowCount()).isBetween(1, Batch.MAX_ROW_COUNT);
        for (int row = 0; row < batch.getRowCount(); row++) {
          rows.add(batch.getRow(row));
        }
      }
    }
    return rows;
  }

  /** Returns the number of occurrences of each row. */
  public static Map<List<Object>, Long> countRows(List<List<Object>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }
}
