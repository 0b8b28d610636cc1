package dev.convoy.server.session;

/** The state of a session between commands. */
public enum TransactionStatus {
  IDLE("idle"),
  IN_BLOCK("idle in transaction"),
  FAILED("idle in transaction (aborted)");

  private final String activityState;

  TransactionStatus(String activityState) {
    this.activityState = activityState;
  }

  String getActivityState() {
    return activityState;
  }
}
