package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.client.TableLabel.qualifyName;
import static dev.convoy.server.system.SchemaFormatter.quoteName;

import dev.convoy.bench.client.Sql;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.table.TableKeys;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A temporary table with the defaults and keys of {@code targetName}. It collects the rows of many
 * transactions, which the target then receives in one. The target computes the defaults again,
 * because they can depend on the transaction.
 */
record StagingTable(String targetName, SuppliedColumns suppliedColumns) {
  String getQuotedName() {
    return quoteName("convoy_staging_" + targetName);
  }

  void createTable(Client client) throws SQLException {
    List<List<String>> definitions =
        client.queryRows(
            "SELECT definition FROM convoy.definitions WHERE kind = 'table' AND "
                + TableLabel.formatCondition("schema_name", "name", targetName));
    if (definitions.isEmpty()) {
      throw new SQLException(
          "table " + targetName + " was dropped", SqlState.UNDEFINED_TABLE.getCode());
    }
    TableLabel target = TableLabel.parse(targetName);
    List<String> statements = SqlText.splitStatements(definitions.getFirst().getFirst());
    client.execute(
        "CREATE TEMPORARY TABLE "
            + getQuotedName()
            + statements
                .getFirst()
                .substring(
                    ("CREATE TABLE "
                            + SchemaFormatter.formatCreatedName(target.schema(), target.name()))
                        .length()));
    for (String alteration : statements.subList(1, statements.size())) {
      client.execute(
          "ALTER TABLE "
              + getQuotedName()
              + alteration.substring(("ALTER TABLE " + qualifyName(targetName)).length()));
    }
  }

  /** Also rolls back a failed {@link #copyToTarget}. */
  void dropTable(Client client) throws SQLException {
    client.execute("ROLLBACK");
    client.execute("DISCARD TEMP");
  }

  /** Copies the rows to the target in a transaction that stays open, and returns their count. */
  long copyToTarget(Client client, boolean skipsExistingKeys) throws SQLException {
    String filter =
        skipsExistingKeys ? formatConflictClause(TableKeys.read(client, targetName)) : "";
    String columns =
        suppliedColumns.getNames().stream()
            .map(name -> quoteName(name))
            .collect(Collectors.joining(", "));
    client.execute("BEGIN");
    return Sql.executeStatement(
        client.connection(),
        "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s staged%s"
            .formatted(qualifyName(targetName), columns, columns, getQuotedName(), filter));
  }

  private String formatConflictClause(TableKeys keys) {
    if (keys.hasUniqueKey() || !suppliedColumns.getNames().containsAll(keys.primaryKeyNames())) {
      return " ON CONFLICT DO NOTHING";
    }
    // ON CONFLICT needs more memory, and writes in batches that may be small writes again.
    return keys.primaryKeyNames().isEmpty()
        ? ""
        : keys.primaryKeyNames().stream()
            .map(name -> "stored.%1$s = staged.%1$s".formatted(quoteName(name)))
            .collect(
                Collectors.joining(
                    " AND ",
                    " WHERE NOT EXISTS (SELECT 1 FROM "
                        + qualifyName(targetName)
                        + " stored WHERE ",
                    ")"));
  }
}
