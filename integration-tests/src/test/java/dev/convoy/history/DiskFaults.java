package dev.convoy.history;

import dev.convoy.runtime.DurableFiles;
import dev.convoy.testsupport.LogRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The faults of the Raft logs, the vote files and the page cache. */
record DiskFaults(FaultyCluster cluster) {
  private static final int RECENT_ENTRY_COUNT = 20;
  private static final Duration ELECTION_DURATION = Duration.ofSeconds(3);

  /** Waits until the nodes are up and commit, and returns whether they do. */
  interface ServiceWaiter {
    boolean awaitService() throws InterruptedException;
  }

  /** Runs all nodes on loop devices, and drops their unsynced writes after each {@code delays}. */
  void cutPower(List<Duration> delays, ServiceWaiter waiter)
      throws IOException, InterruptedException {
    cluster.killNodes(cluster.getNodeIds());
    List<LoopVolume> volumes = new ArrayList<>();
    for (int nodeId : cluster.getNodeIds()) {
      volumes.add(new LoopVolume(cluster.getDataDirectory(nodeId)));
      cluster.setCommandPrefix(nodeId, volumes.getLast()::getCommandPrefix);
    }
    startNodes();
    for (Duration delay : delays) {
      if (!waiter.awaitService()) {
        return;
      }
      Thread.sleep(delay);
      cluster.killNodes(cluster.getNodeIds());
      for (LoopVolume volume : volumes) {
        volume.cutPower();
      }
      startNodes();
    }
    if (waiter.awaitService()) {
      cluster.killNodes(cluster.getNodeIds());
      for (LoopVolume volume : volumes) {
        volume.moveContentBack();
      }
      cluster.getNodeIds().forEach(nodeId -> cluster.setCommandPrefix(nodeId, List::of));
      startNodes();
    }
  }

  private void startNodes() throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      cluster.startNode(nodeId);
    }
  }

  /**
   * While {@code laggingId} is down, corrupts in each other log an entry that is intact elsewhere.
   */
  String corruptLogs(int laggingId, Duration duration, Random random)
      throws IOException, InterruptedException {
    List<Integer> nodeIds = cluster.getNodeIds().stream().filter(id -> id != laggingId).toList();
    boolean isRestarted = random.nextBoolean();
    cluster.killNodes(List.of(laggingId));
    Thread.sleep(duration);
    nodeIds.forEach(nodeId -> cluster.signalNode(nodeId, "STOP"));
    for (int nodeId : nodeIds) {
      for (Path replica : listReplicas(nodeId)) {
        Path log = replica.resolve("log");
        List<Long> indexes =
            LogRecords.listIndexes(log).reversed().stream()
                .limit(RECENT_ENTRY_COUNT)
                .filter(index -> index % nodeIds.size() == nodeIds.indexOf(nodeId))
                .toList();
        if (!indexes.isEmpty()) {
          LogRecords.corruptRecord(log, indexes.get(random.nextInt(indexes.size())));
        }
      }
    }
    if (isRestarted) {
      cluster.killNodes(nodeIds);
      startNodes();
    } else {
      nodeIds.forEach(nodeId -> cluster.signalNode(nodeId, "CONT"));
      cluster.startNode(laggingId);
      // A record that nothing has read would stay corrupt, and add to the next fault.
      if (cluster.waitUntilUp(FaultInjector.RECOVERY_TIMEOUT).isEmpty()) {
        cluster.killNodes(cluster.getNodeIds());
        startNodes();
      }
    }
    return isRestarted ? " (restarted)" : " (running)";
  }

  /** Fails every save of a vote file of {@code nodeId}, while its peers enter later terms. */
  void failVoteSaves(int nodeId, Duration duration) throws IOException, InterruptedException {
    cluster.signalNode(nodeId, "STOP");
    List<Path> blockingDirectories = new ArrayList<>();
    for (Path replica : listReplicas(nodeId)) {
      Path temporaryFile = DurableFiles.getTemporaryFile(replica.resolve("vote"));
      if (Files.notExists(temporaryFile)) {
        blockingDirectories.add(Files.createDirectory(temporaryFile));
      }
    }
    Thread.sleep(ELECTION_DURATION);
    cluster.signalNode(nodeId, "CONT");
    Thread.sleep(duration);
    for (Path directory : blockingDirectories) {
      Files.deleteIfExists(directory);
    }
  }

  private List<Path> listReplicas(int nodeId) throws IOException {
    return DurableFiles.listDirectory(cluster.getDataDirectory(nodeId).resolve("replicas")).stream()
        .filter(path -> Files.isDirectory(path.resolve("log")))
        .toList();
  }
}
