package dev.convoy.history;

import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/**
 * Injects one fault, or one sequence of overlapping faults, and waits for the cluster to recover.
 */
final class FaultInjector {
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final int MIN_FAULT_MILLISECONDS = 300;
  private static final int MAX_FAULT_MILLISECONDS = 5000;
  private static final int MAX_GAP_MILLISECONDS = 1500;
  private static final int FLAP_COUNT = 5;
  private static final int MAX_BRIEF_FAILURE_MILLISECONDS = 1500;
  private static final String REPLACEMENT_DETAILS = " (the duplicate replaced the target)";
  private static final int RESET_COUNT = 3;
  private static final int CORRUPT_FILE_COUNT = 3;
  private static final Duration OVERLAP_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration SERVICE_TIMEOUT = Duration.ofSeconds(30);
  private static final List<FaultKind> RESTART_KINDS =
      List.of(FaultKind.KILL, FaultKind.STOP, FaultKind.EMPTY_DISK, FaultKind.OLD_DISK);

  private static final List<FaultKind> RESHARD_KINDS =
      List.of(
          FaultKind.KILL,
          FaultKind.PAUSE,
          FaultKind.ISOLATE,
          FaultKind.EMPTY_DISK,
          FaultKind.OLD_DISK);
  private static final Set<FaultKind> LONG_KINDS =
      Set.of(
          FaultKind.LONG_PAUSE,
          FaultKind.LONG_ISOLATE,
          FaultKind.KILL_ZONE,
          FaultKind.ISOLATE_ZONE);

  private final FaultyCluster cluster;
  private final History history;
  private final Random random;

  FaultInjector(FaultyCluster cluster, History history, long seed) {
    this.cluster = cluster;
    this.history = history;
    random = new Random(seed);
  }

  /**
   * Injects {@code faultCount} faults, in shuffled rounds of {@code kinds}. Returns false if the
   * cluster did not recover from one.
   */
  boolean injectFaults(Suite suite, List<FaultKind> kinds, int faultCount)
      throws IOException, InterruptedException {
    List<FaultKind> order = new ArrayList<>(kinds);
    for (int index = 0; index < faultCount; index++) {
      if (index % order.size() == 0) {
        Collections.shuffle(order, random);
      }
      if (suite == Suite.KEYED) {
        waitForChangedRows((index + 1) * KeyedSql.GROUP_COUNT * KeyedSql.GROUP_ROW_COUNT);
      }
      Thread.sleep(random.nextInt(MAX_GAP_MILLISECONDS));
      // Each fault has its own generator, so that the schedule does not depend on what earlier
      // faults found on disk.
      if (!injectFault(order.get(index % order.size()), new Random(random.nextLong()))) {
        return false;
      }
    }
    return true;
  }

  /** Ensures, also on a slow machine, that the shards flush and merge between faults. */
  private void waitForChangedRows(int rowCount) throws InterruptedException {
    long deadline = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (history.countKeyedChanges() < rowCount && System.nanoTime() - deadline < 0) {
      Thread.sleep(Duration.ofMillis(100));
    }
  }

