package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.expression.Expression;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Collects the relations and columns that the query of CREATE VIEW names itself. */
final class ViewDependencies {
  private final BindingContext context;
  private final List<Reference> references = new ArrayList<>();

  /** {@code values} are the columns of {@code relation} in one FROM item, by ordinal. */
  private record Reference(RelationDescriptor relation, List<Expression> values) {}

  ViewDependencies(BindingContext context) {
    this.context = context;
  }

  /** Returns what the query must read in place of {@code bound}, the table or view {@code name}. */
  Relation addReference(String schema, String name, Relation bound) {
    Relation projected = bound.projectValues(context);
    // The query of a view that is read has used the columns that it passes on.
    projected.getColumns().forEach(context.usedColumns::remove);
    context
        .catalog
        .findRelation(schema, name)
        .ifPresent(relation -> references.add(new Reference(relation, projected.values())));
    return projected;
  }

  List<RelationDescriptor.Dependency> listDependencies() {
    Map<Long, Set<Integer>> columnIdsByRelation = new LinkedHashMap<>();
    for (Reference reference : references) {
      Set<Integer> usedIds =
          columnIdsByRelation.computeIfAbsent(
              reference.relation().relationId(), _ -> new TreeSet<>());
      List<Integer> columnIds = reference.relation().columnIds();
      IntStream.range(0, columnIds.size())
          .filter(ordinal -> context.usedColumns.contains(reference.values().get(ordinal)))
          .forEach(ordinal -> usedIds.add(columnIds.get(ordinal)));
    }
    return columnIdsByRelation.entrySet().stream()
        .map(
            entry ->
                new RelationDescriptor.Dependency(entry.getKey(), List.copyOf(entry.getValue())))
        .toList();
  }
}
