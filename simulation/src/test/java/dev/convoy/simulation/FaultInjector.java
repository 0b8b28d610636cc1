package dev.convoy.simulation;

import static dev.convoy.simulation.workload.Draws.drawBoolean;
import static dev.convoy.simulation.workload.Draws.drawElement;
import static dev.convoy.simulation.workload.Draws.drawScale;

import dev.convoy.simulation.network.Link;
import dev.convoy.simulation.network.Network;
import dev.convoy.simulation.workload.Round;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/** Injects the faults of a round, and heals each after a while. None loses a disk. */
final class FaultInjector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration ELECTION_TIME = Duration.ofSeconds(4);
  private static final long MAX_FAULT_MILLIS = 20_000;
  private static final long MAX_LEADER_CHANGE_MILLIS = 500;

  private enum Fault {
    KILL,
    KILL_SILENTLY,
    KILL_ALL,
    RESTART,
    PAUSE,
    ISOLATE,
    BLOCK_OUTPUT,
    BLOCK_INPUT,
    CUT_LINK,
    /** Leaves the node connected to one peer, which can then still reach its deposed leaders. */
    ISOLATE_WITH_BRIDGE,
    /** As the last, after a pause in which the node has not noticed the successors. */
    PAUSE_AND_ISOLATE,
    CUT_RANDOM_LINKS,
    DEPOSE_LEADERS,
    RESET_CONNECTIONS,
    STALL_CONNECTIONS,
    SLOW_DISK,
    DISCONNECT_CLIENT
  }

  private final Nodes nodes;
  private final Network network;
  private final RunLog log;
  private final SplittableRandom random;
  private int activeCount;
  private int faultCount;
  private long healNanos;

  FaultInjector(Nodes nodes, Network network, RunLog log, SplittableRandom random) {
    this.nodes = nodes;
    this.network = network;
    this.log = log;
    this.random = random;
  }

  boolean isFaulty() {
    return activeCount > 0;
  }

  boolean wasFaultyWithin(Duration duration) {
    return isFaulty() || (faultCount > 0 && System.nanoTime() - healNanos < duration.toNanos());
  }

  int getFaultCount() {
    return faultCount;
  }

  /** Spreads a few faults over the first {@code transactionCount} transactions of {@code round}. */
  void injectFaults(Round round, int transactionCount) throws InterruptedException {
    round.setExtended(true);
    network.getFrames().setRepetitionProbability(drawElement(random, List.of(0.0, 0.02, 0.2)));
    int count = random.nextInt(1, 4);
    for (int index = 0; index < count; index++) {
      // The next fault sometimes meets the recovery from the last.
      int startedCount = round.getStartedCount() + random.nextInt(transactionCount / count);
      if (index == 0 || drawBoolean(random, 0.7)) {
        while (round.getStartedCount() < startedCount) {
          Thread.sleep(POLL_INTERVAL);
        }
      }
      Thread.sleep(Duration.ofNanos(drawScale(random, 10_000, 500_000_000)));
      faultCount++;
      activeCount++;
      injectFault(
          drawElement(random, List.of(Fault.values())),
          drawElement(random, nodes.listNodeIds()),
          Duration.ofMillis(drawScale(random, 300, MAX_FAULT_MILLIS)));
      activeCount--;
      healNanos = System.nanoTime();
      log.add("the fault is healed");
    }
    network.getFrames().setRepetitionProbability(0);
    round.setExtended(false);
  }

  /** Transfers leaderships until {@code round} is over. That is no fault, and excuses no error. */
  void moveLeaders(Round round) throws InterruptedException {
    while (!round.isOver()) {
      Thread.sleep(Duration.ofMillis(random.nextLong(MAX_LEADER_CHANGE_MILLIS)));
      nodes.transferLeaderships(
          drawElement(random, nodes.listNodeIds()), _ -> random.nextBoolean());
    }
  }

  private void injectFault(Fault fault, int nodeId, Duration duration) throws InterruptedException {
    int peerId = nodeId % nodes.listNodeIds().size() + 1;
    log.add("fault %s of node %d for %d ms".formatted(fault, nodeId, duration.toMillis()));
    switch (fault) {
      case KILL, KILL_SILENTLY -> {
        nodes.killNode(nodeId, fault == Fault.KILL_SILENTLY);
        Thread.sleep(duration);
        nodes.startNode(nodeId);
      }
      case KILL_ALL -> {
        nodes.listNodeIds().forEach(id -> nodes.killNode(id, true));
        nodes.listNodeIds().forEach(nodes::startNode);
      }
      case RESTART -> {
        nodes.stopNode(nodeId);
        nodes.startNode(nodeId);
      }
      case PAUSE -> {
        nodes.getProcess(nodeId).pause();
        Thread.sleep(duration);
        nodes.getProcess(nodeId).resume();
      }
      case ISOLATE -> partition(duration, (from, to) -> from == nodeId || to == nodeId);
      case BLOCK_OUTPUT -> partition(duration, (from, _) -> from == nodeId);
      case BLOCK_INPUT -> partition(duration, (_, to) -> to == nodeId);
      case CUT_LINK ->
          partition(
              duration,
              (from, to) -> (from == nodeId && to == peerId) || (from == peerId && to == nodeId));
      case ISOLATE_WITH_BRIDGE -> partition(duration, isolateWithBridge(nodeId, peerId));
      case PAUSE_AND_ISOLATE -> {
        network.setPartition(isolateWithBridge(nodeId, peerId));
        nodes.getProcess(nodeId).pause();
        Thread.sleep(ELECTION_TIME);
        nodes.getProcess(nodeId).resume();
        partition(ELECTION_TIME, isolateWithBridge(nodeId, peerId));
      }
      case CUT_RANDOM_LINKS -> {
        long bits = random.longs(2).reduce(-1, (left, right) -> left & right);
        partition(duration, (from, to) -> (bits >> (from * Byte.SIZE + to) & 1) != 0);
      }
      case DEPOSE_LEADERS -> {
        for (int count = random.nextInt(1, 8); count > 0; count--) {
          nodes.deposeLeaders(drawElement(random, nodes.listNodeIds()));
          Thread.sleep(Duration.ofMillis(random.nextLong(MAX_LEADER_CHANGE_MILLIS)));
        }
      }
      case RESET_CONNECTIONS -> {
        for (int count = random.nextInt(1, 20); count > 0; count--) {
          drawLinks(network.listClusterLinks()).forEach(Link::reset);
          Thread.sleep(Duration.ofMillis(random.nextLong(30)));
        }
      }
      case STALL_CONNECTIONS -> {
        drawLinks(network.listClusterLinks()).forEach(link -> link.stall(duration.toNanos()));
        Thread.sleep(duration);
      }
      case SLOW_DISK -> {
        long maxNanos = duration.toNanos() / drawElement(random, List.of(2, 30));
        nodes.getProcess(nodeId).setSyncDelay(() -> random.nextLong(maxNanos));
        Thread.sleep(duration);
        nodes.resetSyncDelay(nodeId);
      }
      case DISCONNECT_CLIENT -> drawLinks(network.listClientLinks()).forEach(Link::reset);
    }
  }

  private BiPredicate<Integer, Integer> isolateWithBridge(int nodeId, int peerId) {
    int bridgeId = nodeId == nodes.listNodeIds().getLast() ? peerId : nodes.listNodeIds().getLast();
    return (from, to) -> (from == nodeId || to == nodeId) && from != bridgeId && to != bridgeId;
  }

  private void partition(Duration duration, BiPredicate<Integer, Integer> isBlocked)
      throws InterruptedException {
    network.setPartition(isBlocked);
    Thread.sleep(duration);
    network.setPartition((_, _) -> false);
  }

  private List<Link> drawLinks(List<Link> links) {
    return links.stream().filter(_ -> drawBoolean(random, 0.25)).toList();
  }
}
