package dev.convoy.cluster.gateway;

import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.LockRequest;
import dev.convoy.cluster.lock.NodeLockTable;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.cluster.metadata.Epochs;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The messages of this node's table locks: to the metadata group, and to and from other nodes. */
final class LockClient {
  private static final Endpoint<Confirmation, Blockers> CONFIRM =
      new Endpoint<>(
          "gateway.confirmLock", TrafficClass.CONTROL, Confirmation.class, Blockers.class);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_BATCH_SIZE = 1024;

  private final Transport transport;
  private final MetadataClient metadata;
  private final MetadataReader reader;
  private final GatewayLease lease;
  private final NodeLockTable table;
  private final PeerRouter router;
  private final Batcher<Change, List<Long>> batcher =
      new Batcher<>(this::sendBatch, change -> change.requests().size(), MAX_BATCH_SIZE);
  private final LockPollQueue predecessorPolls = new LockPollQueue();

  /**
   * Separate, so that the first request of a lock queue does not wait for its successors' polls.
   */
  private final LockPollQueue confirmationPolls = new LockPollQueue();

  private final AtomicLong lastBatchNumber = new AtomicLong();
  private final AtomicLong lastRequestNumber = new AtomicLong();

  /** The last epoch of this node in which it has read the queues. */
  private final AtomicLong synchronizedEpoch = new AtomicLong();

  private record Change(List<LockRequest> requests, boolean isRelease) {}

  /**
   * Asks the process of {@code epoch} about {@code request}, which leads its queue at {@code
   * index}.
   */
  @Tag("Confirmation")
  record Confirmation(long epoch, long index, LockRequest request) {}

  @Tag("Blockers")
  record Blockers(List<LockRequest> requests) {}

  LockClient(
      Transport transport,
      MetadataClient metadata,
      MetadataReader reader,
      GatewayLease lease,
      NodeLockTable table,
      PeerRouter router) {
    this.transport = transport;
    this.metadata = metadata;
    this.reader = reader;
    this.lease = lease;
    this.table = table;
    this.router = router;
    transport.registerHandler(CONFIRM, (_, confirmation) -> serveConfirmation(confirmation));
  }

  NodeLockTable getTable() {
    return table;
  }

  LockRequest createRequest(
      TransactionId transaction, RelationLock lock, List<LockMode> heldModes) {
    return new LockRequest(transaction, lastRequestNumber.incrementAndGet(), lock, heldModes);
  }

  /** Returns whether {@code request} is granted. Only an epoch's first one sends a message. */
  boolean addLocalRequest(LockRequest request) {
    long epoch = request.transaction().epoch();
    if (synchronizedEpoch.get() < epoch) {
      // A request that was logged before the epoch began does not ask this node to confirm it.
      Futures.await(reader.read());
      synchronizedEpoch.accumulateAndGet(epoch, Math::max);
    }
    return table.addLocalRequest(request);
  }

  /** Logs {@code request}, and returns the live epochs. It is not queued if its own is missing. */
  CompletableFuture<List<Long>> logRequest(LockRequest request) {
    return batcher.submit(new Change(List.of(request), false));
  }

  /**
   * Releases or withdraws {@code requests}. The release of logged ones is retried until it
   * succeeds.
   */
  CompletableFuture<?> releaseRequests(List<LockRequest> requests) {
    List<LockRequest> logged = new ArrayList<>();
    for (LockRequest request : requests) {
      if (request.lock().mode().isLocal()) {
        table.removeLocalRequest(request);
      } else {
        logged.add(request);
      }
    }
    return logged.isEmpty() ? CompletableFuture.allOf() : batcher.submit(new Change(logged, true));
  }

