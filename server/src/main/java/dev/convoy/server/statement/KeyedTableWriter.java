package dev.convoy.server.statement;

import com.google.common.collect.ImmutableList;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.RowAddressBinder;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.server.copy.CopyLoader;
import dev.convoy.server.settings.RowSizeLimit;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.Vector;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes typed rows to one table within one statement, without a bound statement. The caller holds
 * the table's lock.
 */
public final class KeyedTableWriter {
  private final StatementContext context;
  private final TableDescriptor table;
  private final WriteTarget target;
  private final RowWriter rowWriter;

  public KeyedTableWriter(StatementContext context, TableDescriptor table) {
    this.context = context;
    this.table = table;
    rowWriter = new RowWriter(context);
    target = WriteTarget.open(context, table);
    target.setChecks(
        context.snapshot().getCatalog().listConstraints(table, TableConstraint.Check.class));
  }

  /** Returns the table columns of a {@link RowAddress}. A replicated table ignores the second. */
  public List<Integer> listAddressOrdinals(boolean isUpdate) {
    return ImmutableList.<Integer>builder()
        .add(
            TableDescriptor.ROW_ID_ORDINAL,
            table.distribution() == TableDistribution.SHARDED
                ? table.shardKey()
                : TableDescriptor.ROW_ID_ORDINAL)
        .addAll(
            RowAddressBinder.listOrdinals(
                table, context.snapshot().getCatalog().getIndexes(table.tableId()), isUpdate))
        .build();
  }

  /**
   * Passes on at least the rows that have one of {@code keys}, whose columns are the first of the
   * distinct {@code ordinals}.
   */
  public void findRows(List<Integer> ordinals, Batch keys, Consumer<Batch> consumer) {
    IdAllocator ids = new IdAllocator();
    List<Column> columns =
        ordinals.stream()
            .map(
                ordinal ->
                    ids.createColumn(
                        "column" + ordinal,
                        ordinal < 0 ? SqlType.BIGINT : table.columns().get(ordinal).type()))
            .toList();
    Scan scan = new Scan(table, columns, ordinals);
    if (ordinals.subList(0, keys.getColumnCount()).equals(table.primaryKey())) {
      new KeyLookup(context).lookUpRows(scan, keys, consumer);
      return;
    }
    List<Expression> conditions = new ArrayList<>();
    for (int index = 0; index < keys.getColumnCount(); index++) {
      Vector values = keys.getVector(index);
      if (values.getType().isEqualityIdentity()
          && IntStream.range(0, keys.getRowCount()).noneMatch(values::isNull)) {
        conditions.add(
            new InList(
                columns.get(index),
                IntStream.range(0, keys.getRowCount())
                    .mapToObj(row -> new Constant(values.getType(), values.getValue(row)))
                    .distinct()
                    .toList()));
      }
    }
    PlanNode plan =
        new Project(
            new Filter(scan, Expressions.createConjunction(conditions)),
            columns.stream().map(column -> new Assignment(column, column)).toList());
    try (BatchSource rows =
        new QueryRunner(context)
            .openQuery(
                new BoundQuery(
                    plan,
                    columns.stream().map(Column::name).toList(),
                    ColumnLayout.getTypes(columns),
                    ids))) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        consumer.accept(batch);
      }
    }
  }

  public void insertRows(Batch rows) {
    rowWriter.insertRows(target, rows);
  }

  public void deleteRows(Batch addresses) {
    target.deleteRows(addresses);
  }

  /** See {@link dev.convoy.cluster.Transaction#updateRows}. */
  public void updateRows(Batch addresses, Batch rows) {
    rowWriter.updateRows(target, addresses, rows);
  }

  /**
   * Inserts rows in the text format of COPY, with NULL in the columns that {@code ordinals} lacks.
   * Thread-safe.
   */
  public long loadRows(List<Integer> ordinals, InputStream input) throws IOException {
    Map<Integer, Expression> nulls =
        IntStream.range(0, table.columns().size())
            .filter(ordinal -> !ordinals.contains(ordinal))
            .boxed()
            .collect(
                Collectors.toMap(
                    ordinal -> ordinal,
                    ordinal -> new Constant(table.columns().get(ordinal).type(), null)));
    return new CopyLoader(
            new BoundStatement.CopyFrom(table, ordinals, nulls, List.of()),
            ObjectNames.NONE,
            context.evaluation(),
            context.node().resources(),
            this::insertRows)
        // The loader skips one byte order mark, which must not be that of the first value.
        .loadRows(
            new SequenceInputStream(
                new ByteArrayInputStream("\uFEFF".getBytes(StandardCharsets.UTF_8)), input),
            // With a higher limit, a longer row would raise 53200, which a subscriber retries.
            Math.toIntExact(RowSizeLimit.getNodeLimit(context.settings())));
  }
}
