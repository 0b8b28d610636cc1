package dev.convoy.cluster.gateway;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.LockRequest;
import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The wait of a transaction for one table lock. */
final class LockAcquisition {
  private static final long MAX_BACKOFF_MILLIS = 32;

  /** The longest time between two cancellation checks. Thousands of waiters may make them. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** Until then, a request that has met no other transaction does not count as waiting. */
  private static final Duration PROTOCOL_ALLOWANCE = Duration.ofMillis(500);

  private static final int LONG_QUEUE_LENGTH = 64;
  private static final double SILENCE_CHECKS_PER_SECOND = 8;

  private final Gateway gateway;
  private final LockClient client;
  private final LockWaits waits;
  private final String relationName;
  private final boolean isNoWait;
  private final Runnable cancellationCheck;
  private final long firstRequestNumber;
  private final long startNanos = System.nanoTime();
  private final Set<Long> unconfirmedEpochs = new HashSet<>();
  private LockRequest request;
  private boolean hasBeenBlocked;

  LockAcquisition(
      Gateway gateway,
      LockWaits waits,
      LockRequest request,
      String relationName,
      boolean isNoWait,
      Runnable cancellationCheck) {
    this.gateway = gateway;
    this.waits = waits;
    this.request = request;
    this.relationName = relationName;
    this.isNoWait = isNoWait;
    this.cancellationCheck = cancellationCheck;
    client = gateway.getLockClient();
    firstRequestNumber = request.number();
  }

  /** Returns the current request, which the caller releases even if {@link #acquireLock} throws. */
  LockRequest getRequest() {
    return request;
  }

  void acquireLock() {
    if (request.lock().mode().isLocal() && client.addLocalRequest(request)) {
      return;
    }
    try {
      if (!request.lock().mode().isLocal()) {
        logRequest();
      }
      awaitGrant();
    } finally {
      if (hasBeenBlocked) {
        waits.finishWait(this, startNanos);
        gateway.getDeadlockBreaker().discardProbes(request.transaction());
      }
    }
  }

  private void logRequest() {
    List<Long> liveEpochs = awaitReply(client.logRequest(request));
    unconfirmedEpochs.clear();
    if (request.lock().mode().conflictsWith(LockMode.ROW_EXCLUSIVE)) {
      unconfirmedEpochs.addAll(liveEpochs);
    }
  }

  private void awaitGrant() {
    RateLimiter silenceChecks = RateLimiter.create(SILENCE_CHECKS_PER_SECOND);
    for (long backoffMillis = 1;
        ;
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
      List<LockRequest> blockers = readBlockers();
      if (blockers.isEmpty() && unconfirmedEpochs.isEmpty()) {
        return;
      }
      LockRequest polledRequest = request;
      if (!hasBeenBlocked && !isNoWait && blockers.size() >= LONG_QUEUE_LENGTH) {
        // The first poll has no permit, so it omits the scans and messages for a long queue.
        reportBlockers(blockers);
      } else {
        Set<LockRequest> waitingBlockers = client.getTable().findWaitingBlockers(request, blockers);
        if (silenceChecks.tryAcquire() && tryEndSilentEpochs(blockers, waitingBlockers)) {
          continue;
        }
        if (!blockers.isEmpty()) {
          reportBlockers(blockers);
          breakDeadlock(blockers, waitingBlockers);
        }
      }
      awaitReply(Futures.delay(backoffMillis));
      // A request that has moved in its queue has other blockers.
      if (request.equals(polledRequest)) {
        awaitPoll(blockers);
      }
    }
  }

  /**
   * Returns whether an epoch that delays the request has ended. A silent node keeps its epoch while
   * it has only {@code waitingBlockers}, or while its confirmation is not yet needed.
   */
  private boolean tryEndSilentEpochs(List<LockRequest> blockers, Set<LockRequest> waitingBlockers) {
    Set<Long> epochs =
        new HashSet<>(LockClient.arePredecessors(blockers) ? Set.of() : unconfirmedEpochs);
    blockers.stream()
        .filter(blocker -> !waitingBlockers.contains(blocker))
        .forEach(blocker -> epochs.add(blocker.transaction().epoch()));
    List<Long> endedEpochs = awaitReply(client.endSilentEpochs(epochs));
    endedEpochs.forEach(unconfirmedEpochs::remove);
    return !endedEpochs.isEmpty();
  }

  /** A deadlock probe that arrives meanwhile is kept until the next poll. */
  private void awaitPoll(List<LockRequest> blockers) {
    CompletableFuture<?> poll = client.requestPoll(request.lock().relationId(), blockers);
    try {
      while (!Futures.awaitCompletion(poll, CHECK_INTERVAL)) {
        checkCancellationAndTimeout();
      }
    } finally {
      poll.cancel(false);
    }
  }

  private void checkCancellationAndTimeout() {
    cancellationCheck.run();
    if (hasBeenBlocked || System.nanoTime() - startNanos > PROTOCOL_ALLOWANCE.toNanos()) {
      waits.checkLockTimeout(startNanos);
    }
  }

  /**
   * Returns the predecessors in the queue or, once there are none, the conflicting local requests.
   */
  private List<LockRequest> readBlockers() {
    awaitReply(gateway.readMetadata());
    List<LockRequest> predecessors =
        client
            .getTable()
            .findPredecessors(request)
            .orElseThrow(() -> gateway.getLease().handleEndedEpoch(request.transaction().epoch()));
    if (!predecessors.isEmpty()) {
      return predecessors;
    }
    List<LockRequest> blockers = new ArrayList<>();
    Maps.toMap(unconfirmedEpochs, epoch -> client.requestConfirmation(epoch, request))
        .forEach(
            (epoch, reply) -> {
              Optional<List<LockRequest>> localBlockers = awaitReply(reply);
              localBlockers.ifPresent(blockers::addAll);
              if (localBlockers.filter(List::isEmpty).isPresent()) {
                unconfirmedEpochs.remove(epoch);
              }
            });
    return blockers;
  }

  private void reportBlockers(List<LockRequest> blockers) {
    if (isNoWait) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE,
          "could not obtain lock on relation \"" + relationName + "\"");
    }
    hasBeenBlocked = true;
    waits.setWait(
        this,
        new LockStatus.Wait(
            request.lock(), blockers.stream().map(LockRequest::transaction).distinct().toList()));
  }

  private void breakDeadlock(List<LockRequest> blockers, Set<LockRequest> waitingBlockers) {
    switch (gateway
        .getDeadlockBreaker()
        .reportTableWait(request, firstRequestNumber, blockers, waitingBlockers, startNanos)) {
      case WAIT -> {}
      case REQUEUE -> {
        awaitReply(client.releaseRequests(List.of(request)));
        request = client.createRequest(request.transaction(), request.lock(), request.heldModes());
        logRequest();
      }
      case RESTART, FAIL -> throw DeadlockBreaker.createFailure(relationName);
    }
  }

  private <T extends @Nullable Object> T awaitReply(CompletableFuture<T> reply) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    do {
      checkCancellationAndTimeout();
      if (stopwatch.elapsed().compareTo(MetadataClient.TIMEOUT) > 0) {
        throw Futures.createUnavailable(
            "could not lock relation \"%s\": the metadata group did not answer within %d s"
                .formatted(relationName, MetadataClient.TIMEOUT.toSeconds()));
      }
    } while (!Futures.awaitCompletion(reply, CHECK_INTERVAL));
    return Futures.await(reply);
  }
}
