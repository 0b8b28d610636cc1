package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Plans the readers of one spool. Each reader bears an equal part of the cost of filling it, so
 * that readers can be planned independently.
 */
public final class SpoolPlanner {
  /** A reader that scans again decodes only its own columns. */
  private static final double RESCAN_DISCOUNT = 0.6;

  /**
   * Up to this cost, each worker evaluates a replicated producer, which saves an exchange for each
   * reader.
   */
  private static final double MAX_REPLICATED_COST = 1_000_000;

  private static final double MAX_GATHERED_ROW_COUNT = 20_000;

  /** A spool and the plan that fills it. */
  private record Source(int spoolId, Candidate producer) {}

  private final PlanSet producer;
  private final int readerCount;
  private final boolean rescans;
  private final CostModel model;
  private final List<Source> sources = new ArrayList<>();

  /**
   * {@code isDeterministic} says whether {@code producer} may be evaluated again for each reader.
   */
  public SpoolPlanner(
      With spool, PlanSet producer, int readerCount, boolean isDeterministic, IdAllocator ids) {
    this.producer = producer;
    this.readerCount = readerCount;
    model = producer.model;
    Candidate cheapest = producer.getCheapest();
    rescans = isDeterministic && isRescanCheaper(cheapest);
    sources.add(new Source(spool.spoolId(), cheapest));
    // A second evaluation lets the readers use the partitioning of an index.
    producer.getCandidates().stream()
        .filter(
            candidate ->
                isDeterministic
                    && !cheapest.distribution.satisfies(candidate.distribution)
                    && candidate.readsIndex())
        .findFirst()
        .ifPresent(indexed -> sources.add(new Source(ids.allocateId(), indexed)));
    List<Column> columns = List.copyOf(cheapest.estimate.columns().keySet());
    Candidate copy =
        new Candidate(
            new SpoolScan(spool.spoolId(), columns, columns),
            List.of(cheapest),
            cheapest.distribution,
            cheapest.estimate,
            cheapest.busiestFraction,
            0);
    if (!cheapest.distribution.isSingleton()
        && cheapest.estimate.rowCount() <= MAX_GATHERED_ROW_COUNT) {
      // A second spool on the coordinator lets the readers share one gather.
      sources.add(new Source(ids.allocateId(), copy.addExchange(Distribution.COORDINATOR, model)));
    }
    if (readerCount > 1
        && spool.producer() instanceof Aggregate keys
        && keys.aggregates().isEmpty()) {
      // The readers of a set of keys can share one broadcast.
      sources.add(
          new Source(
              ids.allocateId(),
              copy.addExchange(Distribution.createReplicated(Distribution.ALL_WORKERS), model)));
    }
  }

  public void planReader(SpoolScan scan, RelationEstimate estimate, PlanSet output) {
    if (rescans) {
      RowwisePlanner.planOperator(createInlinedReader(scan), producer, estimate, output);
      return;
    }
    for (Source source : sources) {
      Candidate rows = source.producer();
      double cost =
          (rows.getCost() + 2 * getCopyCost(rows)) / readerCount
              + getCopyCost(rows)
              - rows.getCost();
      output.addCandidate(
          new Candidate(
              new SpoolScan(source.spoolId(), scan.columns(), scan.producerColumns()),
              List.of(rows),
              rows.distribution.renameColumns(scan.producerColumns(), scan.columns()),
              estimate,
              rows.busiestFraction,
              cost));
    }
  }

  /** Returns the template of the projection that reads the producer in place of {@code scan}. */
  static Project createInlinedReader(SpoolScan scan) {
    return new Project(
        scan,
        IntStream.range(0, scan.columns().size())
            .mapToObj(
                index ->
                    new Assignment(scan.columns().get(index), scan.producerColumns().get(index)))
            .toList());
  }

  private boolean isRescanCheaper(Candidate cheapest) {
    double extraCount = readerCount * (isPlainScan(cheapest) ? RESCAN_DISCOUNT : 1) - 1;
    return (producer.hasReplicatedCandidate() && cheapest.getCost() < MAX_REPLICATED_COST)
        || (!isCheapToGather(cheapest)
            && cheapest.getCost() * extraCount < getCopyCost(cheapest) * (2 + readerCount));
  }

  private boolean isCheapToGather(Candidate cheapest) {
    return readerCount > 1 && cheapest.estimate.rowCount() <= MAX_GATHERED_ROW_COUNT;
  }

  private static boolean isPlainScan(Candidate candidate) {
    return candidate.node instanceof Scan
        || ((candidate.node instanceof Project || candidate.node instanceof Filter)
            && isPlainScan(candidate.inputs.getFirst()));
  }

  private double getCopyCost(Candidate source) {
    return source.getCostOfWork(CostModel.getCopyWork(source.estimate), model);
  }
}
