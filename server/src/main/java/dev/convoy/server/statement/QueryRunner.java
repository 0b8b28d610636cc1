package dev.convoy.server.statement;

import com.google.common.base.Suppliers;
import dev.convoy.cluster.Snapshot;
import dev.convoy.distributed.coordinator.QueryExecution;
import dev.convoy.distributed.coordinator.QueryStatistics;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.StragglerPolicy;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.explain.PlanExplainer;
import dev.convoy.optimizer.physical.AggregatedScans;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.parser.syntax.Option;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.copy.CopyFormatter;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Optimizes, runs and explains bound queries. */
public record QueryRunner(StatementContext context) {
  public static final ResultColumns EXPLAIN_COLUMNS = ResultColumns.ofText("QUERY PLAN");
  // The rows per shard from which aggregating them on a second replica costs more than waiting for
  // a busy one.
  private static final double LONG_SCAN_ROW_COUNT = 16e6;
  private static final long ROW_FACTOR_PER_FALSE_NODE = 32;
  private static final int MIN_REMOTE_PLANNING_NODE_COUNT = 32;

  public StatementResult.Rows runSelect(BoundQuery query) {
    return new StatementResult.Rows(
        ResultColumns.of(query), openQuery(query), rowCount -> "SELECT " + rowCount);
  }

  public StatementResult.Rows runCopyTo(BoundStatement.CopyTo copy) {
    BoundQuery query = copy.query();
    Supplier<CopyFormatter> formatters =
        () ->
            CopyFormatter.create(
                copy.options(), query.columnNames(), query.getColumnTypes(), context.evaluation());
    return new StatementResult.Rows(
        ResultColumns.of(query), openQuery(query), rowCount -> "COPY " + rowCount, formatters);
  }

  public StatementResult.Rows runExplain(BoundStatement statement, List<Option> options) {
    boolean isAnalyze = false;
    boolean listsAlternatives = false;
    for (Option option : options) {
      switch (option.name()) {
        case "analyze", "analyse" -> isAnalyze = option.getBoolean();
        case "alternatives" -> listsAlternatives = option.getBoolean();
        case "verbose", "costs", "buffers", "timing", "summary", "settings", "wal" -> {}
        case "format" -> {
          if (!option.getValue().equalsIgnoreCase("text")) {
            throw SqlException.createUnsupported("EXPLAIN format " + option.getValue());
          }
        }
        default ->
            throw new SqlException(
                SqlState.SYNTAX_ERROR, "unrecognized EXPLAIN option \"" + option.name() + "\"");
      }
    }
    AdaptivePlan plan = optimizeQuery(getExplainedQuery(statement, isAnalyze));
    List<String> lines =
        isAnalyze
            ? analyzePlan(plan, listsAlternatives)
            : PlanExplainer.explainPlan(plan.getCurrent(), listsAlternatives, List.of());
    return StatementResult.Rows.of(
        EXPLAIN_COLUMNS, lines.stream().map(List::of).toList(), "EXPLAIN");
  }

  BatchSource openQuery(BoundQuery query) {
    return LiteralPlans.isLiteral(query.plan())
        ? context.callInSlices(() -> LiteralPlans.openPlan(query.plan(), context.evaluation()))
        : new StrictRetry(
            query, context.evaluation(), bound -> openPlan(optimizeQuery(bound), false));
  }

  private static BoundQuery getExplainedQuery(BoundStatement statement, boolean isAnalyze) {
    return switch (statement) {
      case BoundQuery query -> query;
      case BoundStatement.Write write when !isAnalyze -> write.query();
      default ->
          throw SqlException.createUnsupported(
              (isAnalyze ? "EXPLAIN ANALYZE" : "EXPLAIN") + " of this kind of statement");
    };
  }

