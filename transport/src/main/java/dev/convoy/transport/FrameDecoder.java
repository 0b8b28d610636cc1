package dev.convoy.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Splits the inbound bytes into frames. The first frame is a greeting and must be short. */
final class FrameDecoder extends ByteToMessageDecoder {
  private int maxLength = 1024;

  /** The replies to the frames of one read share a packet. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    new WriteBatch()
        .flushWith(
            () -> {
              try {
                super.channelRead(context, bytes);
              } catch (Exception e) {
                context.fireExceptionCaught(e);
              }
            });
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    int length = input.getIntLE(input.readerIndex());
    if (length < 0 || length > maxLength) {
      input.skipBytes(input.readableBytes());
      throw new TooLongFrameException("frame length " + length + " exceeds " + maxLength);
    }
    if (input.readableBytes() >= Integer.BYTES + length) {
      byte[] bytes = new byte[length];
      input.skipBytes(Integer.BYTES).readBytes(bytes);
      maxLength = Transport.MAX_MESSAGE_BYTES;
      frames.add(Frame.decode(bytes));
    }
  }
}
