package dev.convoy.optimizer.planner;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.EstimateCorrections;
import dev.convoy.optimizer.feedback.ErrorAttribution;
import dev.convoy.optimizer.feedback.ExchangeLimits;
import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.optimizer.memo.FilterOnlyColumns;
import dev.convoy.optimizer.memo.MemoSearch;
import dev.convoy.optimizer.memo.SearchDecisions;
import dev.convoy.optimizer.physical.Candidate;
import dev.convoy.optimizer.physical.FetchPlanner;
import dev.convoy.optimizer.physical.PlanExtractor;
import dev.convoy.optimizer.physical.PlanningContext;
import dev.convoy.optimizer.physical.ScanSplitPlanner;
import dev.convoy.optimizer.physical.ShardPruner;
import dev.convoy.optimizer.rewrite.LogicalRewriter;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns a bound logical plan into a distributed physical plan, and into another one if running that
 * shows its estimates to be wrong.
 */
public final class Optimizer {
  // Each further worker adds streams and partial results, and so total work
  // (journal/decisions/execution/workers_per_shard.md).
  private static final double MIN_COST_MILLIS_PER_WORKER = 25;
  private static final double MAX_PARALLEL_COST_RATIO = 0.75;
  private static final int MAX_RANDOM_WORKERS_PER_SHARD = 3;
  private static final double MAX_REPLAYED_COST_RATIO = 1.25;
  private static final int MIN_REPLAYED_TASK_COUNT = 20;
  // Under random costs, one seed in this many gives a fetch plan, with or without keys.
  private static final int SEEDS_PER_FETCH_PLAN = 5;

  private final List<Column> resultColumns;
  private final PlanNode plan;
  private final IdAllocator ids;
  private final Catalog catalog;
  private final OptimizerSettings settings;
  private final EvaluationContext context;
  private final @Nullable List<Integer> shardIds;
  private final IndexMatcher indexes;
  private final EstimateCorrections corrections = new EstimateCorrections();
  private @Nullable Map<Long, SearchDecisions> decisionsByShape;
  private List<Constant> parameterValues = List.of();
  private boolean hasCorrections;

  public Optimizer(
      PlanNode boundPlan,
      IdAllocator ids,
      Catalog catalog,
      OptimizerSettings settings,
      EvaluationContext context) {
    this.resultColumns = boundPlan.getOutputColumns();
    this.plan = LogicalRewriter.rewrite(boundPlan, ids, context);
    this.ids = ids;
    this.catalog = catalog;
    this.settings = settings;
    this.context = context;
    this.shardIds = ShardPruner.findShards(plan, settings.shardCount(), _ -> Set.of());
    // An index has the rows of those shards on all shards.
    this.indexes = new IndexMatcher(catalog, settings.usesIndexes() && shardIds == null);
  }

  /**
   * Returns the cheapest plan found. Its root returns the columns of {@code boundPlan}, in order.
   */
  public static OptimizedPlan optimize(
      PlanNode boundPlan,
      IdAllocator ids,
      Catalog catalog,
      OptimizerSettings settings,
      EvaluationContext context) {
    return new Optimizer(boundPlan, ids, catalog, settings, context).findPlan();
  }

  /**
   * Lets searches use the partial indexes that apply if the parameters have {@code values}. Their
   * plans may then run only with values that pass {@link #createGuards}.
   */
  public void assumeValues(List<Constant> values) {
    parameterValues = values;
    indexes.assumeValues(values, context);
  }

  /** Returns the guards for the plans found so far. */
  public PlanGuards createGuards(boolean isFetchPlan) {
    return PlanGuards.create(
        plan, isFetchPlan, indexes.getAssumptions(), parameterValues, catalog, context);
  }

  /** Returns the cheapest plan under the statistics and the corrections so far. */
  public OptimizedPlan findPlan() {
    return searchPlan(1);
  }

  /**
   * As {@link #findPlan}, but a large query gets several workers per shard if nodes of {@code
   * coreCount} cores would otherwise leave some idle.
   */
  public OptimizedPlan findParallelPlan(int coreCount) {
    if (settings.costNoiseSeed() != 0) {
      return searchPlan(1 + Math.floorMod(settings.costNoiseSeed(), MAX_RANDOM_WORKERS_PER_SHARD));
    }
    OptimizedPlan found = searchPlan(1);
    int shardCount = shardIds == null ? settings.shardCount() : shardIds.size();
    int workersPerShard =
        Math.min(
            Math.min(shardCount, settings.nodeCount()) * coreCount / shardCount,
            Integer.highestOneBit((int) (found.cost() / MIN_COST_MILLIS_PER_WORKER)));
    if (workersPerShard <= 1) {
      return found;
    }
    OptimizedPlan parallel = searchPlan(workersPerShard);
    return parallel.cost() < MAX_PARALLEL_COST_RATIO * found.cost() ? parallel : found;
  }

