package dev.convoy.optimizer.binder;

import com.google.common.collect.Iterables;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DependencyGraph;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Determines the objects that a DROP removes. */
public record DropBinder(StoredViews storedViews, Catalog catalog) {
  BoundStatement bindDrop(Statement.Drop drop, ObjectBinder names) {
    Set<RelationDescriptor> objects = new LinkedHashSet<>();
    List<String> notices = new ArrayList<>();
    for (QualifiedName name : drop.names()) {
      if (drop.ifExists()
          && (drop.kind().isTypeOrFunction()
              ? names.findTypeOrFunction(drop.kind(), name).isEmpty()
              : !names.containsObject(name))) {
        notices.add(drop.kind() + " \"" + name + "\" does not exist, skipping");
      } else {
        objects.add(
            drop.kind().isTypeOrFunction()
                ? names.getTypeOrFunction(drop.kind(), name)
                : ObjectBinder.checkKind(
                    names.getObject(name, drop.kind().toString()), drop.kind()));
      }
    }
    BoundStatement.Drop bound =
        bindObjects(List.copyOf(objects), drop.isCascade(), "DROP " + drop.kind().getKeywords());
    notices.addAll(bound.notices());
    return new BoundStatement.Drop(
        bound.namedObjects(), bound.objects(), bound.alterations(), bound.commandTag(), notices);
  }

