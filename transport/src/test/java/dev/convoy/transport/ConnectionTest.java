package dev.convoy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConnectionTest implements Connection.Listener {
  /**
   * Netty fails only the write's promise if it cannot copy a frame to direct memory. Small frames
   * share one write.
   */
  @ParameterizedTest
  @ValueSource(ints = {4, 400_000})
  void sendsNoFrameAfterAFailedOne(int byteCount) {
    ByteBuf failingMarker = Unpooled.copyInt(0x01010101);
    ByteBuf laterFrame = Unpooled.copyInt(0x02020202);
    Connection connection = new Connection(this, 2, TrafficClass.BULK);
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object frame, ChannelPromise promise) {
                var _ =
                    ByteBufUtil.indexOf(failingMarker, (ByteBuf) frame) >= 0
                        ? promise.setFailure(new OutOfMemoryError("direct memory"))
                        : context.write(frame, promise);
              }
            },
            connection);
    var _ =
        connection.write(Unpooled.buffer().writeBytes(failingMarker.copy()).writeZero(byteCount));
    var _ = connection.write(laterFrame.copy());
    connection.startWriting();

    assertThat(connection.isClosed()).isTrue();
    assertThat(channel.outboundMessages())
        .noneMatch(sent -> ByteBufUtil.indexOf(laterFrame, (ByteBuf) sent) >= 0);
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
