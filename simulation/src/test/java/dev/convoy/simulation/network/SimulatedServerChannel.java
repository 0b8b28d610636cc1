package dev.convoy.simulation.network;

import io.netty.channel.AbstractServerChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/** Replaces Netty's server socket channel. */
public final class SimulatedServerChannel extends AbstractServerChannel {
  private final Network network = Network.getCurrent();
  private final ChannelConfig config = SimulatedChannel.createConfig(this);
  private InetSocketAddress address;
  private boolean isOpen = true;

  @Override
  protected void doBind(SocketAddress localAddress) {
    address = (InetSocketAddress) localAddress;
    network.listen(
        address.getPort(),
        link ->
            eventLoop()
                .execute(() -> pipeline().fireChannelRead(new SimulatedChannel(this, link))));
  }

  @Override
  protected void doClose() {
    if (isActive()) {
      network.stopListening(address.getPort());
    }
    isOpen = false;
  }

  @Override
  protected void doBeginRead() {}

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return true;
  }

  @Override
  protected SocketAddress localAddress0() {
    return address;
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
    return isOpen && address != null;
  }
}
