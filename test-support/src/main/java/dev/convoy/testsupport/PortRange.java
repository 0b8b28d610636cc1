package dev.convoy.testsupport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Consecutive loopback ports that no other test takes until {@link #close} or the exit of the JVM,
 * even while nothing listens on them.
 *
 * <p>Ranges are aligned, and the port after each range is its lock: the owner listens on it, so the
 * kernel arbitrates between JVMs and releases the range of one that crashes. All ranges lie outside
 * the ephemeral ports, which an outbound connection could take while a node is down.
 */
public final class PortRange implements AutoCloseable {
  public static final int PORT_COUNT = 63;

  private static final int ALIGNMENT = PORT_COUNT + 1;
  private static final int MIN_PORT = 20_000;
  private static final int MIN_UNPRIVILEGED_PORT = 1024;
  private static final int MAX_PORT = 65_535;
  private static final int MIN_RANGE_COUNT = 100;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  /** The garbage collector would close a lock that is unreachable. */
  private static final Set<ServerSocket> HELD_LOCKS = ConcurrentHashMap.newKeySet();

  private final ServerSocket lock;

  /** Both ports are inclusive. */
  record Range(int firstPort, int lastPort) {}

  private PortRange(ServerSocket lock) {
    this.lock = lock;
    HELD_LOCKS.add(lock);
  }

  public static PortRange reserve() {
    Range ephemeral = readEphemeralRange();
    List<Integer> firstPorts = new ArrayList<>(listFirstPorts(ephemeral));
    Collections.shuffle(firstPorts);
    return firstPorts.stream()
        .map(PortRange::tryReserve)
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "all %d port ranges outside the ephemeral ports %d to %d are in use"
                        .formatted(
                            firstPorts.size(), ephemeral.firstPort(), ephemeral.lastPort())));
  }

  /** Leaves the low ports to clusters that are started manually, unless too few others remain. */
  static List<Integer> listFirstPorts(Range ephemeral) {
    List<Integer> firstPorts =
        IntStream.rangeClosed(MIN_UNPRIVILEGED_PORT, MAX_PORT - PORT_COUNT)
            .filter(port -> (port - MIN_PORT) % ALIGNMENT == 0)
            .filter(
                port -> port + PORT_COUNT < ephemeral.firstPort() || port > ephemeral.lastPort())
            .boxed()
            .toList();
    List<Integer> highPorts = firstPorts.stream().filter(port -> port >= MIN_PORT).toList();
    return highPorts.size() >= MIN_RANGE_COUNT ? highPorts : firstPorts;
  }

  /** Other systems than Linux use the IANA range. */
  private static Range readEphemeralRange() {
    try {
      Scanner ports = new Scanner(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst());
      return new Range(ports.nextInt(), ports.nextInt());
    } catch (IOException _) {
      return new Range(49_152, MAX_PORT);
    }
  }

  /** Returns empty if the range is reserved, or if a process listens on one of its ports. */
  static Optional<PortRange> tryReserve(int firstPort) {
    PortRange range;
    try {
      range = new PortRange(new ServerSocket(firstPort + PORT_COUNT, 1, LOOPBACK));
    } catch (BindException _) {
      return Optional.empty();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (IntStream.range(0, PORT_COUNT).map(range::getPort).allMatch(PortRange::isFree)) {
      return Optional.of(range);
    }
    range.close();
    return Optional.empty();
  }

  public int getFirstPort() {
    return getPort(0);
  }

  public int getPort(int index) {
    return lock.getLocalPort() - PORT_COUNT + Objects.checkIndex(index, PORT_COUNT);
  }

  @Override
  public void close() {
    HELD_LOCKS.remove(lock);
    try {
      lock.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Binds without listening: a child process that another thread is starting holds a copy of the
   * probe for a moment, and a listening copy would block the port.
   */
  private static boolean isFree(int port) {
    try (Socket probe = new Socket()) {
      probe.setReuseAddress(true);
      probe.bind(new InetSocketAddress(LOOPBACK, port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
