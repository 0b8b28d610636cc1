package dev.convoy.bench.freight;

import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Compares the inserted rows in the cluster with the logs, by id block. This separates an
 * incomplete log from rows that the cluster lost, or stores or reads twice. No driver may be
 * writing.
 */
final class WriteAudit {
  /**
   * @param defects what the cluster got wrong
   * @param unloggedBlockCount the inserts in the cluster that no log mentions
   */
  record Result(int insertCount, List<String> defects, int unloggedBlockCount) {}

  private record Block(FreightTable table, long index) {
    @Override
    public String toString() {
      return "the insert into " + table.getName() + " of id block " + index;
    }
  }

  private final DataSet data;
  private final WriteGenerator generator;
  private final Map<Block, Long> committedRowCounts = new HashMap<>();
  private final Set<Block> abortedBlocks = new HashSet<>();
  private final Set<Block> unresolvedBlocks = new HashSet<>();
  private final List<String> defects = new ArrayList<>();
  private int unloggedBlockCount;

  private WriteAudit(DataSet data, WriteLedger ledger) {
    this.data = data;
    generator = new WriteGenerator(data);
    ledger
        .getCommits()
        .forEach(
            commit ->
                visitInsert(
                    commit.intent(),
                    (block, rowCount) -> committedRowCounts.merge(block, rowCount, Long::sum)));
    ledger
        .getAbortedWrites()
        .forEach(intent -> visitInsert(intent, (block, _) -> abortedBlocks.add(block)));
    ledger
        .getUnresolvedWrites()
        .forEach(intent -> visitInsert(intent, (block, _) -> unresolvedBlocks.add(block)));
  }

  static Result auditCluster(Connection connection, DataSet data, WriteLedger ledger)
      throws SQLException {
    return new WriteAudit(data, ledger).compareRows(connection);
  }

  private void visitInsert(Event.Intent intent, BiConsumer<Block, Long> visitor) {
    if (generator.createWrite(intent.seed(), intent.idBlock()) instanceof Write.Insert insert) {
      visitor.accept(new Block(insert.table(), intent.idBlock()), insert.csv().lines().count());
    }
  }

  private Result compareRows(Connection connection) throws SQLException {
    int insertCount = committedRowCounts.size();
    long baseCount =
        Sql.queryLong(
            connection,
            "SELECT count(*) FROM shipments WHERE shipment_id <= " + data.getShipmentCount());
    if (baseCount != data.getShipmentCount()) {
      defects.add(
          "the base data has " + baseCount + " shipments, expected " + data.getShipmentCount());
    }
    compareBlocks(connection, FreightTable.SHIPMENTS, "shipment_id", "ship_date", 1);
    compareBlocks(connection, FreightTable.INVOICES, "invoice_id", "issued_on", 2);
    committedRowCounts.forEach(
        (block, rowCount) ->
            defects.add(block + " committed " + rowCount + " rows, which are missing"));
    return new Result(insertCount, defects, unloggedBlockCount);
  }

  /** Removes the blocks that {@code table} holds from {@code committedRowCounts}. */
  private void compareBlocks(
      Connection connection, FreightTable table, String idColumn, String dayColumn, int idStep)
      throws SQLException {
    long blockWidth = (long) idStep * WriteGenerator.ID_BLOCK_SIZE;
    String sql =
        "SELECT "
            + idColumn
            + " - "
            + idColumn
            + " % "
            + blockWidth
            + ", count(*), count(DISTINCT "
            + idColumn
            + ") FROM "
            + table.getName()
            + " WHERE "
            + dayColumn
            + " = DATE '"
            + LocalDate.ofEpochDay(DataSet.LAST_DAY)
            + "' AND "
            + idColumn
            + " >= "
            + idStep * (data.getShipmentCount() + 1)
            + " GROUP BY 1";
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        compareBlock(
            new Block(table, rows.getLong(1) / blockWidth), rows.getLong(2), rows.getLong(3));
      }
    }
  }

  private void compareBlock(Block block, long rowCount, long distinctCount) {
    Long expectedCount = committedRowCounts.remove(block);
    if (rowCount != distinctCount) {
      defects.add(block + " has duplicates: " + rowCount + " rows with " + distinctCount + " ids");
    } else if (expectedCount != null) {
      if (rowCount != expectedCount) {
        defects.add(block + " has " + rowCount + " rows, expected " + expectedCount);
      }
    } else if (abortedBlocks.contains(block)) {
      defects.add(block + " is logged as aborted, but has " + rowCount + " rows");
    } else if (!unresolvedBlocks.contains(block)) {
      unloggedBlockCount++;
    }
  }
}
