package dev.convoy.bench.freight;

import static java.util.stream.Collectors.joining;

import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** The statements by which a transaction sends its changes. */
enum ChangeForm {
  /** For each table, a JDBC batch of single-row upserts, and one of deletes. */
  BATCH(500),
  /** For each table, one multi-row upsert and one delete. */
  VALUES(500),
  /** For each table, COPY into a temporary table, and MERGE. */
  MERGE(500),
  /** One INSERT, UPDATE or DELETE for each row, each awaited. */
  TRANSACTIONS(5);

  private final int rowsPerTransaction;

  ChangeForm(int rowsPerTransaction) {
    this.rowsPerTransaction = rowsPerTransaction;
  }

  int getRowsPerTransaction() {
    return rowsPerTransaction;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the statements that a new connection needs. */
  List<String> listSetupStatements() {
    return this == MERGE
        ? Stream.of(FactTable.values()).map(ChangeForm::createStagingSql).toList()
        : List.of();
  }

  /**
   * Sends {@code changes} in the open transaction of {@code connection}, and returns the count of
   * changed rows.
   */
  long sendChanges(Connection connection, List<RowChange> changes) throws SQLException {
    long rowCount = 0;
    for (List<RowChange> group : groupChanges(changes)) {
      rowCount +=
          switch (this) {
            case BATCH -> sendBatch(connection, group);
            case VALUES -> sendValues(connection, group);
            case MERGE -> sendMerge(connection, group);
            case TRANSACTIONS -> sendRow(connection, group.getFirst());
          };
    }
    return rowCount;
  }

  /** The changes of a group have one table, and are sent together. */
  private List<List<RowChange>> groupChanges(List<RowChange> changes) {
    if (this == TRANSACTIONS) {
      return changes.stream().map(List::of).toList();
    }
    return List.copyOf(
        changes.stream()
            .sorted(Comparator.comparing(RowChange::table).thenComparing(RowChange::isDelete))
            .collect(
                Collectors.groupingBy(
                    change -> Map.entry(change.table(), this != MERGE && change.isDelete()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values());
  }

  /** A statement for one row, whose parameters are the values of {@code parameterColumns}. */
  private record RowStatement(String sql, List<FactColumn> parameterColumns) {
    static RowStatement createUpsertOrDelete(RowChange change) {
      FactTable table = change.table();
      return change.isDelete()
          ? new RowStatement(
              "DELETE FROM " + table.getName() + createKeyCondition(table), table.getKeyColumns())
          : new RowStatement(
              createUpsertSql(
                  table, "(" + FactColumn.joinNames(table.getColumns(), "?", ", ") + ")"),
              table.getColumns());
    }

    static RowStatement createUpdate(RowChange change) {
      FactTable table = change.table();
      return new RowStatement(
          "UPDATE "
              + table.getName()
              + " SET "
              + FactColumn.joinNames(change.updatedColumns(), "# = ?", ", ")
              + createKeyCondition(table),
          Stream.concat(change.updatedColumns().stream(), table.getKeyColumns().stream()).toList());
    }

    private static String createKeyCondition(FactTable table) {
      return " WHERE " + FactColumn.joinNames(table.getKeyColumns(), "# = ?", " AND ");
    }

    void bindRow(PreparedStatement statement, RowChange change) throws SQLException {
      int parameterNumber = 1;
      for (FactColumn column : parameterColumns) {
        column.bindValue(statement, parameterNumber++, change.getField(column));
      }
    }
  }

  private static long sendRow(Connection connection, RowChange change) throws SQLException {
    RowStatement row =
        change.kind() == RowChange.Kind.UPDATE
            ? RowStatement.createUpdate(change)
            : RowStatement.createUpsertOrDelete(change);
    try (PreparedStatement statement = connection.prepareStatement(row.sql())) {
      row.bindRow(statement, change);
      return statement.executeUpdate();
    }
  }

  private static long sendBatch(Connection connection, List<RowChange> group) throws SQLException {
    RowStatement row = RowStatement.createUpsertOrDelete(group.getFirst());
    try (PreparedStatement statement = connection.prepareStatement(row.sql())) {
      for (RowChange change : group) {
        row.bindRow(statement, change);
        statement.addBatch();
      }
      return IntStream.of(statement.executeBatch()).sum();
    }
  }

  private static long sendValues(Connection connection, List<RowChange> group) throws SQLException {
    FactTable table = group.getFirst().table();
    return Sql.executeStatement(
        connection,
        group.getFirst().isDelete()
            ? "DELETE FROM %s WHERE (%s) IN (%s)"
                .formatted(
                    table.getName(),
                    FactColumn.joinNames(table.getKeyColumns(), "#", ", "),
                    formatTuples(group, table.getKeyColumns()))
            : createUpsertSql(table, formatTuples(group, table.getColumns())));
  }

  private static String formatTuples(List<RowChange> changes, List<FactColumn> columns) {
    return changes.stream()
        .map(
            change ->
                columns.stream()
                    .map(column -> column.formatLiteral(change.getField(column)))
                    .collect(joining(", ", "(", ")")))
        .collect(joining(", "));
  }

  private static String createUpsertSql(FactTable table, String tuples) {
    return "INSERT INTO %s VALUES %s ON CONFLICT (%s) DO UPDATE SET %s"
        .formatted(
            table.getName(),
            tuples,
            FactColumn.joinNames(table.getKeyColumns(), "#", ", "),
            FactColumn.joinNames(table.listValueColumns(), "# = excluded.#", ", "));
  }

  private static String createStagingSql(FactTable table) {
    return "CREATE TEMPORARY TABLE staged_%1$s (LIKE %1$s, is_deleted boolean)"
        .formatted(table.getName());
  }

  private static long sendMerge(Connection connection, List<RowChange> group) throws SQLException {
    FactTable table = group.getFirst().table();
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY staged_" + table.getName() + " FROM STDIN (FORMAT csv)",
              new StringReader(
                  group.stream().map(RowChange::formatCsv).collect(joining("\n", "", "\n"))));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    long rowCount =
        Sql.executeStatement(
            connection,
            """
        MERGE INTO %1$s t USING staged_%1$s s ON %2$s
        WHEN MATCHED AND s.is_deleted THEN DELETE
        WHEN MATCHED THEN UPDATE SET %3$s
        WHEN NOT MATCHED AND NOT s.is_deleted THEN INSERT VALUES (%4$s)
        """
                .formatted(
                    table.getName(),
                    FactColumn.joinNames(table.getKeyColumns(), "t.# = s.#", " AND "),
                    FactColumn.joinNames(table.listValueColumns(), "# = s.#", ", "),
                    FactColumn.joinNames(table.getColumns(), "s.#", ", ")));
    Sql.executeStatement(connection, "DELETE FROM staged_" + table.getName());
    return rowCount;
  }
}
