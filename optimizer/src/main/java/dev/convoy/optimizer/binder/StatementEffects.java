package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a statement does to existing objects, including all that CASCADE implies. Locks and guards
 * are derived from it, so that none of them can miss a part.
 *
 * @param writeTarget the table of INSERT, UPDATE, DELETE, MERGE or COPY FROM
 * @param storesRows whether the statement may store what it reads from other relations
 * @param scannedTables the tables whose rows it needs without naming them in a query
 * @param alteredObjects the objects whose definitions change, and that remain
 */
public record StatementEffects(
    @Nullable TableDescriptor writeTarget,
    boolean storesRows,
    List<TableDescriptor> scannedTables,
    List<RelationDescriptor> alteredObjects,
    List<RelationDescriptor> droppedObjects) {
  public static StatementEffects of(Catalog catalog, BoundStatement bound) {
    Collector collector = new Collector(catalog);
    collector.addStatement(bound);
    return collector.createEffects();
  }

  public boolean changesExistingObjects() {
    return writeTarget != null || !alteredObjects.isEmpty() || !droppedObjects.isEmpty();
  }

  /** Returns the dropped objects, and then the altered ones. */
  public List<RelationDescriptor> listRedefinedObjects() {
    return ImmutableLists.concatenate(droppedObjects, alteredObjects);
  }

  /**
   * Returns the tables with a default, policy or foreign key that is dropped with one of {@code
   * objects}.
   */
  public static List<RelationDescriptor> listAttachedTables(
      Catalog catalog, List<RelationDescriptor> objects) {
    if (objects.isEmpty()) {
      return List.of();
    }
    Set<Long> ids =
        objects.stream().map(RelationDescriptor::relationId).collect(Collectors.toSet());
    Set<RelationDescriptor> tables =
        new LinkedHashSet<>(ForeignKeyBinder.listReferencingTables(catalog, ids, _ -> true));
    objects.forEach(object -> tables.addAll(catalog.listTablesWithDefault(object)));
    for (TableDescriptor table : catalog.getTables()) {
      if (catalog.listConstraints(table, TableConstraint.RowSecurity.class).stream()
          .flatMap(security -> security.policies().stream())
          .flatMap(policy -> policy.dependencies().stream())
          .anyMatch(dependency -> ids.contains(dependency.relationId()))) {
        catalog.findRelation(table.schema(), table.name()).ifPresent(tables::add);
      }
    }
    return List.copyOf(tables);
  }

  private static final class Collector {
    private final Catalog catalog;
    private final List<TableDescriptor> scannedTables = new ArrayList<>();

    private final Map<Long, RelationDescriptor> alteredById = new LinkedHashMap<>();
    private final Map<Long, RelationDescriptor> droppedById = new LinkedHashMap<>();
    private @Nullable TableDescriptor writeTarget;
    private boolean storesRows;

    Collector(Catalog catalog) {
      this.catalog = catalog;
    }

    StatementEffects createEffects() {
      List<RelationDescriptor> dropped = List.copyOf(droppedById.values());
      listAttachedTables(catalog, dropped).forEach(this::addAltered);
      alteredById.keySet().removeAll(droppedById.keySet());
      return new StatementEffects(
          writeTarget, storesRows, scannedTables, List.copyOf(alteredById.values()), dropped);
    }

    void addStatement(BoundStatement bound) {
      switch (bound) {
        case BoundQuery _,
            BoundStatement.CopyTo _,
            BoundStatement.Analyze _,
            BoundStatement.LockTable _,
            BoundStatement.Skipped _,
            BoundStatement.Comment _,
            BoundStatement.CreateSchema _,
            BoundStatement.CreateSequence _,
            BoundStatement.CreateObject _,
            BoundStatement.CreateView _,
            BoundStatement.DropIndex _ -> {}
        case BoundStatement.Write write -> addWrite(write.table());
        case BoundStatement.CopyFrom copy -> addWrite(copy.table());
        case BoundStatement.CreateTable create -> storesRows = create.rows() != null;
        case BoundStatement.CreateIndex create -> scannedTables.add(create.table());
        case BoundStatement.Refresh refresh -> {
          storesRows = refresh.rows() != null;
          addAltered(refresh.object());
        }
        case BoundStatement.AlterDomain alter -> {
          addAltered(alter.object());
          alter.validations().forEach(validation -> scannedTables.add(validation.table()));
        }
        case BoundStatement.Rename rename -> addAltered(rename.object());
        case BoundStatement.RenameIndex rename -> addAltered(rename.object());
        case BoundStatement.Replace replace -> addAltered(replace.object());
        case BoundStatement.Truncate truncate -> {
          truncate.tables().forEach(table -> findRelation(table).ifPresent(this::addAltered));
          truncate.restartedSequences().forEach(this::addAltered);
        }
        case BoundStatement.AlterTable alter -> addAlteration(alter);
        case BoundStatement.Drop drop -> {
          drop.objects().forEach(this::addDropped);
          drop.alterations().forEach(this::addStatement);
        }
      }
    }

    private void addWrite(TableDescriptor table) {
      writeTarget = table;
      storesRows = true;
      scannedTables.add(table);
    }

    private void addAlteration(BoundStatement.AlterTable alter) {
      storesRows |= alter.rows() != null;
      scannedTables.add(alter.oldTable());

      findRelation(alter.oldTable()).ifPresent(relation -> addTableParts(relation, alter));
      addStatement(alter.dependents());
      alter.sequences().altered().forEach(this::addAltered);
      alter.sequences().dropped().forEach(this::addDropped);
    }

    /** A column is dropped with its sequences, and a key with the foreign keys that refer to it. */
    private void addTableParts(RelationDescriptor.Table relation, BoundStatement.AlterTable alter) {
      addAltered(relation);
      List<Integer> droppedIds =
          alter.droppedOrdinals().stream().map(relation.columnIds()::get).toList();
      catalog.listOwnedSequences(relation.relationId()).stream()
          .filter(sequence -> droppedIds.contains(sequence.getOwnerColumnId()))
          .forEach(this::addDropped);
      boolean changesPrimaryKey =
          !alter.newTable().primaryKey().equals(alter.oldTable().primaryKey())
              && alter.rows() != null;
      ForeignKeyBinder.listReferencingTables(
              catalog,
              Set.of(relation.relationId()),
              key ->
                  !Collections.disjoint(key.referencedColumnIds(), droppedIds)
                      || (changesPrimaryKey
                          && key.matchesKey(relation, alter.oldTable().primaryKey()))
                      || alter.uniqueIndexes().dropped().stream()
                          .anyMatch(index -> key.matchesIndex(relation, index)))
          .forEach(this::addAltered);
    }

    private Optional<RelationDescriptor.Table> findRelation(TableDescriptor table) {
      return catalog
          .findRelation(table.schema(), table.name())
          .map(RelationDescriptor.Table.class::cast);
    }

    private void addAltered(RelationDescriptor object) {
      alteredById.putIfAbsent(object.relationId(), object);
    }

    private void addDropped(RelationDescriptor object) {
      droppedById.putIfAbsent(object.relationId(), object);
    }
  }
}
