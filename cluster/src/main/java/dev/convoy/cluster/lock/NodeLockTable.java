package dev.convoy.cluster.lock;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One node's copy of the queues, and its local requests. A local request waits for the conflicting
 * requests that were queued before it, its <em>predecessors</em>, and later ones wait for it. So
 * neither kind starves. Thread-safe; no method blocks.
 */
public final class NodeLockTable {
  private final Map<Long, List<LockRequest>> queues = new HashMap<>();

  /** The predecessors by relation id and local request. A request without any is granted. */
  private final Table<Long, LockRequest, Set<LockRequest>> localRequests = HashBasedTable.create();

  private final SetMultimap<Long, LockRequest> confirmedRequests = HashMultimap.create();

  /** By relation id and logged request, a future that completes when it leaves its queue. */
  private final Table<Long, LockRequest, CompletableFuture<Void>> releases =
      HashBasedTable.create();

  private long index;
  private long changeIndex;

  /** {@code update} leads to the state after the metadata entry {@code updateIndex}. */
  public synchronized void applyUpdate(LockUpdate update, long updateIndex) {
    index = updateIndex;
    Set<Long> relationIds = new HashSet<>(update.queues().keySet());
    if (update.isComplete()) {
      relationIds.addAll(queues.keySet());
    }
    if (update.isComplete() || !relationIds.isEmpty()) {
      changeIndex = updateIndex;
    }
    for (long relationId : relationIds) {
      List<LockRequest> queue = update.queues().getOrDefault(relationId, List.of());
      queues.compute(relationId, (_, _) -> queue.isEmpty() ? null : queue);
      Set<LockRequest> queued = new HashSet<>(queue);
      confirmedRequests.get(relationId).retainAll(queued);
      localRequests
          .row(relationId)
          .values()
          .forEach(predecessors -> predecessors.retainAll(queued));
      releases
          .row(relationId)
          .entrySet()
          .removeIf(
              release -> !queued.contains(release.getKey()) && release.getValue().complete(null));
    }
  }

  /**
   * Returns a future that completes when the logged {@code request} has left this copy of its
   * queue. Its dependents run under this monitor.
   */
  public synchronized CompletableFuture<Void> getReleaseFuture(LockRequest request) {
    return getQueue(request).contains(request)
        ? releases
            .row(request.getRelationId())
            .computeIfAbsent(request, _ -> new CompletableFuture<>())
        : CompletableFuture.allOf();
  }

  /** Returns the last metadata entry that this copy has. */
  public synchronized long getIndex() {
    return index;
  }

  /** Returns an index from which on snapshots have the commits of all released logged requests. */
  public synchronized long getChangeIndex() {
    return changeIndex;
  }

  /** Returns whether {@code request} is granted at once. */
  public synchronized boolean addLocalRequest(LockRequest request) {
    List<LockRequest> queue = getQueue(request);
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
  public synchronized Optional<List<LockRequest>> findPredecessors(LockRequest request) {
    if (request.lock().mode().isLocal()) {
      return Optional.ofNullable(localRequests.get(request.getRelationId(), request))
          .map(List::copyOf);
    }
    List<LockRequest> queue = getQueue(request);
    int position = queue.indexOf(request);
    return position < 0
        ? Optional.empty()
        : Optional.of(queue.subList(0, position).stream().filter(request::conflictsWith).toList());
  }

  /**
   * Returns those of {@code blockers}, the predecessors of {@code request}, that wait themselves,
   * and only for others of them. Every path through such a request has a shortcut.
   */
  public Set<LockRequest> findWaitingBlockers(LockRequest request, List<LockRequest> blockers) {
    List<LockRequest> queue;
    synchronized (this) {
      queue = getQueue(request);
    }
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
    if (!getQueue(request).contains(request)) {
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

  private List<LockRequest> getQueue(LockRequest request) {
    return queues.getOrDefault(request.getRelationId(), List.of());
  }
}
