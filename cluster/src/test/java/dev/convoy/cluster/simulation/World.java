package dev.convoy.cluster.simulation;

import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.types.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/** The nodes, the network and the clock of one schedule. */
final class World {
  /** Shared, because a stack trace per failed request would take most of the time. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  static final SqlException UNAVAILABLE = Futures.createUnavailable("no reply");

  private static final Duration ROUND = Duration.ofMillis(500);
  private static final boolean IS_TRACED = Boolean.getBoolean("simulation.trace");

  final Layout layout;
  final Random random;
  final boolean isReleasedProtocol;
  final Topology initialTopology;
  final Map<Integer, Disk> disks = new TreeMap<>();
  final Map<Integer, NodeProcess> processes = new TreeMap<>();

  /** That of the machine on which each node runs. */
  final Map<Integer, SharedMemory> memories = new TreeMap<>();

  /** The nodes whose replacement delay has passed, while they are silent. */
  final Set<Integer> replacedIds = new TreeSet<>();

  /** These nodes reach only each other. */
  final Set<Integer> partitionedIds = new TreeSet<>();

  /** Each element is two nodes that cannot reach each other. */
  final Set<Set<Integer>> cutLinks = new HashSet<>();

  final Set<Integer> pausedIds = new TreeSet<>();

  /** The share of requests that get no reply. */
  double lossRate;

  private Duration time = Duration.ZERO;
  private long lastDiskToken;
  private boolean isInterleaving;
  private Runnable interruption = () -> {};

  World(Layout layout, long seed, boolean isReleasedProtocol) {
    this.layout = layout;
    this.isReleasedProtocol = isReleasedProtocol;
    random = new Random(new SplittableRandom(seed).nextLong());
    initialTopology = layout.createTopology();
    initialTopology.nodes().forEach(node -> startNode(node.nodeId()));
  }

  Duration getTime() {
    return time;
  }

  long createDiskToken() {
    return ++lastDiskToken;
  }

  Disk createEmptyDisk() {
    return new Disk(InitialPlacement.createSeedTopology(initialTopology.nodes()));
  }

  void startNode(int nodeId) {
    Disk disk = disks.computeIfAbsent(nodeId, _ -> createEmptyDisk());
    processes.computeIfAbsent(nodeId, _ -> new NodeProcess(this, nodeId, disk));
  }

  /** Returns the process that one request from {@code senderId} reaches. */
  Optional<NodeProcess> connect(int senderId, int receiverId) {
    boolean isDelivered =
        senderId == receiverId
            || (partitionedIds.contains(senderId) == partitionedIds.contains(receiverId)
                && !pausedIds.contains(receiverId)
                && !cutLinks.contains(Set.of(senderId, receiverId))
                && (lossRate == 0 || random.nextDouble() >= lossRate));
    return isDelivered ? Optional.ofNullable(processes.get(receiverId)) : Optional.empty();
  }

  List<NodeProcess> listActiveProcesses() {
    return processes.values().stream().filter(this::isActive).toList();
  }

  private boolean isActive(NodeProcess process) {
    return process.equals(processes.get(process.nodeId)) && !pausedIds.contains(process.nodeId);
  }

  /** Runs every loop of every node once, in random order. */
  void runRound() {
    time = time.plus(ROUND);
    List<Runnable> tasks = new ArrayList<>();
    processes
        .values()
        .forEach(
            process ->
                process.listTasks().forEach(task -> tasks.add(() -> tryTask(process, task))));
    shuffle(tasks).forEach(Runnable::run);
  }

  /** Runs {@code task} if {@code process} still runs. Returns whether it succeeded. */
  boolean tryTask(NodeProcess process, Runnable task) {
    if (!isActive(process)) {
      return false;
    }
    try {
      task.run();
      return true;
    } catch (SqlException e) {
      if (!e.equals(UNAVAILABLE)) {
        trace("node %d fails: %s", process.nodeId, e.getMessage());
      }
      return false;
    }
  }

  /** Sets what else may happen while a node waits for the replies to a poll. */
  void setInterruption(Runnable interruption) {
    this.interruption = interruption;
  }

  /** Sometimes lets the cluster run while {@code waiter} waits. Throws if that ends the process. */
  void interleave(NodeProcess waiter) {
    if (!isInterleaving && random.nextInt(16) == 0) {
      isInterleaving = true;
      interruption.run();
      isInterleaving = false;
    }
    if (!isActive(waiter)) {
      throw UNAVAILABLE;
    }
  }

  <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  <T> List<T> shuffle(Collection<T> values) {
    List<T> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void trace(String format, Object... arguments) {
    if (IS_TRACED) {
      System.out.println(time.toMillis() + " " + format.formatted(arguments));
    }
  }
}
