package dev.convoy.cli.transfer;

import dev.convoy.bench.client.Sql;
import dev.convoy.server.system.SchemaFormatter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/** Loads rows into a staging table, and merges them into {@code table} by its primary key. */
record UpsertTarget(String table, List<String> columnNames) {
  /** Leaves the transaction of the merge open. */
  long loadRows(Client client, Client.DataWriter writer) throws SQLException, IOException {
    List<String> keyNames =
        client
            .queryRows(
                "SELECT column_name FROM information_schema.key_column_usage WHERE table_name = "
                    + SchemaFormatter.quoteLiteral(table))
            .stream()
            .map(List::getFirst)
            .toList();
    if (keyNames.isEmpty() || !columnNames.containsAll(keyNames)) {
      throw new IllegalArgumentException(
          keyNames.isEmpty()
              ? "--upsert needs a primary key, but table " + table + " has none"
              : "--upsert needs the primary-key columns " + keyNames + " in the file");
    }
    String target = SchemaFormatter.qualifyName(table);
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
    client.execute("BEGIN");
    return Sql.executeStatement(
        client.connection(),
        "INSERT INTO %s (%s) TABLE convoy_staging ON CONFLICT (%s) DO UPDATE SET %s"
            .formatted(target, columns, key, formatNames("%1$s = excluded.%1$s", columnNames)));
  }

  private static String formatNames(String format, List<String> names) {
    return names.stream()
        .map(SchemaFormatter::quoteName)
        .map(format::formatted)
        .collect(Collectors.joining(", "));
  }
}
