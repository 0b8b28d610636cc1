package dev.convoy.cluster.raft;

/**
 * An <em>era</em> is a range of terms. A group enters a new one when it continues without a member
 * that may hold entries or votes which no other member remembers. No term is therefore used twice,
 * and a log position identifies one log.
 */
public final class Eras {
  private static final long TERMS_PER_ERA = 1_000_000_000;

  private Eras() {}

  public static long getEra(long term) {
    return term / TERMS_PER_ERA;
  }

  public static long getFirstTerm(long era) {
    return era * TERMS_PER_ERA;
  }

  /**
   * Returns whether a follower may have applied entries that the leader of {@code leaderTerm}
   * lacks. Raft excludes that only within one era.
   *
   * @param leaderPosition a position in the leader's log
   * @param lastPosition the end of the follower's log
   * @param appliedEra the era of the last entry that the follower has applied
   */
  public static boolean mayHaveDiverged(
      long leaderTerm, LogPosition leaderPosition, LogPosition lastPosition, long appliedEra) {
    return getEra(leaderTerm) > appliedEra
        && lastPosition.term() != leaderTerm
        && !lastPosition.equals(leaderPosition);
  }
}
