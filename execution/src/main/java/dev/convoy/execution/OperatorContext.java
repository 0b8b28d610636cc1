package dev.convoy.execution;

import dev.convoy.runtime.SpillFile;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.KeyFilter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the operators of one task need from their query. */
public final class OperatorContext {
  private final TaskContext task;
  private final EvaluationContext evaluationContext;
  private final Map<Object, CompletableFuture<Object>> nodeValues;
  private final Map<Integer, KeyFilter> runtimeFilters;
  private boolean hasUniqueKeys;

  /**
   * Creates the context of one task.
   *
   * @param nodeValues shared by the query's tasks on this node
   * @param runtimeFilters shared by the tasks of one worker
   */
  public OperatorContext(
      TaskContext task,
      EvaluationContext evaluationContext,
      Map<Object, CompletableFuture<Object>> nodeValues,
      Map<Integer, KeyFilter> runtimeFilters) {
    this.task = task;
    this.evaluationContext = evaluationContext;
    this.nodeValues = nodeValues;
    this.runtimeFilters = runtimeFilters;
  }

  public TaskContext getTask() {
    return task;
  }

  public EvaluationContext getEvaluationContext() {
    return evaluationContext;
  }

  /** Returns an empty reservation. One that is never closed lasts until the query ends. */
  public MemoryReservation createReservation() {
    return task.getQuery().createReservation();
  }

  public SpillFile createSpillFile(List<SqlType> types) {
    return task.getQuery().createSpillFile(types);
  }

  /** See {@link TaskContext#checkpoint}. Needed in loops that run long without reading an input. */
  public void checkpoint() {
    task.checkpoint();
  }

  /** Records that a partial aggregate of this task has found nearly every key to be new. */
  public void markUniqueKeys() {
    hasUniqueKeys = true;
  }

  public boolean hasUniqueKeys() {
    return hasUniqueKeys;
  }

  public void publishRuntimeFilter(int filterId, KeyFilter filter) {
    runtimeFilters.put(filterId, filter);
  }

  public @Nullable KeyFilter findRuntimeFilter(int filterId) {
    return runtimeFilters.get(filterId);
  }

  /**
   * Returns the value that the first worker on this node computes for {@code key}; the others wait
   * for it. Workers on one node share the plan's objects, so {@code key} is a plan node, compared
   * by identity. A worker that waits runs {@code beforeWaiting} first, to close the input that it
   * would have read.
   */
  public <T> T shareOnNode(
      Object key, Class<T> type, Supplier<T> supplier, Runnable beforeWaiting) {
    CompletableFuture<Object> created = new CompletableFuture<>();
    CompletableFuture<Object> existing = nodeValues.putIfAbsent(new IdentityKey(key), created);
    if (existing != null) {
      beforeWaiting.run();
      return type.cast(task.await(existing));
    }
    try {
      T value = supplier.get();
      created.complete(value);
      return value;
    } catch (RuntimeException | Error e) {
      created.completeExceptionally(e);
      throw e;
    }
  }

  private record IdentityKey(Object value) {
    @SuppressWarnings("ReferenceEquality")
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof IdentityKey key && key.value == value;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(value);
    }
  }
}
