package dev.convoy.cluster.schema;

import dev.convoy.types.Tag;

/**
 * How far a subscription has applied its source's log. Each commit of a subscriber compares and
 * sets it.
 *
 * @param nodeId the node of the subscriber; 0 before the first has started
 * @param fencingToken rises with each start of a subscriber, so that no earlier one can commit
 * @param lsn the tables have exactly the transactions whose commit records start below it
 * @param commitTimeMillis the source's time of the last of those, or of the copy; 0 before the copy
 */
@Tag("SubscriptionPosition")
public record SubscriptionPosition(int nodeId, long fencingToken, long lsn, long commitTimeMillis) {
  public static final SubscriptionPosition INITIAL = new SubscriptionPosition(0, 0, 0, 0);

  /** Returns {@code lsn} as PostgreSQL prints it. */
  public static String formatLsn(long lsn) {
    return "%X/%X".formatted(lsn >>> Integer.SIZE, (int) lsn);
  }
}
