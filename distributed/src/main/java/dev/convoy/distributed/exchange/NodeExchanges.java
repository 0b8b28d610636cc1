package dev.convoy.distributed.exchange;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.exchange.OutboundStream.StreamKey;
import dev.convoy.distributed.schedule.ForwardingPolicy;
import dev.convoy.distributed.schedule.Fragment;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.sort.MergeOperator;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Routing;
import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.MessageStream;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** All stream ends of one attempt on one node. They exist before any task runs. */
public final class NodeExchanges {
  static final long MIN_WINDOW_BYTES = 256 << 10;
  private static final long MAX_WINDOW_BYTES = 4 << 20;

  private final long attemptId;
  private final WorkerLayout layout;
  private final Transport transport;
  private final TrafficCounters counters;
  private final int nodeId;
  private final ReceiveBuffer buffer;
  private final Outbox outbox;
  private final Map<StreamKey, InboundStream> inboundStreams = new HashMap<>();
  private final Map<StreamKey, OutboundStream> outboundStreams = new HashMap<>();
  private final Map<ReceiverKey, List<Inbox>> inboxes = new HashMap<>();
  private final Map<Integer, ForwardedExchange> forwardedExchanges = new HashMap<>();

  /** Names one of the streams to a node. */
  @Tag("StreamSource")
  public record StreamSource(int exchangeId, int senderIndex) {}

  private record ReceiverKey(int exchangeId, int receiverIndex) {}

  /**
   * Opens the streams. Their windows together take about a quarter of the memory limit of {@code
   * resources}.
   */
  public NodeExchanges(
      long attemptId,
      List<Fragment> fragments,
      WorkerLayout layout,
      ForwardingPolicy policy,
      QueryResources resources,
      Transport transport,
      TrafficCounters counters) {
    this.attemptId = attemptId;
    this.layout = layout;
    this.transport = transport;
    this.counters = counters;
    this.nodeId = transport.getLocalNodeId();
    buffer = new ReceiveBuffer(resources.createReservation());
    outbox = new Outbox(fragments, resources);
    for (Fragment fragment : fragments) {
      forwardedExchanges.put(
          fragment.exchange().exchangeId(),
          new ForwardedExchange(
              attemptId, fragment, layout, policy, nodeId, buffer, id -> openStream(id, counters)));
      createInboundStreams(fragment, resources.getMemoryLimitBytes() / 4 / fragments.size());
      createOutboundStreams(fragment);
    }
  }

  /** Returns the rows that {@code exchange} delivers to one local worker. */
  public BatchSource openReceiver(Exchange exchange, int receiverIndex, TaskContext task) {
    List<SqlType> types = ColumnLayout.getTypes(exchange.getOutputColumns());
    List<BatchSource> readers =
        requireNonNull(inboxes.get(new ReceiverKey(exchange.exchangeId(), receiverIndex))).stream()
            .map(inbox -> inbox.openReader(types, task))
            .toList();
    return exchange.routing() instanceof Routing.Merge merge && readers.size() > 1
        ? new MergeOperator(
            readers, types, new RowOrder(exchange.getOutputColumns(), merge.order()))
        : readers.getFirst();
  }

  /**
   * Sends all of {@code input} from one local worker, and returns the bytes sent to other nodes.
   */
  public long sendAll(Fragment fragment, int senderIndex, BatchSource input, TaskContext task) {
    Map<Integer, OutboundStream> streams = new LinkedHashMap<>();
    for (int receiverNodeId : fragment.getReceiverNodeIds(layout, senderIndex)) {
      streams.put(
          receiverNodeId,
          requireNonNull(
              outboundStreams.get(
                  new StreamKey(fragment.exchange().exchangeId(), senderIndex, receiverNodeId))));
    }
    getForwardedExchange(fragment.exchange().exchangeId())
        .getBundles(senderIndex)
        .forEach(bundle -> task.await(bundle.start()));
    try (MemoryReservation reservation = task.getQuery().createReservation()) {
      new ExchangeSender(fragment, senderIndex, layout, streams, task, reservation).sendAll(input);
      task.await(outbox.sendLastFrames(fragment, () -> endStreams(streams.values())));
    }
    return streams.values().stream().mapToLong(OutboundStream::getSentBytes).sum();
  }

