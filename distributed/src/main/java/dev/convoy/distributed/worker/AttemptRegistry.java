package dev.convoy.distributed.worker;

import dev.convoy.distributed.cache.NodeCache;
import dev.convoy.distributed.exchange.EarlyFrames;
import dev.convoy.distributed.exchange.NodeExchanges;
import dev.convoy.distributed.exchange.StreamMessage;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.schedule.ShardOpener;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.NodeResources;
import dev.convoy.transport.Transport;
import dev.convoy.types.HeapShare;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that run on this node: starts them on request, routes their messages, and ends those
 * whose peers are lost.
 */
public final class AttemptRegistry {
  // How long frames wait for their attempt's request, and how long late frames are recognized.
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Transport transport;
  private final NodeResources resources;
  private final ShardOpener shardOpener;
  private final NodeCache cache;
  private final TemplateCache templates = new TemplateCache(HeapShare.PLAN_TEMPLATES.getBytes());
  private final Map<Long, Slot> slots = new ConcurrentHashMap<>();
  private final Set<NodeAttempt> running = ConcurrentHashMap.newKeySet();

  private final LongAdder startedCount = new LongAdder();

  public AttemptRegistry(Transport transport, NodeResources resources, ShardOpener shardOpener) {
    this.transport = transport;
    this.resources = resources;
    this.shardOpener = shardOpener;
    cache = new NodeCache(resources.getCacheBytes());
    transport.registerReceiver(StreamMessage.ENDPOINT, this::routeMessage);
    transport.registerReceiver(StreamMessage.FLOW_ENDPOINT, this::routeMessage);
    transport.registerReceiver(
        AttemptStart.Stop.ENDPOINT,
        (_, stop) -> getSlot(stop.attemptId()).deliver(NodeAttempt::stop));
    transport.registerHandler(
        AttemptStart.ENDPOINT,
        (_, start) ->
            CompletableFuture.supplyAsync(() -> startRemote(start), Thread::startVirtualThread)
                .thenCompose(NodeAttempt::getReport));
    transport.registerReceiver(
        SenderReport.ENDPOINT,
        (_, report) ->
            getSlot(report.attemptId()).deliver(attempt -> attempt.acceptReport(report)));
    transport.registerReceiver(AttemptInquiry.ENDPOINT, this::answerInquiry);
    transport.registerReceiver(AttemptInquiry.Reply.ENDPOINT, this::handleReply);
    transport.registerReceiver(AttemptStatus.Request.ENDPOINT, this::sendStatus);
    FetchService fetches = new FetchService(this, shardOpener);
    transport.registerHandler(
        FetchService.ENDPOINT,
        (_, request) ->
            CompletableFuture.supplyAsync(
                () -> fetches.serveRequest(request), Thread::startVirtualThread));
    transport.addDisconnectListener(this::handleDisconnect);
  }

  /** Starts this node's tasks. The caller must release the attempt. */
  public NodeAttempt start(
      long attemptId,
      AttemptStart.Program program,
      Map<Integer, byte[]> readTokens,
      Function<TableDescriptor, Batch> virtualTables,
      Consumer<SenderReport> reportListener) {
    NodeAttempt attempt =
        new NodeAttempt(
            attemptId, program, virtualTables, reportListener, transport, resources, cache);
    // Without an exchange no message can arrive.
    Slot slot = program.options().layout().workers().isEmpty() ? new Slot() : getSlot(attemptId);
    running.add(attempt);
    startedCount.add(program.options().isWarmUp() ? 0 : 1);
    slot.attach(attempt);
    var _ =
        attempt
            .getReport()
            .thenRun(
                () -> {
                  running.remove(attempt);
                  slot.expire();
                });
    attempt.startTasks(readTokens, shardOpener);
    return attempt;
  }

  public NodeCache getCache() {
    return cache;
  }

  public TemplateCache getTemplates() {
    return templates;
  }

  public long getStartedCount() {
    return startedCount.sum();
  }

  /** Returns zero if no attempt runs. */
  public Duration getOldestAge() {
    return Duration.ofNanos(running.stream().mapToLong(NodeAttempt::getAgeNanos).max().orElse(0));
  }

