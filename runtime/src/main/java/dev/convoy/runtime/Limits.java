package dev.convoy.runtime;

/**
 * Marks the sizes at which work is split, flushed or compacted. A node always uses the default. The
 * simulation links these calls to a value that it draws for each seed, so that small inputs reach
 * the code for large ones.
 *
 * <p>Call these methods where the limit is used, and not in a static initializer, which runs once
 * for all seeds. No answer may depend on such a limit, and neither may the result of a log entry.
 */
public final class Limits {
  private Limits() {}

  /**
   * Returns {@code defaultValue}.
   *
   * @param name identifies the limit in the simulation's report; equal names get equal values
   * @param minValue the smallest value with which the caller still makes progress
   */
  public static long getLimit(String name, long minValue, long defaultValue) {
    return defaultValue;
  }

  /** As {@link #getLimit(String, long, long)}. */
  public static int getLimit(String name, int minValue, int defaultValue) {
    return defaultValue;
  }
}
