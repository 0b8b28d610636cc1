package dev.convoy.storage.scan;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.KeyFilter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scan. {@code columns[i]} is the table column {@code ordinals[i]}, which may be {@link
 * TableDescriptor#ROW_ID_ORDINAL}. The first {@code outputCount} columns are returned.
 *
 * @param keyFilters hints: rows that they reject may still be returned
 * @param primaryKeys null, or the hint that only the rows with these whole keys are needed
 */
public record ScanRequest(
    TableDescriptor table,
    List<Column> columns,
    List<Integer> ordinals,
    int outputCount,
    Expression filter,
    List<ColumnKeyFilter> keyFilters,
    EvaluationContext context,
    @Nullable Batch primaryKeys) {
  public ScanRequest(
      TableDescriptor table,
      List<Column> columns,
      List<Integer> ordinals,
      int outputCount,
      Expression filter,
      List<ColumnKeyFilter> keyFilters,
      EvaluationContext context) {
    this(table, columns, ordinals, outputCount, filter, keyFilters, context, null);
  }

  /** A runtime filter on one of the scan's columns. */
  public record ColumnKeyFilter(Column column, KeyFilter filter) {}

  /** Returns the request for all rows of {@code scan}, whatever its split. */
  public static ScanRequest create(
      Scan scan, List<ColumnKeyFilter> keyFilters, EvaluationContext context) {
    return new ScanRequest(
        scan.table(),
        scan.columns(),
        scan.ordinals(),
        scan.outputCount(),
        scan.filter(),
        keyFilters,
        context);
  }

  /** Returns an unfiltered scan of the columns at {@code ordinals}. */
  public static ScanRequest createUnfiltered(TableDescriptor table, List<Integer> ordinals) {
    List<Column> columns = new ArrayList<>();
    for (int ordinal : ordinals) {
      SqlType type =
          ordinal == TableDescriptor.ROW_ID_ORDINAL
              ? SqlType.BIGINT
              : table.columns().get(ordinal).type();
      columns.add(new Column(columns.size(), "column" + ordinal, type));
    }
    return new ScanRequest(
        table,
        columns,
        ordinals,
        columns.size(),
        Constant.TRUE,
        List.of(),
        EvaluationContext.DEFAULT);
  }

  /**
   * Returns a scan of the columns at {@code ordinals}, for the rows with {@code primaryKeys}, which
   * have the types of the key's columns. Of a composite key, it may also return a few other
   * combinations of the given values.
   */
  public static ScanRequest createKeyLookup(
      TableDescriptor table, List<Integer> ordinals, Batch primaryKeys) {
    List<Integer> readOrdinals = new ArrayList<>(ordinals);
    table.primaryKey().stream()
        .filter(ordinal -> !ordinals.contains(ordinal))
        .forEach(readOrdinals::add);
    List<Column> columns = createUnfiltered(table, readOrdinals).columns();
    List<Expression> conjuncts = new ArrayList<>();
    for (int i = 0; i < table.primaryKey().size(); i++) {
      Column column = columns.get(readOrdinals.indexOf(table.primaryKey().get(i)));
      List<Constant> keys = new ArrayList<>(primaryKeys.getRowCount());
      for (int row = 0; row < primaryKeys.getRowCount(); row++) {
        keys.add(new Constant(column.type(), primaryKeys.getVector(i).getValue(row)));
      }
      conjuncts.add(keys.isEmpty() ? Constant.FALSE : new InList(column, keys));
    }
    return new ScanRequest(
        table,
        columns,
        readOrdinals,
        ordinals.size(),
        Expressions.createConjunction(conjuncts),
        List.of(),
        EvaluationContext.DEFAULT,
        primaryKeys);
  }
}
