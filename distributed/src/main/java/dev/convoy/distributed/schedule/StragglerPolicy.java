package dev.convoy.distributed.schedule;

/**
 * What a coordinator does when a few nodes hold up an attempt; see
 * journal/decisions/cluster/stalled_nodes.md.
 */
public enum StragglerPolicy {
  /**
   * Waits until the transport declares a node unreachable. It never repeats work without need, but
   * a pause costs a second more. Use it only to compare.
   */
  WAIT,
  /** The default: starts again without the stalled nodes, and waits for slow ones. */
  RETRY,
  /**
   * Also races a second attempt against one with slow nodes, which about halves the delay from a
   * node that barely computes. It is off because it adds load, and no run on a busy cluster has
   * shown a gain. Turn it on for a lightly loaded cluster whose machines are sometimes throttled.
   */
  HEDGE
}
