package dev.convoy.optimizer.binder;

import dev.convoy.parser.RelationChange;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RelationReference;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Expression;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the relations and columns that the query of a view or function names itself. */
final class ViewDependencies {
  private final BindingContext context;
  private final @Nullable ViewDescriptor view;
  private final int functionDepth;
  private final List<Reference> references = new ArrayList<>();
  private final Set<Long> objectIds = new TreeSet<>();

  /**
   * {@code values} are the columns of {@code relation} in one FROM item, by ordinal; a literal has
   * none. {@code key} is the name by which the text finds the relation.
   */
  private record Reference(
      QualifiedName key, RelationDescriptor relation, List<Expression> values) {}

  private ViewDependencies(BindingContext context, @Nullable ViewDescriptor view) {
    this.context = context;
    this.view = view;
    functionDepth = context.enclosingFunctions.size();
  }

  /**
   * Observes what {@code context} binds in the stored {@code view}, or in the statement itself if
   * that is null.
   */
  static ViewDependencies startCollecting(BindingContext context, @Nullable ViewDescriptor view) {
    ViewDependencies dependencies = new ViewDependencies(context, view);
    context.viewDependencies = dependencies;
    return dependencies;
  }

  void addObject(RelationDescriptor.TypeOrFunction object) {
    if (isOwnText()) {
      objectIds.add(object.relationId());
    }
  }

  private boolean isOwnText() {
    return context.enclosingFunctions.size() == functionDepth
        && Objects.equals(view, context.enclosingView);
  }

  /** For a regclass literal. */
  void addLiteral(QualifiedName name) {
    if (isOwnText()) {
      addValues(name, name, List.of());
    }
  }

  /** Returns what the query must read in place of {@code bound}, the table or view {@code name}. */
  Relation addReference(QualifiedName name, Relation bound) {
    return addReference(name, name, bound);
  }

  /** As above, for a relation that the stored text finds by {@code key}. */
  Relation addReference(QualifiedName key, QualifiedName name, Relation bound) {
    if (!isOwnText()) {
      return bound;
    }
    Relation projected = bound.projectValues(context);
    context.columnReads.reportReads();
    // The query of a view that is read has used the columns that it passes on.
    projected.getColumns().forEach(context.usedColumns::remove);
    addValues(key, name, projected.values());
    return projected;
  }

  private void addValues(QualifiedName key, QualifiedName name, List<Expression> values) {
    context
        .catalog
        .findRelation(name.getSchema(), name.name())
        .ifPresent(relation -> references.add(new Reference(key, relation, values)));
  }

  List<RelationDescriptor.Dependency> listDependencies() {
    Map<Long, Set<Integer>> columnIdsByRelation = new LinkedHashMap<>();
    for (Reference reference : references) {
      Set<Integer> usedIds =
          columnIdsByRelation.computeIfAbsent(
              reference.relation().relationId(), _ -> new TreeSet<>());
      List<Integer> columnIds = reference.relation().columnIds();
      IntStream.range(0, reference.values().size())
          .filter(ordinal -> context.usedColumns.contains(reference.values().get(ordinal)))
          .forEach(ordinal -> usedIds.add(columnIds.get(ordinal)));
    }
    objectIds.forEach(objectId -> columnIdsByRelation.put(objectId, Set.of()));
    return columnIdsByRelation.entrySet().stream()
        .map(
            entry ->
                new RelationDescriptor.Dependency(entry.getKey(), List.copyOf(entry.getValue())))
        .toList();
  }

  List<RelationReference> listReferences() {
    return references.stream()
        .map(
            reference ->
                reference.key().name().equals(RelationChange.FUNCTION_RESULT_NAME)
                    ? RelationReference.of(reference.relation())
                        .withName(reference.key().getSchema(), reference.key().name())
                    : RelationReference.of(reference.relation()))
        .distinct()
        .toList();
  }
}