  /**
   * Makes searches replay the decisions in {@code decisions}, by shape, and add theirs. All users
   * of that map must have equal settings and indexes.
   */
  public void shareDecisions(Map<Long, SearchDecisions> decisions) {
    // A replay would draw other random costs.
    decisionsByShape = settings.costNoiseSeed() == 0 ? decisions : null;
  }

  /**
   * Returns the plan of {@link FetchPlanner}. There is none for a forced strategy, or once
   * estimates have proved wrong.
   */
  public Optional<OptimizedPlan> findFetchPlan() {
    long seed = settings.costNoiseSeed();
    if (hasCorrections
        || settings.strategy() != SubqueryStrategy.AUTO
        || !(seed == 0
            ? FetchPlanner.isPromising(plan, catalog)
            : seed % SEEDS_PER_FETCH_PLAN == 1)) {
      return Optional.empty();
    }
    FetchPlanner planner =
        new FetchPlanner(
            createContext(new CostModel(1, 1, seed)),
            new CardinalityEstimator(catalog, corrections, 1),
            indexes,
            FilterOnlyColumns.findColumns(plan),
            settings);
    return planner
        .findPlan(plan)
        .map(
            best ->
                PlanExtractor.extractPlan(
                    best, resultColumns, this::findShards, planner.getCounters(), context));
  }

  private PlanningContext createContext(CostModel model) {
    return new PlanningContext(
        model, ids, new PlanProperties(), new ExpressionFactory(context), context);
  }

  private OptimizedPlan searchPlan(int workersPerShard) {
    CostModel model = createCostModel(workersPerShard);
    MemoSearch search = createSearch(model);
    Map<Long, SearchDecisions> decisions = decisionsByShape;
    if (decisions == null) {
      return extractPlan(search.findBestPlan(null), search, workersPerShard, model);
    }
    long shape = 31 * search.hashShape() + Objects.hash(workersPerShard, model.getWorkerCount());
    SearchDecisions replayed = decisions.get(shape);
    if (replayed != null) {
      Candidate best = search.findBestPlan(replayed);
      if (Math.max(best.getCost(), replayed.cost())
          <= MAX_REPLAYED_COST_RATIO * Math.min(best.getCost(), replayed.cost())) {
        return extractPlan(best, search, workersPerShard, model);
      }
      search = createSearch(model);
    }
    Candidate best = search.findBestPlan(null);
    if (search.getCounters().taskCount() >= MIN_REPLAYED_TASK_COUNT) {
      decisions.put(shape, search.collectDecisions(best));
    }
    return extractPlan(best, search, workersPerShard, model);
  }

  private MemoSearch createSearch(CostModel model) {
    return new MemoSearch(
        plan,
        createContext(model),
        new CardinalityEstimator(catalog, corrections, model.getWorkerCount()),
        indexes,
        settings);
  }

  private OptimizedPlan extractPlan(
      Candidate best, MemoSearch search, int workersPerShard, CostModel model) {
    OptimizedPlan found =
        PlanExtractor.extractPlan(
            best, resultColumns, this::findShards, search.getCounters(), context);
    return ScanSplitPlanner.splitScans(found, workersPerShard, settings.shardCount(), model);
  }

  private @Nullable List<Integer> findShards(PlanNode physicalPlan) {
    return shardIds != null
        ? shardIds
        : ShardPruner.findShards(physicalPlan, settings.shardCount(), indexes::getSpreadKeys);
  }

  /**
   * Returns the executable form of {@code found}, with the limits of {@link ExchangeLimits}; with
   * none if {@code minRowCount} is 0.
   */
  public PhysicalPlan addLimits(OptimizedPlan found, long minRowCount) {
    // A second plan would repeat the calls of sequence functions.
    long effectiveRowCount = usesSequence(found.plan().root()) ? 0 : minRowCount;
    return new PhysicalPlan(
        found.plan().root(),
        found.plan().shardIds(),
        effectiveRowCount == 0
            ? List.of()
            : ExchangeLimits.computeLimits(
                found, createCostModel(found.plan().workersPerShard()), effectiveRowCount),
        found.plan().workersPerShard());
  }

  private static boolean usesSequence(PlanNode node) {
    return NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::usesSequence)
        || node.getInputs().stream().anyMatch(Optimizer::usesSequence);
  }

  /**
   * Corrects the estimates by an {@code observation} with which {@code running} has exceeded {@code
   * limit}.
   */
  public void correctEstimates(
      OptimizedPlan running, ExchangeObservation observation, ExchangeLimit limit) {
    hasCorrections = true;
    // The rows of a fetch depend on its keys, and say nothing about the whole scan.
    if (!running.plan().listFetches().isEmpty()) {
      return;
    }
    new ErrorAttribution(
            running, createCostModel(running.plan().workersPerShard()), corrections, indexes)
        .addCorrections(observation, limit);
  }

  private CostModel createCostModel(int workersPerShard) {
    int workerCount =
        shardIds == null
            ? settings.workerCount()
            : Math.min(settings.workerCount(), shardIds.size());
    return new CostModel(
        workerCount * workersPerShard, settings.nodeCount(), settings.costNoiseSeed());
  }
}
