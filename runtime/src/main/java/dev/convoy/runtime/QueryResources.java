package dev.convoy.runtime;

import dev.convoy.types.HeapShare;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * What one query uses on one node. Closing it releases all of its reservations and spill files.
 * Thread-safe.
 */
public final class QueryResources implements AutoCloseable {
  // Each unexpected nanosecond of CPU per core postpones a query by this factor, so that shorter
  // ones overtake it and it does not starve.
  private static final int POSTPONEMENT_FACTOR = 12;
  // A query with at most this fraction of the node's budget may use the reserve for small queries.
  private static final int SMALL_QUERY_DIVISOR = 128;
  // Limits the effect of a wrong system clock on another node.
  private static final long MAX_CLOCK_SKEW_NANOS = 1_000_000_000;
  private static final long MAX_GUARANTEED_BYTES = 1 << 20;

  private final NodeResources node;
  private final Budget memory;
  private final QueryPriority priority;
  private final long arrivalNanos;
  private final AtomicInteger runnableTaskCount = new AtomicInteger();
  private final Set<Runnable> permitRequests = ConcurrentHashMap.newKeySet();
  private final AtomicLong cpuNanos = new AtomicLong();
  private final AtomicLong peakMemoryBytes = new AtomicLong();
  private final AtomicLong spilledBytes = new AtomicLong();
  private final Set<SpillFile> spillFiles = ConcurrentHashMap.newKeySet();
  private final Set<Thread> waitingThreads = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable SqlException> cancellation = new AtomicReference<>();
  private volatile Runnable idleListener = () -> {};
  private boolean isClosed;

  QueryResources(NodeResources node, long memoryLimitBytes, QueryPriority priority) {
    long now = NodeClock.getNanos();
    arrivalNanos =
        Math.clamp(priority.arrivalNanos(), now - MAX_CLOCK_SKEW_NANOS, now + MAX_CLOCK_SKEW_NANOS);
    this.priority = priority;
    this.node = node;
    this.memory = new Budget(memoryLimitBytes);
  }

  /** Returns the context of a new task, which holds no permit yet. */
  public TaskContext createTask() {
    return new TaskContext(this, node.getScheduler());
  }

  public MemoryReservation createReservation() {
    return new Reservation();
  }

  public SpillFile createSpillFile(List<SqlType> types) {
    SpillFile file = new SpillFile(types, node, this);
    spillFiles.add(file);
    return file;
  }

  /**
   * Makes every task raise {@code reason} at its next checkpoint or wait. The first reason stays.
   */
  public void cancel(SqlException reason) {
    cancellation.compareAndSet(null, reason);
    waitingThreads.forEach(LockSupport::unpark);
    // A task needs a permit to end, and holds its memory until then.
    if (!permitRequests.isEmpty()) {
      node.getScheduler().promoteRequests(permitRequests);
    }
  }

  /** Raises the reason if the query is cancelled. */
  public void checkCancellation() {
    SqlException reason = cancellation.get();
    if (reason != null) {
      throw reason;
    }
  }

  /** Returns the size past which the operators of this query spill. */
  public long getMemoryLimitBytes() {
    return Math.min(memory.getLimit(), node.getMemory().getLimit());
  }

  /** Returns the time for which tasks have held CPU permits. */
  public long getCpuNanos() {
    return cpuNanos.get();
  }

  public long getReservedBytes() {
    return memory.getUsed();
  }

  public long getPeakMemoryBytes() {
    return peakMemoryBytes.get();
  }

  public long getSpilledBytes() {
    return spilledBytes.get();
  }

  /** Call after all tasks have ended. */
  @Override
  public void close() {
    spillFiles.forEach(SpillFile::close);
    synchronized (this) {
      if (!isClosed) {
        node.getMemory().release(memory.getUsed());
      }
      isClosed = true;
    }
  }

  /** Returns whether a task holds a CPU permit or waits for one. */
  public boolean hasRunnableTask() {
    return runnableTaskCount.get() > 0;
  }

  /**
   * Calls {@code listener}, which must not block, whenever the last runnable task waits or ends.
   */
  public void setIdleListener(Runnable listener) {
    idleListener = listener;
  }

  public int getCoreCount() {
    return node.getCoreCount();
  }

  /** See {@link NodeResources#isOverloaded}. */
  public boolean isNodeOverloaded() {
    return node.isOverloaded();
  }

  boolean isCancelled() {
    return cancellation.get() != null;
  }

  public boolean isBackground() {
    return getCoreNanos() >= priority.foregroundCpuNanos();
  }

  long getDeadline() {
    long excessNanos = getCoreNanos() - priority.maxExpectedCpuNanos();
    return excessNanos <= 0
        ? arrivalNanos - priority.boostNanos()
        : arrivalNanos - Math.min(0, priority.boostNanos()) + POSTPONEMENT_FACTOR * excessNanos;
  }

  /**
   * Returns the total up to which this query may reserve. Background queries spill an eighth of the
   * budget earlier than others, and large queries fail before small ones.
   */
  private long getNodeCeiling(boolean isRequired) {
    MemoryPool pool = node.getMemoryPool();
    if (!isRequired) {
      long limit = pool.getSpillLimitBytes();
      return isBackground() ? limit - limit / 8 : limit;
    }
    boolean isSmall = memory.getUsed() <= node.getMemory().getLimit() / SMALL_QUERY_DIVISOR;
    return pool.getQueryLimitBytes()
        + (isSmall ? pool.getShareBytes(HeapShare.SMALL_QUERY_RESERVE) : 0);
  }

  private long getCoreNanos() {
    return cpuNanos.get() / node.getCoreCount();
  }

  void addRunnableTasks(int count) {
    if (runnableTaskCount.addAndGet(count) == 0) {
      idleListener.run();
    }
  }

  Set<Runnable> getPermitRequests() {
    return permitRequests;
  }

  void addCpuNanos(long nanos) {
    cpuNanos.addAndGet(nanos);
  }

  void addSpilledBytes(long byteCount) {
    spilledBytes.addAndGet(byteCount);
  }

  void removeSpillFile(SpillFile file) {
    spillFiles.remove(file);
  }

  Set<Thread> getWaitingThreads() {
    return waitingThreads;
  }

  private synchronized boolean tryReserve(long byteCount, boolean isRequired) {
    if (isClosed) {
      return true;
    }
    if (!memory.tryAdd(byteCount, isRequired ? Long.MAX_VALUE : memory.getLimit())) {
      return false;
    }
    if (!node.getMemory().tryAdd(byteCount, getNodeCeiling(isRequired))) {
      memory.release(byteCount);
      return false;
    }
    peakMemoryBytes.accumulateAndGet(memory.getUsed(), Math::max);
    return true;
  }

  private final class Reservation implements MemoryReservation {
    private long reservedBytes;

    @Override
    public boolean tryResize(long byteCount) {
      // A small guarantee lets an operator make progress while others hold the whole budget.
      return setSize(
          byteCount, byteCount <= Math.min(MAX_GUARANTEED_BYTES, memory.getLimit() / 16));
    }

    @Override
    public void resize(long byteCount) {
      if (!setSize(byteCount, true)) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "out of memory: an operator needs "
                + byteCount
                + " bytes that cannot spill, and the node's query memory is "
                + node.getMemoryPool().getQueryLimitBytes()
                + " bytes");
      }
    }

    @Override
    public void close() {
      resize(0);
    }

    private boolean setSize(long byteCount, boolean isRequired) {
      if (byteCount != reservedBytes && !tryReserve(byteCount - reservedBytes, isRequired)) {
        return false;
      }
      reservedBytes = byteCount;
      return true;
    }
  }
}
