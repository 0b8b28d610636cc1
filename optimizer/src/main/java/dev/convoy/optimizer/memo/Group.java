package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.physical.PlanSet;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.property.Determinism;
import dev.convoy.plan.property.WorkTables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Equivalent logical expressions, their shared estimate, and their best physical plans. */
final class Group {
  /** The node by which other expressions refer to this group. */
  final PlanNode node;

  final RelationEstimate estimate;
  final List<PlanNode> expressions = new ArrayList<>();
  final Map<SubqueryStrategy, PlanSet> plans = new EnumMap<>(SubqueryStrategy.class);

  /** Whether the rows are a set of keys, as the domain of a subquery is. */
  final boolean isDomain;

  /**
   * Whether the subtree, short of nested subqueries and spools, has a domain. Only then does the
   * strategy matter.
   */
  final boolean containsDomain;

  final boolean isDeterministic;
  private final Set<Integer> workTableIds;

  /** That of each expression, once the group is explored. */
  final List<SearchDecisions.Derivation> derivations = new ArrayList<>();

  Group(PlanNode node, RelationEstimate estimate, List<Group> inputs) {
    this.node = node;
    this.estimate = estimate;
    isDomain =
        switch (node) {
          case Aggregate aggregate -> aggregate.aggregates().isEmpty() && !aggregate.isPartial();
          case Project _, Filter _, SpoolScan _ -> inputs.getFirst().isDomain;
          default -> false;
        };
    containsDomain =
        isDomain
            || (!(node instanceof Choice || node instanceof SpoolScan)
                && inputs.stream().anyMatch(input -> input.containsDomain));
    isDeterministic =
        Determinism.isDeterministic(node)
            && inputs.stream().allMatch(input -> input.isDeterministic);
    workTableIds = WorkTables.deriveFreeIds(node, inputs, input -> input.workTableIds);
  }

  boolean readsWorkTable() {
    return !workTableIds.isEmpty();
  }

  /**
   * Returns the indexes of the winners of {@code replayed}, or of all expressions if it has none.
   */
  List<Integer> listExpressionIndexes(SearchDecisions.GroupDecision replayed) {
    boolean hasWinner = !Collections.disjoint(replayed.winners.keySet(), derivations);
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < derivations.size(); index++) {
      if (!hasWinner || replayed.winners.containsKey(derivations.get(index))) {
        indexes.add(index);
      }
    }
    return indexes;
  }
}
