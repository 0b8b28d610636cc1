package dev.convoy.runtime;

import java.util.function.Supplier;

/** Lets a function that waits for another transaction release the CPU permit of its thread. */
public final class CurrentPermit {
  private static final ScopedValue<Runnable> RELEASE = ScopedValue.newInstance();

  private CurrentPermit() {}

  static <T> T callWithRelease(Runnable release, Supplier<T> action) {
    return ScopedValue.where(RELEASE, release).call(action::get);
  }

  /** Releases the permit, if the thread has one. A later checkpoint acquires it again. */
  public static void releaseUntilCheckpoint() {
    if (RELEASE.isBound()) {
      RELEASE.get().run();
    }
  }
}
