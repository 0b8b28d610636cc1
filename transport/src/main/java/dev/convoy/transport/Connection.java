package dev.convoy.transport;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ByteReader;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection: its outbound queue and its pending requests. Frames stay queued until both
 * ends have sent their greeting.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  /** What a connection reports, on its event loop. */
  interface Listener {
    void handleFrame(Connection connection, Frame frame);

    ByteBuf encodeHello(Connection connection);

    void handleClose(Connection connection);

    /** Called on any thread. */
    ProcessTable getProcessTable();
  }

  static final int UNKNOWN_PEER = Integer.MIN_VALUE;

  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  private static final CompletableFuture<Void> WRITABLE = CompletableFuture.allOf();

  private final Listener listener;
  private final boolean isOutbound;
  private final Map<Long, CompletableFuture<ByteReader>> pendingRequests =
      new ConcurrentHashMap<>();
  private final SilenceDetector silence = new SilenceDetector();
  private volatile int peerId;
  private volatile TrafficClass trafficClass;
  private volatile ProcessId peerProcess = new ProcessId(0, 0);
  private volatile boolean isHandshakeComplete;
  private List<ByteBuf> queue = new ArrayList<>();
  private long unwrittenBytes;
  private boolean isFlushRequested;
  private boolean isWriting;
  private ProcessTable sentTable = ProcessTable.EMPTY;
  private CompletableFuture<Void> writability = new CompletableFuture<>();
  private @Nullable Channel channel;
  private @Nullable SqlException failure;

  Connection(Listener listener, int peerId, TrafficClass trafficClass) {
    this.listener = listener;
    this.peerId = peerId;
    this.trafficClass = trafficClass;
    this.isOutbound = peerId != UNKNOWN_PEER;
  }

  int getPeerId() {
    return peerId;
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  ProcessId getPeerProcess() {
    return peerProcess;
  }

  boolean isOutbound() {
    return isOutbound;
  }

  boolean isHandshakeComplete() {
    return isHandshakeComplete;
  }

  void setPeer(int nodeId, ProcessId process) {
    peerId = nodeId;
    peerProcess = process;
  }

  void acceptHello(Frame.Hello hello) {
    trafficClass = hello.trafficClass();
    isHandshakeComplete = true;
  }

  /** Sends the queued frames, after this end's greeting if that is due. Call on the event loop. */
  void startWriting() {
    synchronized (this) {
      enqueueTableChanges(0);
      if (!isOutbound) {
        enqueue(0, listener.encodeHello(this));
      }
      isWriting = true;
    }
    flushQueue();
    scheduleSilenceCheck();
  }

  private void scheduleSilenceCheck() {
    if (!isClosed()) {
      var _ =
          getChannel()
              .eventLoop()
              .schedule(this::checkSilence, SilenceDetector.PERIOD_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void checkSilence() {
    switch (silence.finishPeriod(!pendingRequests.isEmpty())) {
      case NONE -> {}
      case PING -> ping(() -> {});
      case PONG -> {
        var _ = write(Frame.encode(Frame.Kind.PONG, 0, 0, null));
      }
      case CLOSE ->
          close(
              "it has delivered nothing for %d s"
                  .formatted(
                      SilenceDetector.TIMEOUT_PERIOD_COUNT * SilenceDetector.PERIOD_SECONDS));
    }
    scheduleSilenceCheck();
  }

  synchronized Channel getChannel() {
    return requireNonNull(channel);
  }

  synchronized boolean isClosed() {
    return failure != null;
  }

  /**
   * Queues a frame; the future completes when the connection is established and its queue is short.
   * Frames queued together share one system call.
   */
  synchronized CompletableFuture<Void> write(ByteBuf frame) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    if (isWriting) {
      enqueueTableChanges(queue.size());
    }
    enqueue(queue.size(), frame);
    silence.recordWrite();
    if (isWriting && !isFlushRequested && !tryDeferFlush()) {
      isFlushRequested = true;
      requireNonNull(channel).eventLoop().execute(this::flushQueue);
    }
    if (unwrittenBytes > MAX_QUEUED_BYTES && writability.isDone()) {
      writability = new CompletableFuture<>();
    }
    return writability;
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged table keeps its instance.
  private void enqueueTableChanges(int index) {
    ProcessTable table = listener.getProcessTable();
    if (table != sentTable) {
      enqueue(index, Frame.encode(Frame.Kind.PROCESSES, 0, 0, table.subtract(sentTable)));
      sentTable = table;
    }
  }

  private void enqueue(int index, ByteBuf frame) {
    queue.add(index, frame);
    unwrittenBytes += frame.readableBytes();
  }

  /** Runs {@code answerListener} if the peer answers a ping that is sent now. */
  void ping(Runnable answerListener) {
    // The ids of requests are positive.
    long requestId = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0);
    var _ =
        writeRequest(requestId, Frame.encode(Frame.Kind.PING, 0, requestId, null))
            .thenRun(answerListener);
  }

  /** Sends {@code refusal} in place of all queued frames, and closes the connection. */
  void refuse(Frame.Refusal refusal) {
    var _ = getChannel().writeAndFlush(Frame.encode(Frame.Kind.REFUSAL, 0, 0, refusal));
    close("its greeting was refused: " + refusal.handshakeResult());
  }

  CompletableFuture<ByteReader> writeRequest(long requestId, ByteBuf frame) {
    CompletableFuture<ByteReader> response = new CompletableFuture<>();
    pendingRequests.put(requestId, response);
    var _ = response.whenComplete((_, _) -> pendingRequests.remove(requestId));
    CompletableFuture<Void> written = write(frame);
    if (written.isCompletedExceptionally()) {
      response.completeExceptionally(written.exceptionNow());
    }
    return response;
  }

  @Nullable CompletableFuture<ByteReader> findRequest(long requestId) {
    return pendingRequests.get(requestId);
  }

  /** Closes the connection and fails everything that waits on it. */
  void close(String reason) {
    synchronized (this) {
      if (failure != null) {
        return;
      }
      failure = createFailure(peerId, reason);
      queue = new ArrayList<>();
      if (channel != null) {
        var _ = channel.close();
      }
    }
    listener.handleClose(this);
    failWaiters(reason);
  }

  /** Fails the pending requests and blocked senders. Their frames may still be delivered. */
  void failWaiters(String reason) {
    SqlException exception = createFailure(peerId, reason);
    CompletableFuture<Void> blocked;
    synchronized (this) {
      blocked = writability;
      writability = blocked.isDone() ? blocked : new CompletableFuture<>();
    }
    blocked.completeExceptionally(exception);
    pendingRequests.values().forEach(response -> response.completeExceptionally(exception));
  }

  static SqlException createFailure(int peerId, String reason) {
    return new SqlException(
        SqlState.CONNECTION_FAILURE, "connection to node " + peerId + " failed: " + reason);
  }

  @Override
  public synchronized void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (isClosed()) {
      var _ = context.close();
    } else if (isOutbound) {
      var _ = context.writeAndFlush(listener.encodeHello(this));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    silence.recordFrame();
    if (!isClosed()) {
      listener.handleFrame(this, (Frame) message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    silence.recordRead();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("closed by the peer");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn(
          "Closing the connection with {}: {}",
          context.channel().remoteAddress(),
          cause.toString());
    }
    close(cause.toString());
  }

  /** A longer queue blocks its senders until it is flushed. */
  private boolean tryDeferFlush() {
    return trafficClass != TrafficClass.BULK
        && unwrittenBytes <= MAX_QUEUED_BYTES / 2
        && writability.isDone()
        && WriteBatch.tryDeferFlush(requireNonNull(channel).eventLoop(), this::flushQueue);
  }

  private void flushQueue() {
    List<ByteBuf> frames;
    Channel target;
    synchronized (this) {
      frames = queue;
      isFlushRequested = false;
      queue = new ArrayList<>();
      target = requireNonNull(channel);
    }
    if (frames.isEmpty()) {
      return;
    }
    long byteCount = frames.stream().mapToLong(ByteBuf::readableBytes).sum();
    // Netty can fail one write and keep the channel open, which would leave a gap.
    ChannelFutureListener failureListener =
        written -> {
          if (!written.isSuccess()) {
            close(String.valueOf(written.cause()));
          }
        };

    for (ByteBuf frame : frames.subList(0, frames.size() - 1)) {
      target.write(frame).addListener(failureListener);
    }
    target
        .writeAndFlush(frames.getLast())
        .addListener(failureListener)
        .addListener(
            written -> {
              if (written.isSuccess()) {
                completeWrite(byteCount);
              }
            });
  }

  private void completeWrite(long byteCount) {
    CompletableFuture<Void> unblocked;
    synchronized (this) {
      unwrittenBytes -= byteCount;
      if (unwrittenBytes > MAX_QUEUED_BYTES / 2) {
        return;
      }
      unblocked = writability;
      writability = WRITABLE;
    }
    unblocked.complete(null);
  }
}
