package dev.convoy.cluster.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShardLogsTest {
  private static final ShardLogs OWN = createLogs(10, 2, 1, 10);
  private static final ShardLogs FOREIGN = createLogs(10, 2, 7, 10);
  private static final ShardLogs VERIFIED = new ShardLogs(OWN.logs(), null, true);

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
  void decidesAConflictByEvidenceAndNotByMajority() {
    assertThat(OWN.isConfirmedBy(List.of(FOREIGN, FOREIGN), false, OWN::equals)).isTrue();
    assertThat(FOREIGN.isConfirmedBy(List.of(FOREIGN, OWN), false, _ -> true)).isFalse();
    assertThat(OWN.isConfirmedBy(List.of(FOREIGN, VERIFIED), false, _ -> true)).isTrue();
    assertThat(FOREIGN.isConfirmedBy(List.of(FOREIGN, VERIFIED), false, _ -> true)).isFalse();
    assertThat(OWN.isConfirmedBy(List.of(FOREIGN, ShardLogs.NONE), false, _ -> true)).isFalse();
  }

  @Test
  void confirmsLogsOfDifferentLengths() {
    ShardLogs longer = createLogs(900, 2, 7, 900);
    assertThat(longer.isConfirmedBy(List.of(OWN, longer), false, _ -> true)).isTrue();
    assertThat(longer.isConfirmedBy(List.of(OWN, ShardLogs.NONE), false, _ -> true)).isTrue();
    assertThat(OWN.isConfirmedBy(List.of(OWN, longer), false, _ -> true)).isTrue();
  }

  @Test
  void needsOneVerifiedPeerOrAllReplies() {
    assertThat(OWN.isConfirmedBy(List.of(VERIFIED), true, _ -> true)).isTrue();
    assertThat(OWN.isConfirmedBy(List.of(OWN, ShardLogs.NONE), true, _ -> true)).isFalse();
    assertThat(OWN.isConfirmedBy(List.of(ShardLogs.NONE), true, _ -> true)).isFalse();
    assertThat(OWN.isConfirmedBy(List.of(ShardLogs.NONE), false, _ -> true)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "equal entry, 10, 2, 1, 5, false",
    "lagging replica, 90, 3, 9, 50, false",
    "other transaction, 10, 2, 9, 5, true",
    "other version, 10, 2, 1, 4, true",
    "other term, 10, 3, 1, 5, true",
    "commit beyond the floor, 9, 2, 1, 5, true"
  })
  void comparesALogWithTheCommitLog(
      String description,
      long index,
      long term,
      long sequence,
      long version,
      boolean isContradiction) {
    var reference =
        new StoredCommitLog.EntryReference(
            new LogPosition(term, index), new TransactionId(1, sequence), version, version);
    List<ShardLogs> members = createMembers(Map.of("shard-0", List.of(reference)), SqlType.BIGINT);
    assertThat(OWN.contradictsCommitLog(members, 1)).as(description).isEqualTo(isContradiction);
    assertThat(OWN.contradictsCommitLog(members, 3))
        .as("with a minority: " + description)
        .isEqualTo(isContradiction && index == 10);
  }

  @Test
  void comparesColumnTypesWithTheCatalog() {
    assertThat(OWN.contradictsCommitLog(createMembers(Map.of(), SqlType.BIGINT), 1)).isFalse();
    assertThat(OWN.contradictsCommitLog(createMembers(Map.of(), SqlType.DATE), 1)).isTrue();
  }

  private static List<ShardLogs> createMembers(
      Map<String, List<StoredCommitLog.EntryReference>> references, SqlType columnType) {
    return List.of(
        new ShardLogs(
            Map.of(), new StoredCommitLog(references, Map.of(1L, List.of(columnType))), true));
  }

  private static ShardLogs createLogs(long index, long term, int checksum, long commitIndex) {
    var entry = new LogFingerprint.Entry(term, checksum, 5, List.of(new TransactionId(1, 1)));
    return new ShardLogs(
        Map.of(
            "shard-0",
            new LogFingerprint(
                Map.of(index, entry), commitIndex, Map.of(1L, List.of(SqlType.BIGINT)))),
        null,
        false);
  }
}
