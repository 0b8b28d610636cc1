package dev.convoy.plan.property;

import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.WorkTableScan;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Finds the free work tables of a plan: those that it reads, also through spools, and does not
 * define.
 */
public final class WorkTables {
  private final IntFunction<PlanNode> getProducer;
  private final IdentityHashMap<PlanNode, Set<Integer>> freeIds = new IdentityHashMap<>();

  /** {@code getProducer} returns the producer of a spool id. */
  public WorkTables(IntFunction<PlanNode> getProducer) {
    this.getProducer = getProducer;
  }

  public Set<Integer> getFreeIds(PlanNode node) {
    Set<Integer> ids = freeIds.get(node);
    if (ids == null) {
      ids =
          deriveFreeIds(
              node,
              node instanceof SpoolScan scan
                  ? List.of(getProducer.apply(scan.spoolId()))
                  : node.getInputs(),
              this::getFreeIds);
      freeIds.put(node, ids);
    }
    return ids;
  }

  /** Returns the free work tables of {@code node}, given those of each of its {@code sources}. */
  public static <T> Set<Integer> deriveFreeIds(
      PlanNode node, List<T> sources, Function<T, Set<Integer>> getSourceIds) {
    Set<Integer> ids = node instanceof WorkTableScan scan ? Set.of(scan.workTableId()) : Set.of();
    for (T source : sources) {
      Set<Integer> sourceIds = getSourceIds.apply(source);
      if (!sourceIds.isEmpty()) {
        ids = new HashSet<>(ids);
        ids.addAll(sourceIds);
        if (node instanceof RecursiveUnion union) {
          ids.remove(union.workTableId());
        }
      }
    }
    return ids;
  }
}
