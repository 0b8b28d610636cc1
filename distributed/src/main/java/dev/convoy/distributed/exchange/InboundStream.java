package dev.convoy.distributed.exchange;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The receiving end of one stream. */
final class InboundStream {
  /** The receiver index that stands for every receiver on the node. */
  static final int ALL_RECEIVERS = -1;

  private final int senderNodeId;
  private final Map<Integer, Inbox> inboxes;
  private final long windowBytes;
  private final ReceiveBuffer buffer;
  private final Consumer<Boolean> pauseSignal;
  private long bufferedBytes;
  private boolean isPaused;
  private long resumeBytes;
  private int nextFrameIndex;
  private volatile boolean isEnded;

  InboundStream(
      int senderNodeId,
      Map<Integer, Inbox> inboxes,
      long windowBytes,
      ReceiveBuffer buffer,
      Consumer<Boolean> pauseSignal) {
    this.senderNodeId = senderNodeId;
    this.inboxes = inboxes;
    this.windowBytes = windowBytes;
    this.buffer = buffer;
    this.pauseSignal = pauseSignal;
  }

  int getSenderNodeId() {
    return senderNodeId;
  }

  boolean isEnded() {
    return isEnded;
  }

  void acceptFrame(StreamMessage.Rows frame) {
    synchronized (this) {
      if (isEnded || frame.frameIndex() != nextFrameIndex++) {
        throw new SqlException(
            SqlState.CONNECTION_FAILURE,
            "frame "
                + frame.frameIndex()
                + " of exchange "
                + frame.exchangeId()
                + " from node "
                + senderNodeId
                + " is out of sequence");
      }
      // The last frame needs no pause.
      isEnded = frame.isLast();
    }
    ByteReader input = new ByteReader(frame.payload());
    while (input.getRemaining() > 0) {
      int receiverIndex = input.readVarInt();
      int length = input.readInt();
      int offset = input.skip(length);
      acceptChunk(
          receiverIndex,
          new Chunk(
              this,
              length,
              vectors ->
                  BatchCodec.readInto(new ByteReader(frame.payload(), offset, length), vectors),
              () -> {}));
    }
    if (frame.isLast()) {
      end();
    }
  }

  void acceptChunk(int receiverIndex, Chunk chunk) {
    Collection<Inbox> targets =
        receiverIndex == ALL_RECEIVERS
            ? inboxes.values()
            : List.of(requireNonNull(inboxes.get(receiverIndex)));
    chunk.setHolderCount(targets.size());
    addBufferedBytes(chunk.getByteCount());
    targets.forEach(inbox -> inbox.addChunk(chunk, isEnded));
  }

  void end() {
    isEnded = true;
    inboxes.values().forEach(Inbox::endStream);
  }

  synchronized void addBufferedBytes(long byteCount) {
    bufferedBytes += byteCount;
    boolean isWithinBudget = buffer.addBytes(byteCount);
    if (byteCount > 0) {
      resumeBytes = isWithinBudget ? windowBytes / 2 : 0;
    }
    boolean shouldPause = bufferedBytes > (isPaused || !isWithinBudget ? resumeBytes : windowBytes);
    if (shouldPause != isPaused && !isEnded) {
      isPaused = shouldPause;
      pauseSignal.accept(isPaused);
    }
  }
}
