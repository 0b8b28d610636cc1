package dev.convoy.distributed.schedule;

/** What a coordinator does when a few nodes hold up an attempt; see journal/stalled_nodes.md. */
public enum StragglerPolicy {
  /**
   * Waits until the transport declares a node unreachable. It never repeats work without need, but
   * a pause costs a second more. Use it only to compare.
   */
  WAIT,
  /**
   * Starts again without the stalled nodes, and waits for slow ones, which can take seconds. It
   * saves the few percent of CPU that hedging may take. Use it if skewed data always makes one node
   * the last.
   */
  RETRY,
  /** The default: as {@link #RETRY}, and races a second attempt against one with slow nodes. */
  HEDGE
}
