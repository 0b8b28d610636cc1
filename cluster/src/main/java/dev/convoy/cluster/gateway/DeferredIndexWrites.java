package dev.convoy.cluster.gateway;

import com.google.common.collect.Lists;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.storage.write.RowLists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The small index writes that a transaction has not yet sent. The locks of their table rows protect
 * the index rows meanwhile. Those of one shard commute, so they can share an entry. Thread-safe.
 */
final class DeferredIndexWrites {
  /** Bounds the time for which an idle transaction holds back the horizon. */
  private static final long MAX_DELAY_MILLIS = 1000;

  record ShardWrite(int shardId, EncodedWrite write) {}

  /**
   * Is called under the monitor, to fix the order of {@code writes}, and must not yet send them.
   */
  interface Scheduler {
    /** The result sends them, and returns a future that is done once they have ended. */
    Supplier<CompletableFuture<?>> scheduleWrites(List<ShardWrite> writes);
  }

  private final Scheduler scheduler;
  private final MetadataReader metadataReader;
  private final List<ShardWrite> writes = new ArrayList<>();
  private long byteCount;

  /** Completes when the current writes have ended; null if there are none. */
  private @Nullable CompletableFuture<Void> completion;

  /** Completes when all writes that have left this buffer have ended. */
  private CompletableFuture<Void> sentFuture = CompletableFuture.allOf();

  DeferredIndexWrites(Scheduler scheduler, MetadataReader metadataReader) {
    this.scheduler = scheduler;
    this.metadataReader = metadataReader;
  }

  /** Adds the writes of a statement whose snapshot is {@code metadata}. */
  void addWrites(List<ShardWrite> added, MetadataSnapshot metadata) {
    if (added.stream().anyMatch(this::dependsOnDeferredWrite)) {
      sendWrites();
    }
    boolean isFull;
    synchronized (this) {
      if (completion == null) {
        // A prepare after the horizon has passed the drop of its index would create it again.
        MetadataReader.Pin pin = metadataReader.pin(metadata).pin();
        Future<?> timer =
            ForkJoinPool.commonPool()
                .schedule(this::sendWrites, MAX_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        completion = new CompletableFuture<>();
        var _ =
            completion.thenRun(
                () -> {
                  timer.cancel(false);
                  pin.close();
                });
      }
      writes.addAll(added);
      byteCount += added.stream().mapToLong(entry -> entry.write().estimateBytes()).sum();
      isFull = byteCount > WriteMemory.SMALL_WRITE_BYTES;
    }
    if (isFull) {
      sendWrites();
    }
  }

  private synchronized boolean dependsOnDeferredWrite(ShardWrite added) {
    for (ShardWrite earlier : writes) {
      if (earlier.shardId() == added.shardId()
          && earlier.write().locks().intersects(added.write().locks())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Merges the writes to one index on one shard, which can then no longer be rolled back by
   * statement. Returns the writes whose numbers are gone.
   */
  synchronized List<ShardWrite> mergeWrites() {
    List<ShardWrite> absorbed = new ArrayList<>();
    Map<Map.Entry<Integer, Long>, List<ShardWrite>> groups = new HashMap<>();
    for (ShardWrite entry : writes) {
      groups
          .computeIfAbsent(
              Map.entry(entry.shardId(), entry.write().table().tableId()), _ -> new ArrayList<>())
          .add(entry);
    }
    writes.clear();
    for (List<ShardWrite> group : groups.values()) {
      List<EncodedWrite> parts = Lists.transform(group, ShardWrite::write);
      if (group.size() > 1
          && parts.stream()
              .allMatch(
                  part ->
                      part.table().equals(parts.getLast().table())
                          && RowLists.canConcatenate(part.payload()))
          && parts.stream().mapToLong(EncodedWrite::estimateBytes).sum()
              <= PrepareSender.MAX_COMBINED_BYTES) {
        writes.add(new ShardWrite(group.getLast().shardId(), EncodedWrite.mergeIndexWrites(parts)));
        absorbed.addAll(group.subList(0, group.size() - 1));
      } else {
        writes.addAll(group);
      }
    }
    return absorbed;
  }

  /** Discards the writes of the statements from {@code firstStatement} on. */
  synchronized void discardWrites(int firstStatement) {
    writes.removeIf(entry -> entry.write().statementNumber() >= firstStatement);
  }

  synchronized CompletableFuture<Void> getSentFuture() {
    return sentFuture;
  }

  /** Sends the writes once those that were sent before have ended. */
  void sendWrites() {
    CompletableFuture<Void> previous;
    CompletableFuture<Void> sent;
    Supplier<CompletableFuture<?>> sender;
    synchronized (this) {
      if (completion == null) {
        return;
      }
      previous = sentFuture;
      sent = completion;
      sentFuture = sent;
      sender = scheduler.scheduleWrites(List.copyOf(writes));
      completion = null;
      writes.clear();
      byteCount = 0;
    }
    var _ = previous.thenCompose(_ -> sender.get()).whenComplete((_, _) -> sent.complete(null));
  }
}
