package dev.convoy.execution.join;

/**
 * The three-valued OR over a row's matches, as a byte that only grows: states combine by bitwise
 * OR.
 */
final class MatchState {
  static final byte FALSE = 0;
  static final byte NULL = 1;
  static final byte TRUE = 3;

  private MatchState() {}
}
