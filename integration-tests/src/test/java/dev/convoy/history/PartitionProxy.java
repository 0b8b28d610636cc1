package dev.convoy.history;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;

/**
 * Forwards the connections between nodes, and can hold the bytes from one node to another, as a
 * network that drops packets does to TCP. Nodes listen on 127.0.0.1 and know each other by the same
 * ports on {@link #ADDRESS}.
 */
final class PartitionProxy implements AutoCloseable {
  static final InetAddress ADDRESS = InetAddress.ofLiteral("127.0.0.2");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Map<Integer, Process> processes;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Route> routes = ConcurrentHashMap.newKeySet();

  /** The process that gets the new connections for a node, where that is not the first. */
  private final Map<Integer, Integer> redirections = new ConcurrentHashMap<>();

  private volatile Duration delay = Duration.ZERO;
  private volatile BiPredicate<Integer, Integer> isBlocked = (_, _) -> false;

  private record Route(int callerId, Socket caller, int calleeId, Socket callee) {}

  /** {@code processes} is a live view, by the process ids of {@link FaultyCluster}. */
  PartitionProxy(Map<Integer, Process> processes) {
    this.processes = processes;
  }

  /** Starts forwarding to the cluster port of a node. */
  void addNode(int nodeId, int port) throws IOException {
    ServerSocket listener = new ServerSocket(port, 128, ADDRESS);
    sockets.add(listener);
    var _ =
        executor.submit(
            () -> {
              while (true) {
                Socket caller = listener.accept();
                var _ =
                    executor.submit(
                        () ->
                            forwardConnection(
                                caller, redirections.getOrDefault(nodeId, nodeId), port));
              }
            });
  }

  /** Holds the bytes from the first node id to the second wherever {@code predicate} is true. */
  void blockLinks(BiPredicate<Integer, Integer> predicate) {
    isBlocked = predicate;
  }

  /** Forwards the new connections for {@code nodeId} to {@code processId}. */
  void redirectNode(int nodeId, int processId) {
    redirections.put(nodeId, processId);
  }

  /** Closes the connections between two nodes, which discards their held bytes. */
  void closeConnections(int firstId, int secondId) throws IOException {
    for (Route route : routes) {
      if (List.of(route.callerId(), route.calleeId()).containsAll(List.of(firstId, secondId))) {
        route.caller().close();
        route.callee().close();
      }
    }
  }

  /** Delays all bytes by {@code oneWayDelay}, without limiting the throughput. */
  void setDelay(Duration oneWayDelay) {
    delay = oneWayDelay;
  }

  /** Delivers the held bytes, late. */
  void healLinks() {
    isBlocked = (_, _) -> false;
  }

  private boolean forwardConnection(Socket caller, int calleeId, int port)
      throws IOException, InterruptedException {
    Socket callee = new Socket();
    sockets.addAll(List.of(caller, callee));
    try (caller;
        callee) {
      int callerId = SocketOwner.findOwner(caller, processes);
      waitForLink(callerId, calleeId);
      callee.connect(new InetSocketAddress(FaultyCluster.getListenHost(calleeId), port));
      caller.setTcpNoDelay(true);
      callee.setTcpNoDelay(true);
      var _ = executor.submit(() -> copyBytes(callee, calleeId, caller, callerId));
      Route route = new Route(callerId, caller, calleeId, callee);
      routes.add(route);
      try {
        return copyBytes(caller, callerId, callee, calleeId);
      } finally {
        routes.remove(route);
      }
    } finally {
      sockets.remove(caller);
      sockets.remove(callee);
    }
  }

  private boolean copyBytes(Socket source, int sourceId, Socket target, int targetId)
      throws IOException, InterruptedException {
    try (ExecutorService delayedWriter =
        Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())) {
      Future<?> lastWrite = CompletableFuture.completedFuture(null);
      byte[] buffer = new byte[64 * 1024];
      for (int count = source.getInputStream().read(buffer);
          count >= 0;
          count = source.getInputStream().read(buffer)) {
        waitForLink(sourceId, targetId);
        if (delay.isZero() && lastWrite.isDone()) {
          target.getOutputStream().write(buffer, 0, count);
        } else {
          byte[] bytes = Arrays.copyOf(buffer, count);
          long dueNanos = System.nanoTime() + delay.toNanos();
          lastWrite =
              delayedWriter.submit(
                  () -> {
                    TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
                    target.getOutputStream().write(bytes);
                    return true;
                  });
        }
      }
      return true;
    } finally {
      // The end of a connection does not cross a blocked link either.
      waitForLink(sourceId, targetId);
      target.close();
    }
  }

  private void waitForLink(int sourceId, int targetId) throws InterruptedException {
    while (isBlocked.test(sourceId, targetId)) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void close() throws IOException {
    healLinks();
    for (Closeable socket : sockets) {
      socket.close();
    }
    executor.shutdownNow();
  }
}
