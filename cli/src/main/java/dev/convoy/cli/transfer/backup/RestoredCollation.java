package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.ClusterCollation;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.types.DefaultCollation;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Gives a cluster the default collation under which the definitions of a backup were written. */
record RestoredCollation(List<Definition> definitions) {
  private static final Pattern UNICODE_NAME = Pattern.compile("(?i)C\\.utf-?8|pg_c_utf8");

  /** Call it in the transaction that creates the first objects, and before them. */
  void applyDefault(Client client) throws SQLException, IOException {
    // The legacy rules differ from those of C only for text that has C.utf8.
    boolean namesUnicode =
        definitions.stream().anyMatch(definition -> UNICODE_NAME.matcher(definition.sql()).find());
    DefaultCollation required =
        Arrays.stream(DefaultCollation.values())
            .filter(
                collation ->
                    definitions.stream()
                        .map(Definition::sql)
                        .anyMatch(collation.formatAlteration()::equals))
            .findFirst()
            .orElse(namesUnicode ? DefaultCollation.LEGACY_C : DefaultCollation.C);
    ClusterCollation cluster = new ClusterCollation(client);
    client.execute("SAVEPOINT before_collation");
    Optional<String> failure = cluster.trySetDefault(required);
    client.execute(
        (failure.isPresent() ? "ROLLBACK TO before_collation; " : "") + "RELEASE before_collation");
    if (failure.isPresent()
        && (cluster.readDefault().getCollation() != required.getCollation()
            || (namesUnicode
                && definitions.stream()
                    .map(Definition::sql)
                    .anyMatch(ClusterCollation::mayAffect)))) {
      throw new IOException(
          "the backup needs the default collation '%s', so restore it as a superuser into an empty cluster: %s"
              .formatted(required.getSqlName(), failure.get()));
    }
  }
}
