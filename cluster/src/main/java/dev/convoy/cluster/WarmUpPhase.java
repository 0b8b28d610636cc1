package dev.convoy.cluster;

/** How much of its share of the queries a node takes while the JVM compiles its code. */
public enum WarmUpPhase {
  /** None. */
  COLD,
  /** As many as it finishes without a backlog. */
  WARMING,
  WARM;

  /** A {@code loadPercent} above 100 means that tasks have waited for a core. */
  public boolean declinesQueries(int loadPercent) {
    return this == COLD || (this == WARMING && loadPercent > 100);
  }
}
