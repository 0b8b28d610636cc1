package dev.convoy.distributed.schedule;

/** What a coordinator does when a few nodes hold up an attempt; see journal/stalled_nodes.md. */
public enum StragglerPolicy {
  WAIT,
  RETRY,
  HEDGE
}
