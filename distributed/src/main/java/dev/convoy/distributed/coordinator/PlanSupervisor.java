package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.schedule.Replanner;
import dev.convoy.distributed.worker.SenderReport;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.PhysicalPlan;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sums the reports of the senders of one attempt. When an exchange exceeds a limit, it asks for a
 * better plan while the attempt goes on, and stops the attempt only if there is one and the client
 * has no row yet.
 */
final class PlanSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlanSupervisor.class);

  private final Replanner replanner;
  private final CompletableFuture<Boolean> stopSignal = new CompletableFuture<>();
  private final Map<Integer, ExchangeLimit> limits = new HashMap<>();
  private final Map<Integer, Map<Integer, ExchangeObservation>> observations = new HashMap<>();
  private CompletableFuture<Void> lastSearch = CompletableFuture.allOf();
  private boolean isEnded;
  private @Nullable Replacement replacement;

  /** A better plan, and the observation that led to it. */
  record Replacement(PhysicalPlan plan, ExchangeObservation observation) {}

  PlanSupervisor(PhysicalPlan plan, Replanner replanner) {
    this.replanner = replanner;

    plan.limits().forEach(limit -> limits.put(limit.exchangeId(), limit));
  }

  /** Does not block. Each exchange causes at most one search. */
  synchronized void acceptReport(SenderReport report) {
    int exchangeId = report.observation().exchangeId();
    ExchangeLimit limit = limits.get(exchangeId);
    if (limit == null || isEnded) {
      return;
    }
    Map<Integer, ExchangeObservation> bySender =
        observations.computeIfAbsent(exchangeId, _ -> new HashMap<>());
    bySender.put(report.senderIndex(), report.observation());
    ExchangeObservation total =
        bySender.values().stream().reduce(ExchangeObservation::add).orElseThrow();
    if (exceedsLimit(total, limit)) {
      limits.remove(exchangeId);
      lastSearch =
          lastSearch.thenRunAsync(() -> searchPlan(total, limit), Thread::startVirtualThread);
    }
  }

  /** Returns the better plan, if any, given what an earlier query observed on the same plan. */
  @Nullable PhysicalPlan replayObservation(ExchangeObservation observation) {
    ExchangeLimit limit = limits.get(observation.exchangeId());
    if (limit != null && exceedsLimit(observation, limit)) {
      searchPlan(observation, limit);
    }
    Replacement found = endSupervision();
    return found == null ? null : found.plan();
  }

  /** Completes when the attempt is to be stopped for a better plan. */
  CompletableFuture<Boolean> getStopSignal() {
    return stopSignal;
  }

  /** Completes when the searches that were started so far have ended. */
  synchronized CompletableFuture<Void> getSearches() {
    return lastSearch;
  }

  /** Ends the supervision. Returns the plan with which the query must start again, or null. */
  synchronized @Nullable Replacement endSupervision() {
    isEnded = true;
    return replacement;
  }

  private static boolean exceedsLimit(ExchangeObservation observation, ExchangeLimit limit) {
    return observation.exceedsRowLimit(limit) || observation.exceedsKeyLimit(limit);
  }

  private void searchPlan(ExchangeObservation observation, ExchangeLimit limit) {
    PhysicalPlan plan;
    // A search of an abandoned attempt may still be running.
    synchronized (replanner) {
      synchronized (this) {
        if (isEnded) {
          return;
        }
      }
      try {
        plan = replanner.findBetterPlan(observation, limit);
      } catch (RuntimeException | StackOverflowError e) {
        LOGGER.warn("Cannot plan a running query again; it keeps its plan", e);
        return;
      }
      synchronized (this) {
        if (plan == null || isEnded) {
          return;
        }
        replanner.adoptPlan();
        replacement = new Replacement(plan, observation);
        isEnded = true;
      }
    }
    stopSignal.complete(true);
  }
}