  private boolean injectFault(FaultKind kind, Random faultRandom)
      throws IOException, InterruptedException {
    List<Integer> nodeIds = cluster.getNodeIds();
    int randomNodeId = nodeIds.get(faultRandom.nextInt(nodeIds.size()));
    String role = List.of("gateway", "shard leader", "metadata leader").get(faultRandom.nextInt(3));
    int target = findTarget(role, randomNodeId);
    int other = (target + faultRandom.nextInt(nodeIds.size() - 1)) % nodeIds.size() + 1;
    Duration duration =
        Duration.ofMillis(faultRandom.nextInt(MIN_FAULT_MILLISECONDS, MAX_FAULT_MILLISECONDS))
            .plus(
                LONG_KINDS.contains(kind)
                    ? FaultyCluster.REPLACEMENT_DELAY.plusSeconds(2)
                    : Duration.ZERO);
    long startTime = System.nanoTime();
    String details = applyFault(kind, target, other, duration, faultRandom);
    List<Integer> missing = cluster.waitUntilUp(RECOVERY_TIMEOUT);
    String description =
        kind
            + " of "
            + role
            + " "
            + target
            + " at "
            + history.formatTime(startTime)
            + " for "
            + duration.toMillis()
            + " ms"
            + details;
    Set<Integer> affectedNodeIds =
        switch (kind) {
          case CLOCK_JUMP, REMOVE_RECEIVER -> Set.of();
          case DUPLICATE_PROCESS -> details.equals(REPLACEMENT_DETAILS) ? Set.of(target) : Set.of();
          case KILL_ZONE, ISOLATE_ZONE -> Set.copyOf(selectZone(kind));
          case FLAPPING_LINKS,
              CORRUPT_LOGS,
              RESHARD,
              POWER_LOSS,
              KILL_TWO,
              RESTART_CLUSTER,
              RESTART_CLUSTER_WITH_LOST_DISK,
              RESTART_WHILE_DOWN,
              RESTART_WHILE_ISOLATED,
              LOST_DISK_AFTER_MOVE ->
              Set.copyOf(nodeIds);
          case CUT_LINK, ONE_WAY_LINK, RESET_LINK, REPLACE_PAUSED_NODE -> Set.of(target, other);
          case KILL,
              STOP,
              PAUSE,
              LONG_PAUSE,
              ISOLATE,
              LONG_ISOLATE,
              FULL_DISK,
              UNSAVED_TERM,
              KILL_DURING_RECOVERY,
              BLOCK_OUTBOUND,
              BLOCK_INBOUND,
              BRIEF_LINK_FAILURES,
              EMPTY_DISK,
              OLD_DISK,
              CORRUPT_DISK ->
              Set.of(target);
        };
    long endTime = System.nanoTime();
    history.faults.add(
        new History.Fault(
            description, startTime, missing.isEmpty() ? endTime : Long.MAX_VALUE, affectedNodeIds));
    System.out.println(
        description
            + ": "
            + (missing.isEmpty() ? "all up" : "nodes " + missing + " are not up")
            + " after "
            + Duration.ofNanos(endTime - startTime).toMillis()
            + " ms");
    if (!missing.isEmpty()) {
      cluster.dumpThreads();
      history.violations.add(
          new Violation(
              Promise.RECOVERY, "nodes " + missing + " did not recover from " + description));
    }
    return missing.isEmpty();
  }

  /**
   * Returns the node that has {@code role} now, or {@code randomNodeId} if there is none or any
   * will do.
   */
  private int findTarget(String role, int randomNodeId) {
    if (role.equals("gateway")) {
      return randomNodeId;
    }
    long nodeId =
        queryOrZero(
            randomNodeId,
            role.equals("metadata leader")
                ? "SELECT max(node_id) FROM convoy.nodes WHERE is_metadata_leader"
                : "SELECT max(leader_node_id) FROM convoy.shards WHERE shard_id = (SELECT min(shard_id) FROM convoy.shards) + "
                    + randomNodeId);
    return nodeId == 0 ? randomNodeId : (int) nodeId;
  }

  /** Returns 0 if {@code query} fails on {@code nodeId}. */
  private long queryOrZero(int nodeId, String query) {
    try (Connection connection =
        cluster
            .createConnectionOptions()
            .openConnection(nodeId - 1, WorkloadClient.STATEMENT_TIMEOUT)) {
      return Sql.queryLong(connection, query);
    } catch (SQLException _) {
      return 0;
    }
  }

