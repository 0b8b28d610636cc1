package dev.convoy.cluster.metadata;

import dev.convoy.cluster.metadata.MetadataCommand.CommitBatch;
import dev.convoy.cluster.schema.SchemaChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Logs the commits of several gateways as one entry. In a large cluster, each gateway has too few
 * commits to batch them itself, and every entry costs the leader an fsync and a request to each
 * follower. A commit after a quiet interval does not wait. See
 * journal/decisions/cluster/metadata_leader.md.
 */
final class CommitPacer {
  private static final int MIN_NODE_COUNT = 32;
  private static final Duration INTERVAL_PER_NODE = Duration.ofNanos(100_000);
  private static final int MAX_COUNTED_NODES = 200;

  private final Function<MetadataCommand, CompletableFuture<MetadataReply>> log;
  private final Function<Duration, CompletableFuture<Void>> timer;
  private final List<CommitBatch> waitingBatches = new ArrayList<>();
  private CompletableFuture<MetadataReply> groupReply = new CompletableFuture<>();
  private boolean isIntervalRunning;

  CommitPacer(
      Function<MetadataCommand, CompletableFuture<MetadataReply>> log,
      Function<Duration, CompletableFuture<Void>> timer) {
    this.log = log;
    this.timer = timer;
  }

  CompletableFuture<MetadataReply> submit(CommitBatch batch, int nodeCount) {
    // Schema changes can be large, so a group of them could exceed the size of an entry.
    if (nodeCount < MIN_NODE_COUNT
        || batch.requests().stream().anyMatch(CommitPacer::hasDefinitions)) {
      return log.apply(batch);
    }
    synchronized (this) {
      if (isIntervalRunning) {
        int index = waitingBatches.size();
        waitingBatches.add(batch);
        return groupReply.thenApply(
            reply ->
                reply instanceof MetadataReply.BatchResults(var results)
                    ? results.get(index)
                    : reply);
      }
      isIntervalRunning = true;
    }
    startInterval(INTERVAL_PER_NODE.multipliedBy(Math.min(nodeCount, MAX_COUNTED_NODES)));
    return log.apply(batch);
  }

  private static boolean hasDefinitions(CommitRequest request) {
    return !request.schemaChanges().stream()
        .allMatch(SchemaChange.RequireCopying.class::isInstance);
  }

  private void startInterval(Duration interval) {
    var _ = timer.apply(interval).thenRun(() -> endInterval(interval));
  }

  private void endInterval(Duration interval) {
    List<CommitBatch> batches;
    CompletableFuture<MetadataReply> reply;
    synchronized (this) {
      if (waitingBatches.isEmpty()) {
        isIntervalRunning = false;
        return;
      }
      batches = List.copyOf(waitingBatches);
      waitingBatches.clear();
      reply = groupReply;
      groupReply = new CompletableFuture<>();
    }
    startInterval(interval);
    var _ =
        log.apply(new MetadataCommand.CommitGroup(batches))
            .handle(
                (results, failure) ->
                    failure == null
                        ? reply.complete(results)
                        : reply.completeExceptionally(failure));
  }
}
