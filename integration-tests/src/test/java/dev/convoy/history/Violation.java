package dev.convoy.history;

/** Evidence against a promise. */
record Violation(Promise promise, String evidence) {
  @Override
  public String toString() {
    return promise + ": " + evidence;
  }
}
