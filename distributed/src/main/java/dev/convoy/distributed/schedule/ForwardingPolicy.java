package dev.convoy.distributed.schedule;

/**
 * Which messages of a query pass through a {@link ForwardingGrid}.
 *
 * @param minNodeCount the senders or receivers from which an exchange has a grid; 0 for never
 * @param maxStreamBytes the largest stream of partitioned rows that is forwarded
 */
public record ForwardingPolicy(long minNodeCount, long maxStreamBytes) {
  public static final ForwardingPolicy NONE = new ForwardingPolicy(0, 0);

  /** Returns whether messages between that many nodes are forwarded. Monotonic in both counts. */
  boolean isForwarded(int senderNodeCount, int receiverNodeCount) {
    return minNodeCount > 0
        && Math.max(senderNodeCount, receiverNodeCount) >= minNodeCount
        && Math.min(senderNodeCount, receiverNodeCount) > 1;
  }
}
