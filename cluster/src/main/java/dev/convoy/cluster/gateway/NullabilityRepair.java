package dev.convoy.cluster.gateway;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.LostColumns;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.types.io.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the NOT NULL constraints that the rows contradict after an accepted loss of metadata. The
 * lost entries may have dropped the constraint or its column, and plans rely on it.
 */
public record NullabilityRepair(Gateway gateway) {
  private static final Logger LOG = LoggerFactory.getLogger(NullabilityRepair.class);

  /** Blocks. After a failure, another call starts again. */
  public void repairTables() {
    if (gateway
        .getLatestSchema()
        .find(CatalogMap.LOST_COLUMNS, LostColumns.Boundary.NULL_CHECK)
        .isEmpty()) {
      return;
    }
    try (Transaction completion = gateway.beginTransaction(IsolationLevel.READ_COMMITTED)) {
      completion.acquireSnapshot().close();
      // The commit fails if a further loss is accepted meanwhile.
      completion.putEntry(CatalogMap.LOST_COLUMNS, LostColumns.Boundary.NULL_CHECK, null);
      gateway.readSchema().listTables().forEach(table -> repairTable(table.tableId()));
      var _ = completion.commit();
    }
  }

  private void repairTable(long tableId) {
    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      for (TableDescriptor table : snapshot.getCatalog().getTables()) {
        if (table.tableId() == tableId) {
          TableDescriptor repaired = dropViolatedConstraints(snapshot, table);
          if (!repaired.equals(table)) {
            transaction.alterTable(repaired);
            var _ = transaction.commit();
            LOG.warn("Dropped NOT NULL from the columns of table {} that hold NULL", table.name());
          }
        }
      }
    }
  }

  private TableDescriptor dropViolatedConstraints(Snapshot snapshot, TableDescriptor table) {
    TableDescriptor repaired = table;
    for (int ordinal = 0; ordinal < table.columns().size(); ordinal++) {
      // Dropping a key column gives the table a new id.
      if (!table.columns().get(ordinal).isNullable()
          && !table.primaryKey().contains(ordinal)
          && hasNull(snapshot, allowNull(table, ordinal), ordinal)) {
        repaired = allowNull(repaired, ordinal);
      }
    }
    return repaired;
  }

  private boolean hasNull(Snapshot snapshot, TableDescriptor table, int ordinal) {
    LongAdder nullCount = new LongAdder();
    int shardCount = gateway.getTopology().getShardCount();
    for (int shardId = 0; shardId < shardCount && nullCount.sum() == 0; shardId++) {
      gateway
          .getScans()
          .startScan(
              new RemoteScan(
                  shardId,
                  RecordCodec.decode(snapshot.getReadToken(shardId), ReadToken.class),
                  table,
                  List.of(ordinal),
                  new IsNull(RemoteScan.createColumn(table, ordinal)),
                  null))
          .readRows(rows -> nullCount.add(rows.getRowCount()));
    }
    return nullCount.sum() > 0;
  }

  private static TableDescriptor allowNull(TableDescriptor table, int ordinal) {
    List<ColumnDescriptor> columns = new ArrayList<>(table.columns());
    ColumnDescriptor column = columns.get(ordinal);
    columns.set(
        ordinal, new ColumnDescriptor(column.name(), column.type(), true, column.defaultSql()));
    return new TableDescriptor(
        table.tableId(),
        table.schema(),
        table.name(),
        List.copyOf(columns),
        table.distribution(),
        table.shardKey(),
        table.primaryKey(),
        table.sortKey(),
        table.history(),
        table.primaryKeyName());
  }
}