  /**
   * Returns a future that completes when the waiter for {@code blockers} may poll again: with a
   * permit, or once its last predecessor is released. The caller cancels it if it stops waiting.
   */
  CompletableFuture<?> requestPoll(long relationId, List<LockRequest> blockers) {
    if (!arePredecessors(blockers)) {
      return confirmationPolls.requestPermit(relationId, blockers.size());
    }
    CompletableFuture<Void> permit = predecessorPolls.requestPermit(relationId, blockers.size());
    CompletableFuture<?> poll =
        CompletableFuture.anyOf(permit, table.getReleaseFuture(blockers.getLast()));
    var _ = poll.whenComplete((_, _) -> permit.cancel(false));
    return poll;
  }

  /** Returns whether {@code blockers} are logged requests, and not the result of confirmations. */
  static boolean arePredecessors(List<LockRequest> blockers) {
    return !blockers.isEmpty() && !blockers.getLast().lock().mode().isLocal();
  }

  /** See {@link NodeLockTable#confirmRequest}. The result is empty if the node gives no answer. */
  CompletableFuture<Optional<List<LockRequest>>> requestConfirmation(
      long epoch, LockRequest request) {
    return transport
        .call(
            router.selectNextHop(Epochs.getNodeId(epoch)),
            CONFIRM,
            new Confirmation(epoch, table.getIndex(), request),
            CONFIRMATION_TIMEOUT)
        .thenApply(blockers -> Optional.of(blockers.requests()))
        .exceptionally(_ -> Optional.empty());
  }

  /** Returns those of {@code epochs} that have ended. That of a silent node is ended first. */
  CompletableFuture<List<Long>> endSilentEpochs(Set<Long> epochs) {
    Set<TransactionId> transactions =
        epochs.stream().map(LockClient::createEpochProbe).collect(Collectors.toSet());
    return metadata
        .findFinished(transactions, transactions)
        .thenApply(finished -> finished.stream().map(TransactionId::epoch).toList());
  }

  /** Asks the metadata leader whether {@code epoch} has ended. */
  CompletableFuture<Boolean> hasEpochEnded(long epoch) {
    return metadata
        .findFinished(Set.of(createEpochProbe(epoch)), Set.of())
        .thenApply(finished -> !finished.isEmpty());
  }

  /** No heartbeat declares this transaction finished, so only the end of {@code epoch} does. */
  private static TransactionId createEpochProbe(long epoch) {
    return new TransactionId(epoch, Long.MAX_VALUE);
  }

  private CompletableFuture<Blockers> serveConfirmation(Confirmation confirmation) {
    int nodeId = Epochs.getNodeId(confirmation.epoch());
    if (nodeId != transport.getLocalNodeId()) {
      return transport.call(nodeId, CONFIRM, confirmation, CONFIRMATION_TIMEOUT);
    }
    LockRequest request = confirmation.request();
    boolean isCurrent = table.getIndex() >= confirmation.index() && table.isQueued(request);
    CompletableFuture<?> read = isCurrent ? CompletableFuture.allOf() : reader.read();
    // A commit of an earlier process may be in flight, and this one does not know its locks.
    return read.thenCompose(_ -> lease.getEpoch())
        .thenApply(
            epoch ->
                Optional.of(request)
                    .filter(_ -> epoch == confirmation.epoch())
                    .flatMap(table::confirmRequest)
                    .map(Blockers::new)
                    .orElseThrow(
                        () ->
                            Futures.createUnavailable(
                                "node " + nodeId + " cannot confirm " + confirmation)));
  }

  private CompletableFuture<List<List<Long>>> sendBatch(List<Change> changes) {
    List<LockRequest> added = new ArrayList<>();
    List<LockRequest> released = new ArrayList<>();
    changes.forEach(change -> (change.isRelease() ? released : added).addAll(change.requests()));
    long epoch =
        Stream.concat(added.stream(), released.stream())
            .mapToLong(request -> request.transaction().epoch())
            .max()
            .orElseThrow();
    return lease.executeInEpoch(
        epoch,
        new MetadataCommand.ChangeLocks(epoch, lastBatchNumber.incrementAndGet(), added, released),
        MetadataReply.LiveEpochs.class,
        reply -> Collections.nCopies(changes.size(), reply.epochs()));
  }
}
