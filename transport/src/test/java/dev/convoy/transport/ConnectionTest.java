package dev.convoy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class ConnectionTest implements Connection.Listener {
  /** Netty fails only the write's promise if it cannot copy a frame to direct memory. */
  @Test
  void sendsNoFrameAfterAFailedOne() {
    ByteBuf failingFrame = Unpooled.copyInt(1);
    ByteBuf laterFrame = Unpooled.copyInt(2);
    Connection connection = new Connection(this, 2, TrafficClass.BULK);
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object frame, ChannelPromise promise) {
                var _ =
                    frame.equals(failingFrame)
                        ? promise.setFailure(new OutOfMemoryError("direct memory"))
                        : context.write(frame, promise);
              }
            },
            connection);
    var _ = connection.write(failingFrame);
    var _ = connection.write(laterFrame.copy());
    connection.startWriting();

    assertThat(connection.isClosed()).isTrue();
    assertThat(channel.outboundMessages()).doesNotContain(laterFrame);
  }

  @Override
  public void handleFrame(Connection connection, Frame frame) {}

  @Override
  public ByteBuf encodeHello(Connection connection) {
    return Unpooled.copyInt(0);
  }

  @Override
  public void handleClose(Connection connection) {}

  @Override
  public ProcessTable getProcessTable() {
    return ProcessTable.EMPTY;
  }
}
