package dev.convoy.cluster.index;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.cluster.PredicateBinder;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.CompiledFilter;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlException;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Derives the rows of {@code index} from those of {@code table}. Thread-safe. */
public record IndexProjection(
    TableDescriptor table, IndexDescriptor index, PredicateBinder binder) {
  private static final String DATA_EXCEPTION_CLASS = "22";

  private record BoundPredicate(
      TableDescriptor table, Expression expression, List<Column> columns, int[] ordinals) {}

  /** Keyed by identity: hashing the descriptors would cost more than a single-row write. */
  private static final Cache<IndexDescriptor, BoundPredicate> PREDICATES =
      CacheBuilder.newBuilder().weakKeys().maximumSize(1024).build();

  /** Returns the predicate over the {@link RemoteScan#createColumn columns} of the table. */
  public Expression getPredicate() {
    return index.predicateSql() == null ? Constant.TRUE : getBoundPredicate().expression();
  }

  private BoundPredicate getBoundPredicate() {
    BoundPredicate bound = PREDICATES.getIfPresent(index);
    if (bound == null || !Objects.equals(bound.table(), table)) {
      Expression expression = binder.bindPredicate(table, index, listColumns());
      List<Column> columns =
          Expressions.getColumns(expression).stream()
              .sorted(Comparator.comparingInt(Column::id))
              .toList();
      bound =
          new BoundPredicate(
              table,
              expression,
              columns,
              columns.stream().mapToInt(listColumns()::indexOf).toArray());
      PREDICATES.put(index, bound);
    }
    return bound;
  }

  /**
   * Returns the storage columns of the rows that satisfy the predicate. Any columns of {@code rows}
   * after those of the table stay at the end.
   */
  public Batch projectRows(Batch rows) {
    Batch projected =
        rows.selectColumns(
            IntStream.concat(
                    index.tableOrdinals().stream().mapToInt(Integer::intValue),
                    IntStream.range(table.columns().size(), rows.getColumnCount()))
                .toArray());
    return index.predicateSql() == null
        ? projected
        : filterRows(projected, rows.selectColumns(listPredicateOrdinals()));
  }

  /** Returns the table columns that the predicate of a partial index reads, in ascending order. */
  public int[] listPredicateOrdinals() {
    return getBoundPredicate().ordinals();
  }

  /**
   * Returns a copy of the {@code rows} whose {@linkplain #listPredicateOrdinals predicate columns}
   * in {@code input} satisfy the predicate.
   */
  public Batch filterRows(Batch rows, Batch input) {
    BoundPredicate bound = getBoundPredicate();
    CompiledFilter filter =
        ExpressionCompiler.compileFilter(
            bound.expression(), bound.columns(), EvaluationContext.DEFAULT);
    BatchBuilder slice = new BatchBuilder(input.getTypes());
    BatchBuilder selected = new BatchBuilder(rows.getTypes());
    int[] matches = new int[Math.min(rows.getRowCount(), Batch.MAX_ROW_COUNT)];
    for (int offset = 0; offset < rows.getRowCount(); offset += matches.length) {
      slice.clear();
      slice.appendRange(input, offset, Math.min(matches.length, rows.getRowCount() - offset));
      int count = selectRows(filter, slice.toBatch(), matches);
      for (int i = 0; i < count; i++) {
        matches[i] += offset;
      }
      selected.appendSelected(rows, matches, 0, count);
    }
    return selected.toBatch();
  }

  /**
   * A table may hold rows for which the date arithmetic or the cast to oid of a predicate
   * overflows. The error names the index, so that its owner or {@code convoy restore} can drop it.
   */
  private int selectRows(CompiledFilter filter, Batch rows, int[] matches) {
    try {
      return filter.selectRows(rows, matches);
    } catch (SqlException failure) {
      if (!failure.getState().getCode().startsWith(DATA_EXCEPTION_CLASS)) {
        throw failure;
      }
      throw new SqlException(
          failure.getState(),
          "%s in the predicate of index \"%s\""
              .formatted(failure.getMessage(), index.storage().name()),
          failure);
    }
  }

  private List<Column> listColumns() {
    return IntStream.range(0, table.columns().size())
        .mapToObj(ordinal -> RemoteScan.createColumn(table, ordinal))
        .toList();
  }
}
