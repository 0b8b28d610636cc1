package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.server.system.SchemaFormatter;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Undoes what the cluster's default privileges give a restored relation. They differ by schema, so
 * a view that is rolled back probes each. Use it in a transaction.
 */
final class DefaultPrivileges {
  private final Client client;
  private final String probeName;
  private final Map<String, Effect> effectsBySchema = new HashMap<>();

  private record Effect(String grantees, boolean isOwnerRestricted) {}

  /** No relation of any schema may be called {@code probeName}. */
  DefaultPrivileges(Client client, String probeName) {
    this.client = client;
    this.probeName = probeName;
  }

  /** Both arguments are SQL identifiers. */
  void resetPrivileges(String schema, String name) throws SQLException {
    Effect effect = effectsBySchema.get(schema);
    if (effect == null) {
      effect = probeSchema(schema);
      effectsBySchema.put(schema, effect);
    }
    if (effect.isOwnerRestricted()) {
      client.execute("GRANT ALL ON %s.%s TO CURRENT_USER".formatted(schema, name));
    }
    if (!effect.grantees().isEmpty()) {
      client.execute("REVOKE ALL ON %s.%s FROM %s".formatted(schema, name, effect.grantees()));
    }
  }

  private Effect probeSchema(String schema) throws SQLException {
    client.execute(
        "SAVEPOINT before_probe; CREATE VIEW %s.%s AS SELECT 1".formatted(schema, probeName));
    String probe = SchemaFormatter.quoteLiteral(probeName);
    List<List<String>> grantees =
        client.queryRows(
            """
            SELECT DISTINCT grantee_name FROM convoy.privileges JOIN pg_catalog.pg_class ON relname::text = object_name
            WHERE object_kind = 'relation' AND relacl IS NOT NULL AND grantee_name <> owner_name AND object_name = %s"""
                .formatted(probe));
    List<List<String>> restrictions =
        client.queryRows(
            """
            SELECT 1 FROM convoy.privileges WHERE object_kind = 'relation' AND grantee_name = owner_name AND object_name = %s
              AND NOT privileges @> '{INSERT,SELECT,UPDATE,DELETE,TRUNCATE,REFERENCES,TRIGGER}'"""
                .formatted(probe));
    client.execute("ROLLBACK TO before_probe; RELEASE before_probe");
    return new Effect(
        grantees.stream()
            .map(row -> SchemaFormatter.quoteName(row.getFirst()))
            .collect(Collectors.joining(", ")),
        !restrictions.isEmpty());
  }
}
