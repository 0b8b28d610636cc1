package dev.convoy.types.function;

/** What a conversion does with a value that does not fit its target type. */
public enum CastMode {
  /** Raises an error. */
  IMPLICIT,
  /** Truncates text, and otherwise raises an error. */
  EXPLICIT,
  /**
   * Converts a date or timestamp to a value outside the target's range, which orders correctly
   * against all values of that type, but not against another such value.
   */
  COMPARISON
}