  /** Applies a fault and ends it. Returns details for its description. */
  private String applyFault(
      FaultKind kind, int target, int other, Duration duration, Random faultRandom)
      throws IOException, InterruptedException {
    switch (kind) {
      case PAUSE, LONG_PAUSE -> {
        cluster.signalNode(target, "STOP");
        Thread.sleep(duration);
        cluster.signalNode(target, "CONT");
      }
      case FLAPPING_LINKS -> {
        for (int round = 0; round < FLAP_COUNT; round++) {
          long linkSeed = faultRandom.nextLong();
          cluster
              .getProxy()
              .blockLinks(
                  (source, destination) ->
                      new SplittableRandom(linkSeed + 1000L * source + destination).nextInt(3)
                          == 0);
          Thread.sleep(duration.dividedBy(2));
        }
        cluster.getProxy().healLinks();
      }
      case CLOCK_JUMP -> {
        cluster.setClockOffset(target, Duration.ofSeconds(faultRandom.nextInt(-86_400, 86_400)));
        Thread.sleep(duration.plusSeconds(1));
      }
      case FULL_DISK -> {
        cluster.setDiskFull(target, true);
        Thread.sleep(duration);
        cluster.setDiskFull(target, false);
      }
      case KILL_DURING_RECOVERY -> {
        restartWithDiskFault(FaultKind.EMPTY_DISK, target, Duration.ZERO, faultRandom);
        Thread.sleep(duration);
        restartNodes(List.of(target), Duration.ZERO);
      }
      case ISOLATE, LONG_ISOLATE ->
          blockLinks((source, destination) -> source == target || destination == target, duration);
      case BLOCK_OUTBOUND -> blockLinks((source, _) -> source == target, duration);
      case BLOCK_INBOUND -> blockLinks((_, destination) -> destination == target, duration);
      case CUT_LINK ->
          blockLinks(
              (source, destination) ->
                  (source == target && destination == other)
                      || (source == other && destination == target),
              duration);
      case ONE_WAY_LINK ->
          blockLinks((source, destination) -> source == target && destination == other, duration);
      case BRIEF_LINK_FAILURES -> failLinksBriefly(target, faultRandom);
      case RESET_LINK -> resetLink(target, other, faultRandom);
      case DUPLICATE_PROCESS -> {
        return new SecondProcessFaults(cluster, history, target).startDuplicate(duration)
            ? REPLACEMENT_DETAILS
            : "";
      }
      case REPLACE_PAUSED_NODE ->
          new SecondProcessFaults(cluster, history, target).replacePausedNode(other, duration);
      case REMOVE_RECEIVER -> removeReceiver(target, duration.dividedBy(2));
      case CORRUPT_LOGS -> {
        return new DiskFaults(cluster).corruptLogs(target, duration, faultRandom);
      }
      case UNSAVED_TERM -> new DiskFaults(cluster).failVoteSaves(target, duration);
      case POWER_LOSS ->
          new DiskFaults(cluster)
              .cutPower(
                  List.of(duration.plusMillis(MAX_FAULT_MILLISECONDS), Duration.ZERO),
                  this::awaitService);
      case KILL_ZONE -> restartNodes(selectZone(kind), duration);
      case ISOLATE_ZONE -> {
        List<Integer> zone = selectZone(kind);
        blockLinks(
            (source, destination) -> zone.contains(source) != zone.contains(destination), duration);
      }
      case RESHARD -> {
        return reshardDuringFault(target, other, duration, faultRandom);
      }
      case KILL_TWO -> restartNodes(List.of(target, other), duration);
      case RESTART_CLUSTER -> restartNodes(cluster.getNodeIds(), duration);
      case RESTART_CLUSTER_WITH_LOST_DISK ->
          restartWithLostDisk(target, other, duration, faultRandom.nextBoolean());
      case RESTART_WHILE_DOWN, RESTART_WHILE_ISOLATED -> {
        return " with node "
            + other
            + restartWithoutOther(kind, target, other, duration, faultRandom);
      }
      case LOST_DISK_AFTER_MOVE -> {
        return " with node " + other + loseDiskAfterMove(target, other, duration, faultRandom);
      }
      case KILL, STOP, EMPTY_DISK, OLD_DISK, CORRUPT_DISK -> {
        return restartWithDiskFault(kind, target, duration, faultRandom);
      }
    }
    return Set.of(
                FaultKind.CUT_LINK,
                FaultKind.ONE_WAY_LINK,
                FaultKind.RESET_LINK,
                FaultKind.REPLACE_PAUSED_NODE,
                FaultKind.KILL_TWO,
                FaultKind.RESTART_CLUSTER_WITH_LOST_DISK)
            .contains(kind)
        ? " with node " + other
        : "";
  }

  /** Returns the nodes of the zone after that of the last finished fault of {@code kind}. */
  private List<Integer> selectZone(FaultKind kind) {
    List<List<Integer>> zones = cluster.getLayout().listZones();
    return zones.get((int) (countFinishedFaults(kind) % zones.size()));
  }

  private long countFinishedFaults(FaultKind kind) {
    return history.faults.stream().filter(fault -> fault.getKindName().equals(kind.name())).count();
  }

  private String reshardDuringFault(int target, int other, Duration duration, Random faultRandom)
      throws IOException, InterruptedException {
    int shardCount = countFinishedFaults(FaultKind.RESHARD) % 2 == 0 ? 12 : 5;
    FaultKind kind = RESHARD_KINDS.get(faultRandom.nextInt(RESHARD_KINDS.size()));
    int passCount = faultRandom.nextInt(4);
    ensureBackup(target);
    waitUntilPositive(other, "SELECT count(convoy_reshard(" + shardCount + "))");
    waitUntilPositive(
        other,
        "SELECT count(*) FROM convoy.resharding WHERE state = 'finished' OR pass_count >= "
            + passCount);
    applyFault(kind, target, other, duration, faultRandom);
    waitUntilPositive(other, "SELECT (count(*) = " + shardCount + ")::integer FROM convoy.shards");
    return " (to %d shards, %s in pass %d)".formatted(shardCount, kind, passCount);
  }

  private void blockLinks(BiPredicate<Integer, Integer> isBlocked, Duration duration)
      throws InterruptedException {
    cluster.getProxy().blockLinks(isBlocked);
    Thread.sleep(duration);
    cluster.getProxy().healLinks();
  }

