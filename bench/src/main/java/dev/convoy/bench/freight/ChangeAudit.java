package dev.convoy.bench.freight;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;

/**
 * Compares the checksums of the tables with the logged changes, and those of the indexes with their
 * tables.
 */
final class ChangeAudit {
  private ChangeAudit() {}

  /** Returns the current checksum of each table. */
  static List<Event.TableState> readTableStates(ConnectionOptions cluster) throws SQLException {
    List<Event.TableState> states = new ArrayList<>();
    try (Connection connection = openConnection(cluster)) {
      for (FactTable table : FactTable.values()) {
        Checksum checksum = Checksum.compute(connection, table.getColumns(), table.getName());
        states.add(
            new Event.TableState(
                table, StatementCounters.read(connection).snapshotVersion(), checksum));
        printSize(connection, table.getName(), checksum);
      }
    }
    return states;
  }

  /** Prints and returns a description of each wrong table and index. No driver may be writing. */
  static List<String> findDefects(
      ConnectionOptions cluster, ChangeHistory history, List<Event> events, Path scratchDirectory)
      throws SQLException, IOException, ExecutionException, InterruptedException {
    if (!history.ledger().listUnacknowledged().isEmpty()) {
      throw new IllegalArgumentException(
          history.ledger().listUnacknowledged().size()
              + " logged transactions have no outcome, so no checksum can be checked. A run with --change-rate repeats them");
    }
    List<String> defects = new ArrayList<>();
    try (Reference reference = new Reference(scratchDirectory)) {
      history.loadRowVersions(reference);
      for (Event.TableState last : readTableStates(cluster)) {
        FactTable table = last.table();
        Event.TableState first =
            Event.selectKind(events, Event.TableState.class).stream()
                .filter(state -> state.table() == table)
                .min(Comparator.comparingLong(Event.TableState::snapshotVersion))
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "no log has the first checksum of " + table.getName()));
        Checksum actual = last.checksum().subtract(first.checksum());
        Checksum expected =
            ChangeHistory.computeChecksum(reference, table, last.snapshotVersion())
                .subtract(ChangeHistory.computeChecksum(reference, table, first.snapshotVersion()));
        if (!actual.equals(expected)) {
          defects.add(
              "the checksum of table %s changed by %s, and the logged changes give %s"
                  .formatted(table.getName(), actual, expected));
        }
      }
    }
    try (Connection connection = openConnection(cluster)) {
      for (FactTable table : FactTable.values()) {
        defects.addAll(findIndexDefects(connection, table));
      }
    }
    AnswerVerification.printMismatches(defects);
    System.out.println(
        "checked the checksums of the changed tables and their indexes: "
            + defects.size()
            + " wrong");
    return defects;
  }

  private static List<String> findIndexDefects(Connection connection, FactTable table)
      throws SQLException {
    List<String> defects = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet indexes =
            statement.executeQuery(
                "SELECT name, coalesce(substring(definition FROM ' WHERE .*'), '') FROM convoy.indexes WHERE table_name = '"
                    + table.getName()
                    + "'")) {
      while (indexes.next()) {
        String name = indexes.getString(1);
        String source = "convoy_index." + statement.enquoteIdentifier(name, true);
        List<FactColumn> columns = listColumns(connection, table, source);
        Checksum actual = Checksum.compute(connection, columns, source);
        Checksum expected =
            Checksum.compute(connection, columns, table.getName() + indexes.getString(2));
        printSize(connection, name, actual);
        if (!actual.equals(expected)) {
          defects.add(
              "index %s has the checksum %s, and its table %s".formatted(name, actual, expected));
        }
      }
    }
    return defects;
  }

  private static List<FactColumn> listColumns(Connection connection, FactTable table, String source)
      throws SQLException {
    List<FactColumn> columns = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT * FROM " + source + " LIMIT 0")) {
      for (int number = 1; number <= rows.getMetaData().getColumnCount(); number++) {
        columns.add(table.getColumn(rows.getMetaData().getColumnName(number)));
      }
    }
    return columns;
  }

  private static void printSize(Connection connection, String relationName, Checksum checksum)
      throws SQLException {
    long byteCount =
        Sql.queryLong(
            connection,
            "SELECT sum(stored_bytes) FROM convoy.relation_sizes WHERE name = '"
                + relationName.replace("'", "''")
                + "'");
    System.out.printf(
        Locale.ROOT,
        "%s: %d rows in %d bytes, %.1f a row%n",
        relationName,
        checksum.getRowCount(),
        byteCount,
        (double) byteCount / checksum.getRowCount());
  }

  private static Connection openConnection(ConnectionOptions cluster) throws SQLException {
    Connection connection = cluster.openAvailableConnection(0);
    Sql.executeStatement(
        connection,
        "SET convoy.enable_cache = off; SET convoy.enable_indexes = off; SET statement_timeout = 0");
    return connection;
  }
}
