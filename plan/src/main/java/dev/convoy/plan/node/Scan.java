package dev.convoy.plan.node;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.io.Interned;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table; {@code columns[i]} is the table column {@code ordinals[i]}. The binder sets {@code
 * filter} to TRUE. In a physical plan {@code filter} may read all of {@code columns}, the first
 * {@code outputCount} of which are returned, and {@code split} divides a shard among workers.
 */
public record Scan(
    @Interned TableDescriptor table,
    List<Column> columns,
    List<Integer> ordinals,
    int outputCount,
    Expression filter,
    List<RuntimeFilter> runtimeFilters,
    @Nullable ScanSplit split)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return columns.subList(0, outputCount);
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of();
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return this;
  }

  public Scan withSplit(ScanSplit newSplit) {
    return new Scan(table, columns, ordinals, outputCount, filter, runtimeFilters, newSplit);
  }

  /** Returns those of {@code columns} by which the table or one of its indexes is sharded. */
  public List<Column> listKeyColumns(Catalog catalog) {
    return table.distribution() != TableDistribution.SHARDED
        ? List.of()
        : Stream.concat(
                Stream.of(table.shardKey()),
                catalog.getIndexes(table.tableId()).stream()
                    .map(index -> index.tableOrdinals().getFirst()))
            .filter(ordinal -> ordinal >= 0 && ordinals.contains(ordinal))
            .map(ordinal -> columns.get(ordinals.indexOf(ordinal)))
            .toList();
  }

  /** Returns null if the table is not sharded, or the scan does not read its shard key. */
  public @Nullable Column findShardKey() {
    int index =
        table.distribution() == TableDistribution.SHARDED ? ordinals.indexOf(table.shardKey()) : -1;
    return index < 0 ? null : columns.get(index);
  }

  public Scan(
      TableDescriptor table,
      List<Column> columns,
      List<Integer> ordinals,
      int outputCount,
      Expression filter,
      List<RuntimeFilter> runtimeFilters) {
    this(table, columns, ordinals, outputCount, filter, runtimeFilters, null);
  }

  public Scan(TableDescriptor table, List<Column> columns, List<Integer> ordinals) {
    this(table, columns, ordinals, columns.size(), Constant.TRUE, List.of());
  }
}
