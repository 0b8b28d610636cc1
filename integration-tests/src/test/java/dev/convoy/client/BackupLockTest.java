package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.TestCluster;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class BackupLockTest {
  @Test
  void resumesABackupOnlyAfterItsProcessHasEnded(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("plan.properties"),
        "format=2\nsnapshot_id=7\nsnapshot_version=-1\nstatement_count=0\npart_count=0\n");
    try (TestCluster cluster = new TestCluster(1, 1)) {
      try (FileChannel channel = FileChannel.open(directory.resolve("backup.lock"), CREATE, WRITE);
          var _ = channel.lock()) {
        assertThat(
                TestCluster.runConvoy(
                        "backup",
                        "--directory=" + directory,
                        "--resume",
                        "--hosts=127.0.0.1:" + cluster.getSqlPort(1))
                    .output())
            .contains("another process is writing a backup");
        assertThat(directory.resolve("manifest.properties")).doesNotExist();
      }
      runCommand(cluster, "backup", "--directory", directory, "--resume").getCheckedOutput();
      assertThat(directory.toFile().list()).containsExactly("manifest.properties");
    }
  }
}
