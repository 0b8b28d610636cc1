package dev.convoy.cluster.shard;

import com.google.common.util.concurrent.MoreExecutors;
import dev.convoy.types.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Admits requests in order of arrival while the admitted bytes are below a limit. Thread-safe. */
final class ByteWindow {
  private static final int LOCAL_OWNER_ID = 0;

  private final long maxBytes;
  private final Map<Long, Ticket> waiting = new LinkedHashMap<>();
  private final Map<Long, Ticket> admitted = new HashMap<>();
  private long admittedBytes;

  /** A request that fails at once releases its ticket, which must not recurse through the queue. */
  private final Executor notifier =
      MoreExecutors.newSequentialExecutor(MoreExecutors.directExecutor());

  private static final class Ticket {
    final int ownerId;
    final int byteCount;
    final CompletableFuture<Void> admission = new CompletableFuture<>();
    long admissionNanos;
    boolean isInUse;

    Ticket(int ownerId, int byteCount) {
      this.ownerId = ownerId;
      this.byteCount = byteCount;
    }
  }

  ByteWindow(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Requests a ticket for this node. */
  CompletableFuture<Void> request(long ticketId, int byteCount) {
    return request(LOCAL_OWNER_ID, ticketId, byteCount);
  }

  /** Completes once the ticket is admitted. A repeated request keeps its position in the queue. */
  CompletableFuture<Void> request(int ownerId, long ticketId, int byteCount) {
    Ticket ticket;
    synchronized (this) {
      ticket =
          admitted.containsKey(ticketId)
              ? admitted.get(ticketId)
              : waiting.computeIfAbsent(ticketId, _ -> new Ticket(ownerId, byteCount));
    }
    admitWaiting();
    return ticket.admission;
  }

  /** Exempts an admitted ticket from {@link #expireUnused}. */
  synchronized void markInUse(long ticketId) {
    Ticket ticket = admitted.get(ticketId);
    if (ticket != null) {
      ticket.isInUse = true;
    }
  }

  /** Also withdraws a waiting ticket whose admission the caller has failed. */
  void release(long ticketId) {
    synchronized (this) {
      waiting.computeIfPresent(ticketId, (_, queued) -> queued.admission.isDone() ? null : queued);
      Ticket ticket = admitted.remove(ticketId);
      admittedBytes -= ticket == null ? 0 : ticket.byteCount;
    }
    admitWaiting();
  }

  /** Releases the tickets that were admitted over {@code timeout} ago and are still not in use. */
  void expireUnused(Duration timeout) {
    long now = System.nanoTime();
    listUnusedIds(ticket -> now - ticket.admissionNanos >= timeout.toNanos())
        .forEach(this::release);
  }

  /** Returns the nodes with admitted tickets that are not in use. */
  synchronized Set<Integer> listUnusedOwnerIds() {
    return admitted.values().stream()
        .filter(ticket -> !ticket.isInUse)
        .map(ticket -> ticket.ownerId)
        .collect(Collectors.toSet());
  }

  /** Releases the unused tickets of {@code ownerId}, and those that this admits. */
  void releaseUnused(int ownerId) {
    while (listUnusedOwnerIds().contains(ownerId)) {
      listUnusedIds(ticket -> ticket.ownerId == ownerId).forEach(this::release);
    }
  }

  private synchronized List<Long> listUnusedIds(Predicate<Ticket> isIncluded) {
    return admitted.entrySet().stream()
        .filter(entry -> !entry.getValue().isInUse && isIncluded.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Fails the waiting requests with {@code failure}. */
  void rejectWaiting(Supplier<SqlException> failure) {
    List<Ticket> rejected;
    synchronized (this) {
      rejected = List.copyOf(waiting.values());
      waiting.clear();
    }
    rejected.forEach(ticket -> ticket.admission.completeExceptionally(failure.get()));
  }

  private void admitWaiting() {
    List<Ticket> tickets = new ArrayList<>();
    synchronized (this) {
      for (Iterator<Map.Entry<Long, Ticket>> entries = waiting.entrySet().iterator();
          entries.hasNext() && admittedBytes < maxBytes;
          entries.remove()) {
        Map.Entry<Long, Ticket> entry = entries.next();
        entry.getValue().admissionNanos = System.nanoTime();
        admittedBytes += entry.getValue().byteCount;
        admitted.put(entry.getKey(), entry.getValue());
        tickets.add(entry.getValue());
      }
    }
    tickets.forEach(ticket -> notifier.execute(() -> ticket.admission.complete(null)));
  }
}
