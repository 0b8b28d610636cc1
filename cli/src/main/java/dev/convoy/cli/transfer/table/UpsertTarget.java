package dev.convoy.cli.transfer.table;

import dev.convoy.bench.client.Sql;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.server.system.SchemaFormatter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Loads rows into a staging table, and merges them into {@code table} by its primary key. */
public record UpsertTarget(String table, List<String> columnNames) {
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
    // The proposed row must satisfy NOT NULL even if it becomes an update.
    List<String> requiredNames = listOmittedRequiredColumns(client);
    String source =
        requiredNames.isEmpty()
            ? "TABLE convoy_staging"
            : "SELECT %s, %s FROM convoy_staging staged LEFT JOIN %s stored USING (%s)"
                .formatted(
                    formatNames("staged.%s", columnNames),
                    formatNames("stored.%s", requiredNames),
                    target,
                    key);
    List<String> assignedNames =
        columnNames.stream().filter(name -> !keyNames.contains(name)).toList();
    client.execute("BEGIN");
    return Sql.executeStatement(
        client.connection(),
        "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE %s ON CONFLICT (%s) %s"
            .formatted(
                target,
                formatNames(
                    "%s", Stream.concat(columnNames.stream(), requiredNames.stream()).toList()),
                source,
                key,
                assignedNames.isEmpty()
                    ? "DO NOTHING"
                    : "DO UPDATE SET " + formatNames("%1$s = excluded.%1$s", assignedNames)));
  }

  private List<String> listOmittedRequiredColumns(Client client) throws SQLException {
    return client
        .queryRows(
            """
            SELECT attname FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid = atttypid
              JOIN pg_catalog.pg_class c ON c.oid = attrelid JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
            WHERE %s AND (attnotnull OR typnotnull) AND NOT atthasdef AND attidentity = '' AND typdefault IS NULL"""
                .formatted(TableLabel.formatCondition("nspname", "relname", table)))
        .stream()
        .map(List::getFirst)
        .filter(name -> !columnNames.contains(name))
        .toList();
  }

  private static String formatNames(String format, List<String> names) {
    return names.stream()
        .map(SchemaFormatter::quoteName)
        .map(format::formatted)
        .collect(Collectors.joining(", "));
  }
}
