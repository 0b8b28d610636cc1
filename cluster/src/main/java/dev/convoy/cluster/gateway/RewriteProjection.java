package dev.convoy.cluster.gateway;

import dev.convoy.cluster.schema.TableRewrite;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.ShardFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the rows of a rewrite's source to the columns of the later definition {@code table}. */
record RewriteProjection(TableDescriptor table, List<ColumnSource> sources) {
  sealed interface ColumnSource {}

  record InputColumn(int ordinal) implements ColumnSource {}

  record ConstantValue(@Nullable Object value) implements ColumnSource {}

  /** Only the lost statement could compute the column. */
  record UnknownValue() implements ColumnSource {}

  /** Returns the projection from the source of the first of {@code rewrites} to {@code current}. */
  static RewriteProjection of(List<TableRewrite> rewrites, TableDescriptor current) {
    TableDescriptor input = rewrites.getFirst().source();
    RewriteProjection projection =
        new RewriteProjection(
            input,
            IntStream.range(0, input.columns().size())
                .<ColumnSource>mapToObj(InputColumn::new)
                .toList());
    for (TableRewrite rewrite : rewrites) {
      projection = projection.appendRewrite(rewrite);
    }
    return projection.applyAlteration(current);
  }

  /** The source of {@code rewrite} has the id of {@code table}. */
  RewriteProjection appendRewrite(TableRewrite rewrite) {
    return applyAlteration(rewrite.source()).applyRewrite(rewrite);
  }

  /** {@code altered} has the id of {@code table}, and so the same stored ordinals. */
  private RewriteProjection applyAlteration(TableDescriptor altered) {
    List<ColumnSource> newSources = new ArrayList<>();
    for (int storedOrdinal : altered.getHistory().storedOrdinals()) {
      int ordinal = table.getHistory().storedOrdinals().indexOf(storedOrdinal);
      newSources.add(
          ordinal >= 0
              ? sources.get(ordinal)
              : new ConstantValue(altered.getHistory().getInitialValue(storedOrdinal)));
    }
    return new RewriteProjection(altered, newSources);
  }

  private RewriteProjection applyRewrite(TableRewrite rewrite) {
    List<ColumnSource> newSources = new ArrayList<>();
    for (int ordinal = 0; ordinal < sources.size(); ordinal++) {
      if (!rewrite.dropsColumn(ordinal)) {
        newSources.add(sources.get(ordinal));
      }
    }
    List<ColumnDescriptor> columns = rewrite.target().columns();
    for (ColumnDescriptor added : columns.subList(newSources.size(), columns.size())) {
      newSources.add(added.defaultSql() == null ? new ConstantValue(null) : new UnknownValue());
    }
    return new RewriteProjection(rewrite.target(), newSources);
  }

  /** Throws 23502 if a value is unknown, or is NULL in a NOT NULL column. */
  Batch convertRows(Batch rows) {
    BatchBuilder output = new BatchBuilder(table.getColumnTypes());
    for (int row = 0; row < rows.getRowCount(); row++) {
      List<@Nullable Object> input = rows.getRow(row);
      List<@Nullable Object> values = new ArrayList<>();
      for (int ordinal = 0; ordinal < sources.size(); ordinal++) {
        values.add(computeValue(input, ordinal));
      }
      output.appendValues(values);
    }
    return output.toBatch();
  }

  /** Returns the shard of each row in {@code table}. Throws 23502 if its key has no value. */
  int[] computeShardIds(Batch rows, int shardCount) {
    FlatVector keys = FlatVector.create(table.columns().get(table.shardKey()).type());
    for (int row = 0; row < rows.getRowCount(); row++) {
      keys.appendValue(computeValue(rows.getRow(row), table.shardKey()));
    }
    return ShardFunction.getShards(keys, shardCount);
  }

  private @Nullable Object computeValue(List<@Nullable Object> input, int ordinal) {
    ColumnDescriptor column = table.columns().get(ordinal);
    Object value =
        switch (sources.get(ordinal)) {
          case InputColumn source -> input.get(source.ordinal());
          case ConstantValue constant -> constant.value();
          case UnknownValue _ -> throw createMissingValueFailure(column);
        };
    if (value == null && !column.isNullable()) {
      throw createMissingValueFailure(column);
    }
    return value;
  }

  private static SqlException createMissingValueFailure(ColumnDescriptor column) {
    return new SqlException(
        SqlState.NOT_NULL_VIOLATION, "a row has no value for column \"" + column.name() + "\"");
  }
}
