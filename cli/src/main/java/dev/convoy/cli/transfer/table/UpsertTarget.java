package dev.convoy.cli.transfer.table;

import dev.convoy.bench.client.Sql;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Loads rows into a staging table, and merges them into {@code table} by its primary key. */
public record UpsertTarget(String table, List<String> columnNames) {
  /** The last is the error of a row policy. */
  private static final Set<String> REJECTED_ROW_STATES =
      Set.of(
          SqlState.NOT_NULL_VIOLATION.getCode(),
          SqlState.CHECK_VIOLATION.getCode(),
          SqlState.INSUFFICIENT_PRIVILEGE.getCode());

  /** Leaves the transaction of the merge open. */
  public long loadRows(Client client, Client.DataWriter writer) throws SQLException, IOException {
    List<String> keyNames = TableKeys.read(client, table).primaryKeyNames();
    if (keyNames.isEmpty() || !columnNames.containsAll(keyNames)) {
      throw new IllegalArgumentException(
          keyNames.isEmpty()
              ? "--upsert needs a primary key, but table " + table + " has none"
              : "--upsert needs the primary-key columns " + keyNames + " in the file");
    }
    String target = TableLabel.qualifyName(table);
    String columns = formatNames("%s", columnNames);
    client.execute(
        "CREATE TEMPORARY TABLE convoy_staging AS SELECT "
            + columns
            + " FROM "
            + target
            + " WITH NO DATA");
    var _ = client.copyIn("COPY convoy_staging FROM STDIN (FORMAT csv)", writer);
    String key = formatNames("%s", keyNames);
    List<List<String>> duplicates =
        client.queryRows(
            "SELECT %1$s FROM convoy_staging GROUP BY %1$s HAVING count(*) > 1 LIMIT 1"
                .formatted(key));
    if (!duplicates.isEmpty()) {
      throw new IllegalArgumentException(
          "several rows have the key " + keyNames + " = " + duplicates.getFirst());
    }
    List<String> assignedNames =
        columnNames.stream().filter(name -> !keyNames.contains(name)).toList();
    client.execute("BEGIN");
    try {
      return Sql.executeStatement(
          client.connection(),
          "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE TABLE convoy_staging ON CONFLICT (%s) %s"
              .formatted(
                  target,
                  columns,
                  key,
                  assignedNames.isEmpty()
                      ? "DO NOTHING"
                      : "DO UPDATE SET " + formatNames("%1$s = excluded.%1$s", assignedNames)));
    } catch (SQLException failure) {
      if (!REJECTED_ROW_STATES.contains(String.valueOf(failure.getSQLState()))) {
        throw failure;
      }
    }
    // A proposed row has the defaults of the omitted columns, and is checked even if it becomes an
    // update. MERGE checks only what it stores, but a concurrent insert of a key can fail it.
    client.execute("ROLLBACK; BEGIN");
    return Sql.executeStatement(
        client.connection(),
        """
        MERGE INTO %s stored USING convoy_staging staged ON (%s) = (%s) WHEN MATCHED THEN %s
        WHEN NOT MATCHED THEN INSERT (%s) OVERRIDING SYSTEM VALUE VALUES (%s)"""
            .formatted(
                target,
                formatNames("stored.%s", keyNames),
                formatNames("staged.%s", keyNames),
                assignedNames.isEmpty()
                    ? "DO NOTHING"
                    : "UPDATE SET " + formatNames("%1$s = staged.%1$s", assignedNames),
                columns,
                formatNames("staged.%s", columnNames)));
  }

  private static String formatNames(String format, List<String> names) {
    return names.stream()
        .map(SchemaFormatter::quoteName)
        .map(format::formatted)
        .collect(Collectors.joining(", "));
  }
}
