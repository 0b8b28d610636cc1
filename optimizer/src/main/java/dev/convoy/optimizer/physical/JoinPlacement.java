package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.Routing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Two inputs placed so that each pair of rows with equal keys meets on exactly one worker, or on
 * all of them if both are replicated.
 */
record JoinPlacement(Candidate left, Candidate right) {
  /** A key is frequent if its rows alone are this fraction of a worker's mean load. */
  private static final double FREQUENT_KEY_LOAD = 0.25;

  /** For fewer rows, several relays would save less than their additional stage takes. */
  private static final double MIN_LARGE_BROADCAST_ROW_COUNT = 32_768;

  /**
   * Returns the co-located, broadcast, repartitioned and gathered placements. An input whose
   * unmatched rows matter is replicated only together with the other.
   */
  static Set<JoinPlacement> enumeratePlacements(
      JoinKind kind,
      PlanSet left,
      PlanSet right,
      List<JoinKey> keys,
      boolean isDeterministic,
      JoinMovement movement) {
    List<Column> leftKeys = keys.stream().map(JoinKey::left).toList();
    List<Column> rightKeys = keys.stream().map(JoinKey::right).toList();
    boolean allowsBroadcast = movement != JoinMovement.PARTITIONED || keys.isEmpty();
    Set<JoinPlacement> placements = new LinkedHashSet<>();
    if (movement != JoinMovement.LEFT_TO_RIGHT) {
      for (Candidate fixed : left.getCandidates()) {
        if (!fixed.distribution.isReplicated()) {
          listPartners(fixed, leftKeys, right, rightKeys, allowsBroadcast && kind != JoinKind.FULL)
              .forEach(moved -> placements.add(new JoinPlacement(fixed, moved)));
        } else if (isDeterministic && right.hasReplicatedCandidate()) {
          placements.add(new JoinPlacement(fixed, right.enforceDistribution(fixed.distribution)));
        }
      }
    }
    if (movement != JoinMovement.RIGHT_TO_LEFT) {
      for (Candidate fixed : right.getCandidates()) {
        if (!fixed.distribution.isReplicated()) {
          listPartners(fixed, rightKeys, left, leftKeys, allowsBroadcast && kind == JoinKind.INNER)
              .forEach(moved -> placements.add(new JoinPlacement(moved, fixed)));
        }
      }
    }
    if (movement == JoinMovement.ANY
        || movement == JoinMovement.OPTIONAL
        || movement == JoinMovement.PARTITIONED
        || placements.isEmpty()) {
      for (Distribution target : PlanSet.getColocatingDistributions(leftKeys, left.model)) {
        placements.add(
            new JoinPlacement(
                left.enforceDistribution(target),
                right.enforceDistribution(
                    Distribution.createHashed(target.placement(), rightKeys))));
      }
    }
    if (kind != JoinKind.FULL
        && movement != JoinMovement.LEFT_TO_RIGHT
        && movement != JoinMovement.RIGHT_TO_LEFT) {
      for (JoinKey key : keys) {
        splitFrequentKeys(
            left,
            key.left(),
            right,
            key.right(),
            key.isNullSafe(),
            (spread, replicated) -> placements.add(new JoinPlacement(spread, replicated)));
        if (kind == JoinKind.INNER) {
          splitFrequentKeys(
              right,
              key.right(),
              left,
              key.left(),
              key.isNullSafe(),
              (spread, replicated) -> placements.add(new JoinPlacement(replicated, spread)));
        }
      }
    }
    for (JoinKey key : keys) {
      placements.addAll(RelayPlanner.listPlacements(kind, left, right, key, movement));
    }
    // A join with a work table has only one valid placement.
    if (left.model.isRandomized()
        && !left.getCheapest().readsWorkTable()
        && !right.getCheapest().readsWorkTable()) {
      List<JoinPlacement> partitioned =
          placements.stream()
              .filter(placement -> !placement.getDriver().distribution.isReplicated())
              .toList();
      List<JoinPlacement> spread =
          partitioned.stream()
              .filter(
                  placement ->
                      left.model.favorsIndexes()
                          && placement.getDriver().distribution.spread() != null)
              .toList();
      placements.removeAll(partitioned);
      placements.addAll(left.model.selectAlternatives(spread.isEmpty() ? partitioned : spread));
    }
    return placements;
  }

  /**
   * Repartitions both inputs, but leaves the rows of the frequent keys of {@code skewed} where they
   * are and replicates their matches. Each row of {@code skewed} is still on one worker with all of
   * its matches.
   */
  private static void splitFrequentKeys(
      PlanSet skewed,
      Column skewedKey,
      PlanSet other,
      Column otherKey,
      boolean isNullSafe,
      BiConsumer<Candidate, Candidate> consumer) {
    CostModel model = skewed.model;

    for (Placement placement : PlanSet.getTargetPlacements(model)) {
      double minFraction = FREQUENT_KEY_LOAD / model.getWidth(placement);
      if (Distribution.isSingleton(placement)) {
        continue;
      }
      List<Constant> spreadValues =
          skewed.getCheapest().estimate.getFrequentKeys(skewedKey, minFraction);
      List<Constant> values = spreadValues.stream().filter(value -> value.value() != null).toList();
      if (!spreadValues.isEmpty()) {
        Distribution target = Distribution.createArbitrary(placement);
        consumer.accept(
            skewed
                .getCheapest()
                .addExchange(target, new Routing.SkewedHash(skewedKey, spreadValues, false), model),
            other
                .getCheapest()
                .addExchange(
                    target,
                    new Routing.SkewedHash(otherKey, isNullSafe ? spreadValues : values, true),
                    model));
      }
    }
  }

  /** Returns the ways to bring {@code other} to the workers of {@code fixed}. */
  private static List<Candidate> listPartners(
      Candidate fixed,
      List<Column> fixedKeys,
      PlanSet other,
      List<Column> otherKeys,
      boolean allowsBroadcast) {
    Placement placement = fixed.distribution.placement();
    List<Candidate> partners = new ArrayList<>(2);
    if (allowsBroadcast || fixed.distribution.isSingleton()) {
      partners.add(
          other.getCheapest().estimate.rowCount() < MIN_LARGE_BROADCAST_ROW_COUNT
              ? other.enforceDistribution(Distribution.createReplicated(placement))
              : other.enforceReplication(placement, otherKeys));
    }
    List<Integer> indexes = fixed.distribution.findKeyIndexes(fixedKeys);
    if (indexes != null) {
      partners.add(
          other.enforceDistribution(
              Distribution.createHashed(placement, indexes.stream().map(otherKeys::get).toList())));
    }
    return partners;
  }

  /** Returns the input that decides on which worker an output row is. */
  Candidate getDriver() {
    return left.hasCopies() ? right : left;
  }

  Distribution getOutputDistribution(JoinKind kind, List<JoinKey> keys) {
    Distribution driver = getDriver().distribution;
    return switch (kind) {
      case INNER -> driver.addEqualities(keys);
      case FULL ->
          driver.isReplicated() ? driver : Distribution.createArbitrary(driver.placement());
      case LEFT, SEMI, ANTI, SINGLE, MARK -> driver;
    };
  }
}
