package dev.convoy.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Splits the inbound bytes into frames, and copies each byte once. The first frame is a greeting
 * and must be short.
 */
final class FrameDecoder extends SimpleChannelInboundHandler<ByteBuf> {
  private final ByteBuffer lengthBytes =
      ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private int maxLength = 1024;

  /** The frame being read; null while its length is. */
  private @Nullable ByteBuffer frame;

  /** The replies to the frames of one read share a packet. */
  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    new WriteBatch().flushWith(() -> decodeFrames(context, input));
  }

  @SuppressWarnings("ByteBufferBackingArray") // Both buffers are whole arrays.
  private void decodeFrames(ChannelHandlerContext context, ByteBuf input) {
    while (input.isReadable()) {
      ByteBuffer target = frame == null ? lengthBytes : frame;
      int count = Math.min(target.remaining(), input.readableBytes());
      input.readBytes(target.array(), target.position(), count);
      if (target.position(target.position() + count).hasRemaining()) {
        return;
      }
      if (frame == null) {
        int length = lengthBytes.getInt(0);
        if (length <= 0 || length > maxLength) {
          throw new TooLongFrameException(
              "frame length " + length + " is not between 1 and " + maxLength);
        }
        frame = ByteBuffer.allocate(length);
      } else {
        frame = null;
        lengthBytes.clear();
        maxLength = Transport.MAX_MESSAGE_BYTES;
        context.fireChannelRead(Frame.decode(target.array()));
      }
    }
  }
}