  public int getRunningCount() {
    return running.size();
  }

  /** Limits the time for which frames wait for others, and that of fetches. Call once per tick. */
  public void handleTick() {
    running.forEach(NodeAttempt::handleTick);
  }

  /** Probes the peers of slow attempts and forgets old ones. */
  public void checkPeers() {
    Map<Integer, List<AttemptInquiry.Entry>> inquiries = new HashMap<>();
    for (NodeAttempt attempt : running) {
      if (attempt.getAgeNanos() > SchedulingConfig.PEER_CHECK_AGE_NANOS) {
        attempt.getRequiredPeers().forEach(this::checkPeer);
        for (int peerId : attempt.getAwaitedPeers()) {
          inquiries
              .computeIfAbsent(peerId, _ -> new ArrayList<>())
              .add(
                  new AttemptInquiry.Entry(attempt.getAttemptId(), attempt.isKnownStarted(peerId)));
        }
      }
    }
    inquiries.forEach(
        (peerId, entries) ->
            transport.send(peerId, AttemptInquiry.ENDPOINT, new AttemptInquiry(entries)));
    slots.values().removeIf(Slot::isForgettable);
  }

  private NodeAttempt startRemote(AttemptStart start) {
    NodeAttempt attempt =
        startForPeer(start.attemptId(), templates.loadProgram(start), start.readTokens());
    attempt.release();
    return attempt;
  }

  /** As {@link #start}, for another coordinator. */
  NodeAttempt startForPeer(
      long attemptId, AttemptStart.Program program, Map<Integer, byte[]> readTokens) {
    return start(
        attemptId,
        program,
        readTokens,
        table -> {
          throw new IllegalArgumentException(
              "virtual table " + table.name() + " is readable only on the coordinator");
        },
        _ -> {});
  }

  private void routeMessage(int peerId, StreamMessage message) {
    Slot slot = getSlot(message.attemptId());
    slot.limitEarlyMessage(peerId, message);
    slot.deliver(attempt -> attempt.acceptMessage(peerId, message));
  }

  private void sendStatus(int coordinatorId, AttemptStatus.Request request) {
    AttemptStatus.State state =
        running.stream()
            .filter(attempt -> attempt.getAttemptId() == request.attemptId())
            .findAny()
            .map(NodeAttempt::getState)
            .orElse(AttemptStatus.State.IDLE);
    transport.send(
        coordinatorId, AttemptStatus.ENDPOINT, new AttemptStatus(request.attemptId(), state));
  }

  private void answerInquiry(int peerId, AttemptInquiry inquiry) {
    List<Long> endedIds =
        inquiry.entries().stream()
            .filter(this::hasEnded)
            .map(AttemptInquiry.Entry::attemptId)
            .toList();
    List<AttemptInquiry.EndedStreams> endedStreams = new ArrayList<>();
    for (AttemptInquiry.Entry entry : inquiry.entries()) {
      Slot slot = slots.get(entry.attemptId());
      NodeAttempt attempt = slot == null ? null : slot.findAttempt();
      List<NodeExchanges.StreamSource> sources =
          attempt == null ? List.of() : attempt.getExchanges().listWrittenStreams(peerId);
      if (!sources.isEmpty()) {
        endedStreams.add(new AttemptInquiry.EndedStreams(entry.attemptId(), sources));
      }
    }
    if (!endedIds.isEmpty() || !endedStreams.isEmpty()) {
      transport.send(
          peerId, AttemptInquiry.Reply.ENDPOINT, new AttemptInquiry.Reply(endedIds, endedStreams));
    }
  }

  /** Unless the attempt is known to have started here, its request may still be in transit. */
  private boolean hasEnded(AttemptInquiry.Entry entry) {
    Slot slot = slots.get(entry.attemptId());
    return entry.isStarted()
        ? slot == null || slot.findAttempt() == null
        : slot != null && slot.isExpired();
  }

