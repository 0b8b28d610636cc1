package dev.convoy.cli.transfer.table;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import java.sql.SQLException;
import java.util.List;

/**
 * The keys on which the rows of a table can conflict.
 *
 * @param primaryKeyNames empty if the table has no primary key
 * @param hasUniqueKey whether it has a further unique constraint or index
 */
public record TableKeys(List<String> primaryKeyNames, boolean hasUniqueKey) {
  public static TableKeys read(Client client, String table) throws SQLException {
    List<List<String>> primaryKey =
        client.queryRows(
            """
            SELECT column_name FROM information_schema.key_column_usage
              JOIN information_schema.table_constraints USING (table_schema, table_name, constraint_name)
            WHERE constraint_type = 'PRIMARY KEY' AND %s ORDER BY ordinal_position"""
                .formatted(TableLabel.formatCondition("table_schema", "table_name", table)));
    List<List<String>> uniqueIndexes =
        client.queryRows(
            """
            SELECT 1 FROM pg_catalog.pg_index JOIN pg_catalog.pg_class c ON c.oid = indrelid
              JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
            WHERE indisunique AND NOT indisprimary AND %s"""
                .formatted(TableLabel.formatCondition("nspname", "relname", table)));
    return new TableKeys(
        primaryKey.stream().map(List::getFirst).toList(), !uniqueIndexes.isEmpty());
  }
}
