package dev.convoy.distributed.exchange;

import static java.util.Objects.requireNonNull;

import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.MessageStream;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.EncodedBatchBuilder;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sending end of one stream. Rows for the local node are handed over without encoding. */
final class OutboundStream {
  private static final int FRAME_BYTES = 96 << 10;

  private final StreamKey key;
  private final long attemptId;
  private final Gate flow = new Gate();
  private final @Nullable InboundStream localEnd;
  private final Supplier<MessageStream<StreamMessage>> opener;
  private final @Nullable OutboundBundle bundle;
  private @Nullable MessageStream<StreamMessage> messages;
  private ByteWriter buffer = new ByteWriter();
  private final Queue<EncodedBatchBuilder> recycledBuilders = new ConcurrentLinkedQueue<>();
  private int frameCount;
  private long sentBytes;
  private volatile boolean isEnded;
  private volatile boolean isLastFrameWritten;

  /** Names a stream within one attempt. */
  record StreamKey(int exchangeId, int senderIndex, int receiverNodeId) {}

  /** With a {@code bundle}, the stream is opened only if it becomes too long for that. */
  OutboundStream(
      long attemptId,
      StreamKey key,
      Supplier<MessageStream<StreamMessage>> opener,
      @Nullable OutboundBundle bundle,
      @Nullable InboundStream localEnd) {
    this.attemptId = attemptId;
    this.key = key;
    this.opener = opener;
    this.bundle = bundle;
    this.localEnd = localEnd;
    if (bundle == null) {
      messages = opener.get();
    } else {
      bundle.registerStream();
    }
  }

  boolean isLocal() {
    return localEnd != null;
  }

  boolean isEnded() {
    return isEnded;
  }

  /** Returns false for a stream that is local or in a bundle. */
  boolean isLastFrameWritten() {
    return isLastFrameWritten;
  }

  long getSentBytes() {
    return sentBytes;
  }

  int getBufferedBytes() {
    return buffer.getSize();
  }

  void setPaused(boolean isPaused) {
    flow.setClosed(isPaused);
  }

  /** Sends the rows of {@code builder}, and returns an empty builder to use instead. */
  EncodedBatchBuilder sendRows(
      int receiverIndex, EncodedBatchBuilder builder, List<SqlType> types, TaskContext task) {
    if (localEnd == null) {
      encodeBatch(receiverIndex, builder.toBatch(), buffer);
      sendFullFrame(task);
      builder.clear();
      return builder;
    }
    handOver(receiverIndex, builder.toBatch(), () -> recycledBuilders.add(builder), task);
    EncodedBatchBuilder recycled = recycledBuilders.poll();
    if (recycled == null) {
      return new EncodedBatchBuilder(types);
    }
    recycled.clear();
    return recycled;
  }

  /** Gives a local receiver a batch that the sender no longer modifies. */
  void handOver(int receiverIndex, Batch batch, Runnable recycler, TaskContext task) {
    flow.awaitOpen(task);
    InboundStream stream = requireNonNull(localEnd);
    stream.acceptChunk(
        receiverIndex,
        new Chunk(stream, batch.getRetainedBytes() + batch.getRowCount(), _ -> batch, recycler));
  }

  /** Sends what {@link #encodeBatch} wrote. */
  void sendEncoded(ByteWriter encoded, TaskContext task) {
    buffer.writeBytes(encoded.getBuffer(), 0, encoded.getSize());
    sendFullFrame(task);
  }

  static void encodeBatch(int receiverIndex, Batch batch, ByteWriter output) {
    output.writeVarLong(receiverIndex);
    int lengthOffset = output.extend(Integer.BYTES);
    BatchCodec.write(batch, output);
    output.setInt(lengthOffset, output.getSize() - lengthOffset - Integer.BYTES);
  }

  void flushFrame(TaskContext task) {
    if (buffer.getSize() > 0) {
      flow.awaitOpen(task);
      sentBytes += buffer.getSize();
      task.await(sendFrame(false));
      buffer.clear();
    }
  }

  /** Sends the last frame. The future fails if the connection cannot be established. */
  CompletableFuture<Void> end() {
    isEnded = true;
    if (localEnd != null) {
      localEnd.end();
      return CompletableFuture.allOf();
    }
    sentBytes += buffer.getSize();
    CompletableFuture<Void> written =
        messages == null && requireNonNull(bundle).acceptsStream(buffer.getSize())
            ? bundle.addStream(key.receiverNodeId(), buffer::toByteArray)
            : sendFrame(true).thenRun(() -> isLastFrameWritten = true);
    buffer = new ByteWriter();
    return written;
  }

  private void sendFullFrame(TaskContext task) {
    if (buffer.getSize() >= FRAME_BYTES) {
      flushFrame(task);
    }
  }

  private CompletableFuture<Void> sendFrame(boolean isLast) {
    StreamMessage.Rows frame =
        new StreamMessage.Rows(
            attemptId,
            key.exchangeId(),
            key.senderIndex(),
            frameCount++,
            isLast,
            buffer.toByteArray());
    if (messages != null) {
      return messages.send(frame);
    }
    messages = opener.get();
    return CompletableFuture.allOf(messages.send(frame), requireNonNull(bundle).omitStream());
  }
}
