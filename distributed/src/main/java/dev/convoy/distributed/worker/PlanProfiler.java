package dev.convoy.distributed.worker;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Sums what the operators of a plan do on the workers of one node, by pre-order index. */
public final class PlanProfiler {
  private final IdentityHashMap<PlanNode, Integer> indexes = new IdentityHashMap<>();
  private final List<OperatorProfile> profiles = new ArrayList<>();

  PlanProfiler(PlanNode root) {
    addIndexes(root);
  }

  public static OperatorProfile combine(OperatorProfile first, OperatorProfile second) {
    return new OperatorProfile(
        first.rowCount() + second.rowCount(),
        Math.max(first.maxWorkerRowCount(), second.maxWorkerRowCount()),
        first.workerCount() + second.workerCount(),
        first.nanoseconds() + second.nanoseconds(),
        first.networkBytes() + second.networkBytes());
  }

  void addProfile(PlanNode node, OperatorProfile profile) {
    addProfiles(node, List.of(profile));
  }

  /** {@code added} belongs to {@code node} and the nodes that follow it in pre-order. */
  synchronized void addProfiles(PlanNode node, List<OperatorProfile> added) {
    int index = requireNonNull(indexes.get(node));
    for (OperatorProfile profile : added) {
      profiles.set(index, combine(profiles.get(index), profile));
      index++;
    }
  }

  /** Counts each node of {@code variant} as the node at its position in {@code original}. */
  synchronized void addVariant(PlanNode original, PlanNode variant) {
    indexes.put(variant, requireNonNull(indexes.get(original)));
    for (int i = 0; i < original.getInputs().size(); i++) {
      addVariant(original.getInputs().get(i), variant.getInputs().get(i));
    }
  }

  synchronized List<OperatorProfile> getProfiles() {
    return List.copyOf(profiles);
  }

  private void addIndexes(PlanNode node) {
    indexes.putIfAbsent(node, profiles.size());
    profiles.add(new OperatorProfile(0, 0, 0, 0, 0));
    node.getInputs().forEach(this::addIndexes);
  }
}