  /** Raises 2BP01 if another object depends on one of {@code objects}, unless {@code isCascade}. */
  public BoundStatement.Drop bindObjects(
      List<RelationDescriptor> objects, boolean isCascade, String commandTag) {
    List<RelationDescriptor> members =
        objects.stream()
            .filter(RelationDescriptor.Schema.class::isInstance)
            .flatMap(schema -> catalog.listMembers(schema.name()).stream())
            .toList();
    BoundStatement.Drop drop = bindRemovals(objects, members, commandTag);
    Set<Long> droppedIds =
        drop.objects().stream().map(RelationDescriptor::relationId).collect(Collectors.toSet());
    for (RelationDescriptor.Sequence sequence :
        Iterables.filter(objects, RelationDescriptor.Sequence.class)) {
      if (sequence.identity() != IdentityKind.NONE
          && !droppedIds.contains(Objects.requireNonNull(sequence.ownerColumn()).relationId())) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop " + describeObject(sequence) + " because an identity column requires it");
      }
    }
    if (!isCascade) {
      rejectDependentPolicies(objects);
      Set<RelationDescriptor> expected = new LinkedHashSet<>(addOwnedSequences(objects));
      rejectDependents(
          objects.stream().map(DropBinder::describeObject).collect(Collectors.joining(", ")),
          Stream.of(
                  drop.objects(),
                  listAlteredObjects(catalog, drop.objects()),
                  ForeignKeyBinder.listReferencingTables(catalog, droppedIds, _ -> true))
              .flatMap(List::stream)
              .filter(Predicate.not(expected::contains))
              .toList());
      expected.forEach(object -> rejectDefaults(object, (table, _) -> expected.contains(table)));
    }
    return addAlterations(drop, List.of(), List.of());
  }

  /**
   * Binds what is dropped before an ALTER TABLE of {@code table}, which itself drops {@code
   * sequences} and its own defaults that call them.
   */
  BoundStatement.Drop bindTableDependents(
      RelationDescriptor table,
      List<RelationDescriptor> dependents,
      List<RelationDescriptor> sequences) {
    return addAlterations(
        bindRemovals(List.of(), dependents, "ALTER TABLE"),
        sequences,
        listOtherReaders(table, sequences));
  }

  /**
   * Returns the tables other than {@code table} whose defaults call currval or setval for one of
   * {@code sequences}.
   */
  List<RelationDescriptor> listOtherReaders(
      RelationDescriptor table, List<RelationDescriptor> sequences) {
    return listAlteredObjects(catalog, sequences).stream()
        .filter(reader -> reader.relationId() != table.relationId())
        .toList();
  }

  /** {@code readers} also lose their defaults that call one of {@code sequences}. */
  private BoundStatement.Drop addAlterations(
      BoundStatement.Drop drop,
      List<RelationDescriptor> sequences,
      List<RelationDescriptor> readers) {
    List<RelationDescriptor> lostObjects =
        ImmutableLists.concatenate(drop.objects(), listSequencesOfDroppedColumns(drop.objects()));
    return new BoundStatement.Drop(
        drop.namedObjects(),
        drop.objects(),
        Stream.concat(listAlteredObjects(catalog, lostObjects).stream(), readers.stream())
            .distinct()
            .filter(Predicate.not(drop.objects()::contains))
            .map(
                object ->
                    new CascadeBinder(
                            storedViews.createContext(catalog),
                            ImmutableLists.concatenate(lostObjects, sequences))
                        .bindRemoval(object))
            .toList(),
        drop.commandTag(),
        drop.notices());
  }

  /** Returns the sequences that belong to a column whose type is among {@code droppedObjects}. */
  private List<RelationDescriptor> listSequencesOfDroppedColumns(
      List<RelationDescriptor> droppedObjects) {
    List<RelationDescriptor> sequences = new ArrayList<>();
    for (RelationDescriptor.Table table :
        Iterables.filter(
            listAlteredObjects(catalog, droppedObjects), RelationDescriptor.Table.class)) {
      for (RelationDescriptor.Sequence sequence : catalog.listOwnedSequences(table.relationId())) {
        Long typeId =
            table
                .descriptor()
                .columns()
                .get(table.columnIds().indexOf(sequence.getOwnerColumnId()))
                .findUserTypeId();
        if (droppedObjects.stream()
            .anyMatch(object -> Objects.equals(typeId, object.relationId()))) {
          sequences.add(sequence);
        }
      }
    }
    return sequences;
  }

  /** {@code impliedObjects} are dropped because of what the statement names. */
  private BoundStatement.Drop bindRemovals(
      List<RelationDescriptor> namedObjects,
      List<RelationDescriptor> impliedObjects,
      String commandTag) {
    List<RelationDescriptor> roots =
        addOwnedSequences(ImmutableLists.concatenate(namedObjects, impliedObjects));
    List<RelationDescriptor> objects =
        ImmutableLists.concatenate(roots, storedViews.listDependents(roots));
    return new BoundStatement.Drop(
        namedObjects,
        objects.stream()
            .sorted(
                Comparator.<RelationDescriptor, Boolean>comparing(
                        RelationDescriptor.Schema.class::isInstance)
                    .thenComparing(object -> object.getKind() != ObjectKind.SEQUENCE))
            .toList(),
        List.of(),
        commandTag,
        objects.stream()
            .skip(namedObjects.size())
            .filter(
                object ->
                    !(object instanceof RelationDescriptor.Sequence sequence)
                        || sequence.ownerColumn() == null)
            .map(object -> "drop cascades to " + describeObject(object))
            .toList());
  }

  private List<RelationDescriptor> addOwnedSequences(List<RelationDescriptor> objects) {
    return Stream.concat(
            objects.stream(),
            objects.stream()
                .flatMap(object -> catalog.listOwnedSequences(object.relationId()).stream()))
        .distinct()
        .toList();
  }

  /** Raises 2BP01 if the default of a column that remains uses {@code sequence}. */
  void rejectDefaults(
      RelationDescriptor sequence, BiPredicate<RelationDescriptor, ColumnDescriptor> isDropped) {
    for (RelationDescriptor.Table table : catalog.listTablesWithDefault(sequence)) {
      for (ColumnDescriptor column : table.descriptor().columns()) {
        if (SequenceReferences.usesSequence(column, sequence) && !isDropped.test(table, column)) {
          throw createDefaultFailure(sequence, table, column);
        }
      }
    }
  }

  static SqlException createDefaultFailure(
      RelationDescriptor sequence, RelationDescriptor table, ColumnDescriptor column) {
    return new SqlException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot drop %s because the default of column %s of %s depends on it; use CASCADE to drop both"
            .formatted(describeObject(sequence), column.name(), describeObject(table)));
  }

  private void rejectDependentPolicies(List<RelationDescriptor> objects) {
    // A lookup of each table by its name would make the statement depend on all of them.
    for (String schema :
        catalog.getTables().stream().map(TableDescriptor::schema).distinct().toList()) {
      for (RelationDescriptor table : catalog.listMembers(schema)) {
        for (RowPolicy policy : RowSecurity.of(table).policies()) {
          if (objects.stream().anyMatch(object -> policy.dependsOn(object.relationId()))
              && !objects.contains(table)) {
            throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop a relation on which policy %s of table %s depends; use CASCADE to drop both"
                    .formatted(policy.name(), table.name()));
          }
        }
      }
    }
  }

  static void rejectDependents(String description, List<RelationDescriptor> dependents) {
    if (!dependents.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop %s because %s depends on it; use CASCADE to drop both"
              .formatted(description, describeObject(dependents.getFirst())));
    }
  }

  private static String describeObject(RelationDescriptor object) {
    return object.getKind() + " " + SchemaNames.describeName(object.schema(), object.name());
  }

  /** Returns whether a default, check or policy can depend on {@code object} itself. */
  static boolean isUsedInExpressions(RelationDescriptor object) {
    return object instanceof RelationDescriptor.TypeOrFunction
        || object instanceof RelationDescriptor.Schema;
  }

  /**
   * Returns whether {@code dependent} loses only columns, defaults, checks or policies when {@code
   * object} is dropped.
   */
  static boolean survivesDrop(RelationDescriptor dependent, RelationDescriptor object) {
    return dependent.getKind() == ObjectKind.TABLE
        || (dependent instanceof DomainDescriptor domain
            && !Objects.equals(domain.value().findUserTypeId(), object.relationId()));
  }

  /**
   * Returns the remaining tables and domains that use a type or function among {@code
   * droppedObjects}, or call currval or setval for one of them.
   */
  private static List<RelationDescriptor> listAlteredObjects(
      Catalog catalog, List<RelationDescriptor> droppedObjects) {
    Set<Long> droppedIds =
        droppedObjects.stream().map(RelationDescriptor::relationId).collect(Collectors.toSet());
    Stream<Long> userIds =
        droppedObjects.stream()
            .filter(DropBinder::isUsedInExpressions)
            .flatMap(object -> catalog.listDependentIds(object.relationId()).stream());
    List<RelationDescriptor> sequences =
        droppedObjects.stream().filter(RelationDescriptor.Sequence.class::isInstance).toList();
    Stream<Long> readerIds =
        (sequences.isEmpty() ? Stream.<TableDescriptor>of() : catalog.getTables().stream())
            .filter(
                table ->
                    table.columns().stream()
                        .anyMatch(column -> SequenceReferences.readsSequence(column, sequences)))
            .flatMap(table -> catalog.findRelation(table.schema(), table.name()).stream())
            .map(RelationDescriptor::relationId);
    return new DependencyGraph(catalog)
        .findRelations(
            Stream.concat(userIds, readerIds)
                .filter(id -> !droppedIds.contains(id))
                .distinct()
                .toList());
  }
}