  private List<String> analyzePlan(AdaptivePlan plan, boolean listsAlternatives) {
    long startNanos = System.nanoTime();
    long rowCount = 0;
    try (BatchSource source = openPlan(plan, true)) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        rowCount += batch.getRowCount();
      }
    }
    long executionNanos = System.nanoTime() - startNanos;
    QueryStatistics statistics = context.trace().awaitStatistics();
    List<String> lines =
        new ArrayList<>(
            PlanExplainer.explainPlan(plan.getCurrent(), listsAlternatives, statistics.profiles()));
    lines.add("Rows: " + rowCount);
    if (statistics.replanCount() > 0) {
      lines.add("Replans: " + statistics.replanCount());
    }
    lines.add(
        "Round Trips: %d (bound %d)"
            .formatted(statistics.roundTripCount(), statistics.roundTripBound()));
    lines.add(
        String.format(
            Locale.ROOT,
            "CPU Time: %.3f ms (busiest node %.3f ms)",
            statistics.cpuNanos() / 1e6,
            statistics.maxNodeCpuNanos() / 1e6));
    lines.add(
        String.format(
            Locale.ROOT, "Planning Time: %.3f ms", context.trace().getPlanningNanos() / 1e6));
    lines.add(String.format(Locale.ROOT, "Execution Time: %.3f ms", executionNanos / 1e6));
    return lines;
  }

  private AdaptivePlan optimizeQuery(BoundQuery query) {
    long startNanos = System.nanoTime();
    StatementTrace trace = context.trace();
    PlanCache.Environment environment =
        new PlanCache.Environment(
            context.snapshot().getCatalogVersion(),
            createOptimizerSettings(),
            getCoreCount(listDataNodeIds()),
            context.settings().getCount(Setting.REPLAN_ROW_COUNT),
            context.evaluation().timeZone());
    Catalog catalog = getPlanningCatalog();
    Supplier<Optimizer> optimizer =
        Suppliers.memoize(
            () ->
                new Optimizer(
                    query.plan(),
                    query.ids(),
                    catalog,
                    environment.settings(),
                    context.evaluation()));
    Supplier<PlanCache.Entry> planner =
        () -> context.callInSlices(() -> PlanCache.Entry.search(optimizer.get(), environment));
    AtomicInteger requestCount = new AtomicInteger();
    PlanCache.Entry first =
        catalog instanceof ScaledCatalog || catalog instanceof FalsifiedCatalog
            ? planner.get()
            : context
                .node()
                .planCache()
                .getPlan(
                    query.plan(),
                    catalog,
                    environment,
                    () -> requestRemotePlan(query, environment, requestCount).orElseGet(planner));
    AdaptivePlan plan = new AdaptivePlan(first, optimizer, environment, trace, requestCount.get());
    trace.setPlanningNanos(trace.getPlanningNanos() + System.nanoTime() - startNanos);
    return plan;
  }

  private Optional<PlanCache.Entry> requestRemotePlan(
      BoundQuery query, PlanCache.Environment environment, AtomicInteger requestCount) {
    if (!mayPlanRemotely()) {
      return Optional.empty();
    }
    return PlanRequest.tryCreate(
            query.plan(), query.ids(), context.getCatalog(), environment, context.evaluation())
        .flatMap(
            request ->
                context
                    .node()
                    .remotePlanning()
                    .requestPlan(
                        request,
                        context.node().cluster().listPlannerNodeIds(),
                        requestCount::incrementAndGet));
  }

  private boolean mayPlanRemotely() {
    Set<Integer> dataNodeIds = listDataNodeIds();
    return dataNodeIds.size() >= MIN_REMOTE_PLANNING_NODE_COUNT
        && dataNodeIds.contains(context.node().nodeId());
  }

  private Catalog getPlanningCatalog() {
    long distinctCount = context.settings().getCount(Setting.FALSE_DISTINCT_COUNT);
    Catalog catalog =
        getFalseNodeCount() == 0
            ? context.getCatalog()
            : new ScaledCatalog(
                context.getCatalog(), ROW_FACTOR_PER_FALSE_NODE * getFalseNodeCount());
    return distinctCount == 0 ? catalog : new FalsifiedCatalog(catalog, distinctCount);
  }

  private int getFalseNodeCount() {
    return Math.clamp(
        context.settings().getCount(Setting.FALSE_NODE_COUNT), 0, SessionRegistry.MAX_NODE_ID);
  }

  OptimizerSettings createOptimizerSettings() {
    Snapshot snapshot = context.snapshot();
    int shardCount = snapshot.getShardCount();
    Set<Integer> nodeIds = listDataNodeIds();
    int nodeCount = Math.max(getFalseNodeCount(), Math.min(shardCount, nodeIds.size()));
    Settings settings = context.settings();
    return new OptimizerSettings(
        SubqueryStrategy.valueOf(
            settings.getValue(Setting.SUBQUERY_STRATEGY).toUpperCase(Locale.ROOT)),
        shardCount,
        Math.min(Math.max(shardCount, nodeCount), nodeCount * getCoreCount(nodeIds)),
        nodeCount,
        snapshot.getReplicaNodeIds(0).size(),
        Math.clamp(settings.getCount(Setting.MEMO_TASK_BUDGET), 0, Integer.MAX_VALUE),
        settings.getCount(Setting.COST_NOISE_SEED),
        settings.isEnabled(Setting.ENABLE_INDEXES));
  }

  private Set<Integer> listDataNodeIds() {
    Snapshot snapshot = context.snapshot();
    Set<Integer> nodeIds = new HashSet<>();
    for (int shardId = 0; shardId < snapshot.getShardCount(); shardId++) {
      nodeIds.addAll(snapshot.getReplicaNodeIds(shardId));
    }
    return nodeIds;
  }

  private int getCoreCount(Set<Integer> nodeIds) {
    return context.node().coordinator().getMinCoreCount(nodeIds);
  }

  private BatchSource openPlan(AdaptivePlan plan, boolean isProfiled) {
    Snapshot snapshot = context.snapshot();
    long memoryLimit = context.settings().getByteCount(Setting.QUERY_MEMORY_LIMIT);
    boolean isCacheEnabled = context.settings().isEnabled(Setting.ENABLE_CACHE);
    // A system table is computed once, so that all of its scans agree.
    Map<Long, Batch> systemTables = new ConcurrentHashMap<>();
    QueryExecution execution =
        context
            .node()
            .coordinator()
            .execute(
                new QueryRequest(
                    plan.getFirstPlan(),
                    plan,
                    plan.getCurrent().cost(),
                    isCacheEnabled
                        && AggregatedScans.estimateMaxReadRowCount(
                                plan.getCurrent().plan().root(), context.getCatalog())
                            > LONG_SCAN_ROW_COUNT * snapshot.getShardCount(),
                    snapshot.getShardCount(),
                    snapshot::getReplicaNodeIds,
                    snapshot::getReadToken,
                    table ->
                        systemTables.computeIfAbsent(
                            table.tableId(),
                            _ -> SystemCatalog.readTable(table, context.getSystemContext())),
                    context.evaluation(),
                    memoryLimit == 0 ? Long.MAX_VALUE : memoryLimit,
                    isCacheEnabled,
                    isProfiled,
                    context.session().isWarmUp(),
                    StragglerPolicy.valueOf(
                        context
                            .settings()
                            .getValue(Setting.STRAGGLER_POLICY)
                            .toUpperCase(Locale.ROOT)),
                    context.settings().getForwardingPolicy()));
    context
        .trace()
        .setStatistics(
            mayPlanRemotely()
                ? execution
                    .getStatistics()
                    .thenApply(
                        statistics -> statistics.addRoundTrips(plan.getPlanningRequestCount(), 1))
                : execution.getStatistics());
    return new BatchSource() {
      @Override
      public @Nullable Batch readBatch() {
        return context.session().getCanceller().readBatch(execution);
      }

      @Override
      public void close() {
        execution.close();
      }
    };
  }
}
