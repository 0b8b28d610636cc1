package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import java.util.List;
import java.util.stream.IntStream;

/** Plans the readers of a spool, and decides whether to evaluate its producer again instead. */
public final class SpoolPlanner {
  /** A reader that scans again decodes only its own columns. */
  private static final double RESCAN_DISCOUNT = 0.6;

  /**
   * Up to this cost, each worker evaluates a replicated producer, which saves an exchange for each
   * reader.
   */
  private static final double MAX_REPLICATED_COST = 500_000;

  private SpoolPlanner() {}

  /**
   * Returns whether {@code readerCount} evaluations of {@code producer} cost less than one and a
   * spool.
   */
  public static boolean isRescanCheaper(PlanSet producer, int readerCount) {
    Candidate cheapest = producer.getCheapest();
    return (producer.hasReplicatedCandidate() && cheapest.getCost() < MAX_REPLICATED_COST)
        || cheapest.getCost() * (readerCount * (isPlainScan(cheapest) ? RESCAN_DISCOUNT : 1) - 1)
            < getCopyCost(cheapest, producer.model) * (2 + readerCount);
  }

  /** Plans one of {@code readerCount} readers. Each bears an equal part of the producer's cost. */
  public static void planReader(
      SpoolScan scan,
      PlanSet producer,
      int readerCount,
      RelationEstimate estimate,
      PlanSet output) {
    Candidate source = producer.getCheapest();
    double copyCost = getCopyCost(source, output.model);
    double cost = (source.getCost() + 2 * copyCost) / readerCount + copyCost - source.getCost();
    output.addCandidate(
        new Candidate(
            scan,
            List.of(source),
            source.distribution.renameColumns(scan.producerColumns(), scan.columns()),
            estimate,
            source.busiestFraction,
            cost));
  }

  /** Returns the projection that reads {@code producer} in place of {@code scan}. */
  public static Project createInlinedReader(SpoolScan scan, PlanNode producer) {
    return new Project(
        producer,
        IntStream.range(0, scan.columns().size())
            .mapToObj(
                index ->
                    new Assignment(scan.columns().get(index), scan.producerColumns().get(index)))
            .toList());
  }

  private static boolean isPlainScan(Candidate candidate) {
    return candidate.node instanceof Scan
        || ((candidate.node instanceof Project || candidate.node instanceof Filter)
            && isPlainScan(candidate.inputs.getFirst()));
  }

  private static double getCopyCost(Candidate source, CostModel model) {
    return source.getCostOfWork(CostModel.getCopyWork(source.estimate), model);
  }
}
