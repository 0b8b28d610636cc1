package dev.convoy.transport;

/**
 * Notices that one connection delivers nothing, although its peer may answer on others: a firewall
 * has dropped its state. An idle connection is not probed. All methods but {@link #recordWrite} run
 * on the connection's event loop, so a delay of that loop counts as one period.
 */
final class SilenceDetector {
  static final long PERIOD_SECONDS = 1;

  /** Long enough for an overloaded peer, to which a new TLS handshake would only add work. */
  static final int TIMEOUT_PERIOD_COUNT = 10;

  private static final int PING_PERIOD_COUNT = 2;

  /** What the connection does at the end of a period. */
  enum Action {
    NONE,
    PING,
    /** Answers the peer's ping in advance, because that waits behind a long frame. */
    PONG,
    CLOSE
  }

  private volatile boolean hasUnansweredWrite;
  private boolean hasReadBytes;
  private boolean hasReadFrame;
  private int silentPeriodCount;

  void recordWrite() {
    hasUnansweredWrite = true;
  }

  void recordFrame() {
    hasReadFrame = true;
  }

  /** Call after the frames were handled, so that an immediate reply expects no answer. */
  void recordRead() {
    hasReadBytes = true;
    hasUnansweredWrite = false;
  }

  Action finishPeriod(boolean hasPendingRequest) {
    boolean isWithinFrame = hasReadBytes && !hasReadFrame;
    boolean isSilent = !hasReadBytes && (hasUnansweredWrite || hasPendingRequest);
    hasReadBytes = false;
    hasReadFrame = false;
    silentPeriodCount = isSilent ? silentPeriodCount + 1 : 0;
    return switch (silentPeriodCount) {
      case PING_PERIOD_COUNT -> Action.PING;
      case TIMEOUT_PERIOD_COUNT -> Action.CLOSE;
      default -> isWithinFrame ? Action.PONG : Action.NONE;
    };
  }
}
