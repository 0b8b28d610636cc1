package dev.convoy.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The listening socket, the event loops and TLS. */
final class Sockets implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final int GREETING_TIMEOUT_SECONDS = 30;
  private static final int MAX_INBOUND_CONNECTIONS = 8192;

  private final EventLoopGroup controlLoops;
  private final EventLoopGroup dataLoops;
  private final @Nullable SslContext serverTls;
  private final @Nullable SslContext clientTls;
  private final AtomicInteger inboundCount = new AtomicInteger();
  private final DelayedAckHandler delayedAcks = new DelayedAckHandler();
  private final Channel serverChannel;

  Sockets(TransportConfiguration configuration, Supplier<Connection> inboundConnections) {
    InetSocketAddress address = configuration.listenAddress();
    TransportConfiguration.TlsFiles tls = configuration.tls();
    if (tls == null && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException("listening on " + address + " requires TLS credentials");
    }
    try {
      serverTls =
          tls == null
              ? null
              : SslContextBuilder.forServer(tls.certificate().toFile(), tls.privateKey().toFile())
                  .trustManager(tls.authorityCertificate().toFile())
                  .clientAuth(ClientAuth.REQUIRE)
                  .protocols("TLSv1.3")
                  .build();
      // Nodes share one certificate authority and name themselves in the greeting, so host names
      // are not checked.
      clientTls =
          tls == null
              ? null
              : SslContextBuilder.forClient()
                  .keyManager(tls.certificate().toFile(), tls.privateKey().toFile())
                  .trustManager(tls.authorityCertificate().toFile())
                  .endpointIdentificationAlgorithm(null)
                  .protocols("TLSv1.3")
                  .build();
    } catch (SSLException e) {
      throw new IllegalArgumentException(
          "cannot load TLS credentials " + tls + ": " + e.getMessage(), e);
    }
    controlLoops = createLoops("control", 1);
    dataLoops =
        createLoops("data", Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4));
    // An accepted connection's traffic class is unknown until its greeting, so all start on the
    // data loops.
    ChannelFuture bound =
        new ServerBootstrap()
            .group(controlLoops, dataLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                createInitializer(channel -> acceptChannel(channel, inboundConnections.get())))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      stopLoops();
      throw new UncheckedIOException(
          new IOException(
              "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause()));
    }
    serverChannel = bound.channel();
    schedule(delayedAcks::restoreDelays, Peer.TICK_MILLIS);
  }

  InetSocketAddress getListenAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  void connect(InetSocketAddress address, Connection connection) {
    new Bootstrap()
        .group(connection.getTrafficClass() == TrafficClass.CONTROL ? controlLoops : dataLoops)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .handler(createInitializer(channel -> initializeChannel(channel, clientTls, connection)))
        .connect(address)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                connection.close(String.valueOf(connected.cause().getMessage()));
              }
            });
  }

  /**
   * Moves an accepted control connection to the control loop, then runs {@code continuation} there.
   */
  void moveToControlLoop(Channel channel, Runnable continuation) {
    channel
        .deregister()
        .addListener(_ -> controlLoops.register(channel).addListener(_ -> continuation.run()));
  }

  /** Runs {@code task} periodically on the control loop. */
  void schedule(Runnable task, long periodMillis) {
    var _ =
        controlLoops.scheduleWithFixedDelay(
            task, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    serverChannel.close().awaitUninterruptibly();
    stopLoops();
  }

  private void acceptChannel(Channel channel, Connection connection) {
    channel.closeFuture().addListener(_ -> inboundCount.decrementAndGet());
    if (inboundCount.incrementAndGet() > MAX_INBOUND_CONNECTIONS) {
      var _ = channel.close();
    } else {
      initializeChannel(channel, serverTls, connection);
    }
  }

  private void initializeChannel(Channel channel, @Nullable SslContext tls, Connection connection) {
    // The default shrinks to 64 bytes, and would split a burst of frames into many reads.
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(32 << 10, 32 << 10, 256 << 10));
    if (LinkDelayHandler.CONFIGURED_DELAY.isPositive()) {
      channel.pipeline().addLast(new LinkDelayHandler(LinkDelayHandler.CONFIGURED_DELAY));
    }
    if (Epoll.isAvailable()) {
      channel.pipeline().addLast(delayedAcks);
    }
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new FrameDecoder(), connection);
    var _ =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  if (!connection.isHandshakeComplete()) {
                    connection.close("no greeting within " + GREETING_TIMEOUT_SECONDS + " s");
                  }
                },
                GREETING_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }

  private static EventLoopGroup createLoops(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory("transport-" + name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  private void stopLoops() {
    var stopped = dataLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    controlLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    stopped.awaitUninterruptibly();
  }
}
