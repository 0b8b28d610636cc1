package dev.convoy.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps connections in the mode in which Linux delays acknowledgements. Linux leaves that mode
 * whenever the delay expires without a reply, so a rarely used connection acknowledges every
 * message at once. That doubles the packets that a coordinator handles while its query waits.
 */
@ChannelHandler.Sharable
final class DelayedAckHandler extends ChannelInboundHandlerAdapter {
  // Twice the kernel's delay, whose expiry would reset the option again.
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  private final Map<Channel, Long> lastReadNanos = new ConcurrentHashMap<>();

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    lastReadNanos.put(context.channel(), System.nanoTime());
    context.fireChannelReadComplete();
  }

  /** Call periodically. */
  void restoreDelays() {
    long now = System.nanoTime();
    lastReadNanos.forEach(
        (channel, nanos) -> {
          if (now - nanos >= IDLE_NANOS && lastReadNanos.remove(channel, nanos)) {
            try {
              channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
            } catch (ChannelException _) {
              // The channel has been closed since its last read.
            }
          }
        });
  }
}
