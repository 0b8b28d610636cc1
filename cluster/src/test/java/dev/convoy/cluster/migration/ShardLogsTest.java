package dev.convoy.cluster.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShardLogsTest {
  private static final ShardLogs OWN = createLogs(10, 2, 1, 10);
  private static final ShardLogs FOREIGN = createLogs(10, 2, 7, 10);

  @ParameterizedTest
  @CsvSource({
    "equal entry, 10, 2, 1, 0, false",
    "other content at one position, 10, 2, 7, 0, true",
    "uncommitted entry of a deposed leader, 10, 1, 7, 0, false",
    "committed entry of another term, 10, 3, 7, 10, true",
    "lagging replica, 4, 1, 7, 4, false",
    "higher term at a lower index, 4, 3, 7, 4, true"
  })
  void findsAConflictOnlyIfRaftExcludesIt(
      String description,
      long index,
      long term,
      int checksum,
      long commitIndex,
      boolean isConflict) {
    ShardLogs other = createLogs(index, term, checksum, commitIndex);
    assertThat(OWN.conflictsWith(other)).as(description).isEqualTo(isConflict);
    assertThat(other.conflictsWith(OWN)).as(description).isEqualTo(isConflict);
  }

  @Test
  void confirmsTheMajorityUnlessTheMinorityIsVerified() {
    assertThat(OWN.isConfirmedBy(List.of(OWN, FOREIGN), false)).isTrue();
    assertThat(FOREIGN.isConfirmedBy(List.of(OWN, OWN), false)).isFalse();
    assertThat(FOREIGN.isConfirmedBy(List.of(FOREIGN, new ShardLogs(OWN.logs(), true)), false))
        .isFalse();
  }

  @Test
  void refusesACommitThatAllPeersLack() {
    ShardLogs longer = createLogs(900, 2, 7, 900);
    assertThat(longer.isConfirmedBy(List.of(OWN, OWN), false)).isFalse();
    assertThat(longer.isConfirmedBy(List.of(OWN, longer), false)).isTrue();
    assertThat(longer.isConfirmedBy(List.of(OWN, ShardLogs.NONE), false)).isTrue();
    assertThat(OWN.isConfirmedBy(List.of(OWN, longer), false)).isTrue();
  }

  @Test
  void letsNoEmptyDirectoryDecide() {
    assertThat(OWN.isConfirmedBy(List.of(FOREIGN, ShardLogs.NONE), false)).isFalse();
    assertThat(OWN.isConfirmedBy(List.of(ShardLogs.NONE), true)).isFalse();
  }

  @Test
  void needsOneAgreeingPeerOrAllReplies() {
    assertThat(OWN.isConfirmedBy(List.of(OWN), true)).isTrue();
    assertThat(OWN.isConfirmedBy(List.of(ShardLogs.NONE, ShardLogs.NONE), false)).isTrue();
  }

  private static ShardLogs createLogs(long index, long term, int checksum, long commitIndex) {
    return new ShardLogs(
        Map.of(
            "shard-0",
            new LogFingerprint(
                Map.of(index, new LogFingerprint.Entry(term, checksum)), commitIndex)),
        false);
  }
}
