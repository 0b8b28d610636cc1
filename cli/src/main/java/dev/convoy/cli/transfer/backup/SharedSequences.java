package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest.Definition;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An owned sequence follows its table into another schema. If {@code restore --table} created it
 * again, the restored table would repeat the values of the objects that share the moved one.
 */
final class SharedSequences {
  private SharedSequences() {}

  /**
   * Raises 55000 if another object may still use a sequence among {@code labels} under another name
   * or owner. Returns the sequences of the backup that only their table uses, and that the cluster
   * has without an owner, as after the remedy for that error.
   */
  static List<Definition> requireOriginalNames(
      Client client, DefinitionSelector backup, Set<String> labels) throws SQLException {
    List<Definition> selected =
        backup.listSequences().stream().filter(stored -> labels.contains(stored.table())).toList();
    if (selected.isEmpty()) {
      return List.of();
    }
    List<Definition> definitions = readDefinitions(client);
    DefinitionSelector cluster = new DefinitionSelector(definitions);
    Map<Boolean, List<Definition>> ownedByIsShared =
        backup.listOwnedSequences(labels).stream()
            .collect(
                Collectors.partitioningBy(
                    sequence -> !backup.listOtherUsers(sequence, labels).isEmpty()));
    requireOriginalOwners(
        ownedByIsShared.getOrDefault(true, List.of()), backup, cluster, definitions, labels);
    for (Definition stored : selected) {
      if (!cluster.hasSequence(stored.table())) {
        rejectSuccessors(stored, backup, cluster, labels);
      }
    }
    return ownedByIsShared.getOrDefault(false, List.of()).stream()
        .filter(stored -> cluster.hasSequence(stored.table()) && !cluster.hasOwner(stored))
        .toList();
  }

  /**
   * A sequence that the backup lacks may be the missing {@code stored} if an earlier user of that
   * is bound to it, or if it has the same name and a user in the original schema.
   */
  private static void rejectSuccessors(
      Definition stored, DefinitionSelector backup, DefinitionSelector cluster, Set<String> labels)
      throws SQLException {
    TableLabel original = TableLabel.parse(stored.table());
    List<String> earlierUsers = backup.listOtherUsers(stored, labels);
    for (Definition current : cluster.listSequences()) {
      if (backup.hasSequence(current.table())) {
        continue;
      }
      boolean hasSameName = TableLabel.parse(current.table()).name().equals(original.name());
      if (!hasSameName && earlierUsers.isEmpty()) {
        continue;
      }
      for (String user : cluster.listBorrowers(current)) {
        if (earlierUsers.contains(user)
            || (hasSameName && TableLabel.parse(user).schema().equals(original.schema()))) {
          throw createFailure(
              stored,
              current,
              "sequence %s is missing, but %s uses the sequence %s, which the backup lacks (if that is another one, create the sequence %1$s at or beyond the backup's position)"
                  .formatted(stored.table(), user, current.table()));
        }
      }
    }
  }

  private static void requireOriginalOwners(
      List<Definition> sequences,
      DefinitionSelector backup,
      DefinitionSelector cluster,
      List<Definition> definitions,
      Set<String> labels)
      throws SQLException {
    for (Definition stored : sequences) {
      for (String user : backup.listOtherUsers(stored, labels)) {
        for (Definition current : cluster.listBorrowedSequences(user)) {
          if (!cluster.hasSequence(stored.table()) && !backup.hasSequence(current.table())) {
            throw createOwnerFailure(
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
        throw createOwnerFailure(stored, stored, "which has its name");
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

  private static SQLException createOwnerFailure(
      Definition stored, Definition current, String clause) {
    return createFailure(
        stored,
        current,
        "sequence %s is shared in the backup, but another table owns the sequence %s, %s"
            .formatted(stored.table(), current.table(), clause));
  }

  private static SQLException createFailure(Definition stored, Definition current, String cause) {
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
        "%s. If that is the same sequence, run this first, so that the restored table repeats none of its values: %s"
            .formatted(cause, remedy),
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.getCode());
  }
}
