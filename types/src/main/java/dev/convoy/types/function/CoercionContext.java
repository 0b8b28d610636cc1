package dev.convoy.types.function;

/** Where a conversion happens. Each context allows the conversions of the earlier ones. */
public enum CoercionContext {
  IMPLICIT,
  ASSIGNMENT,
  EXPLICIT
}
