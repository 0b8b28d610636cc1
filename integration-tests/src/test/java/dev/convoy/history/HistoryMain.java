package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.testing.CommandResult;
import dev.convoy.testsupport.PortRange;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Runs the history check outside JUnit: for many faults on local clusters, or against a cluster
 * whose faults others inject.
 */
@Command(name = "check-history", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class HistoryMain implements Callable<Integer> {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);
  private static final Pattern FAILED_BUILD =
      Pattern.compile("The build of index \\d+ failed\\R.*");
  private static final List<String> RESOURCE_METRICS =
      List.of(
          "convoy_open_snapshots",
          "convoy_open_write_transactions",
          "convoy_pending_transactions",
          "convoy_reserved_memory_bytes",
          "convoy_running_query_attempts",
          "convoy_spill_file_bytes");

  @Mixin private ConnectionOptions externalCluster = new ConnectionOptions();

  @Option(
      names = "--duration",
      description =
          "Runs only the clients, for this many seconds, against --hosts. Errors are counted but not judged.")
  private int durationSeconds;

  @Option(names = "--faults", description = "The total number of faults on local clusters.")
  private int faultCount = 1000;

  @Option(
      names = "--faults-per-cluster",
      description =
          "After this many faults, the history is checked and a new cluster starts with the next seed.")
  private int faultsPerCluster = 36;

  @Option(
      names = "--kinds",
      split = ",",
      description = "${COMPLETION-CANDIDATES}. Default: all of the suite.")
  private @Nullable List<FaultKind> selectedKinds;

  @Option(names = "--suite", description = "The clients and faults: ${COMPLETION-CANDIDATES}.")
  private Suite suite = Suite.KEYED;

  @Option(names = "--nodes", description = "The node count of a local cluster, at least 3.")
  private int nodeCount = 3;

  @Option(
      names = "--metadata-nodes",
      description =
          "How many of the nodes hold only the metadata. With 0, every node has all roles.")
  private int metadataNodeCount;

  @Option(
      names = "--zones",
      description = "The zone count, for the kinds KILL_ZONE and ISOLATE_ZONE.")
  private int zoneCount;

  @Option(
      names = "--tls",
      description =
          "Gives local clusters credentials. It omits clock jumps, which would invalidate new certificates.")
  private boolean usesTls;

  @Option(
      names = "--max-write-gap-ms",
      description =
          "The longest time without a commit that the kill of one node, or the loss of a zone, may cause.")
  private int maxWriteGapMillis = 3000;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(
      names = "--port",
      description = "The first port of a local cluster. Default: a free range.")
  private @Nullable Integer firstPort;

  @Option(
      names = "--directory",
      description =
          "Keeps the logs of each local cluster. After a violation, also its disks, and the logs as a .tar.gz file.")
  private Path directory = Path.of("target", "history");

  @Parameters(
      paramLabel = "NODE_OPTION",
      description = "After --: further options of 'convoy node'.")
  private String[] nodeOptions = {};

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new HistoryMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (durationSeconds > 0) {
      return checkExternalCluster() ? 0 : 1;
    }
    FaultSelection faults =
        new FaultSelection(selectedKinds != null ? selectedKinds : FaultKind.listKinds(suite));
    faults.listSkipMessages().forEach(System.out::println);
    List<FaultKind> kinds = new ArrayList<>(faults.listAvailableKinds());
    if (usesTls && kinds.removeIf(kind -> kind == FaultKind.CLOCK_JUMP)) {
      System.out.println("CLOCK_JUMP is not injected: this check does not combine it with --tls");
    }
    if (kinds.isEmpty()) {
      System.out.println("FAILED: none of " + faults.requestedKinds() + " can be injected");
      return 1;
    }
    int injectedCount = 0;
    int violationCount = 0;
    for (long seed = firstSeed; injectedCount < faultCount; seed++) {
      Path clusterDirectory =
          Files.createTempDirectory(Files.createDirectories(directory), "seed-" + seed + "-");
      History history =
          recordHistory(
              clusterDirectory,
              FaultyCluster.Layout.create(nodeCount, metadataNodeCount).withZones(zoneCount),
              firstPort != null ? firstPort : PortRange.reserve().getFirstPort(),
              usesTls,
              seed,
              suite,
              kinds,
              Math.min(faultsPerCluster, faultCount - injectedCount),
              nodeOptions);
      history.violations.addAll(
          HistorySummary.findSlowResumptions(history, Duration.ofMillis(maxWriteGapMillis)));
      int newViolationCount = reportViolations(clusterDirectory.toString(), history);
      if (newViolationCount == 0) {
        FaultyCluster.deleteDisks(clusterDirectory);
      } else {
        archiveLogs(clusterDirectory, history);
      }
      injectedCount += history.faults.size();
      violationCount += newViolationCount;
      System.out.println("total: " + injectedCount + " faults, " + violationCount + " violations");
    }
    return violationCount == 0 ? 0 : 1;
  }

  /**
   * Returns whether the history has no violation. Errors are expected, since the faults are not
   * known.
   */
  private boolean checkExternalCluster() throws Exception {
    History history = new History();
    Set<Integer> nodeIds =
        IntStream.rangeClosed(1, externalCluster.getHostCount())
            .boxed()
            .collect(Collectors.toSet());
    try (Workload workload = new Workload(externalCluster, suite, history, firstSeed)) {
      history.faults.add(
          new History.Fault("external faults", System.nanoTime(), Long.MAX_VALUE, nodeIds));
      System.out.println(
          "the clients run for "
              + durationSeconds
              + " s from "
              + history.formatTime(System.nanoTime())
              + "; inject the faults now");
      Thread.sleep(Duration.ofSeconds(durationSeconds));
      workload.finishRun(FaultInjector.RECOVERY_TIMEOUT);
    }
    int violationCount = reportViolations("external cluster", history);
    System.out.println(HistorySummary.formatOutages(history));
    System.out.println(
        violationCount == 0 ? "PASSED" : "FAILED: " + violationCount + " violations");
    return violationCount == 0;
  }

  private static int reportViolations(String label, History history) {
    List<Violation> violations = HistoryChecker.findViolations(history);
    System.out.println(label + ": " + HistorySummary.formatSummary(history, violations));
    return violations.size();
  }

  /** Writes the faults, the violations and the nodes' logs to a file beside the directory. */
  private static void archiveLogs(Path clusterDirectory, History history) throws IOException {
    Files.write(
        clusterDirectory.resolve("check.log"),
        Stream.concat(
                history.faults.stream().map(History.Fault::description),
                HistoryChecker.findViolations(history).stream().map(Violation::toString))
            .toList());
    String archive = clusterDirectory.toAbsolutePath() + ".tar.gz";
    List<String> command =
        new ArrayList<>(List.of("tar", "-czf", archive, "-C", clusterDirectory.toString()));
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(clusterDirectory, "*.log")) {
      logs.forEach(log -> command.add(log.getFileName().toString()));
    }
    CommandResult.run(Map.of(), command).getCheckedOutput();
    System.out.println("the logs are in " + archive);
  }

  /** Call after the clients have stopped. */
  private static void checkRelease(FaultyCluster cluster, History history)
      throws InterruptedException {
    for (int nodeId : cluster.getNodeIds()) {
      List<String> names = cluster.waitUntilZero(nodeId, RESOURCE_METRICS, RELEASE_TIMEOUT);
      if (!names.isEmpty()) {
        history.violations.add(
            new Violation(Promise.RELEASE, names + " stayed above 0 on node " + nodeId));
      }
    }
  }

  /** A client that has lost its connection cannot tell a failed build from a cancelled one. */
  private static void checkBuildLogs(FaultyCluster cluster, History history) throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      FAILED_BUILD
          .matcher(Files.readString(cluster.getLogFile(nodeId)))
          .results()
          .map(line -> new Violation(Promise.INDEX_BUILD, "node " + nodeId + ": " + line.group()))
          .forEach(history.violations::add);
    }
  }

  /** Starts a local cluster and runs the workload on it while faults are injected. */
  static History recordHistory(
      Path clusterDirectory,
      FaultyCluster.Layout layout,
      int firstPort,
      boolean usesTls,
      long seed,
      Suite suite,
      List<FaultKind> kinds,
      int faultCount,
      String... nodeOptions)
      throws Exception {
    History history = new History();
    try (FaultyCluster cluster =
        new FaultyCluster(clusterDirectory, layout, firstPort, usesTls, nodeOptions)) {
      assertThat(cluster.waitUntilUp(FaultInjector.RECOVERY_TIMEOUT))
          .as("the nodes that did not start; see the logs in %s", clusterDirectory)
          .isEmpty();
      try (Workload workload =
          new Workload(cluster.createConnectionOptions(), suite, history, seed)) {
        if (new FaultInjector(cluster, history, seed).injectFaults(suite, kinds, faultCount)) {
          workload.finishRun(Duration.ZERO);
          checkRelease(cluster, history);
          checkBuildLogs(cluster, history);
        }
      }
    }
    return history;
  }
}
