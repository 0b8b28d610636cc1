package dev.convoy.cluster.lock;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One node's copy of the queues, and its local requests. A local request waits for the conflicting
 * requests that were queued before it, its <em>predecessors</em>, and later ones wait for it. So
 * neither kind starves. Thread-safe; no method blocks.
 */
public final class NodeLockTable {
  /**
   * Read without the monitor: the thread that applies updates also serves heartbeats, and must not
   * wait behind the scans of thousands of waiters.
   */
  private final Map<Long, IndexedQueue> queues = new ConcurrentHashMap<>();

  /** The predecessors by relation id and local request. A request without any is granted. */
  private final Table<Long, LockRequest, Set<LockRequest>> localRequests = HashBasedTable.create();

  private final SetMultimap<Long, LockRequest> confirmedRequests = HashMultimap.create();

  /** By relation id and logged request, a future that completes when it leaves its queue. */
  private final Table<Long, LockRequest, CompletableFuture<Void>> releases =
      HashBasedTable.create();

  private long index;
  private volatile long changeIndex;

  /** An immutable queue. {@code positions} has the index of each of {@code requests}. */
  private record IndexedQueue(List<LockRequest> requests, Map<LockRequest, Integer> positions) {
    static final IndexedQueue EMPTY = create(List.of());

    static IndexedQueue create(List<LockRequest> requests) {
      Map<LockRequest, Integer> positions = HashMap.newHashMap(requests.size());
      for (int position = 0; position < requests.size(); position++) {
        positions.putIfAbsent(requests.get(position), position);
      }
      return new IndexedQueue(requests, positions);
    }

    boolean contains(LockRequest request) {
      return positions.containsKey(request);
    }
  }

  /** {@code update} leads to the state after the metadata entry {@code updateIndex}. */
  public void applyUpdate(LockUpdate update, long updateIndex) {
    Map<Long, IndexedQueue> newQueues =
        new HashMap<>(Maps.transformValues(update.queues(), IndexedQueue::create));
    synchronized (this) {
      index = updateIndex;
      if (update.isComplete()) {
        queues.keySet().forEach(id -> newQueues.putIfAbsent(id, IndexedQueue.EMPTY));
      }
      if (update.isComplete() || !newQueues.isEmpty()) {
        changeIndex = updateIndex;
      }
      newQueues.forEach(this::replaceQueue);
    }
  }

  private void replaceQueue(long relationId, IndexedQueue queue) {
    Set<LockRequest> released =
        Set.copyOf(
            Sets.difference(
                queues.getOrDefault(relationId, IndexedQueue.EMPTY).positions().keySet(),
                queue.positions().keySet()));
    queues.compute(relationId, (_, _) -> queue.requests().isEmpty() ? null : queue);
    confirmedRequests.get(relationId).removeAll(released);
    localRequests
        .row(relationId)
        .values()
        .forEach(predecessors -> predecessors.removeAll(released));
    for (LockRequest request : released) {
      CompletableFuture<Void> release = releases.remove(relationId, request);
      if (release != null) {
        release.complete(null);
      }
    }
  }

  /** Returns whether the logged {@code request} is in this copy of its queue. */
  public boolean isQueued(LockRequest request) {
    return getQueue(request).contains(request);
  }

  /**
   * Returns a future that completes when the logged {@code request} has left this copy of its
   * queue. Its dependents run under this monitor.
   */
  public synchronized CompletableFuture<Void> getReleaseFuture(LockRequest request) {
    return isQueued(request)
        ? releases
            .row(request.getRelationId())
            .computeIfAbsent(request, _ -> new CompletableFuture<>())
        : CompletableFuture.allOf();
  }

  public boolean hasLoggedRequests() {
    return !queues.isEmpty();
  }

  /** Returns the last metadata entry that this copy has. */
  public synchronized long getIndex() {
    return index;
  }

