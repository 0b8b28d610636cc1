package dev.convoy.types;

import java.util.function.Supplier;

/** Lets long computations poll for the cancellation of the statement that their thread runs. */
public final class Cancellation {
  private static final ScopedValue<Runnable> CHECK = ScopedValue.newInstance();

  private Cancellation() {}

  /** Calls {@code action}, during which {@link #checkCancellation} runs {@code check}. */
  public static <T> T callWithCheck(Runnable check, Supplier<T> action) {
    return ScopedValue.where(CHECK, check).call(action::get);
  }

  /** Raises the reason if the statement is cancelled. Does nothing outside of a statement. */
  public static void checkCancellation() {
    if (CHECK.isBound()) {
      CHECK.get().run();
    }
  }
}
