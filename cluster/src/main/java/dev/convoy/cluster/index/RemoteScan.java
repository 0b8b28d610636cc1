package dev.convoy.cluster.index;

import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A scan of one shard for the maintenance of an index.
 *
 * @param ordinals the columns to return, which may repeat and include the row id
 * @param filter a predicate over the results of {@link #createColumn}
 * @param rowIds the only rows to return, or null
 */
@Tag("RemoteScan")
public record RemoteScan(
    int groupId,
    ReadToken token,
    TableDescriptor table,
    List<Integer> ordinals,
    Expression filter,
    long @Nullable [] rowIds) {
  public static Column createColumn(TableDescriptor table, int ordinal) {
    return new Column(
        ordinal + 1,
        "column" + ordinal,
        ordinal == TableDescriptor.ROW_ID_ORDINAL
            ? SqlType.BIGINT
            : table.columns().get(ordinal).type());
  }

  /**
   * Compares a column of an integer, date or timestamp type with its stored value {@code bound}.
   */
  public static Expression createComparison(
      Column column, ComparisonOperator operator, long bound) {
    return new Comparison(
        operator, column, new Constant(column.type(), LongVector.toBoxed(column.type(), bound)));
  }

  /** Returns whether a build reads the rows that it is about to store. */
  boolean isCopyOfVersion() {
    return rowIds == null && token.changes() == null;
  }

  List<SqlType> getTypes() {
    return ordinals.stream().map(ordinal -> createColumn(table, ordinal).type()).toList();
  }

  /** Returns a request whose output has each of {@code ordinals} once. */
  ScanRequest createRequest() {
    List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(filter));
    if (rowIds != null) {
      conjuncts.add(
          new InList(
              createColumn(table, TableDescriptor.ROW_ID_ORDINAL),
              Arrays.stream(rowIds)
                  .mapToObj(rowId -> new Constant(SqlType.BIGINT, rowId))
                  .toList()));
    }
    Expression predicate = Expressions.createConjunction(conjuncts);
    Set<Column> columns = new LinkedHashSet<>();
    ordinals.forEach(ordinal -> columns.add(createColumn(table, ordinal)));
    int outputCount = columns.size();
    Expressions.collectColumns(predicate, columns);
    return new ScanRequest(
        table,
        List.copyOf(columns),
        columns.stream().map(column -> column.id() - 1).toList(),
        outputCount,
        predicate,
        List.of(),
        EvaluationContext.DEFAULT);
  }
}