  /** Returns an index from which on snapshots have the commits of all released logged requests. */
  public long getChangeIndex() {
    return changeIndex;
  }

  /** Returns whether {@code request} is granted at once. */
  public synchronized boolean addLocalRequest(LockRequest request) {
    List<LockRequest> queue = getQueue(request).requests();
    Set<LockRequest> predecessors = new HashSet<>(confirmedRequests.get(request.getRelationId()));
    predecessors.addAll(queue.subList(0, request.findInsertionIndex(queue)));
    predecessors.removeIf(other -> !request.conflictsWith(other));
    localRequests.put(request.getRelationId(), request, predecessors);
    return predecessors.isEmpty();
  }

  public synchronized void removeLocalRequest(LockRequest request) {
    localRequests.remove(request.getRelationId(), request);
  }

  /** Returns the logged requests for which {@code request} waits, or nothing if it is unknown. */
  public Optional<List<LockRequest>> findPredecessors(LockRequest request) {
    if (request.lock().mode().isLocal()) {
      synchronized (this) {
        return Optional.ofNullable(localRequests.get(request.getRelationId(), request))
            .map(List::copyOf);
      }
    }
    IndexedQueue queue = getQueue(request);
    return Optional.ofNullable(queue.positions().get(request))
        .map(
            position ->
                queue.requests().subList(0, position).stream()
                    .filter(request::conflictsWith)
                    .toList());
  }

  /**
   * Returns those of {@code blockers}, the predecessors of {@code request}, that wait themselves,
   * and only for others of them. Every path through such a request has a shortcut.
   */
  public Set<LockRequest> findWaitingBlockers(LockRequest request, List<LockRequest> blockers) {
    List<LockRequest> queue = getQueue(request).requests();
    Set<LockRequest> blockerSet = new HashSet<>(blockers);
    ListMultimap<LockMode, LockRequest> earlierBlockers = ArrayListMultimap.create();
    ListMultimap<LockMode, LockRequest> earlierOthers = ArrayListMultimap.create();
    Set<LockRequest> waiting = new HashSet<>();
    for (LockRequest queued : queue) {
      boolean isBlocker = blockerSet.remove(queued);
      if (isBlocker
          && hasConflict(queued, earlierBlockers)
          && !hasConflict(queued, earlierOthers)) {
        waiting.add(queued);
      }
      if (blockerSet.isEmpty()) {
        break;
      }
      (isBlocker ? earlierBlockers : earlierOthers).put(queued.lock().mode(), queued);
    }
    return waiting;
  }

  private static boolean hasConflict(
      LockRequest request, ListMultimap<LockMode, LockRequest> requestsByMode) {
    for (LockMode mode : requestsByMode.keySet()) {
      if (request.lock().mode().conflictsWith(mode)
          && Iterables.any(requestsByMode.get(mode), request::conflictsWith)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the local requests for which the logged {@code request} must wait, and confirms it if
   * there are none. Returns nothing if it is not in this copy of its queue.
   */
  public synchronized Optional<List<LockRequest>> confirmRequest(LockRequest request) {
    if (!isQueued(request)) {
      return Optional.empty();
    }
    List<LockRequest> blockers = new ArrayList<>();
    localRequests
        .row(request.getRelationId())
        .forEach(
            (local, predecessors) -> {
              if (!local.conflictsWith(request)) {
                return;
              }
              // A waiter may wait for a lock that the requester holds, so the requester goes first.
              if (!predecessors.isEmpty() && !request.heldModes().isEmpty()) {
                predecessors.add(request);
              }
              if (!predecessors.contains(request)) {
                blockers.add(local);
              }
            });
    if (blockers.isEmpty()) {
      confirmedRequests.put(request.getRelationId(), request);
    }
    return Optional.of(blockers);
  }

  private IndexedQueue getQueue(LockRequest request) {
    return queues.getOrDefault(request.getRelationId(), IndexedQueue.EMPTY);
  }
}
