package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Plans the exchanges that move only the rows of spread keys, through the relay. */
final class RelayPlanner {
  private RelayPlanner() {}

  /** Returns {@code input}, which is sharded on {@code key}, with {@code values} on the relay. */
  static Candidate collectKeys(Candidate input, Column key, Set<Constant> values, CostModel model) {
    Spread collected = new Spread(values, true);
    return collected.equals(input.distribution.spread())
        ? input
        : addExchange(input, key, values, false, input.distribution.withSpread(collected), model);
  }

  /** Returns {@code input} with {@code values} on all workers. Only a join can read the result. */
  private static Candidate replicateKeys(
      Candidate input, Column key, Set<Constant> values, CostModel model) {
    Distribution target = Distribution.createArbitrary(Distribution.ALL_WORKERS);
    return input.node instanceof Exchange exchange && exchange.routing() instanceof Routing.Hash
        ? input
            .inputs
            .getFirst()
            .addExchange(target, new Routing.SkewedHash(key, List.copyOf(values), true), model)
        : addExchange(collectKeys(input, key, values, model), key, values, true, target, model);
  }

  /**
   * Returns the placements of a join in which all keys but the spread ones meet on their shards.
   */
  static List<JoinPlacement> listPlacements(
      JoinKind kind, PlanSet left, PlanSet right, JoinKey key, JoinMovement movement) {
    if (!left.hasSpreadCandidate(key.left()) && !right.hasSpreadCandidate(key.right())) {
      return List.of();
    }
    CostModel model = left.model;
    List<JoinPlacement> placements = new ArrayList<>();
    for (Candidate leftRows : left.listSharded(key.left())) {
      for (Candidate rightRows : right.listSharded(key.right())) {
        Set<Constant> values = Spread.mergeKeys(List.of(leftRows, rightRows));
        if (values.isEmpty()) {
          continue;
        }
        if (movement == JoinMovement.OPTIONAL) {
          placements.add(new JoinPlacement(leftRows, rightRows));
          continue;
        }
        if (kind != JoinKind.FULL && movement != JoinMovement.LEFT_TO_RIGHT) {
          placements.add(
              new JoinPlacement(leftRows, replicateKeys(rightRows, key.right(), values, model)));
        }
        if (kind == JoinKind.INNER && movement != JoinMovement.RIGHT_TO_LEFT) {
          placements.add(
              new JoinPlacement(replicateKeys(leftRows, key.left(), values, model), rightRows));
        }
        if (movement == JoinMovement.ANY || movement == JoinMovement.PARTITIONED) {
          placements.add(
              new JoinPlacement(
                  collectKeys(leftRows, key.left(), values, model),
                  collectKeys(rightRows, key.right(), values, model)));
        }
      }
    }
    return placements;
  }

  private static Candidate addExchange(
      Candidate input,
      Column key,
      Set<Constant> values,
      boolean replicates,
      Distribution target,
      CostModel model) {
    int workerCount = model.getWorkerCount();
    double fraction = SpreadEstimator.estimateFraction(input, key, values);
    double transferWork = fraction * model.getTransferWork(input.estimate);
    double relayCost =
        replicates
            ? model.getStreamCost(Distribution.ONE_WORKER, Distribution.ALL_WORKERS)
                + model.getCost(transferWork * workerCount, 1, 1)
                + model.getCost(transferWork, 1, workerCount)
            : model.getStreamCost(Distribution.ALL_WORKERS, Distribution.ONE_WORKER)
                + input.getCostOfWork(transferWork, model)
                + model.getCost(transferWork, 1, 1);
    return new Candidate(
        new Exchange(
            0,
            input.node,
            Distribution.ALL_WORKERS,
            new Routing.Relayed(key, List.copyOf(values), replicates)),
        List.of(input),
        target,
        input.estimate,
        fraction + (1 - fraction) / workerCount,
        relayCost + input.getCostOfWork(CostModel.getPartitionWork(input.estimate), model));
  }
}
