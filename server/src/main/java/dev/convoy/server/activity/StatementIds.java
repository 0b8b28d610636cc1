package dev.convoy.server.activity;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Allocates the ids of a node's statements: a sequence number, followed by the node id. The
 * sequence starts at the clock's value, so a restart reuses none. Thread-safe.
 */
final class StatementIds {
  private static final Instant EPOCH = Instant.parse("2025-01-01T00:00:00Z");
  private static final int MAX_STATEMENTS_PER_MILLISECOND = 128;
  private static final int NODE_ID_COUNT = SessionRegistry.MAX_NODE_ID + 1;

  private final int nodeId;
  private final AtomicLong sequence =
      new AtomicLong(
          Duration.between(EPOCH, Instant.now()).abs().toMillis() * MAX_STATEMENTS_PER_MILLISECOND);

  StatementIds(int nodeId) {
    this.nodeId = nodeId;
  }

  static int getNodeId(long statementId) {
    return (int) (statementId % NODE_ID_COUNT);
  }

  long allocateId() {
    return sequence.incrementAndGet() * NODE_ID_COUNT + nodeId;
  }
}
