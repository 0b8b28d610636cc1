package dev.convoy.execution.query;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits the queries that one coordinator starts at once, first come first served. A query gives up
 * its slot with its first rows or after a second, so that long queries and slow clients do not
 * block short queries.
 */
final class AdmissionQueue {
  private static final int MAX_WAITING_COUNT = 1000;
  private static final long MAX_HOLD_MILLIS = 1000;

  private final Queue<Ticket> waiting = new ArrayDeque<>();
  private int freeSlotCount;

  /** A slot is held from the completion of {@code admission} to that of {@code release}. */
  record Ticket(CompletableFuture<Void> admission, CompletableFuture<Void> release) {}

  AdmissionQueue(int slotCount) {
    freeSlotCount = slotCount;
  }

  synchronized Ticket requestSlot() {
    if (waiting.size() >= MAX_WAITING_COUNT) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the node is overloaded: " + MAX_WAITING_COUNT + " queries are waiting; retry later");
    }
    Ticket ticket = new Ticket(new CompletableFuture<>(), new CompletableFuture<>());
    waiting.add(ticket);
    admitWaiting();
    return ticket;
  }

  synchronized int getWaitingCount() {
    return waiting.size();
  }

  private synchronized void freeSlot() {
    freeSlotCount++;
    admitWaiting();
  }

  private void admitWaiting() {
    while (freeSlotCount > 0 && !waiting.isEmpty()) {
      Ticket ticket = waiting.remove();
      if (!ticket.release().isDone()) {
        freeSlotCount--;
        ticket.admission().complete(null);
        var _ =
            ticket
                .release()
                .completeOnTimeout(null, MAX_HOLD_MILLIS, TimeUnit.MILLISECONDS)
                .thenRun(this::freeSlot);
      }
    }
  }
}