  private void handleReply(int peerId, AttemptInquiry.Reply reply) {
    for (long attemptId : reply.endedAttemptIds()) {
      failIfAwaiting(attemptId, peerId, attempt -> attempt.getAwaitedPeers().contains(peerId));
    }
    for (AttemptInquiry.EndedStreams streams : reply.endedStreams()) {
      failIfAwaiting(
          streams.attemptId(),
          peerId,
          attempt ->
              !streams.sources().stream().allMatch(attempt.getExchanges()::hasReceivedLastFrame));
    }
  }

  private void failIfAwaiting(
      long attemptId, int peerId, Predicate<NodeAttempt> awaitsLostMessage) {
    getSlot(attemptId)
        .deliver(
            attempt -> {
              if (awaitsLostMessage.test(attempt)) {
                attempt.fail(
                    new SqlException(
                        SqlState.CONNECTION_FAILURE,
                        "node "
                            + transport.getLocalNodeId()
                            + " lost the last message of node "
                            + peerId),
                    peerId);
              }
            });
  }

  private void checkPeer(int peerId) {
    if (transport.isReachable(peerId)) {
      transport.probe(peerId);
    } else {
      handleDisconnect(peerId);
    }
  }

  private void handleDisconnect(int peerId) {
    for (NodeAttempt attempt : running) {
      if (attempt.getRequiredPeers().contains(peerId)) {
        failDisconnected(attempt, peerId);
      }
    }
  }

  private void failDisconnected(NodeAttempt attempt, int peerId) {
    attempt.fail(
        new SqlException(
            SqlState.CONNECTION_FAILURE,
            "node " + transport.getLocalNodeId() + " lost its connection to node " + peerId),
        peerId);
  }

  private Slot getSlot(long attemptId) {
    return slots.computeIfAbsent(attemptId, _ -> new Slot());
  }

  /**
   * Holds the messages that overtake an attempt's request, and absorbs those that arrive after its
   * end.
   */
  private final class Slot {
    private final List<Consumer<NodeAttempt>> earlyMessages = new ArrayList<>();
    private @Nullable NodeAttempt attempt;
    private @Nullable EarlyFrames earlyFrames;
    private boolean isExpired;
    private long changeNanos = System.nanoTime();

    synchronized void limitEarlyMessage(int peerId, StreamMessage message) {
      if (attempt != null || isExpired) {
        return;
      }
      if (earlyFrames == null) {
        earlyFrames = new EarlyFrames(transport, resources.openQuery(Long.MAX_VALUE));
      }
      try {
        earlyFrames.addMessage(peerId, message);
      } catch (SqlException outOfMemory) {
        // The attempt fails when its request arrives.
        expire();
      }
    }

    private void releaseEarlyFrames() {
      if (earlyFrames != null) {
        earlyFrames.close();
        earlyFrames = null;
      }
    }

    void deliver(Consumer<NodeAttempt> message) {
      NodeAttempt target;
      synchronized (this) {
        target = attempt;
        if (target == null && !isExpired) {
          earlyMessages.add(message);
        }
      }
      if (target != null) {
        message.accept(target);
      }
    }

    synchronized void attach(NodeAttempt started) {
      if (isExpired) {
        started.fail(
            new SqlException(
                SqlState.CONNECTION_FAILURE,
                "the request arrived after its frames were discarded"));
      }
      if (earlyFrames != null) {
        earlyFrames.resumeStreams(peerId -> failDisconnected(started, peerId));
      }
      releaseEarlyFrames();
      earlyMessages.forEach(message -> message.accept(started));
      earlyMessages.clear();
      attempt = started;
    }

    synchronized @Nullable NodeAttempt findAttempt() {
      return attempt;
    }

    synchronized boolean isExpired() {
      return isExpired;
    }

    synchronized void expire() {
      attempt = null;
      isExpired = true;
      releaseEarlyFrames();
      earlyMessages.clear();
      changeNanos = System.nanoTime();
    }

    synchronized boolean isForgettable() {
      if (attempt != null || System.nanoTime() - changeNanos < RETENTION_NANOS) {
        return false;
      }
      boolean wasExpired = isExpired;
      expire();
      return wasExpired;
    }
  }
}
