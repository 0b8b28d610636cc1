package dev.convoy.simulation.history;

import java.util.List;

/**
 * One transaction, without the changes that it rolled back.
 *
 * @param commitVersion 0 unless the outcome is COMMITTED
 * @param minVersion the latest version that any client knew of when the commit was sent
 * @param commitNanos when the commit was sent
 */
public record Transaction(
    String name,
    List<Effect> effects,
    Outcome outcome,
    long commitVersion,
    long minVersion,
    long commitNanos) {

  /** What the client knows about the end of a transaction. */
  public enum Outcome {
    COMMITTED,
    /** Acknowledged, but the connection broke before the client had read the version. */
    COMMITTED_AT_UNKNOWN_VERSION,
    UNKNOWN,
    /** Rolled back, or acknowledged without a version. */
    NOT_STORED
  }

  @Override
  public String toString() {
    return name
        + " ("
        + (outcome == Outcome.COMMITTED ? "version " + commitVersion : outcome)
        + ")";
  }
}
