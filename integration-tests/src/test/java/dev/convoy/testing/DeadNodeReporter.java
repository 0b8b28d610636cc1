package dev.convoy.testing;

import dev.convoy.cli.PidFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Adds the end of each dead node's log to a test's failure, because a {@link TestCluster} deletes
 * its logs when it closes. JUnit registers this extension for all tests.
 */
public final class DeadNodeReporter
    implements BeforeEachCallback,
        TestExecutionExceptionHandler,
        LifecycleMethodExecutionExceptionHandler {
  private static final int LOG_LINE_COUNT = 60;
  private static final Set<Path> CLUSTER_DIRECTORIES = ConcurrentHashMap.newKeySet();
  private static final Queue<String> REPORTS_OF_CLOSED_CLUSTERS = new ConcurrentLinkedQueue<>();

  static void watchDirectory(Path clusterDirectory) {
    CLUSTER_DIRECTORIES.add(clusterDirectory);
  }

  /** Keeps the reports for the running test, whose failure arrives after its cluster has closed. */
  static void unwatchDirectory(Path clusterDirectory) {
    CLUSTER_DIRECTORIES.remove(clusterDirectory);
    REPORTS_OF_CLOSED_CLUSTERS.addAll(describeDeadNodes(clusterDirectory));
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    REPORTS_OF_CLOSED_CLUSTERS.clear();
  }

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw addReports(failure);
  }

  @Override
  public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw addReports(failure);
  }

  @Override
  public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw addReports(failure);
  }

  private static Throwable addReports(Throwable failure) {
    Stream.concat(
            REPORTS_OF_CLOSED_CLUSTERS.stream(),
            CLUSTER_DIRECTORIES.stream()
                .flatMap(directory -> describeDeadNodes(directory).stream()))
        .forEach(report -> failure.addSuppressed(new IllegalStateException(report)));
    return failure;
  }

  private static List<String> describeDeadNodes(Path clusterDirectory) {
    List<String> reports = new ArrayList<>();
    try (DirectoryStream<Path> logFiles =
        Files.newDirectoryStream(clusterDirectory, "node-*.log")) {
      for (Path logFile : logFiles) {
        Path pidFile =
            logFile.resolveSibling(logFile.getFileName().toString().replace(".log", ".pid"));
        if (new PidFile(pidFile).findRunningPid().isEmpty()) {
          List<String> lines = Files.readAllLines(logFile, StandardCharsets.ISO_8859_1);
          reports.add(
              "a node is not running. The end of "
                  + logFile
                  + ":\n"
                  + String.join(
                      "\n",
                      lines.subList(Math.max(0, lines.size() - LOG_LINE_COUNT), lines.size())));
        }
      }
    } catch (IOException failure) {
      reports.add("cannot read the node logs in " + clusterDirectory + ": " + failure);
    }
    return reports;
  }
}
