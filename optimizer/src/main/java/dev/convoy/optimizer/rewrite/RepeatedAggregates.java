package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.plan.property.Determinism;
import dev.convoy.plan.property.PlanProperties;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Evaluates equal aggregations, windows and limits of a bound plan once if their results depend on
 * the order of their input, as for a view with a floating-point sum that a query names twice.
 */
final class RepeatedAggregates {
  private final RewriteContext context;

  /** The form with canonical column ids of each subplan that may be shared. */
  private final IdentityHashMap<PlanNode, PlanNode> canonicalForms = new IdentityHashMap<>();

  private final Map<PlanNode, Integer> occurrenceCounts = new HashMap<>();

  /** By canonical form. Each follows those that it reads. */
  private final Map<PlanNode, StoredPlan> storedPlans = new LinkedHashMap<>();

  private RepeatedAggregates(PlanNode plan, RewriteContext context) {
    this.context = context;
    countOccurrences(plan);
  }

  static PlanNode shareAggregates(PlanNode plan, RewriteContext context) {
    RepeatedAggregates repeated = new RepeatedAggregates(plan, context);
    PlanNode result = repeated.replaceByReaders(plan);
    for (StoredPlan stored : List.copyOf(repeated.storedPlans.values()).reversed()) {
      result = stored.defineFor(result);
    }
    return result;
  }

  private void countOccurrences(PlanNode node) {
    if (dependsOnInputOrder(node, context.properties)
        && !context.properties.isCorrelated(node)
        && !context.properties.isVolatile(node)
        && isSelfContained(node, Set.of())) {
      PlanNode canonical = PlanCopier.copy(node, new IdAllocator()).plan();
      canonicalForms.put(node, canonical);
      occurrenceCounts.merge(canonical, 1, Integer::sum);
    }
    node.getInputs().forEach(this::countOccurrences);
  }

  static boolean dependsOnInputOrder(PlanNode node, PlanProperties properties) {
    return switch (node) {
      case Aggregate aggregate ->
          aggregate.aggregates().stream()
              .anyMatch(
                  call ->
                      Determinism.canDiffer(call)
                          || (Determinism.dependsOnOrderOfPeers(call)
                              && hasTies(
                                  properties, aggregate.input(), aggregate.keys(), call.order())));
      case Window window ->
          window.calls().stream().anyMatch(Determinism::dependsOnOrderOfPeers)
              && hasTies(properties, window.input(), window.partitionKeys(), window.order());
      case TopNPerKey top -> hasTies(properties, top.input(), top.keys(), top.order());
      case Limit limit ->
          !limit.withTies()
              && !limit.isBarrier()
              && hasTies(properties, limit.input(), List.of(), limit.order());
      default -> false;
    };
  }

  private static boolean hasTies(
      PlanProperties properties, PlanNode input, List<Column> keys, List<SortKey> order) {
    Set<Column> columns = new HashSet<>(keys);
    order.forEach(key -> columns.add(key.column()));
    return !properties.isUnique(input, columns);
  }

  private static boolean isSelfContained(PlanNode node, Set<Integer> spoolIds) {
    return switch (node) {
      case WorkTableScan _ -> false;
      case SpoolScan scan -> spoolIds.contains(scan.spoolId());
      case With with -> {
        Set<Integer> visibleIds = new HashSet<>(spoolIds);
        visibleIds.add(with.spoolId());
        yield isSelfContained(with.producer(), spoolIds)
            && isSelfContained(with.body(), visibleIds);
      }
      default -> node.getInputs().stream().allMatch(input -> isSelfContained(input, spoolIds));
    };
  }

  private boolean isRepeated(PlanNode node) {
    return canonicalForms.containsKey(node)
        && occurrenceCounts.getOrDefault(canonicalForms.get(node), 0) > 1;
  }

  private PlanNode replaceByReaders(PlanNode node) {
    if (!isRepeated(node)) {
      return Plans.mapInputs(node, this::replaceByReaders);
    }
    PlanNode canonical = requireNonNull(canonicalForms.get(node));
    StoredPlan stored = storedPlans.get(canonical);
    if (stored == null) {
      stored = StoredPlan.create(Plans.mapInputs(node, this::replaceByReaders), context);
      storedPlans.put(canonical, stored);
      context.repeatedSpoolIds.add(stored.reader().spoolId());
    }
    PlanNode reader =
        new SpoolScan(
            stored.reader().spoolId(), node.getOutputColumns(), stored.reader().producerColumns());
    return node instanceof Limit limit && !limit.order().isEmpty()
        ? new Sort(reader, limit.order())
        : reader;
  }
}
