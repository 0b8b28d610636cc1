package dev.convoy.types;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The memory budget for wide values that functions and vectors build on the current thread. */
public final class ValueMemory {
  /** Smaller buffers are not reserved. */
  public static final int MIN_RESERVED_BYTES = 1 << 20;

  /** The limit of one reservation outside a query. */
  public static final long DEFAULT_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final ScopedValue<Supplier<MemoryReservation>> BUDGET = ScopedValue.newInstance();

  /** Also reserves in {@code parent}, if that is not null. */
  private record FixedLimit(long maxByteCount, @Nullable MemoryReservation parent)
      implements MemoryReservation {
    @Override
    public boolean tryResize(long byteCount) {
      return byteCount <= maxByteCount && (parent == null || parent.tryResize(byteCount));
    }

    @Override
    public void resize(long byteCount) {
      if (byteCount > maxByteCount) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "out of memory: an expression needs "
                + byteCount
                + " bytes, and its limit is "
                + maxByteCount);
      }
      if (parent != null) {
        parent.resize(byteCount);
      }
    }

    @Override
    public void close() {
      if (parent != null) {
        parent.close();
      }
    }
  }

  private ValueMemory() {}

  /** Calls {@code action}, during which reservations come from {@code budget}. */
  public static <T> T callWithBudget(Supplier<MemoryReservation> budget, Supplier<T> action) {
    return ScopedValue.where(BUDGET, budget).call(action::get);
  }

  /**
   * Calls {@code action}, during which each reservation is limited to {@code maxByteCount}, and
   * counts against the thread's budget if it has one. All are closed afterwards.
   */
  public static <T> T callWithLimit(long maxByteCount, Supplier<T> action) {
    Supplier<MemoryReservation> parentBudget = BUDGET.isBound() ? BUDGET.get() : null;
    List<MemoryReservation> reservations = new ArrayList<>();
    try {
      return callWithBudget(
          () -> {
            reservations.add(
                new FixedLimit(maxByteCount, parentBudget == null ? null : parentBudget.get()));
            return reservations.getLast();
          },
          action);
    } finally {
      reservations.forEach(MemoryReservation::close);
    }
  }

  public static boolean hasBudget() {
    return BUDGET.isBound();
  }

  /** Returns an empty reservation. */
  public static MemoryReservation createReservation() {
    return createReservation(DEFAULT_LIMIT_BYTES);
  }

  static MemoryReservation createReservation(long maxUnbudgetedBytes) {
    return BUDGET.isBound() ? BUDGET.get().get() : new FixedLimit(maxUnbudgetedBytes, null);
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
