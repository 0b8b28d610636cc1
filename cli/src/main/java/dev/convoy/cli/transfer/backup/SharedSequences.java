package dev.convoy.cli.transfer.backup;

import static dev.convoy.cli.transfer.backup.ObjectIndex.getLabel;

import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.repository.ObjectGraph.Node;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * An owned sequence follows its table into another schema. If {@code restore --table} created it
 * again, the restored table would repeat the values of the objects that share the moved one.
 */
record SharedSequences(DefinitionSelector selector, ObjectIndex cluster) {
  /** Raises 55000 if another object may use a selected sequence under another name or owner. */
  void requireOriginalNames() throws SQLException {
    for (Node stored : selector.listSelectedNodes()) {
      if (!stored.kind().equals(Node.SEQUENCE_KIND)) {
        continue;
      }
      Optional<Node> namesake = findNamesake(stored);
      Optional<Node> moved = cluster.findSameObject(getBackup(), stored);
      if (namesake.isPresent()) {
        requireOriginalOwner(stored, namesake.get());
      } else if (moved.isPresent()) {
        requireNoOtherUser(stored, moved.get());
      } else {
        rejectSuccessors(stored);
      }
    }
  }

  /**
   * Returns whether the cluster has {@code stored} without an owner, as after the remedy for an
   * error of {@link #requireOriginalNames}.
   */
  boolean isReleased(Node stored) {
    return findNamesake(stored).filter(current -> current.owningTableId() == null).isPresent();
  }

  /**
   * Returns the sequences beyond whose positions a new copy of {@code stored} must continue. An
   * untracked caller may have taken values from them, and will find the copy by its name.
   */
  List<Node> listPredecessors(Node stored) {
    if (!isSequence(stored)
        || cluster.findByLabel(getLabel(stored)).isPresent()
        || cluster.listNodes().stream().noneMatch(Node::hasUntrackedReferences)) {
      return List.of();
    }
    return cluster
        .findSameObject(getBackup(), stored)
        .map(List::of)
        .orElseGet(
            () ->
                listNewSequences().stream()
                    .filter(current -> current.name().equals(stored.name()))
                    .toList());
  }

  private ObjectIndex getBackup() {
    return selector.getBackupObjects();
  }

  private Optional<Node> findNamesake(Node stored) {
    return cluster
        .findByLabel(getLabel(stored))
        .filter(current -> current.kind().equals(Node.SEQUENCE_KIND));
  }

  private static boolean isSequence(Node node) {
    return node.kind().equals(Node.SEQUENCE_KIND) || node.kind().equals(Node.IDENTITY_KIND);
  }

  /** Returns the object of the backup that has the id, or else the name, of {@code current}. */
  private Optional<Node> findStored(Node current) {
    return getBackup()
        .findSameObject(cluster, current)
        .or(() -> getBackup().findByLabel(getLabel(current)));
  }

  private List<Node> listNewSequences() {
    return cluster.listNodes().stream()
        .filter(current -> isSequence(current) && findStored(current).isEmpty())
        .toList();
  }

  private void requireOriginalOwner(Node stored, Node current) throws SQLException {
    if (selector.hasSelectedOwner(stored)
        && selector.isShared(stored)
        && cluster
            .findOwningTable(current)
            .filter(owner -> !selector.getSelectedLabels().contains(getLabel(owner)))
            .isPresent()) {
      throw createFailure(
          stored,
          current,
          "sequence %s is shared in the backup, but another table owns the sequence of that name"
              .formatted(getLabel(stored)));
    }
  }

  /** The table that is being restored beside its moved original may repeat that one's values. */
  private void requireNoOtherUser(Node stored, Node moved) throws SQLException {
    for (Node user : cluster.listUsers(moved)) {
      if (!user.kind().equals("table")
          || findStored(user).filter(selector.listSelectedNodes()::contains).isEmpty()) {
        throw createFailure(
            stored,
            moved,
            "sequence %s is now %s, and %s uses it"
                .formatted(getLabel(stored), getLabel(moved), getLabel(user)));
      }
    }
  }

  /**
   * An earlier restore gives {@code stored} another id, and an older backup has none. So a sequence
   * that the backup lacks may be it: if an earlier user is bound to it, if it has the same name and
   * a user in the original schema, or if it has a user that may be a renamed earlier one.
   */
  private void rejectSuccessors(Node stored) throws SQLException {
    List<Node> earlierUsers = selector.listOtherUsers(stored);
    boolean mayHaveRenamedUser =
        !cluster.hasIdsOf(getBackup())
            && earlierUsers.stream()
                .anyMatch(user -> cluster.findByLabel(getLabel(user)).isEmpty());
    for (Node current : listNewSequences()) {
      for (Node user : cluster.listUsers(current)) {
        if (current.kind().equals(Node.SEQUENCE_KIND)
            && (findStored(user).map(earlierUsers::contains).orElse(mayHaveRenamedUser)
                || (current.name().equals(stored.name())
                    && user.schema().equals(stored.schema())))) {
          throw createFailure(
              stored,
              current,
              "sequence %s is missing, but %s uses the sequence %s, which the backup lacks (if that is another one, create the sequence %1$s at or beyond the backup's position)"
                  .formatted(getLabel(stored), getLabel(user), getLabel(current)));
        }
      }
    }
  }

  private static SQLException createFailure(Node stored, Node current, String cause) {
    TableLabel source = TableLabel.parse(getLabel(current));
    TableLabel target = TableLabel.parse(getLabel(stored));
    String alteration = "ALTER SEQUENCE " + TableLabel.qualifyName(getLabel(current));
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
