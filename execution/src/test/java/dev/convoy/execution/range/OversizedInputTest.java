package dev.convoy.execution.range;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.operator.Spool;
import dev.convoy.execution.recursion.RecursiveUnionOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Values;
import dev.convoy.runtime.NodeResources;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Inputs that exceed the query memory of the whole node. */
class OversizedInputTest {
  private static final long NODE_HEAP_BYTES = 96 << 20;
  private static final Column POSITION = new Column(1, "position", SqlType.BIGINT);

  private @TempDir Path directory;

  @Test
  void countsDistinctValuesInRangesOfOneKey() {
    int rowCount = 2_000_000;
    Column value = new Column(2, "value", SqlType.BIGINT);
    Column lower = new Column(3, "lower", SqlType.BIGINT);
    Column upper = new Column(4, "upper", SqlType.BIGINT);
    RangeGroupJoin node =
        new RangeGroupJoin(
            new Values(List.of(lower, upper), List.of()),
            new Values(List.of(POSITION, value), List.of()),
            List.of(),
            POSITION,
            new RangeBound(lower, true),
            new RangeBound(upper, false),
            null,
            List.of(
                new AggregateCall(
                    new Column(5, "count", SqlType.BIGINT),
                    "count",
                    List.of(value),
                    true,
                    null,
                    List.of())));
    List<SqlType> types = List.of(SqlType.BIGINT, SqlType.BIGINT);
    int leftRowCount = rowCount / 1000 - 50;
    // Each pair of positions has one value. The lengths of the ranges vary between 0 and 45,000.
    BatchSource left =
        generateRows(
            types,
            leftRowCount,
            500,
            row -> List.of(1000 * (row + 50 - row * 7 % 46), 1000 * (row + 50)));
    BatchSource right = generateRows(types, rowCount, 2000, row -> List.of(row, row / 2));
    int resultCount = 0;
    try (BatchSource join = RangeJoins.createGroupJoin(node, left, right, createContext())) {
      for (Batch batch = join.readBatch(); batch != null; batch = join.readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++, resultCount++) {
          List<?> values = batch.getRow(row);
          assertThat(values.get(2)).isEqualTo(((Long) values.get(1) - (Long) values.get(0)) / 2);
        }
      }
    }
    assertThat(resultCount).isEqualTo(leftRowCount);
  }

  @Test
  void pagesWideRowsBySize() {
    int rowCount = 2200;
    List<SqlType> types = List.of(SqlType.BIGINT, SqlType.TEXT);
    String padding = "x".repeat(40_000);
    try (PagedRows rows =
        new PagedRows(
            generateRows(types, rowCount, 50, row -> List.of(row, padding + row)),
            types,
            createContext())) {
      assertThat(rows.getRowCount()).isEqualTo(rowCount);
      for (int row = 0; row < rowCount; row += 37) {
        long expected = row;
        assertThat(rows.getVector(1, row).getValue(rows.getOffset(row))).isEqualTo(padding + row);
        assertThat(
                rows.findFirst(
                    0,
                    rowCount,
                    (page, offset) -> (Long) page.getVector(0).getValue(offset) >= expected))
            .isEqualTo(row);
      }
    }
  }

  /** Each step maps n to 2n, 2n + 1 and n / 3, so most rows are found several times. */
  @Test
  void spillsDistinctRowsOfRecursiveUnion() {
    int rowCount = 3_000_000;
    List<Column> columns = List.of(POSITION);
    List<SqlType> types = List.of(SqlType.BIGINT);
    Values rows = new Values(columns, List.of());
    Function<Spool, BatchSource> createStep =
        workTable ->
            Concatenation.of(
                Stream.<LongUnaryOperator>of(n -> 2 * n, n -> 2 * n + 1, n -> n / 3)
                    .<BatchSource>map(
                        step ->
                            new MapOperator(
                                workTable.openReader(),
                                batch -> {
                                  FlatVector next = FlatVector.create(SqlType.BIGINT);
                                  for (int row = 0; row < batch.getRowCount(); row++) {
                                    next.appendValue(
                                        step.applyAsLong((Long) batch.getVector(0).getValue(row))
                                            % rowCount);
                                  }
                                  return new Batch(batch.getRowCount(), next);
                                }))
                    .toList());
    BitSet found = new BitSet();
    int resultCount = 0;
    try (BatchSource union =
        RecursiveUnionOperator.create(
            new RecursiveUnion(0, rows, rows, columns, List.of(columns, columns), true),
            generateRows(types, 1, 1, List::of),
            createStep,
            createContext())) {
      for (Batch batch = union.readBatch(); batch != null; batch = union.readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++, resultCount++) {
          found.set(((Long) batch.getVector(0).getValue(row)).intValue());
        }
      }
    }
    assertThat(resultCount).isEqualTo(found.cardinality()).isEqualTo(rowCount);
  }

  /** K56. Each iteration repeats a recent row, and every 200th one a row that has been spilled. */
  @Test
  void spillsDistinctRowsOfDeepRecursion() {
    int rowCount = 1500;
    List<Column> columns = List.of(POSITION, new Column(2, "note", SqlType.TEXT));
    List<SqlType> types = List.of(SqlType.BIGINT, SqlType.TEXT);
    LongFunction<List<Object>> createRow = n -> List.of(n, n < 300 ? "" : n + "x".repeat(60_000));
    Values rows = new Values(columns, List.of());
    Function<Spool, BatchSource> createStep =
        workTable -> {
          assertThat(workTable.getRowCount()).isEqualTo(1);
          try (BatchSource reader = workTable.openReader()) {
            long n = (Long) reader.readBatch().getVector(0).getValue(0);
            long[] next = {(n + 1) % rowCount, n, n % 200 == 0 ? n / 2 : n};
            return generateRows(types, next.length, 2, index -> createRow.apply(next[(int) index]));
          }
        };
    long resultCount = 0;
    try (BatchSource union =
        RecursiveUnionOperator.create(
            new RecursiveUnion(0, rows, rows, columns, List.of(columns, columns), true),
            generateRows(types, 1, 1, createRow),
            createStep,
            createContext())) {
      for (Batch batch = union.readBatch(); batch != null; batch = union.readBatch()) {
        assertThat(batch.getVector(0).getValue(0)).isEqualTo(resultCount++);
      }
    }
    assertThat(resultCount).isEqualTo(rowCount);
  }

  private OperatorContext createContext() {
    NodeResources node = new NodeResources(1, NODE_HEAP_BYTES, directory, Long.MAX_VALUE);
    return new OperatorContext(
        node.openQuery(0).createTask(),
        EvaluationContext.DEFAULT,
        new ConcurrentHashMap<>(),
        new HashMap<>());
  }

  private static BatchSource generateRows(
      List<SqlType> types, int rowCount, int batchRowCount, LongFunction<List<Object>> getValues) {
    Iterator<Long> rows = LongStream.range(0, rowCount).iterator();
    return new Concatenation(
        () -> {
          BatchBuilder batch = new BatchBuilder(types);
          while (rows.hasNext() && batch.getRowCount() < batchRowCount) {
            batch.appendValues(getValues.apply(rows.next()));
          }
          return batch.getRowCount() == 0 ? null : BatchSource.of(List.of(batch.toBatch()));
        },
        () -> {});
  }
}
