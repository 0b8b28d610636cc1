package dev.convoy.cluster.schema;

import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a subscription has applied its source's log. Each commit of a subscriber compares and
 * sets it.
 *
 * @param nodeId the node of the subscriber; 0 before the first has started
 * @param fencingToken rises with each start of a subscriber, so that no earlier one can commit
 * @param lsn the tables have exactly the transactions whose commit records start below it
 * @param lastCommit the last of those
 * @param server whose log has that LSN; null below cluster version 5
 */
@Tag("SubscriptionPosition")
public record SubscriptionPosition(
    int nodeId, long fencingToken, long lsn, Commit lastCommit, @Appended @Nullable Server server) {
  public static final SubscriptionPosition INITIAL =
      new SubscriptionPosition(0, 0, 0, new Commit(0, 0, List.of()), null);

  /**
   * Identifies a commit in the source's log, or the snapshot of a copy or of a schema change.
   *
   * @param lsn the start of the commit record, or the last LSN that the snapshot includes
   * @param publicationNames those of the stream that had the commit; empty for a snapshot
   */
  @Tag("SubscriptionCommit")
  public record Commit(long lsn, long timeMillis, List<String> publicationNames) {}

  /**
   * Identifies a run of the source's server, and the slot on it.
   *
   * @param timeline 0 for a standby
   * @param slotRestartLsn unlike the slot's confirmed LSN, it survives a crash
   */
  @Tag("SubscriptionServer")
  public record Server(long startTimeMicros, long timeline, long slotRestartLsn) {}

  /** Returns {@code lsn} as PostgreSQL prints it. */
  public static String formatLsn(long lsn) {
    return "%X/%X".formatted(lsn >>> Integer.SIZE, (int) lsn);
  }
}
