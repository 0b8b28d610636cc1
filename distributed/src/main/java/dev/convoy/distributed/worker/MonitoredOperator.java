package dev.convoy.distributed.worker;

import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import org.jspecify.annotations.Nullable;

/**
 * Wraps every operator: checkpoints before each read, profiles if asked to, and closes the operator
 * at its end.
 */
final class MonitoredOperator implements BatchSource {
  private final PlanNode node;
  private final TaskContext task;
  private final @Nullable PlanProfiler profiler;
  private @Nullable BatchSource operator;
  private long rowCount;
  private long nanoseconds;

  MonitoredOperator(
      PlanNode node, BatchSource operator, TaskContext task, @Nullable PlanProfiler profiler) {
    this.node = node;
    this.operator = operator;
    this.task = task;
    this.profiler = profiler;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (operator == null) {
      return null;
    }
    task.checkpoint();
    long startNanos = profiler == null ? 0 : task.getCpuNanos();
    Batch batch = operator.readBatch();
    nanoseconds += profiler == null ? 0 : task.getCpuNanos() - startNanos;
    if (batch == null) {
      close();
    } else {
      rowCount += batch.getRowCount();
    }
    return batch;
  }

  @Override
  public void close() {
    if (operator == null) {
      return;
    }
    operator.close();
    operator = null;
    if (profiler != null) {
      profiler.addProfile(node, new OperatorProfile(rowCount, rowCount, 1, nanoseconds, 0));
    }
  }
}
