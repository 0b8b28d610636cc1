package dev.convoy.cli;

import dev.convoy.cli.transfer.backup.DurationParser;
import dev.convoy.cli.transfer.backup.RepositoryOptions;
import dev.convoy.cli.transfer.client.ProgressBar;
import dev.convoy.repository.Repository;
import dev.convoy.repository.RepositoryPruner;
import dev.convoy.repository.RepositoryVerifier;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code convoy repository}. */
@Command(
    name = "repository",
    description = "List, verify and prune the backups in a repository. Needs no cluster.")
final class RepositoryCommand {
  @Command(name = "list", description = "Print the time, version and size of each backup.")
  int listBackups(@Mixin RepositoryOptions options) {
    try (Repository repository = Repository.open(options.getLocation())) {
      List<List<String>> rows = new ArrayList<>();
      Map<Long, List<String>> problems = new TreeMap<>();
      for (long number : repository.listBackups().listExpectedNumbers()) {
        Repository.readIfIntact(() -> repository.readBackup(number))
            .ifPresentOrElse(
                backup ->
                    rows.add(
                        Stream.of(
                                number,
                                backup.getTime(),
                                backup.version(),
                                backup.shards().size(),
                                backup.getSegmentBytes(),
                                backup.addedBytes(),
                                Long.toHexString(backup.clusterId()))
                            .map(Object::toString)
                            .toList()),
                () -> problems.put(number, List.of("its descriptor is missing or corrupt")));
      }
      System.out.println(
          TextTable.formatRows(
              List.of(
                  "backup",
                  "time",
                  "version",
                  "shards",
                  "stored_bytes",
                  "added_bytes",
                  "cluster_id"),
              rows));
      return reportProblems(repository, problems) == 0 ? 0 : 1;
    }
  }

  @Command(name = "verify", description = "Read and check every object of every backup.")
  int verifyBackups(
      @Mixin RepositoryOptions options,
      @Option(
              names = "--jobs",
              paramLabel = "COUNT",
              defaultValue = "4",
              description = "The number of objects that are read at once.")
          int jobCount) {
    try (Repository repository = Repository.open(options.getLocation());
        ExecutorService executor = Executors.newFixedThreadPool(Math.max(1, jobCount))) {
      List<Long> numbers = repository.listBackups().listExpectedNumbers();
      Map<Long, List<String>> problems = new TreeMap<>();
      try (ProgressBar progress = new ProgressBar(repository.measureDataBytes())) {
        RepositoryVerifier verifier =
            new RepositoryVerifier(repository, executor, progress::addBytes);
        numbers.forEach(number -> problems.put(number, verifier.verifyBackup(number)));
      }
      int failedCount = reportProblems(repository, problems);
      System.out.printf(
          "%d of %d backups are intact.%n", numbers.size() - failedCount, numbers.size());
      return failedCount == 0 ? 0 : 1;
    }
  }

  @Command(
      name = "prune",
      description = "Delete old backups, and the objects that no kept backup needs.")
  void pruneBackups(
      @Mixin RepositoryOptions options,
      @Option(
              names = "--keep",
              paramLabel = "DURATION",
              showDefaultValue = Visibility.NEVER,
              description =
                  "Delete the backups that are older than this, such as 7d, but never the latest. Without it, all are kept.")
          @Nullable String retention) {
    Duration duration =
        retention == null
            ? ChronoUnit.FOREVER.getDuration()
            : DurationParser.parseDuration("--keep", retention);
    try (Repository repository = Repository.open(options.getLocation())) {
      System.out.println(
          new RepositoryPruner(repository)
              .pruneBackups(Instant.now(), duration, true)
              .formatText());
    }
  }

  /** Returns the number of backups with a problem, without those that were pruned meanwhile. */
  private static int reportProblems(
      Repository repository, Map<Long, List<String>> problemsByNumber) {
    long firstNumber = repository.listBackups().firstNumber();
    problemsByNumber
        .entrySet()
        .removeIf(entry -> entry.getKey() < firstNumber || entry.getValue().isEmpty());
    problemsByNumber.forEach(
        (number, problems) ->
            problems.forEach(
                problem -> System.err.printf("convoy: backup %d: %s%n", number, problem)));
    return problemsByNumber.size();
  }
}