  private void failLinksBriefly(int target, Random faultRandom) throws InterruptedException {
    for (int round = 0; round < FLAP_COUNT; round++) {
      boolean isOutbound = faultRandom.nextBoolean();
      List<Integer> peerIds =
          cluster.getNodeIds().stream().filter(_ -> faultRandom.nextInt(3) > 0).toList();
      blockLinks(
          (source, destination) ->
              isOutbound
                  ? source == target && peerIds.contains(destination)
                  : destination == target && peerIds.contains(source),
          Duration.ofMillis(faultRandom.nextInt(MAX_BRIEF_FAILURE_MILLISECONDS)));
      Thread.sleep(faultRandom.nextInt(MAX_GAP_MILLISECONDS));
    }
  }

  private void resetLink(int target, int other, Random faultRandom)
      throws IOException, InterruptedException {
    for (int round = 0; round < RESET_COUNT; round++) {
      cluster
          .getProxy()
          .blockLinks((source, destination) -> source == target && destination == other);
      Thread.sleep(faultRandom.nextInt(MIN_FAULT_MILLISECONDS));
      cluster.getProxy().closeConnections(target, other);
      cluster.getProxy().healLinks();
      Thread.sleep(MAX_GAP_MILLISECONDS);
    }
  }

  private void removeReceiver(int gatewayId, Duration delay)
      throws IOException, InterruptedException {
    int receiverId = cluster.startTemporaryNode();
    String receiverRow = " FROM convoy.nodes WHERE node_id = " + receiverId;
    waitUntilPositive(gatewayId, "SELECT count(*)" + receiverRow);
    Thread.sleep(delay);
    waitUntilPositive(gatewayId, "SELECT count(convoy_remove_node(" + receiverId + "))");
    waitUntilPositive(gatewayId, "SELECT 1 - count(*)" + receiverRow);
    cluster.killTemporaryNode();
  }

