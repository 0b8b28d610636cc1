package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.repository.BackupDescriptor;
import dev.convoy.repository.Repository;
import dev.convoy.repository.store.StoreLocation;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.S3Server;
import dev.convoy.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup or a schedule does not disturb the others. */
final class BackupSeriesTest {
  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void ignoresTheTimeOfABackupOnAWrongClock() {
    runCommand(cluster, "backup", "--repository", directory).getCheckedOutput();
    try (Repository repository =
        Repository.open(new StoreLocation(directory.toString(), null, "", null))) {
      BackupDescriptor first = repository.readBackup(1);
      assertThat(
              repository.tryPublishBackup(
                  new BackupDescriptor(
                      2,
                      first.getTime().plus(Duration.ofDays(1)).toEpochMilli(),
                      first.clusterId(),
                      first.version(),
                      first.maxVersion(),
                      first.maxRegistrationNumber(),
                      first.catalog(),
                      first.shards(),
                      0)))
          .isTrue();
      runCommand(cluster, "backup", "--repository", directory).getCheckedOutput();
      assertThat(repository.findBackup(Instant.now().plusSeconds(1)).number()).isEqualTo(3);
    }
  }

  @Test
  void keepsAScheduleForEachServer() throws Exception {
    try (S3Server first = new S3Server(Files.createDirectory(directory.resolve("first")));
        S3Server second = new S3Server(Files.createDirectory(directory.resolve("second")))) {
      List<String> endpoints = List.of(first.getEndpoint(), second.getEndpoint());
      endpoints.forEach(endpoint -> changeSchedule(endpoint, "1d"));
      assertThat(endpoints)
          .allSatisfy(
              endpoint -> assertThat(changeSchedule(endpoint, "off")).contains("has ended"));
    }
  }

  private static String changeSchedule(String endpoint, String interval) {
    Map<String, String> environment = new HashMap<>(TestCluster.getLauncherEnvironment());
    environment.putAll(S3Server.KEY_VARIABLES);
    return CommandResult.run(
            environment,
            List.of(
                TestCluster.LAUNCHER.toString(),
                "backup",
                "--repository=s3://" + S3Server.BUCKET + "/freight",
                "--s3-endpoint=" + endpoint,
                "--every=" + interval,
                "--hosts=127.0.0.1:" + cluster.getSqlPort(1)))
        .getCheckedOutput();
  }
}
