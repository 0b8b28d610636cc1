package dev.convoy.cluster.simulation;

/** A broken promise. */
final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Kind kind;

  enum Kind {
    /** A read succeeded without an acknowledged write. */
    MISSING_WRITE,
    /** A commit got a version that is not above all acknowledged ones. */
    REUSED_VERSION,
    /** A transaction whose prepare precedes an accepted loss committed after it. */
    COMMIT_ACROSS_LOSS,
    /** A shard serves a log without a committed write that another disk holds. */
    DIVERGED_SHARD,
    /** Two replicas of the metadata group have committed different entries at one index. */
    DIVERGED_METADATA,
    /** The cluster does not serve after all faults have ended. */
    NO_RECOVERY
  }

  Violation(Kind kind, String message) {
    super(kind + ": " + message);
    this.kind = kind;
  }

  Kind getKind() {
    return kind;
  }
}
