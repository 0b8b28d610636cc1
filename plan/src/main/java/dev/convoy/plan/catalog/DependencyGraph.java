package dev.convoy.plan.catalog;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * Searches the edges from views to the relations that they name. Each result is in breadth-first
 * order, and starts with the {@code roots}.
 */
public record DependencyGraph(Catalog catalog) {
  /** Adds the relations that {@code roots} read, at any depth. */
  public List<RelationDescriptor> addDependencies(List<RelationDescriptor> roots) {
    return traverseEdges(roots, relation -> findRelations(relation.listDependencyIds()));
  }

  /** Adds the views that read {@code roots}, at any depth. */
  public List<RelationDescriptor> addDependents(List<RelationDescriptor> roots) {
    return addDependents(roots, (_, _) -> true);
  }

  /** Follows only the edges, from a view to a relation, that {@code edgeFilter} accepts. */
  public List<RelationDescriptor> addDependents(
      List<RelationDescriptor> roots,
      BiPredicate<RelationDescriptor, RelationDescriptor> edgeFilter) {
    return traverseEdges(
        roots,
        relation ->
            findRelations(catalog.listDependentIds(relation.relationId())).stream()
                .filter(view -> edgeFilter.test(view, relation))
                .toList());
  }

  /** Omits the relations that do not exist. */
  public List<RelationDescriptor> findRelations(List<Long> relationIds) {
    return relationIds.stream()
        .flatMap(relationId -> catalog.findRelation(relationId).stream())
        .toList();
  }

  private static List<RelationDescriptor> traverseEdges(
      List<RelationDescriptor> roots,
      Function<RelationDescriptor, List<RelationDescriptor>> successors) {
    Map<Long, RelationDescriptor> visited = new LinkedHashMap<>();
    Deque<RelationDescriptor> pending = new ArrayDeque<>(roots);
    while (!pending.isEmpty()) {
      RelationDescriptor relation = pending.removeFirst();
      if (visited.putIfAbsent(relation.relationId(), relation) == null) {
        pending.addAll(successors.apply(relation));
      }
    }
    return List.copyOf(visited.values());
  }
}