  /** Runs {@code sender}, and flushes its messages with the frames that wait for others. */
  public void flushFramesWith(Runnable sender) {
    outbox.flushWith(sender);
  }

  /**
   * Call once, holding no lock. The future completes when this node has forwarded all bundles, and
   * fails as soon as one cannot be sent.
   */
  public CompletableFuture<Void> startForwarding() {
    CompletableFuture<?>[] forwarders =
        forwardedExchanges.values().stream()
            .map(exchange -> exchange.startForwarding(outbox))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture<Void> all = CompletableFuture.allOf(forwarders);
    for (CompletableFuture<?> forwarder : forwarders) {
      var _ = forwarder.handle((_, cause) -> cause != null && all.completeExceptionally(cause));
    }
    return all;
  }

  public void acceptMessage(int peerNodeId, StreamMessage message) {
    switch (message) {
      case StreamMessage.Rows rows -> acceptFrame(rows);
      case StreamMessage.Bundle bundle ->
          getForwardedExchange(bundle.exchangeId()).acceptBundle(bundle);
      case StreamMessage.Forwarded forwarded -> {
        forwarded.frames().forEach(this::acceptFrame);
        getForwardedExchange(forwarded.exchangeId()).markForwarded(peerNodeId);
      }
      case StreamMessage.Flow flow ->
          requireNonNull(
                  outboundStreams.get(
                      new StreamKey(flow.exchangeId(), flow.senderIndex(), peerNodeId)))
              .setPaused(flow.isPaused());
    }
  }

  /** Returns the nodes from which a message has yet to arrive. */
  public Set<Integer> getAwaitedSenders() {
    Set<Integer> peers = new HashSet<>();
    inboundStreams.forEach(
        (key, stream) -> {
          // In this order, because a forwarded frame ends its stream while its cell is pending.
          if (!getForwardedExchange(key.exchangeId()).isPending(stream.getSenderNodeId())
              && !stream.isEnded()) {
            peers.add(stream.getSenderNodeId());
          }
        });
    forwardedExchanges.values().forEach(exchange -> exchange.collectAwaitedNodes(peers));
    return peers;
  }

