package dev.convoy.simulation.network;

import dev.convoy.simulation.environment.Hooks;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Implements the JDK's blocking sockets, for the SQL port and its clients. */
final class SimulatedSocket extends SocketImpl {
  private static final int BUFFER_BYTES = 64 << 10;

  private static boolean areFactoriesInstalled;

  private final Network network = Network.getCurrent();
  private final Queue<Link> backlog = new ArrayDeque<>();
  private final Queue<ByteBuffer> input = new ArrayDeque<>();
  private Link link;
  private Thread waitingThread;
  private int timeoutMillis;
  private boolean isListening;
  private boolean isClosed;

  @SuppressWarnings("deprecation") // Its replacement needs a change at each creation of a socket.
  static void installFactories() {
    if (!areFactoriesInstalled) {
      areFactoriesInstalled = true;
      try {
        Socket.setSocketImplFactory(SimulatedSocket::new);
        ServerSocket.setSocketFactory(SimulatedSocket::new);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  protected void create(boolean isStream) {}

  @Override
  protected void bind(InetAddress host, int localPort) {
    localport = localPort;
  }

  @Override
  protected void listen(int unusedBacklogSize) {
    isListening = true;
    network.listen(
        localport,
        accepted -> {
          backlog.add(accepted);
          LockSupport.unpark(waitingThread);
        });
  }

  @Override
  protected void accept(SocketImpl socket) throws IOException {
    waitUntil(() -> !backlog.isEmpty());
    ((SimulatedSocket) socket).attach(backlog.remove());
  }

  @Override
  protected void connect(String host, int remotePort) throws IOException {
    connect(InetAddress.getLoopbackAddress(), remotePort);
  }

  @Override
  protected void connect(SocketAddress remote, int unusedTimeoutMillis) throws IOException {
    connect(InetAddress.getLoopbackAddress(), ((InetSocketAddress) remote).getPort());
  }

  @Override
  protected void connect(InetAddress host, int remotePort) throws IOException {
    CompletableFuture<Link> connected = new CompletableFuture<>();
    network.connect(remotePort, connected::complete);
    if (connected.join() == null) {
      throw new ConnectException("port " + remotePort + " refused the connection");
    }
    attach(connected.join());
  }

  private void attach(Link connected) {
    link = connected;
    address = InetAddress.getLoopbackAddress();
    link.setInputListener(() -> LockSupport.unpark(waitingThread));
  }

  private void waitUntil(BooleanSupplier condition) throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    while (!isClosed && !condition.getAsBoolean()) {
      waitingThread = Thread.currentThread();
      if (waitingThread.isInterrupted()) {
        close();
      } else if (timeoutMillis == 0) {
        LockSupport.park();
      } else if (deadlineNanos > System.nanoTime()) {
        LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      } else {
        waitingThread = null;
        throw new SocketTimeoutException("no data within " + timeoutMillis + " ms");
      }
      waitingThread = null;
    }
    if (isClosed) {
      throw new SocketException("the socket is closed");
    }
  }

  @Override
  protected int available() {
    link.takeReceivedData().forEach(data -> input.add(ByteBuffer.wrap(data)));
    return input.isEmpty() ? 0 : input.element().remaining();
  }

  @Override
  protected InputStream getInputStream() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
          return 0;
        }
        waitUntil(() -> available() > 0 || link.hasInputEnded());
        if (input.isEmpty()) {
          return -1;
        }
        int count = Math.min(length, available());
        if (!input.element().get(target, offset, count).hasRemaining()) {
          input.remove();
        }
        return count;
      }

      @Override
      public int available() {
        return SimulatedSocket.this.available();
      }
    };
  }

  @Override
  protected OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] source, int offset, int length) throws IOException {
        if (isClosed || link.hasInputEnded()) {
          throw new SocketException("the connection is closed");
        }
        link.send(Arrays.copyOfRange(source, offset, offset + length));
      }
    };
  }

  @Override
  protected void close() {
    // The driver's cleaner closes abandoned connections on a thread of the JVM.
    if (isClosed || !Hooks.isSimulated()) {
      return;
    }
    isClosed = true;
    if (isListening) {
      network.stopListening(localport);
      backlog.forEach(Link::close);
    } else if (link != null) {
      link.close();
    }
    LockSupport.unpark(waitingThread);
  }

  @Override
  protected void sendUrgentData(int data) {
    throw new UnsupportedOperationException("urgent data is not simulated");
  }

  @Override
  public void setOption(int optionId, Object value) {
    if (optionId == SO_TIMEOUT) {
      timeoutMillis = (Integer) value;
    }
  }

  @Override
  public Object getOption(int optionId) {
    return switch (optionId) {
      case SO_TIMEOUT -> timeoutMillis;
      case SO_SNDBUF, SO_RCVBUF -> BUFFER_BYTES;
      case SO_BINDADDR -> InetAddress.getLoopbackAddress();
      default -> false;
    };
  }
}
