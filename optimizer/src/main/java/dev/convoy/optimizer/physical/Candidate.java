package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.property.WorkTables;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A costed physical subplan. Candidates share their inputs, so they are compared by identity.
 *
 * <p>{@code node} is a template: its own inputs, its ids and its unused columns are replaced during
 * extraction.
 */
public final class Candidate {
  final PlanNode node;
  final List<Candidate> inputs;
  final Distribution distribution;
  final RelationEstimate estimate;

  /** The fraction of the rows that the busiest worker returns. */
  final double busiestFraction;

  /** The cost without that of the inputs. */
  final double ownCost;

  /** What the runtime filters of a join save in its probe side. */
  final RuntimeFilterEffect filterEffect;

  /** The forms among which a Choice node chose its only input. */
  final @Nullable Supplier<OptimizedPlan.SubqueryAlternatives> alternatives;

  /** The index that this node scans, if any. */
  final IndexMatcher.@Nullable Match index;

  private final Set<Integer> workTableIds;
  private final double cost;

  Candidate(
      PlanNode node,
      List<Candidate> inputs,
      Distribution distribution,
      RelationEstimate estimate,
      double busiestFraction,
      double ownCost) {
    this(
        node,
        inputs,
        distribution,
        estimate,
        busiestFraction,
        ownCost,
        RuntimeFilterEffect.NONE,
        null,
        null);
  }

  Candidate(
      PlanNode node,
      List<Candidate> inputs,
      Distribution distribution,
      RelationEstimate estimate,
      double busiestFraction,
      double ownCost,
      RuntimeFilterEffect filterEffect,
      @Nullable Supplier<OptimizedPlan.SubqueryAlternatives> alternatives,
      IndexMatcher.@Nullable Match index) {
    this.node = node;
    this.index = index;
    this.inputs = inputs;
    this.distribution = distribution;
    this.estimate = estimate;
    this.busiestFraction = busiestFraction;
    this.ownCost = ownCost;
    this.filterEffect = filterEffect;
    this.alternatives = alternatives;
    double total = ownCost - filterEffect.savedCost();
    for (Candidate input : inputs) {
      total += input.cost;
    }
    workTableIds = WorkTables.deriveFreeIds(node, inputs, input -> input.workTableIds);
    cost = node instanceof Exchange && readsWorkTable() ? RecursionPlanner.PROHIBITIVE_COST : total;
  }

  /** Returns whether the rows change with each iteration of an enclosing recursive union. */
  boolean readsWorkTable() {
    return !workTableIds.isEmpty();
  }

  static Candidate createIndexScan(
      IndexMatcher.Match index,
      Distribution distribution,
      RelationEstimate estimate,
      double busiestFraction,
      double cost) {
    return new Candidate(
        index.scan(),
        List.of(),
        distribution,
        estimate,
        busiestFraction,
        cost,
        RuntimeFilterEffect.NONE,
        null,
        index);
  }

  /** Returns whether the rows come from an index, without an exchange. */
  boolean readsIndex() {
    return index != null
        || (!(node instanceof Exchange) && !inputs.isEmpty() && inputs.getFirst().readsIndex());
  }

  /** Returns whether some rows are on several workers. */
  boolean hasCopies() {
    return distribution.isReplicated()
        || (node instanceof Exchange exchange && exchange.routing().replicatesKeys());
  }

  public List<Candidate> getInputs() {
    return inputs;
  }

  /** Returns the cost of the whole subplan, in nanoseconds. */
  public double getCost() {
    return cost;
  }

  /**
   * Returns the cost of {@code work} that is spread over the workers as the rows of this candidate
   * are.
   */
  double getCostOfWork(double work, CostModel model) {

    return model.getCost(
        work,
        busiestFraction,
        hasCopies() ? busiestFraction * model.getWidth(distribution.placement()) : 1);
  }

  /**
   * Returns {@code operator}, which does {@code work}, over this candidate in the same fragment.
   */
  Candidate addOperator(
      PlanNode operator,
      Distribution output,
      RelationEstimate outputEstimate,
      double work,
      CostModel model) {
    // Aggregation removes skew: a frequent key becomes one row.
    boolean isBalanced = operator instanceof Aggregate || operator instanceof TopNPerKey;
    double outputFraction =
        isBalanced && !output.isReplicated()
            ? 1.0 / model.getWidth(output.placement())
            : busiestFraction;
    return new Candidate(
        operator,
        List.of(this),
        output,
        outputEstimate,
        outputFraction,
        (model.favorsIndexes() && output.spread() != null)
            ? 0
            : getCostOfWork(work, model) + model.getOperatorCost(output.placement()));
  }

  /** Returns an exchange that delivers {@code target}. This candidate must not be replicated. */
  Candidate addExchange(Distribution target, CostModel model) {
    List<Column> keys = target.hashKeys().stream().map(key -> key.iterator().next()).toList();
    return addExchange(
        target, keys.isEmpty() ? new Routing.Broadcast() : new Routing.Hash(keys), model);
  }

  Candidate addExchange(Distribution target, Routing routing, CostModel model) {
    int width = model.getWidth(target.placement());
    double copyCount = target.isReplicated() ? model.getNodeCount(target.placement()) : 1;
    double transferWork = model.getTransferWork(estimate);
    double sendWork = transferWork * copyCount;
    double receivedFraction = 1;
    if (routing instanceof Routing.Hash hash) {
      double frequency = estimate.getMaxFrequency(hash.keys());
      receivedFraction = frequency + (1 - frequency) / width;
      sendWork += CostModel.getPartitionWork(estimate);
    } else if (routing instanceof Routing.SkewedHash skewed) {
      // The values are in descending frequency, which is assumed to follow Zipf's law.
      double frequency =
          Math.min(
              1,
              estimate.getColumn(skewed.key()).maxFrequency()
                  * (1 + Math.log(Math.max(1, skewed.frequentValues().size()))));
      double replicatedFraction = skewed.replicatesFrequent() ? frequency : 0;
      receivedFraction = replicatedFraction + (1 - replicatedFraction) / width;
      copyCount = receivedFraction * width;
      sendWork = transferWork * copyCount + 1.2 * CostModel.getPartitionWork(estimate);
    }
    double exchangeCost =
        model.getStreamCost(distribution.placement(), target.placement())
            + getCostOfWork(sendWork, model)
            + model.getCost(transferWork, receivedFraction, copyCount);
    return new Candidate(
        new Exchange(0, node, distribution.placement(), routing),
        List.of(this),
        target,
        estimate,
        receivedFraction,
        exchangeCost);
  }

  Candidate addCost(double addedCost) {
    return new Candidate(
        node,
        inputs,
        distribution,
        estimate,
        busiestFraction,
        ownCost + addedCost,
        filterEffect,
        alternatives,
        index);
  }
}
