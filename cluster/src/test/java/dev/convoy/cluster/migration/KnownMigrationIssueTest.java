package dev.convoy.cluster.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.migration.shard.LegacyShardLog;
import dev.convoy.cluster.raft.LogEntries;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.migration.LegacyCommand;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.RecordCodec;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KnownMigrationIssueTest {
  private static final TransactionId WRITER = new TransactionId(1, 1);
  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1,
          "public",
          "accounts",
          List.of(new ColumnDescriptor("id", SqlType.BIGINT, false, null)),
          TableDistribution.SHARDED,
          0,
          List.of(0),
          List.of());

  /**
   * The isolated leader of term 1 logs a prepare that no peer receives. The leader of term 2
   * commits a retry of it, and the deposed leader then logs that outcome too.
   */
  @Test
  void takesTheLogOfDeposedLeaderForForeign(@TempDir Path deposed, @TempDir Path successor)
      throws Exception {
    byte[] prepare =
        encodeEntry(
            List.of(),
            List.of(
                new LegacyCommand.Prepare(WRITER, 1, 1, TABLE, new long[0], 0, new byte[0], null)));
    byte[] commit = encodeEntry(List.of(new Outcome(WRITER, 1)), List.of());
    LogEntries.appendCommand(successor, 2, prepare);
    LogEntries.appendCommand(successor, 2, commit);
    LogFingerprint committedLog = LogFingerprint.readFrom(successor);
    LogEntries.appendCommand(deposed, 1, prepare);
    assertThat(LogFingerprint.readFrom(deposed).conflictsWith(committedLog)).isFalse();
    LogEntries.appendCommand(deposed, 1, commit);
    boolean isConflict = LogFingerprint.readFrom(deposed).conflictsWith(committedLog);

    KnownIssues.expectFailure("N32", () -> assertThat(isConflict).isFalse());
  }

  private static byte[] encodeEntry(List<Outcome> commits, List<LegacyCommand> commands) {
    return RecordCodec.encode(
        new LegacyShardLog.ShardEntry(
            new LegacyShardLog.Resolution(0, commits.size(), commits),
            false,
            0,
            List.of(),
            commands));
  }
}