  /** Also saves the stopped disks, as old disks for later faults. */
  private void restartNodes(List<Integer> nodeIds, Duration duration)
      throws IOException, InterruptedException {
    cluster.killNodes(nodeIds);
    nodeIds.forEach(cluster::saveBackup);
    Thread.sleep(duration);
    for (int nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
  }

  private String restartWithDiskFault(
      FaultKind kind, int target, Duration duration, Random faultRandom)
      throws IOException, InterruptedException {
    String details = stopWithDiskFault(kind, target, faultRandom);
    Thread.sleep(duration);
    cluster.startNode(target);
    return details;
  }

  private String stopWithDiskFault(FaultKind kind, int target, Random faultRandom)
      throws IOException, InterruptedException {
    if (kind == FaultKind.OLD_DISK) {
      ensureBackup(target);
    } else if (kind == FaultKind.STOP) {
      cluster.stopNodes(List.of(target));
    }
    cluster.killNodes(List.of(target));
    String details = "";
    switch (kind) {
      case EMPTY_DISK -> cluster.eraseDisk(target);
      case OLD_DISK -> cluster.restoreBackup(target);
      case CORRUPT_DISK ->
          details = " in " + cluster.corruptFiles(target, CORRUPT_FILE_COUNT, faultRandom);
      default -> cluster.saveBackup(target);
    }
    return details;
  }

  private String restartWithoutOther(
      FaultKind kind, int target, int other, Duration duration, Random faultRandom)
      throws IOException, InterruptedException {
    FaultKind restartKind = RESTART_KINDS.get(faultRandom.nextInt(RESTART_KINDS.size()));
    boolean isReboot = duration.toMillis() % 2 == 0;
    boolean mustServe =
        restartKind == FaultKind.STOP
            || (restartKind == FaultKind.KILL
                && (!isReboot || sparesHalfOfMetadataGroup(target, other)));
    if (kind == FaultKind.RESTART_WHILE_DOWN) {
      cluster.killNodes(List.of(other));
    } else {
      cluster
          .getProxy()
          .blockLinks((source, destination) -> source == other || destination == other);
    }
    Thread.sleep(faultRandom.nextBoolean() ? duration : Duration.ZERO);
    stopWithDiskFault(restartKind, target, faultRandom);
    if (isReboot) {
      cluster.clearSharedMemory(target);
    }
    cluster.startNode(target);
    if (mustServe) {
      requireService(restartKind + " of node " + target + " without node " + other);
    }
    boolean isUp = cluster.waitUntilUp(List.of(target), OVERLAP_TIMEOUT).isEmpty();
    Thread.sleep(MAX_GAP_MILLISECONDS);
    if (kind == FaultKind.RESTART_WHILE_DOWN) {
      cluster.startNode(other);
    } else {
      cluster.getProxy().healLinks();
    }
    return " (" + restartKind + (isUp ? ", up without it)" : ", not up without it)");
  }

  /** Returns whether at least half of the metadata members are neither of the two nodes. */
  private boolean sparesHalfOfMetadataGroup(int target, int other) {
    return queryOrZero(
            target,
            "SELECT (2 * count(*) FILTER (WHERE node_id IN (%d, %d)) <= count(*))::integer FROM convoy.nodes WHERE is_metadata_member"
                .formatted(target, other))
        == 1;
  }

  private boolean awaitService() throws InterruptedException {
    boolean isUp = cluster.waitUntilUp(RECOVERY_TIMEOUT).isEmpty();
    if (isUp) {
      requireService("a restart of all nodes");
    } else {
      history.violations.add(
          new Violation(Promise.RECOVERY, "a node is not up after a restart of all nodes"));
    }
    return isUp;
  }

  /** Waits for a read and a multi-shard commit that were both sent after this call. */
  private void requireService(String cause) throws InterruptedException {
    long startTime = System.nanoTime();
    while (history.reads.stream().noneMatch(read -> read.span().startTime() > startTime)
        || history.writes.stream()
            .noneMatch(
                write -> write.isMultiShardCommit() && write.span().startTime() > startTime)) {
      if (System.nanoTime() - startTime > SERVICE_TIMEOUT.toNanos()) {
        history.violations.add(
            new Violation(
                Promise.RESTART_WITHOUT_PEER,
                "no service after " + cause + " at " + history.formatTime(startTime)));
        return;
      }
      Thread.sleep(MIN_FAULT_MILLISECONDS);
    }
  }

  private String loseDiskAfterMove(int target, int lagging, Duration duration, Random faultRandom)
      throws IOException, InterruptedException {
    FaultKind diskKind = faultRandom.nextBoolean() ? FaultKind.EMPTY_DISK : FaultKind.OLD_DISK;
    ensureBackup(target);
    int sourceId = cluster.startTemporaryNode();
    String sourceRow = " FROM convoy.nodes WHERE node_id = " + sourceId;
    waitUntilPositive(target, "SELECT count(*)" + sourceRow + " AND replica_count > 0");
    cluster.killNodes(List.of(lagging));
    waitUntilPositive(target, "SELECT count(convoy_remove_node(" + sourceId + "))");
    Thread.sleep(duration);
    restartWithDiskFault(diskKind, target, Duration.ZERO, faultRandom);
    cluster.startNode(lagging);
    waitUntilPositive(target, "SELECT 1 - count(*)" + sourceRow);
    cluster.killTemporaryNode();
    return " (" + diskKind + ")";
  }

  /** Repeats {@code query} on {@code nodeId}, through any error, until its value is positive. */
  private void waitUntilPositive(int nodeId, String query) throws InterruptedException {
    long deadline = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (queryOrZero(nodeId, query) == 0) {
      if (System.nanoTime() - deadline > 0) {
        history.violations.add(
            new Violation(Promise.RECOVERY, query + " stayed 0 or failed on node " + nodeId));
        return;
      }
      Thread.sleep(MIN_FAULT_MILLISECONDS);
    }
  }

  /**
   * Copies the disk of a paused node, which gives the image that a crash would leave, and lets the
   * node move on.
   */
  private void ensureBackup(int nodeId) throws InterruptedException {
    if (!cluster.hasBackup(nodeId)) {
      cluster.signalNode(nodeId, "STOP");
      cluster.saveBackup(nodeId);
      cluster.signalNode(nodeId, "CONT");
      Thread.sleep(MAX_GAP_MILLISECONDS);
    }
  }

  /**
   * Without a recovery gate, {@code target} and {@code lagging} would elect a leader that lacks
   * acknowledged writes.
   */
  private void restartWithLostDisk(int target, int lagging, Duration duration, boolean isEmpty)
      throws IOException, InterruptedException {
    ensureBackup(target);
    cluster.killNodes(List.of(lagging));
    Thread.sleep(MAX_FAULT_MILLISECONDS);
    cluster.killNodes(cluster.getNodeIds());
    if (isEmpty) {
      cluster.eraseDisk(target);
    } else {
      cluster.restoreBackup(target);
    }
    cluster.startNode(target);
    cluster.startNode(lagging);
    Thread.sleep(duration.plusMillis(MAX_FAULT_MILLISECONDS));
    for (int nodeId : cluster.getNodeIds()) {
      if (nodeId != target && nodeId != lagging) {
        cluster.startNode(nodeId);
      }
    }
  }
}
