package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Determines the objects that a DROP removes. */
public record DropBinder(StoredViews storedViews, Catalog catalog) {
  BoundStatement bindDrop(Statement.Drop drop, ObjectBinder names) {
    Set<RelationDescriptor> objects = new LinkedHashSet<>();
    List<String> notices = new ArrayList<>();
    for (QualifiedName name : drop.names()) {
      if (drop.ifExists() && !names.containsObject(name)) {
        notices.add(drop.kind() + " \"" + name + "\" does not exist, skipping");
      } else {
        objects.add(
            ObjectBinder.checkKind(names.getObject(name, drop.kind().toString()), drop.kind()));
      }
    }
    BoundStatement.Drop bound =
        bindObjects(List.copyOf(objects), drop.isCascade(), "DROP " + drop.kind().getKeywords());
    notices.addAll(bound.notices());
    return new BoundStatement.Drop(
        bound.namedObjects(), bound.objects(), bound.commandTag(), notices);
  }

  /** Raises 2BP01 if another object depends on one of {@code objects}, unless {@code isCascade}. */
  public BoundStatement.Drop bindObjects(
      List<RelationDescriptor> objects, boolean isCascade, String commandTag) {
    List<RelationDescriptor> members =
        objects.stream()
            .filter(RelationDescriptor.Schema.class::isInstance)
            .flatMap(schema -> catalog.listMembers(schema.name()).stream())
            .toList();
    BoundStatement.Drop drop = bindCascade(objects, members, commandTag);
    if (!isCascade) {
      rejectDependents(
          objects.stream().map(DropBinder::describeObject).collect(Collectors.joining(", ")),
          drop.objects().stream().filter(Predicate.not(Set.copyOf(objects)::contains)).toList());
    }
    return drop;
  }

  /** {@code impliedObjects} are dropped because of what the statement names. */
  BoundStatement.Drop bindCascade(
      List<RelationDescriptor> namedObjects,
      List<RelationDescriptor> impliedObjects,
      String commandTag) {
    List<RelationDescriptor> roots =
        Stream.concat(namedObjects.stream(), impliedObjects.stream()).distinct().toList();
    List<RelationDescriptor> objects =
        ImmutableLists.concatenate(roots, storedViews.listDependents(roots));
    return new BoundStatement.Drop(
        namedObjects,
        objects.stream()
            .sorted(Comparator.comparing(RelationDescriptor.Schema.class::isInstance))
            .toList(),
        commandTag,
        objects.stream()
            .skip(namedObjects.size())
            .map(object -> "drop cascades to " + describeObject(object))
            .toList());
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
}
