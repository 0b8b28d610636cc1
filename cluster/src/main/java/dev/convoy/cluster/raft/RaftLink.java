package dev.convoy.cluster.raft;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The recent requests of one replica to one peer, which decide how the next one travels. Times are
 * from System.nanoTime.
 */
final class RaftLink {
  /**
   * How long after a large entry the small ones still take the bulk connection. A large entry can
   * overtake a small one on the other connection, and the follower then rejects all that are in
   * flight.
   */
  private static final long BULK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final OrderedExecutor callbackExecutor;
  private final long heartbeatValidityNanos;
  private int bulkCallCount;
  private int installCount;
  private long bulkEndNanos;
  private long acknowledgedTerm;
  private long acknowledgedSendNanos;

  RaftLink(Executor executor, Duration electionTimeout, long nowNanos) {
    callbackExecutor = new OrderedExecutor(executor);
    // Half a heartbeat interval, which is also the most that a follower's silence can grow.
    heartbeatValidityNanos = electionTimeout.toNanos() / 8;
    bulkEndNanos = nowNanos;
  }

  OrderedExecutor getCallbackExecutor() {
    return callbackExecutor;
  }

  /**
   * Returns whether {@code call} takes the bulk connection. If so, {@link #finishBulkCall} must
   * follow.
   */
  synchronized boolean startCall(RaftProtocol.Call call, long nowNanos) {
    if (call.body().length > RaftProtocol.MAX_CONTROL_BYTES) {
      bulkEndNanos = nowNanos + BULK_PERIOD_NANOS;
    }
    // Small entries follow large ones on the bulk connection, so that they arrive in order.
    boolean isBulk =
        call.kind() == RaftProtocol.Kind.GET_FILE
            || (call.hasEntries() && (bulkCallCount > 0 || nowNanos - bulkEndNanos < 0));
    bulkCallCount += isBulk ? 1 : 0;
    return isBulk;
  }

  synchronized void finishBulkCall() {
    bulkCallCount--;
  }

  /** Counts the requests to install a snapshot whose result JRaft has not yet handled. */
  synchronized void addInstalls(int count) {
    installCount += count;
  }

  synchronized boolean isInstalling() {
    return installCount > 0;
  }

  /** Records that the peer accepted entries of {@code term} that were sent at {@code sendNanos}. */
  synchronized void recordAcceptedEntries(long term, long sendNanos) {
    acknowledgedTerm = term;
    acknowledgedSendNanos = sendNanos;
  }

  /**
   * Returns whether recent entries have done the work of a heartbeat in {@code term}. No snapshot
   * read relies on heartbeats.
   */
  synchronized boolean isHeartbeatRedundant(long term, long nowNanos) {
    return term == acknowledgedTerm && nowNanos - acknowledgedSendNanos < heartbeatValidityNanos;
  }
}
