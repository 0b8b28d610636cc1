package dev.convoy.runtime;

import dev.convoy.types.HeapShare;
import java.nio.file.Path;

/** The budgets that all queries on a node share. */
public final class NodeResources {
  private final int coreCount;
  private final CpuScheduler scheduler;
  private final MemoryPool memory;
  private final Budget spillSpace;
  private final Path spillDirectory;

  /** Creates the budgets of a node whose operators spill past {@code memoryBytes}. */
  public NodeResources(int coreCount, long memoryBytes, Path spillDirectory, long spillBytes) {
    this(coreCount, MemoryPool.createForSpillLimit(memoryBytes), spillDirectory, spillBytes);
  }

  /** {@code spillBytes} is the most bytes in spill files at any time. */
  public NodeResources(int coreCount, MemoryPool memory, Path spillDirectory, long spillBytes) {
    this.coreCount = coreCount;
    this.scheduler = new CpuScheduler(coreCount, Thread::startVirtualThread);
    this.memory = memory;
    this.spillSpace = new Budget(spillBytes);
    this.spillDirectory = spillDirectory;
  }

  /**
   * Starts accounting for one query, or one background job, whose operators spill past {@code
   * memoryLimitBytes}.
   */
  public QueryResources openQuery(long memoryLimitBytes) {
    return openQuery(memoryLimitBytes, QueryPriority.createDefault());
  }

  public QueryResources openQuery(long memoryLimitBytes, QueryPriority priority) {
    return new QueryResources(this, memoryLimitBytes, priority);
  }

  /** Returns the heap that cached results may use, beside the memory of operators. */
  public long getCacheBytes() {
    return memory.getShareBytes(HeapShare.RESULT_CACHE);
  }

  public MemoryPool getMemoryPool() {
    return memory;
  }

  public int getCoreCount() {
    return coreCount;
  }

  public long getReservedMemoryBytes() {
    return memory.getQueries().getUsed();
  }

  public long getSpillBytes() {
    return spillSpace.getUsed();
  }

  /** Returns the number of tasks that run or wait for a CPU permit. */
  public int getRunnableTaskCount() {
    return scheduler.getRunnableCount();
  }

  /**
   * Returns the share of time for which the CPU permits were held since the last call, plus a
   * surcharge for waiting tasks.
   */
  public int measureLoadPercent() {
    return scheduler.measureLoadPercent();
  }

  /** Returns whether urgent tasks have arrived faster than they end for several seconds. */
  public boolean isOverloaded() {
    return scheduler.isOverloaded(System.nanoTime());
  }

  CpuScheduler getScheduler() {
    return scheduler;
  }

  Budget getMemory() {
    return memory.getQueries();
  }

  Budget getSpillSpace() {
    return spillSpace;
  }

  Path getSpillDirectory() {
    return spillDirectory;
  }
}
