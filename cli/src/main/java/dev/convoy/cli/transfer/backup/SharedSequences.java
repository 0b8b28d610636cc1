package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * An owned sequence follows its table into another schema. If {@code restore --table} created it
 * again, the restored table would repeat the values of the objects that share the moved one.
 */
final class SharedSequences {
  private SharedSequences() {}

  /**
   * Raises 55000 if an object that shares a sequence of the tables {@code labels} in the backup may
   * still use it while another table owns it.
   */
  static void requireOriginalNames(Client client, DefinitionSelector backup, Set<String> labels)
      throws SQLException {
    List<Definition> sequences =
        backup.listOwnedSequences(labels).stream()
            .filter(sequence -> !backup.listOtherUsers(sequence, labels).isEmpty())
            .toList();
    if (sequences.isEmpty()) {
      return;
    }
    List<Definition> definitions = readDefinitions(client);
    DefinitionSelector cluster = new DefinitionSelector(definitions);
    for (Definition stored : sequences) {
      for (String user : backup.listOtherUsers(stored, labels)) {
        for (Definition current : cluster.listBorrowedSequences(user)) {
          if (!cluster.hasSequence(stored.table()) && !backup.hasSequence(current.table())) {
            throw createFailure(
                stored,
                current,
                "which %s may use (if it does not, create the sequence %s at or beyond the backup's position)"
                    .formatted(user, stored.table()));
          }
        }
      }
      if (definitions.stream()
          .filter(owner -> !labels.contains(owner.table()))
          .anyMatch(owner -> DefinitionSelector.ownsSequence(owner, stored))) {
        throw createFailure(stored, stored, "which has its name");
      }
    }
  }

  private static List<Definition> readDefinitions(Client client) throws SQLException {
    return client
        .queryRows(
            "SELECT kind, schema_name, name, definition FROM convoy.definitions WHERE schema_name IS NOT NULL")
        .stream()
        .map(
            row ->
                new Definition(
                    row.get(0), new TableLabel(row.get(1), row.get(2)).toString(), row.get(3)))
        .toList();
  }

  private static SQLException createFailure(Definition stored, Definition current, String clause) {
    TableLabel source = TableLabel.parse(current.table());
    TableLabel target = TableLabel.parse(stored.table());
    String alteration = "ALTER SEQUENCE " + TableLabel.qualifyName(current.table());
    StringBuilder remedy = new StringBuilder(alteration + " OWNED BY NONE");
    if (!source.name().equals(target.name())) {
      remedy.append("; " + alteration + " RENAME TO " + SchemaFormatter.quoteName(target.name()));
    }
    if (!source.schema().equals(target.schema())) {
      remedy.append(
          "; ALTER SEQUENCE %s SET SCHEMA %s"
              .formatted(
                  SchemaFormatter.qualifyName(source.schema(), target.name()),
                  SchemaFormatter.quoteName(target.schema())));
    }
    return new SQLException(
        "sequence %s is shared in the backup, but another table owns the sequence %s, %s. If that is the same sequence, run this first, so that the restored table repeats none of its values: %s"
            .formatted(stored.table(), current.table(), clause, remedy),
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.getCode());
  }
}
