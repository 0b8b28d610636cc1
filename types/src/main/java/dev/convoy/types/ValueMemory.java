package dev.convoy.types;

import java.util.function.Supplier;

/** The memory budget for wide values that functions and vectors build on the current thread. */
public final class ValueMemory {
  /** Smaller buffers are not reserved. */
  public static final int MIN_RESERVED_BYTES = 1 << 20;

  /** The limit of one reservation outside a query. */
  public static final long DEFAULT_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final ScopedValue<Supplier<MemoryReservation>> BUDGET = ScopedValue.newInstance();

  private record FixedLimit(long maxByteCount) implements MemoryReservation {
    @Override
    public boolean tryResize(long byteCount) {
      return byteCount <= maxByteCount;
    }

    @Override
    public void resize(long byteCount) {
      if (!tryResize(byteCount)) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "out of memory: an expression needs "
                + byteCount
                + " bytes, and its limit is "
                + maxByteCount);
      }
    }

    @Override
    public void close() {}
  }

  private ValueMemory() {}

  /** Calls {@code action}, during which reservations come from {@code budget}. */
  public static <T> T callWithBudget(Supplier<MemoryReservation> budget, Supplier<T> action) {
    return ScopedValue.where(BUDGET, budget).call(action::get);
  }

  /** Calls {@code action}, during which each reservation is limited to {@code maxByteCount}. */
  public static <T> T callWithLimit(long maxByteCount, Supplier<T> action) {
    return callWithBudget(() -> new FixedLimit(maxByteCount), action);
  }

  public static boolean hasBudget() {
    return BUDGET.isBound();
  }

  /** Returns an empty reservation. */
  public static MemoryReservation createReservation() {
    return BUDGET.isBound() ? BUDGET.get().get() : new FixedLimit(DEFAULT_LIMIT_BYTES);
  }

  /** Raises 53200 if the thread has a budget without room for {@code byteCount} more bytes. */
  public static void checkAllocation(long byteCount) {
    if (byteCount >= MIN_RESERVED_BYTES && BUDGET.isBound()) {
      try (MemoryReservation reservation = createReservation()) {
        reservation.resize(byteCount);
      }
    }
  }
}
