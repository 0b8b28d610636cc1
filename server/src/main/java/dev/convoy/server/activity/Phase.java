package dev.convoy.server.activity;

import dev.convoy.types.Tag;

/** The parts of a statement's duration. */
@Tag("Phase")
public enum Phase {
  SNAPSHOT("Reading the snapshot"),
  PLANNING("Planning"),
  QUEUE("Queueing"),
  /** The time that belongs to no other phase. */
  EXECUTION("Execution"),
  LOCK_WAIT("Lock waits"),
  COMMIT("Commit"),
  /**
   * The attempts that a node failure or a write conflict has ended, except for their lock waits.
   */
  RETRY("Retries"),
  /** Sending rows, and waiting for the client to fetch more. */
  CLIENT("Sending to the client");

  private final String title;

  Phase(String title) {
    this.title = title;
  }

  public String getTitle() {
    return title;
  }
}
