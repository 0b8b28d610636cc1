package dev.convoy.simulation.network;

import dev.convoy.simulation.environment.Scheduler;
import dev.convoy.simulation.environment.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The connections of one seed, and their faults. */
public final class Network {
  public static final int CLIENT_HOST = 0;

  private static final long CONNECT_RETRY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int CONNECT_ATTEMPT_COUNT = 5;
  private static final long MAX_RETRANSMISSION_NANOS = Duration.ofMillis(300).toNanos();

  /** Netty and the JDK create channels and sockets without arguments. */
  private static Network current;

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final FrameMonitor frames;
  private final Map<String, Integer> hostsByProcessName = new HashMap<>();
  private final Map<Integer, Listener> listenersByPort = new HashMap<>();
  private final Set<Link> links = new LinkedHashSet<>();
  private BiPredicate<Integer, Integer> isBlocked = (_, _) -> false;
  private LongSupplier delayNanos = () -> 0;
  private int nextLinkNumber;

  private record Listener(SimulatedProcess process, Consumer<Link> acceptor) {}

  private Network(Scheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
    frames = new FrameMonitor(scheduler, random.split());
  }

  /** Creates the network that all later channels and sockets use. */
  public static Network install(Scheduler scheduler, SplittableRandom random) {
    SimulatedSocket.installFactories();
    current = new Network(scheduler, random);
    return current;
  }

  static Network getCurrent() {
    return current;
  }

  public FrameMonitor getFrames() {
    return frames;
  }

  public void addProcess(SimulatedProcess process, int host) {
    hostsByProcessName.put(process.toString(), host);
  }

  /** Sets the source of the one-way delays between nodes. Clients have none. */
  public void setDelay(LongSupplier delayNanos) {
    this.delayNanos = delayNanos;
  }

  /** Holds back the data for which {@code isBlocked} accepts the sending and the receiving node. */
  public void setPartition(BiPredicate<Integer, Integer> isBlocked) {
    this.isBlocked = isBlocked;
    for (Link link : links) {
      var _ = scheduler.schedule(random.nextLong(MAX_RETRANSMISSION_NANOS), link::deliverDueData);
    }
  }

  /** Returns the open ends of connections between nodes. */
  public List<Link> listClusterLinks() {
    return listLinks(Link::isBetweenNodes);
  }

  /** Returns the clients' open ends. */
  public List<Link> listClientLinks() {
    return listLinks(link -> link.getHost() == CLIENT_HOST);
  }

  /**
   * Closes the sockets of a dead process. If {@code isSilent}, as after the loss of its machine,
   * other nodes get no notice, and lose the data in flight.
   */
  public void removeProcess(SimulatedProcess process, boolean isSilent) {
    listenersByPort.values().removeIf(listener -> listener.process() == process);
    for (Link link : listLinks(candidate -> candidate.getProcess() == process)) {
      if (isSilent && link.isBetweenNodes()) {
        link.closeSilently();
      } else {
        link.close();
      }
    }
  }

  private List<Link> listLinks(Predicate<Link> condition) {
    return links.stream().filter(link -> !link.isClosed() && condition.test(link)).toList();
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  void listen(int port, Consumer<Link> acceptor) {
    listenersByPort.put(port, new Listener(scheduler.getCurrentProcess(), acceptor));
  }

  void stopListening(int port) {
    listenersByPort.remove(port);
  }

  /** Passes the caller's end to {@code callback}, or null if the attempt fails. */
  void connect(int port, Consumer<Link> callback) {
    SimulatedProcess process = scheduler.getCurrentProcess();
    var _ = scheduler.schedule(0, () -> tryConnect(process, port, callback, 1));
  }

  private void tryConnect(
      SimulatedProcess process, int port, Consumer<Link> callback, int attemptNumber) {
    if (!process.isAlive()) {
      return;
    }
    Listener listener = listenersByPort.get(port);
    if (listener == null || attemptNumber > CONNECT_ATTEMPT_COUNT) {
      process.runAsProcess(() -> callback.accept(null));
      return;
    }
    int host = getHost(process);
    int peerHost = getHost(listener.process());
    if (isBlocked(host, peerHost) || isBlocked(peerHost, host)) {
      var _ =
          scheduler.schedule(
              CONNECT_RETRY_NANOS, () -> tryConnect(process, port, callback, attemptNumber + 1));
      return;
    }
    Link outbound = new Link(this, process, host, nextLinkNumber++);
    Link inbound = new Link(this, listener.process(), peerHost, nextLinkNumber++);
    outbound.pairWith(inbound);
    links.add(outbound);
    links.add(inbound);
    listener.process().runAsProcess(() -> listener.acceptor().accept(inbound));
    process.runAsProcess(() -> callback.accept(outbound));
  }

  private int getHost(SimulatedProcess process) {
    return hostsByProcessName.getOrDefault(process.toString(), CLIENT_HOST);
  }

  boolean isBlocked(int sender, int receiver) {
    return sender != CLIENT_HOST && receiver != CLIENT_HOST && isBlocked.test(sender, receiver);
  }

  long drawDelayNanos() {
    return delayNanos.getAsLong();
  }

  void removeLink(Link link) {
    links.remove(link);
  }
}
