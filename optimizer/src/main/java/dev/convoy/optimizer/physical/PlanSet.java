package dev.convoy.optimizer.physical;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The cheapest candidates of one relation, one for each useful distribution. At least one is not
 * replicated.
 */
public final class PlanSet {
  /** Bounds the work of each consumer. */
  private static final int MAX_CANDIDATE_COUNT = 8;

  /** The widths of exchanges form a geometric series: 64, 25, 10 and 4 workers, then one. */
  private static final double WIDTH_RATIO = 2.5;

  private static final int MIN_NARROW_WIDTH = 3;

  final CostModel model;
  private final List<Candidate> candidates = new ArrayList<>();
  private final Map<Distribution, Candidate> enforced = new HashMap<>();

  public PlanSet(CostModel model) {
    this.model = model;
  }

  /** Returns the candidates, cheapest first. */
  public List<Candidate> getCandidates() {
    return candidates;
  }

  public boolean isEmpty() {
    return candidates.isEmpty();
  }

  boolean hasReplicatedCandidate() {
    return candidates.stream().anyMatch(candidate -> candidate.distribution.isReplicated());
  }

  boolean hasSpreadCandidate(Column key) {
    for (Candidate candidate : candidates) {
      if (candidate.distribution.spread() != null
          && candidate.distribution.findShardKey(List.of(key)) != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the plans that have each row on the shard of its {@code key}, except for spread keys,
   * cheapest first. There is at least one.
   */
  List<Candidate> listSharded(Column key) {
    Candidate hashed =
        enforceDistribution(Distribution.createHashed(Distribution.ALL_WORKERS, List.of(key)));
    List<Candidate> sharded = new ArrayList<>();
    for (Candidate candidate : candidates) {
      if (candidate.distribution.findShardKey(List.of(key)) != null) {
        sharded.add(candidate);
      }
    }
    if (sharded.isEmpty() || hashed.getCost() < sharded.getFirst().getCost()) {
      sharded.addFirst(hashed);
    }
    return sharded;
  }

  /** Keeps {@code candidate} unless one that costs no more delivers its distribution. */
  void addCandidate(Candidate candidate) {
    int index = 0;
    for (;
        index < candidates.size() && candidates.get(index).getCost() <= candidate.getCost();
        index++) {
      if (candidates.get(index).distribution.satisfies(candidate.distribution)) {
        return;
      }
    }
    candidates
        .subList(index, candidates.size())
        .removeIf(other -> candidate.distribution.satisfies(other.distribution));
    candidates.add(index, candidate);
  }

  /**
   * Drops the candidates that cost more than the cheapest one and an exchange. Call it after the
   * last addition.
   */
  public void pruneCandidates() {
    Candidate cheapest = getCheapest();
    candidates.removeIf(
        candidate ->
            candidate != cheapest
                && candidate.getCost()
                    > cheapest.addExchange(candidate.distribution, model).getCost());
    for (int index = candidates.size() - 1; candidates.size() > MAX_CANDIDATE_COUNT; index--) {
      if (candidates.get(index) != cheapest) {
        candidates.remove(index);
      }
    }
  }

  /** Returns the cheapest candidate that holds each row once. */
  public Candidate getCheapest() {
    for (Candidate candidate : candidates) {
      if (!candidate.distribution.isReplicated()) {
        return candidate;
      }
    }
    throw new IllegalStateException("the plan set has no candidate that holds each row once");
  }

  /**
   * Returns the cheapest plan that delivers {@code required}, which is replicated, hashed or on one
   * worker.
   */
  public Candidate enforceDistribution(Distribution required) {
    Candidate best = enforced.get(required);
    if (best == null) {
      best = findCheapest(required);
      if (best.node instanceof Exchange
          && !required.isSingleton()
          && !best.inputs.getFirst().distribution.isSingleton()) {
        // Relaying few rows through one worker needs m + n streams instead of m * n.
        Candidate relayed =
            enforceDistribution(Distribution.createArbitrary(Distribution.ONE_WORKER))
                .addExchange(required, model);
        best = relayed.getCost() < best.getCost() ? relayed : best;
      }
      enforced.put(required, best);
    }
    return best;
  }

  /**
   * Returns the cheapest plan that has all rows on each worker of {@code placement}. A few relays,
   * among which the rows are hashed by {@code keys}, need fewer streams than a direct broadcast,
   * and less time than a single relay.
   */
  Candidate enforceReplication(Placement placement, List<Column> keys) {
    Distribution target = Distribution.createReplicated(placement);
    Candidate best = enforceDistribution(target);
    if (target.isSingleton() || !(best.node instanceof Exchange)) {
      return best;
    }
    for (Distribution relays : getColocatingDistributions(keys, model)) {
      Candidate rows = enforceDistribution(relays);
      if (!rows.distribution.isReplicated()) {
        Candidate relayed = rows.addExchange(target, model);
        best = relayed.getCost() < best.getCost() ? relayed : best;
      }
    }
    return best;
  }

  /**
   * Returns the cheapest candidate that delivers {@code required}, with at most one more exchange.
   */
  Candidate findCheapest(Distribution required) {
    Candidate best = null;
    for (Candidate candidate : candidates) {
      if (best != null && candidate.getCost() >= best.getCost()) {
        break;
      }
      if (candidate.distribution.satisfies(required)) {
        return candidate;
      }
      if (!candidate.distribution.isReplicated()) {
        Candidate moved = candidate.addExchange(required, model);
        best = best == null || moved.getCost() < best.getCost() ? moved : best;
      }
    }
    return requireNonNull(best);
  }

  public void addCandidates(PlanSet other) {
    other.candidates.forEach(this::addCandidate);
  }

  /** Returns the placements that an exchange may target. Their widths are a cost decision. */
  static List<Placement> getTargetPlacements(CostModel model) {
    List<Placement> placements = new ArrayList<>();
    placements.add(Distribution.ALL_WORKERS);
    // Within one node a stream costs too little for a narrow exchange to pay off.
    boolean narrows = model.getNodeCount(Distribution.ALL_WORKERS) > 1 || model.isRandomized();
    for (int width = (int) (model.getWorkerCount() / WIDTH_RATIO);
        narrows && width >= MIN_NARROW_WIDTH;
        width = (int) (width / WIDTH_RATIO)) {
      placements.add(new Placement.SomeWorkers(width));
    }
    placements.add(Distribution.ONE_WORKER);
    placements.add(Distribution.COORDINATOR.placement());
    return placements;
  }

  /**
   * Returns the distributions to request so that rows with equal {@code keys} meet on one worker.
   */
  static List<Distribution> getColocatingDistributions(List<Column> keys, CostModel model) {
    List<Distribution> distributions = new ArrayList<>();
    for (Placement placement : getTargetPlacements(model)) {
      if (Distribution.isSingleton(placement) || !keys.isEmpty()) {
        distributions.add(Distribution.createHashed(placement, keys));
      }
    }
    return distributions;
  }
}
