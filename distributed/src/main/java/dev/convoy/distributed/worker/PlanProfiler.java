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

  synchronized void addProfile(PlanNode node, OperatorProfile profile) {
    int index = requireNonNull(indexes.get(node));
    profiles.set(index, combine(profiles.get(index), profile));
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
