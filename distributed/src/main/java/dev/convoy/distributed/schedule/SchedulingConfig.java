package dev.convoy.distributed.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The thresholds and timeouts on which coordinators, schedulers and workers must agree. The
 * measurements behind them are in journal/decisions/execution/scheduling.md and
 * journal/decisions/cluster/stalled_nodes.md.
 */
public final class SchedulingConfig {
  /** From this many data nodes, the queries that read all shards share one scheduler. */
  public static final int MIN_SHARED_SCHEDULER_NODE_COUNT = 5;

  /** From this many shards, on at least twice as many nodes, that scheduler chooses by load. */
  public static final int MIN_CENTRAL_CHOICE_SHARD_COUNT = 16;

  /** A query with a lower estimated cost needs no scheduler, and gets CPU permits first. */
  public static final double MAX_SHORT_COST_MILLIS = 2;

  /**
   * The period of a coordinator's checks. Timeouts on other nodes are counted in these ticks, so
   * that a pause of the coordinator itself expires none.
   */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  /** A coordinator schedules by itself after the shared scheduler has been silent for this long. */
  public static final int SCHEDULER_TIMEOUT_TICKS = 6;

  /** A node that leaves a status request unanswered for this long counts as stalled. */
  public static final int STATUS_TIMEOUT_TICKS = 6;

  /** With more stalled nodes than one in this many, the coordinator or the load is the cause. */
  public static final int MIN_NODES_PER_STALLED_NODE = 3;

  /** The limits on the age of an attempt at its first status request. */
  public static final int MIN_STATUS_DELAY_TICKS = 5;

  public static final int MAX_STATUS_DELAY_TICKS = 12;

  /** The longest interval between the status requests of a long attempt. */
  public static final int MAX_STATUS_PERIOD_TICKS = 20;

  /** After a complete result, the nodes get this long to report before they are told to stop. */
  public static final int STOP_DELAY_TICKS = 3;

  /** The period at which a worker checks the peers of its attempts. */
  public static final int PEER_CHECK_PERIOD_TICKS = 40;

  /** Checks between workers grow with the square of their count, so only old attempts make them. */
  public static final long PEER_CHECK_AGE_NANOS = SECONDS.toNanos(3);

  /** For this long after a failure, other replicas are preferred to those of the node. */
  public static final long AVOIDANCE_NANOS = SECONDS.toNanos(2);

  /**
   * A result up to this size is complete before its first row is returned, so it can be retried.
   */
  public static final long MAX_WITHHELD_BYTES = 4 << 20;

  /** A node declines a fetch request after this time. Its coordinator waits twice as long. */
  public static final long MAX_FETCH_MILLIS = 200;

  public static final int MAX_ATTEMPT_COUNT = 20;
  public static final long RETRY_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** Each retry from the third on waits this much longer than the previous one. */
  public static final long RETRY_BACKOFF_MILLIS = 40;

  private SchedulingConfig() {}

  /**
   * Returns the CPU time per core from which a query is long. On a node with few cores an ordinary
   * query takes longer.
   */
  public static long getLongQueryNanos(int coreCount) {
    return MILLISECONDS.toNanos(Math.max(50, 500 / coreCount));
  }
}