  /** Returns the streams whose last frame has been written to the connection with a node. */
  public List<StreamSource> listWrittenStreams(int receiverNodeId) {
    return outboundStreams.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().receiverNodeId() == receiverNodeId
                    && entry.getValue().isLastFrameWritten())
        .map(entry -> new StreamSource(entry.getKey().exchangeId(), entry.getKey().senderIndex()))
        .toList();
  }

  public boolean hasReceivedLastFrame(StreamSource source) {
    return requireNonNull(
            inboundStreams.get(new StreamKey(source.exchangeId(), source.senderIndex(), nodeId)))
        .isEnded();
  }

  /** Returns whether a bundle of {@code senderNodeId} has been forwarded to this node. */
  public boolean isForwarded(int senderNodeId) {
    return forwardedExchanges.values().stream()
        .anyMatch(exchange -> exchange.isForwarded(senderNodeId));
  }

  /** Returns the nodes with which a stream has not ended, or through which streams pass. */
  public Set<Integer> getActivePeers() {
    Set<Integer> peers = getAwaitedSenders();
    forwardedExchanges.values().forEach(exchange -> exchange.collectDestinationNodes(peers));
    inboundStreams.values().stream()
        .filter(stream -> !stream.isEnded())
        .forEach(stream -> peers.add(stream.getSenderNodeId()));
    outboundStreams.forEach(
        (key, stream) -> {
          if (!stream.isEnded()) {
            peers.add(key.receiverNodeId());
          }
        });
    return peers;
  }

  /** Drops the rows that {@code exchange} delivers to one local worker, if it runs at all. */
  public void discardRows(Exchange exchange, int receiverIndex) {
    inboxes
        .getOrDefault(new ReceiverKey(exchange.exchangeId(), receiverIndex), List.of())
        .forEach(Inbox::discardChunks);
  }

  /** Returns the number of chunks that all exchanges have delivered to one local worker. */
  public long countArrivedChunks(int receiverIndex) {
    return inboxes.entrySet().stream()
        .filter(entry -> entry.getKey().receiverIndex() == receiverIndex)
        .flatMap(entry -> entry.getValue().stream())
        .mapToLong(Inbox::getArrivedChunkCount)
        .sum();
  }

  /** Drops everything that is not yet read, which resumes all paused senders. */
  public void discardAll() {
    inboxes.values().forEach(list -> list.forEach(Inbox::discardChunks));
  }

  private static CompletableFuture<Void> endStreams(Collection<OutboundStream> streams) {
    return CompletableFuture.allOf(
        streams.stream().map(OutboundStream::end).toArray(CompletableFuture<?>[]::new));
  }

  private ForwardedExchange getForwardedExchange(int exchangeId) {
    return requireNonNull(forwardedExchanges.get(exchangeId));
  }

  private MessageStream<StreamMessage> openStream(int peerNodeId, TrafficCounters streamCounters) {
    return transport.openStream(peerNodeId, StreamMessage.ENDPOINT, streamCounters);
  }

  private void acceptFrame(StreamMessage.Rows rows) {
    requireNonNull(inboundStreams.get(new StreamKey(rows.exchangeId(), rows.senderIndex(), nodeId)))
        .acceptFrame(rows);
  }

  private void createInboundStreams(Fragment fragment, long bufferBytes) {
    int[] receivers = layout.getWorkerIndexes(fragment.target(), nodeId);
    if (receivers.length == 0) {
      return;
    }
    int exchangeId = fragment.exchange().exchangeId();
    int[] senders = fragment.getSenderIndexes(layout, nodeId);
    long windowBytes = Math.clamp(bufferBytes / senders.length, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    boolean isMerged = fragment.exchange().routing() instanceof Routing.Merge;
    Map<Integer, Inbox> shared =
        isMerged ? Map.of() : createInboxes(fragment, receivers, senders.length);
    for (int senderIndex : senders) {
      StreamKey key = new StreamKey(exchangeId, senderIndex, nodeId);
      inboundStreams.put(
          key,
          new InboundStream(
              layout.getNodeId(senderIndex),
              isMerged ? createInboxes(fragment, receivers, 1) : shared,
              windowBytes,
              buffer,
              isPaused -> signalFlow(key, isPaused)));
    }
  }

  private Map<Integer, Inbox> createInboxes(Fragment fragment, int[] receivers, int streamCount) {
    int exchangeId = fragment.exchange().exchangeId();
    Map<Integer, Inbox> created = new HashMap<>();
    for (int receiverIndex : receivers) {
      Inbox inbox = new Inbox(streamCount, fragment.isLimited());
      created.put(receiverIndex, inbox);
      inboxes
          .computeIfAbsent(new ReceiverKey(exchangeId, receiverIndex), _ -> new ArrayList<>())
          .add(inbox);
    }
    return created;
  }

  private void createOutboundStreams(Fragment fragment) {
    for (int senderIndex : layout.getWorkerIndexes(fragment.exchange().source(), nodeId)) {
      for (int receiverNodeId : fragment.getReceiverNodeIds(layout, senderIndex)) {
        StreamKey key =
            new StreamKey(fragment.exchange().exchangeId(), senderIndex, receiverNodeId);
        outboundStreams.put(
            key,
            new OutboundStream(
                attemptId,
                key,
                () ->
                    openStream(
                        receiverNodeId,
                        fragment.isBypass(layout, senderIndex, receiverNodeId)
                            ? new TrafficCounters()
                            : counters),
                receiverNodeId == nodeId
                    ? null
                    : getForwardedExchange(key.exchangeId())
                        .findBundle(senderIndex, receiverNodeId),
                inboundStreams.get(key)));
      }
    }
  }

  private void signalFlow(StreamKey key, boolean isPaused) {
    OutboundStream localSender = outboundStreams.get(key);
    if (localSender != null) {
      localSender.setPaused(isPaused);
    } else {
      counters.frames().increment();
      transport.send(
          layout.getNodeId(key.senderIndex()),
          StreamMessage.FLOW_ENDPOINT,
          new StreamMessage.Flow(attemptId, key.exchangeId(), key.senderIndex(), isPaused));
    }
  }
}
