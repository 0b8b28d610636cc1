package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.plan.catalog.CallSignatures;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The open bugs of import, backup and restore. */
final class KnownTransferIssueTest {
  private static TestCluster cluster;
  private static SqlClient client;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(1, 1);
    client = cluster.connectAs(1, "convoy");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @AfterEach
  void clearCluster() throws SQLException {
    TransferCommands.clearCluster(client);
  }

  @Test
  void restoresAnAmbiguousCallOfAnEarlierRelease() throws Exception {
    client.execute(
        """
        CREATE SCHEMA tariff; CREATE FUNCTION tariff.get_fee(integer) RETURNS integer RETURN 1;
        CREATE VIEW fees AS SELECT tariff.get_fee(1);
        CREATE FUNCTION tariff.get_fee(integer, integer DEFAULT 0) RETURNS integer RETURN 2""");
    runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
    clearCluster();
    // Release 0.3.0 printed no signatures.
    Path manifest = directory.resolve(BackupManifest.FILE_NAME);
    Files.writeString(manifest, CallSignatures.removeClauses(Files.readString(manifest)));
    CommandResult result = runCommand(cluster, "restore", "--directory", directory);
    assertThat(result.exitStatus()).as(result.output()).isNotEqualTo(1);
    KnownIssues.expectFailure("N41", () -> assertThat(result.exitStatus()).isZero());
  }

  @Test
  void waitsForNoUserOfASharedSequence() throws Exception {
    client.execute("CREATE SEQUENCE ids; CREATE TABLE bills (id bigint DEFAULT nextval('ids'))");
    runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
    client.execute("DROP TABLE bills");
    client.execute("BEGIN; SELECT nextval('ids')");
    FutureTask<CommandResult> restore =
        new FutureTask<>(
            () -> runCommand(cluster, "restore", "--directory", directory, "--table=bills"));
    Thread.startVirtualThread(restore);
    try (SqlClient observer = cluster.connectAs(1, "convoy")) {
      while (!restore.isDone()
          && observer.queryRows("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.sleep(20);
      }
    }
    boolean hasWaited = !restore.isDone();
    client.execute("COMMIT");
    restore.get().getCheckedOutput();
    KnownIssues.expectFailure("archive-6", () -> assertThat(hasWaited).isFalse());
  }
}
