package dev.convoy.optimizer;

import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.memo.MemoSearch;
import dev.convoy.optimizer.physical.Candidate;
import dev.convoy.optimizer.physical.PlanExtractor;
import dev.convoy.optimizer.physical.PlanningContext;
import dev.convoy.optimizer.physical.ShardPruner;
import dev.convoy.optimizer.rewrite.LogicalRewriter;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.function.EvaluationContext;
import java.util.List;

/** Turns a bound logical plan into a distributed physical plan. */
public final class Optimizer {
  private Optimizer() {}

  /**
   * Returns the cheapest plan found. Its root returns the columns of {@code boundPlan}, in order.
   */
  public static OptimizedPlan optimize(
      PlanNode boundPlan,
      IdAllocator ids,
      Catalog catalog,
      OptimizerSettings settings,
      EvaluationContext context) {
    PlanNode plan = LogicalRewriter.rewrite(boundPlan, ids, context);
    List<Integer> shardIds = ShardPruner.findShards(plan, settings.shardCount());
    int workerCount =
        shardIds == null
            ? settings.workerCount()
            : Math.min(settings.workerCount(), shardIds.size());
    PlanningContext planning =
        new PlanningContext(
            new CostModel(workerCount, settings.nodeCount(), settings.costNoiseSeed()),
            ids,
            new PlanProperties(),
            new ExpressionFactory(context));
    MemoSearch search = new MemoSearch(plan, planning, catalog, settings);
    Candidate best = search.findBestPlan();
    return PlanExtractor.extractPlan(
        best, boundPlan.getOutputColumns(), shardIds, search.getCounters(), context);
  }
}
