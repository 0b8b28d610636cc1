package dev.convoy.simulation.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;

/** Replaces Netty's socket channel. */
public final class SimulatedChannel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);

  private final Network network = Network.getCurrent();
  private final ChannelConfig config = createConfig(this);
  private Link link;
  private boolean isOpen = true;
  private boolean isReading;

  public SimulatedChannel() {
    this(null, null);
  }

  SimulatedChannel(Channel parent, Link link) {
    super(parent);
    this.link = link;
  }

  /** Returns a configuration that accepts and ignores the options of sockets. */
  static ChannelConfig createConfig(Channel channel) {
    return new DefaultChannelConfig(channel) {
      @Override
      public <T> boolean setOption(ChannelOption<T> option, T value) {
        return true;
      }
    };
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new AbstractUnsafe() {
      @Override
      public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        network.connect(
            ((InetSocketAddress) remote).getPort(),
            connected -> runOnLoop(() -> finishConnect(connected, promise)));
      }
    };
  }

  private void finishConnect(Link connected, ChannelPromise promise) {
    link = connected;
    if (connected == null || !isOpen) {
      promise.tryFailure(new ConnectException("connection refused or timed out"));
      doClose();
    } else {
      promise.trySuccess();
      pipeline().fireChannelActive();
    }
  }

  private void runOnLoop(Runnable task) {
    if (!eventLoop().isShuttingDown()) {
      eventLoop().execute(task);
    }
  }

  @Override
  protected void doBeginRead() {
    link.setInputListener(() -> runOnLoop(this::readInput));
    if (!isReading) {
      runOnLoop(this::readInput);
    }
  }

  private void readInput() {
    // A channel that moves to another loop reads again after its registration.
    if (!isRegistered() || !eventLoop().inEventLoop() || !isOpen) {
      return;
    }
    List<byte[]> data = link.takeReceivedData();
    boolean hasInputEnded = link.hasInputEnded();
    if (!data.isEmpty()) {
      isReading = true;
      pipeline().fireChannelRead(Unpooled.wrappedBuffer(data.toArray(byte[][]::new)));
      pipeline().fireChannelReadComplete();
      isReading = false;
    }
    if (hasInputEnded) {
      var _ = close();
    }
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer buffer) {
    for (Object frame; (frame = buffer.current()) != null; buffer.remove()) {
      network.getFrames().sendFrame(link, ByteBufUtil.getBytes((ByteBuf) frame));
    }
  }

  @Override
  protected void doClose() {
    isOpen = false;
    if (link != null) {
      link.close();
    }
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBind(SocketAddress address) {
    throw new UnsupportedOperationException("an outbound channel cannot bind " + address);
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return null;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return null;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isActive() {
    return isOpen && link != null;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }
}
