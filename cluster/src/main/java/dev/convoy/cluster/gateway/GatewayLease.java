package dev.convoy.cluster.gateway;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.metadata.Epochs;
import dev.convoy.cluster.metadata.Heartbeat;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.metadata.NodeHealth;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's epoch, the transactions that it has open, and the ids that it hands out. */
final class GatewayLease {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayLease.class);
  private static final int ID_COUNTER_BITS = 40;
  private static final Duration RETRY_TIMEOUT = Duration.ofDays(365);

  private final NodeDescriptor localNode;
  private final MetadataClient metadata;
  private final TopologyCache topology;

  /** By sequence, a future that completes when the transaction has committed or never will. */
  private final Map<Long, CompletableFuture<Void>> activeTransactions = new HashMap<>();

  /** The active transactions whose commit may still be logged until their epoch has ended. */
  private final Set<TransactionId> undecidedTransactions = new HashSet<>();

  /** 0 until the first registration. The number of the latest one prefixes the ids. */
  private final AtomicLong nextId = new AtomicLong();

  private CompletableFuture<Long> epoch =
      CompletableFuture.failedFuture(new IllegalStateException("not registered"));
  private long nonce = ThreadLocalRandom.current().nextLong();
  private long nextSequence;
  private volatile long registrationEra;

  GatewayLease(NodeDescriptor localNode, MetadataClient metadata, TopologyCache topology) {
    this.localNode = localNode;
    this.metadata = metadata;
    this.topology = topology;
  }

  /** Returns the current epoch, and registers if there is none. */
  synchronized CompletableFuture<Long> getEpoch() {
    // A new era may have ended the epoch. If it has not, the same nonce gets the same epoch.
    if (epoch.isCompletedExceptionally()
        || (epoch.isDone() && registrationEra != metadata.getEra())) {
      epoch = register();
    }
    return epoch;
  }

  boolean hasRegistered() {
    return nextId.get() != 0;
  }

  /** Registers again, unless {@code endedEpoch} has already been replaced. */
  synchronized void replaceEpoch(long endedEpoch) {
    if (epoch.state() == Future.State.SUCCESS && epoch.resultNow() == endedEpoch) {
      LOG.warn("The lease of this node has expired; its open transactions are aborted");
      nonce++;
      epoch = register();
    }
  }

  /** Replaces {@code endedEpoch}, and returns the failure of its transactions. */
  SqlException handleEndedEpoch(long endedEpoch) {
    replaceEpoch(endedEpoch);
    return SqlException.createConflict(
        ConflictReason.TRANSACTION_INVALID,
        "the transaction was aborted, because its node was out of contact with the cluster",
        null);
  }

  /**
   * Sends {@code command} until it has a reply. After a failure, also of {@code replyMapper}, its
   * effect is unknown. Ending {@code commandEpoch} then settles its commits and releases its locks.
   */
  <R extends MetadataReply, T> CompletableFuture<T> executeInEpoch(
      long commandEpoch, MetadataCommand command, Class<R> replyType, Function<R, T> replyMapper) {
    return metadata
        .execute(command, replyType, RETRY_TIMEOUT)
        .thenApply(replyMapper)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                replaceEpoch(commandEpoch);
              }
            });
  }

  /** The sequence follows the clock, so that it orders transactions by age across gateways. */
  TransactionId beginTransaction() {
    long currentEpoch = Futures.await(getEpoch());
    synchronized (this) {
      long sequence =
          Math.max(nextSequence, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
      nextSequence = sequence + 1;
      activeTransactions.put(sequence, new CompletableFuture<>());
      return new TransactionId(currentEpoch, sequence);
    }
  }

  /** Declares that {@code transaction} has committed or never will. Shards then drop its locks. */
  synchronized void finishTransaction(TransactionId transaction) {
    getFinishFuture(transaction).complete(null);
    activeTransactions.remove(transaction.sequence());
  }

  /** Returns a future that {@link #finishTransaction} completes while it holds this monitor. */
  synchronized CompletableFuture<Void> getFinishFuture(TransactionId transaction) {
    return activeTransactions.getOrDefault(transaction.sequence(), CompletableFuture.allOf());
  }

  /** Finishes {@code transaction} with the first heartbeat of a later epoch. */
  synchronized void finishAfterEpoch(TransactionId transaction) {
    undecidedTransactions.add(transaction);
  }

  synchronized int getActiveTransactionCount() {
    return activeTransactions.size();
  }

  /** Returns the first of {@code count} consecutive ids that no node has used or will use. */
  long allocateIds(int count) {
    if (!hasRegistered()) {
      Futures.await(getEpoch());
    }
    return nextId.getAndAdd(count);
  }

  synchronized Heartbeat createHeartbeat(
      long currentEpoch, NodeHealth health, Heartbeat.OldestSnapshot oldestSnapshot) {
    for (TransactionId transaction : List.copyOf(undecidedTransactions)) {
      if (transaction.epoch() < currentEpoch) {
        undecidedTransactions.remove(transaction);
        finishTransaction(transaction);
      }
    }
    return new Heartbeat(
        currentEpoch,
        health,
        oldestSnapshot,
        nextSequence,
        Set.copyOf(activeTransactions.keySet()),
        topology.getTopology().version());
  }

  private CompletableFuture<Long> register() {
    return metadata
        .registerGateway(new MetadataCommand.RegisterGateway(localNode, nonce))
        .thenApply(
            registered -> {
              registrationEra = metadata.getEra();
              topology.offer(registered.topology());
              nextId.accumulateAndGet(
                  Epochs.getRegistrationNumber(registered.epoch()) << ID_COUNTER_BITS, Math::max);
              return registered.epoch();
            });
  }
}
