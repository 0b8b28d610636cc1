package dev.convoy.history;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** The faults in which two processes have the id {@code nodeId}. The clients stay on the first. */
record SecondProcessFaults(FaultyCluster cluster, History history, int nodeId) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Long enough for each side of a partition to elect leaders and commit. */
  private static final Duration MIN_PARTITION_DURATION = Duration.ofSeconds(4);

  /**
   * Starts a second process with an empty disk. Returns whether it has replaced the running one.
   */
  boolean startDuplicate(Duration duration) throws IOException, InterruptedException {
    int secondId = cluster.startSecondProcess(nodeId);
    requireFencing(List.of(nodeId, secondId));
    Thread.sleep(duration);
    cluster.killNodes(List.of(secondId));
    boolean isReplaced = cluster.isFenced(nodeId);
    if (isReplaced) {
      reportViolation(Promise.FIRST_PROCESS_STAYS, "a duplicate replaced node " + nodeId);
      cluster.killNodes(List.of(nodeId));
      cluster.startNode(nodeId);
    }
    return isReplaced;
  }

  /**
   * Replaces the paused node at its address. The first process then resumes in a partition with
   * {@code otherId}, with which it would be the majority of some groups.
   */
  void replacePausedNode(int otherId, Duration duration) throws IOException, InterruptedException {
    PartitionProxy proxy = cluster.getProxy();
    cluster.signalNode(nodeId, "STOP");
    int secondId = cluster.startSecondProcess(nodeId);
    proxy.redirectNode(nodeId, secondId);
    requireUp(List.of(secondId));
    Set<Integer> minorityIds = Set.of(nodeId, otherId);
    proxy.blockLinks(
        (source, destination) -> minorityIds.contains(source) != minorityIds.contains(destination));
    cluster.signalNode(nodeId, "CONT");
    Thread.sleep(duration.plus(MIN_PARTITION_DURATION));
    proxy.healLinks();
    requireFencing(List.of(nodeId));
    requireUp(List.of(secondId, otherId));
    cluster.killNodes(List.of(nodeId, secondId));
    cluster.moveDisk(secondId, nodeId);
    proxy.redirectNode(nodeId, nodeId);
    cluster.startNode(nodeId);
  }

  private void requireUp(List<Integer> processIds) throws InterruptedException {
    List<Integer> missing = cluster.waitUntilUp(processIds, FaultInjector.RECOVERY_TIMEOUT);
    if (!missing.isEmpty()) {
      reportViolation(Promise.RECOVERY, "the processes " + missing + " were not up");
    }
  }

  private void requireFencing(List<Integer> processIds) throws InterruptedException {
    long deadline = System.nanoTime() + FaultInjector.RECOVERY_TIMEOUT.toNanos();
    while (processIds.stream().noneMatch(cluster::isFenced)) {
      if (System.nanoTime() - deadline > 0) {
        reportViolation(Promise.ONE_PROCESS, "none of the processes " + processIds + " was fenced");
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void reportViolation(Promise promise, String evidence) {
    history.violations.add(
        new Violation(promise, evidence + " at " + history.formatTime(System.nanoTime())));
  }
}
