package dev.convoy.cluster.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Sends items in batches, one batch at a time. An item is sent at once if nothing is in flight, and
 * never joins a batch that was sent before it was submitted.
 */
final class Batcher<T, R> {
  private final Function<List<T>, CompletableFuture<List<R>>> sender;
  private final ToIntFunction<T> weigher;
  private final int maxWeight;
  private final Queue<Entry<T, R>> queue = new ArrayDeque<>();
  private boolean isSending;

  private record Entry<T, R>(T item, CompletableFuture<R> result) {}

  /**
   * {@code sender} returns one result per item. A batch is closed once it has {@code maxWeight}.
   */
  Batcher(
      Function<List<T>, CompletableFuture<List<R>>> sender,
      ToIntFunction<T> weigher,
      int maxWeight) {
    this.sender = sender;
    this.weigher = weigher;
    this.maxWeight = maxWeight;
  }

  CompletableFuture<R> submit(T item) {
    CompletableFuture<R> result = enqueue(item);
    startSending();
    return result;
  }

  /** Adds {@code item} to the next batch without starting one. */
  synchronized CompletableFuture<R> enqueue(T item) {
    Entry<T, R> entry = new Entry<>(item, new CompletableFuture<>());
    queue.add(entry);
    return entry.result();
  }

  /** Sends the queued items, unless a batch is in flight. */
  void startSending() {
    synchronized (this) {
      if (isSending) {
        return;
      }
      isSending = true;
    }
    sendNextBatch();
  }

  /** Removes the item of {@code result}. Returns false if it has been sent. */
  @SuppressWarnings("ReferenceEquality")
  synchronized boolean withdraw(CompletableFuture<R> result) {
    return queue.removeIf(entry -> entry.result() == result);
  }

  private synchronized List<Entry<T, R>> takeBatch() {
    List<Entry<T, R>> batch = new ArrayList<>();
    for (int weight = 0; weight < maxWeight && !queue.isEmpty(); ) {
      batch.add(queue.remove());
      weight += weigher.applyAsInt(batch.getLast().item());
    }
    isSending = !batch.isEmpty();
    return batch;
  }

  /** Loops over replies that are immediate: a recursion would last for as long as items arrive. */
  private void sendNextBatch() {
    for (List<Entry<T, R>> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
      CompletableFuture<?> sent = sendBatch(batch);
      if (!sent.isDone()) {
        var _ = sent.whenComplete((_, _) -> sendNextBatch());
        return;
      }
    }
  }

  private CompletableFuture<?> sendBatch(List<Entry<T, R>> batch) {
    return CompletableFuture.completedFuture(batch.stream().map(Entry::item).toList())
        .thenCompose(sender)
        .whenComplete(
            (results, failure) -> {
              for (int i = 0; i < batch.size(); i++) {
                if (failure == null) {
                  batch.get(i).result().complete(results.get(i));
                } else {
                  batch.get(i).result().completeExceptionally(failure);
                }
              }
            });
  }
}
