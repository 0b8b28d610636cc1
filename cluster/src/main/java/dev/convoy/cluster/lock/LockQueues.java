package dev.convoy.cluster.lock;

import com.google.common.collect.Maps;
import dev.convoy.types.Tag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** The logged requests: a part of the metadata state. An index is that of a metadata entry. */
public final class LockQueues {
  /** A node that has missed more changes gets all queues. */
  private static final int MAX_CHANGE_COUNT = 256;

  private final Map<Long, List<LockRequest>> queues = new TreeMap<>();

  /** The number of the last batch of changes, by live epoch. */
  private final Map<Long, Long> batchNumbers = new TreeMap<>();

  /** Has every change after {@link #forgottenIndex}, in order. */
  private final Deque<Change> changes = new ArrayDeque<>();

  private long forgottenIndex;

  private record Change(long index, long relationId) {}

  /** The requests for one relation are in the order of its queue. */
  @Tag("Image")
  public record Image(List<LockRequest> requests, Map<Long, Long> batchNumbers) {
    public static final Image EMPTY = new Image(List.of(), Map.of());
  }

  public Image capture() {
    return new Image(listRequests(), new TreeMap<>(batchNumbers));
  }

  public void restore(Image image, long index) {
    queues.clear();
    image.requests().forEach(request -> getQueue(request).add(request));
    batchNumbers.clear();
    batchNumbers.putAll(image.batchNumbers());
    changes.clear();
    forgottenIndex = index;
  }

  /** Applies a batch of the live {@code epoch}, unless it is a repetition or has been overtaken. */
  public void applyBatch(
      long epoch,
      long batchNumber,
      List<LockRequest> added,
      List<LockRequest> released,
      long index) {
    if (batchNumber <= batchNumbers.getOrDefault(epoch, 0L)) {
      return;
    }
    batchNumbers.put(epoch, batchNumber);
    for (LockRequest request : added) {
      if (request.transaction().epoch() == epoch) {
        List<LockRequest> queue = getQueue(request);
        queue.add(request.findInsertionIndex(queue), request);
        recordChange(request, index);
      }
    }
    released.forEach(request -> removeRequest(request, index));
  }

  public void removeEndedEpochs(LongPredicate hasEnded, long index) {
    if (batchNumbers.keySet().removeIf(hasEnded::test)) {
      listRequests().stream()
          .filter(request -> hasEnded.test(request.transaction().epoch()))
          .forEach(request -> removeRequest(request, index));
    }
  }

  public LockUpdate createUpdate(long knownIndex) {
    boolean isComplete = knownIndex == 0 || knownIndex < forgottenIndex;
    Collection<Long> relationIds =
        isComplete
            ? queues.keySet()
            : changes.reversed().stream()
                .takeWhile(change -> change.index() > knownIndex)
                .map(Change::relationId)
                .toList();
    return new LockUpdate(
        isComplete, Maps.toMap(relationIds, id -> List.copyOf(queues.getOrDefault(id, List.of()))));
  }

  private List<LockRequest> listRequests() {
    return queues.values().stream().flatMap(List::stream).toList();
  }

  private List<LockRequest> getQueue(LockRequest request) {
    return queues.computeIfAbsent(request.getRelationId(), _ -> new ArrayList<>());
  }

  private void removeRequest(LockRequest request, long index) {
    if (getQueue(request).remove(request)) {
      recordChange(request, index);
    }
    queues.remove(request.getRelationId(), List.of());
  }

  private void recordChange(LockRequest request, long index) {
    changes.add(new Change(index, request.getRelationId()));
    if (changes.size() > MAX_CHANGE_COUNT) {
      forgottenIndex = changes.remove().index();
    }
  }
}
