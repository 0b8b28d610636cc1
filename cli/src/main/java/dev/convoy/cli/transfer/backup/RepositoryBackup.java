package dev.convoy.cli.transfer.backup;

import com.google.common.base.Stopwatch;
import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.cluster.backup.RepositoryRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code convoy backup --repository}. */
final class RepositoryBackup {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  @Mixin private RepositoryOptions repository = new RepositoryOptions();

  @Option(
      names = "--every",
      paramLabel = "INTERVAL",
      showDefaultValue = Visibility.NEVER,
      description =
          "Make the cluster repeat the backup at this interval, such as 5m. 'off' ends that.")
  private @Nullable String interval;

  @Option(
      names = "--keep",
      paramLabel = "DURATION",
      showDefaultValue = Visibility.NEVER,
      description = "After each backup, prune those that are older than this, such as 7d.")
  private @Nullable String retention;

  boolean isSelected(boolean hasDirectory) {
    if (hasDirectory && (interval != null || retention != null)) {
      throw new IllegalArgumentException(
          "--every and --keep need --repository in place of --directory");
    }
    return repository.isSelected(hasDirectory);
  }

  /** Returns the exit status. */
  int runBackup(ConnectionOptions connection)
      throws SQLException, IOException, InterruptedException {
    RepositoryRequest request = createRequest();
    Stopwatch sinceProgress = Stopwatch.createStarted();
    RepositoryClient client = new RepositoryClient(connection);
    List<String> lines =
        client.runRequest(
            request,
            byteCount -> {
              if (sinceProgress.elapsed().compareTo(PROGRESS_INTERVAL) >= 0) {
                sinceProgress.reset().start();
                System.err.printf(
                    "%d MB of the backup are in the repository.%n", byteCount / 1_000_000);
              }
            });
    lines.forEach(System.out::println);
    if (request instanceof RepositoryRequest.Backup && interval != null) {
      System.out.printf(
          "The cluster repeats the backup every %s, and keeps %s.%n",
          interval, retention == null ? "all" : "each for " + retention);
    }
    return 0;
  }

  private RepositoryRequest createRequest() {
    if ("off".equalsIgnoreCase(interval)) {
      return new RepositoryRequest.EndSchedule(repository.getLocation().formatAddress());
    }
    Long intervalMillis =
        interval == null ? null : DurationParser.parseDuration("--every", interval).toMillis();
    if (intervalMillis != null && intervalMillis == 0) {
      throw new IllegalArgumentException("--every " + interval + " must be positive, or off");
    }
    return new RepositoryRequest.Backup(
        repository.getLocation(),
        intervalMillis,
        retention == null ? null : DurationParser.parseDuration("--keep", retention).toMillis());
  }
}
