package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.AcceptedLosses;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;

/** Commits this node's transactions in batches. A batch is retried until it has an answer. */
final class Committer {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(15);

  /** A command that accepts a loss waits longer than this for a node that has fallen silent. */
  private static final Duration MAX_UNCONFIRMED_DELAY = Duration.ofSeconds(1);

  private static final int MAX_BATCH_WEIGHT = 2048;
  private static final int SCHEMA_BYTES_PER_WEIGHT = 2048;
  private static final int MAX_SCHEMA_BYTES = 64 << 20;

  private final MetadataClient metadata;
  private final GatewayLease lease;
  private final ObjLongConsumer<CommitRequest> listener;
  private final Batcher<WeightedRequest, MetadataReply> batcher =
      new Batcher<>(
          batch -> sendBatch(batch.stream().map(WeightedRequest::request).toList()),
          WeightedRequest::weight,
          MAX_BATCH_WEIGHT);
  private final AtomicLong lastBatchNumber = new AtomicLong();

  private record WeightedRequest(CommitRequest request, int weight) {}

  /** {@code listener} gets each commit and its version, before the transaction is finished. */
  Committer(MetadataClient metadata, GatewayLease lease, ObjLongConsumer<CommitRequest> listener) {
    this.listener = listener;
    this.metadata = metadata;
    this.lease = lease;
  }

  /**
   * Returns the commit version, and finishes the transaction once it can no longer commit. Throws
   * 08007 if the outcome is unknown; after any other failure it has not committed. A transaction
   * that the log has rejected stays active, so that the caller can abort it or send it again.
   */
  long commit(CommitRequest request) {
    TransactionId transaction = request.transaction();
    long metadataLossEra = metadata.getAcceptedLosses().getMetadataEra();
    Stopwatch stopwatch = Stopwatch.createStarted();
    CompletableFuture<MetadataReply> reply = batcher.submit(weighRequest(request));
    return switch (awaitReply(reply, transaction)) {
      case MetadataReply.Committed(long version) -> {
        listener.accept(request, version);
        lease.finishTransaction(transaction);
        requireNoLaterLoss(request, metadataLossEra);
        if (stopwatch.elapsed().compareTo(MAX_UNCONFIRMED_DELAY) > 0) {
          confirmLateReply(version);
        }
        yield version;
      }
      case MetadataReply.Rejected rejected -> throw rejected.toException();
      default -> throw lease.handleEndedEpoch(transaction.epoch());
    };
  }

  /** Throws 08007 if a loss that may include the commit was accepted before its reply arrived. */
  private void requireNoLaterLoss(CommitRequest request, long metadataLossEra) {
    AcceptedLosses losses = metadata.getAcceptedLosses();
    if (losses.getMetadataEra() != metadataLossEra
        || request.participants().stream()
            .anyMatch(shard -> shard.position().getEra() < losses.getShardEra(shard.shardId()))) {
      throw createPossibleLoss();
    }
  }

  /** Asks the metadata group, because a node that was cut off is not told of a loss. */
  private void confirmLateReply(long commitVersion) {
    boolean mayBeLost;
    try {
      mayBeLost = metadata.mayHaveLostCommit(commitVersion).join();
    } catch (CompletionException e) {
      throw createUnknownOutcome(SqlException.from(e).getMessage(), e);
    }
    if (mayBeLost) {
      throw createPossibleLoss();
    }
  }

  private static SqlException createPossibleLoss() {
    return new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "the transaction may be part of a loss of data that an operator accepted during its commit");
  }

  /** Throws 54000 for a request whose log entry would be too large for the members to exchange. */
  private static WeightedRequest weighRequest(CommitRequest request) {
    long byteCount = 0;
    for (var sizes = RecordCodec.measureEach(request.schemaChanges()).iterator();
        sizes.hasNext(); ) {
      byteCount += sizes.nextInt();
      if (byteCount > MAX_SCHEMA_BYTES) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the schema changes of one transaction, with the definitions that they replace, exceed the limit of %d MiB"
                .formatted(MAX_SCHEMA_BYTES >> 20));
      }
    }
    return new WeightedRequest(
        request, 1 + request.participants().size() + (int) (byteCount / SCHEMA_BYTES_PER_WEIGHT));
  }

  private MetadataReply awaitReply(
      CompletableFuture<MetadataReply> reply, TransactionId transaction) {
    try {
      return requireNonNull(
          Uninterruptibles.getUninterruptibly(
              reply, REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    } catch (TimeoutException e) {
      String cause = "the metadata group did not answer within " + REPLY_TIMEOUT.toSeconds() + " s";
      if (batcher.withdraw(reply)) {
        lease.finishTransaction(transaction);
        throw Futures.createUnavailable("the transaction was rolled back: " + cause);
      }
      // Until the log has answered, the commit may still arrive, so shards must keep the writes.
      var _ = reply.thenRun(() -> lease.finishTransaction(transaction));
      throw createUnknownOutcome(cause, e);
    } catch (ExecutionException e) {
      lease.finishAfterEpoch(transaction);
      throw createUnknownOutcome(SqlException.from(e).getMessage(), e);
    }
  }

  private static SqlException createUnknownOutcome(String cause, Exception failure) {
    return new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "the transaction may or may not have committed: " + cause,
        failure);
  }

  /** A lost entry may have committed a batch that was first sent in an earlier {@code era}. */
  private List<MetadataReply> requireKnownOutcomes(List<MetadataReply> results, long era) {
    if (metadata.getEra() != era
        && results.stream().allMatch(MetadataReply.EpochEnded.class::isInstance)) {
      throw new SqlException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the metadata group may have lost entries since the commit was sent");
    }
    return results;
  }

  /** The transactions of an older epoch than the batch's are rejected, as that epoch has ended. */
  private CompletableFuture<List<MetadataReply>> sendBatch(List<CommitRequest> requests) {
    long epoch =
        requests.stream().mapToLong(request -> request.transaction().epoch()).max().orElseThrow();
    long era = metadata.getEra();
    return lease.executeInEpoch(
        epoch,
        new MetadataCommand.CommitBatch(epoch, lastBatchNumber.incrementAndGet(), requests),
        MetadataReply.BatchResults.class,
        reply -> requireKnownOutcomes(reply.results(), era));
  }
}
