package dev.convoy.distributed.cache;

import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.plan.node.PlanNode;
import java.util.List;

/**
 * A plan that reads and records cached results.
 *
 * @param layout the workers that must run it
 * @param checkCpuNanos the CPU time that all nodes took to compute the digests of the inputs
 */
public record CachePlan(
    PlanNode root,
    WorkerLayout layout,
    List<PartitionDirective> directives,
    long checkCpuNanos,
    Listener listener) {
  /** Is told that the execution has ended, and whether it returned all rows. */
  public interface Listener {
    void finishExecution(boolean isComplete);
  }

  /** Returns a plan that uses no cached result. */
  public static CachePlan createUncached(PlanNode root, WorkerLayout layout) {
    return new CachePlan(root, layout, List.of(), 0, _ -> {});
  }

  /** Returns the number of subplans whose results are read from the cache. */
  public int getHitCount() {
    return (int) directives.stream().filter(directive -> !directive.isRecorded()).count();
  }
}
