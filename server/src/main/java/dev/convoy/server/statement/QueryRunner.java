package dev.convoy.server.statement;

import com.google.common.base.Suppliers;
import dev.convoy.cluster.Snapshot;
import dev.convoy.distributed.coordinator.QueryExecution;
import dev.convoy.distributed.coordinator.QueryStatistics;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.StragglerPolicy;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.explain.PlanExplainer;
import dev.convoy.optimizer.physical.AggregatedScans;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.parser.syntax.Option;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.copy.CopyFormatter;
import dev.convoy.server.local.ResidentRows;
import dev.convoy.server.security.ErrorRedaction;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Optimizes, runs and explains bound queries. */
public final class QueryRunner {
  public static final ResultColumns EXPLAIN_COLUMNS = ResultColumns.ofText("QUERY PLAN");
  // The rows per shard from which aggregating them on a second replica costs more than waiting for
  // a busy one.
  private static final double LONG_SCAN_ROW_COUNT = 16e6;

  private final StatementContext context;

  // A cursor must not see later changes.
  private final ResidentRows residentRows;
  private @Nullable PlanningBasis basis;
  private int planningRequestCount;
  private boolean isWrite;
  private boolean usesCaches = true;
  private boolean isExplained;

  public QueryRunner(StatementContext context) {
    this.context = context;
    residentRows = context.residentTables().getResidentRows();
  }

  public StatementResult.Rows runSelect(BoundQuery query) {
    return createSelectResult(ResultColumns.of(query), openRows(query));
  }

  /** Runs {@code selected}, and calls {@code binder} only if it needs another plan. */
  StatementResult.Rows runSelect(SelectedPlan selected, Supplier<BoundQuery> binder) {
    // The binder derives a narrower numeric type from a constant than from a hidden value.
    Supplier<BoundQuery> query =
        Suppliers.memoize(() -> binder.get().castColumns(selected.columns().types()));
    AdaptivePlan plan =
        createAdaptivePlan(
            selected.plan(),
            Suppliers.memoize(
                () -> ErrorConfirmation.prepareQuery(query.get(), context.evaluation())),
            getBasis().createEnvironment(context.settings()));
    return createSelectResult(selected.columns(), openWithRetry(plan, query));
  }

  private StatementResult.Rows createSelectResult(ResultColumns columns, BatchSource rows) {
    return new StatementResult.Rows(
        columns, rows, context.getObjectNames(), rowCount -> "SELECT " + rowCount);
  }

  public StatementResult.Rows runCopyTo(BoundStatement.CopyTo copy) {
    BoundQuery query = copy.query();
    ObjectNames names = context.getObjectNames();
    Supplier<CopyFormatter> formatters =
        () ->
            CopyFormatter.create(
                copy.options(),
                query.columnNames(),
                query.getColumnTypes(),
                names,
                context.evaluation());
    return new StatementResult.Rows(
        ResultColumns.of(query),
        openRows(query),
        names,
        rowCount -> "COPY " + rowCount,
        formatters);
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
    isExplained = true;
    BoundQuery query = getExplainedQuery(statement, isAnalyze);
    BoundQuery first = ErrorConfirmation.prepareQuery(query, context.evaluation());
    AdaptivePlan plan =
        listsAlternatives ? optimizeQuery(first, this::searchAllPlans) : optimizeQuery(first);
    List<String> lines =
        isAnalyze
            ? analyzeQuery(query, plan, listsAlternatives)
            : explainPlan(plan, listsAlternatives, List.of());
    return StatementResult.Rows.of(
        EXPLAIN_COLUMNS, lines.stream().map(List::of).toList(), "EXPLAIN");
  }

  /** Opens the query of a write, which an overload delays but never refuses. */
  BatchSource openQuery(BoundQuery query) {
    isWrite = true;
    return openRows(query);
  }

  /** Opens {@code query} without the caches of plans and of results. */
  BatchSource openWithoutCaches(BoundQuery query) {
    usesCaches = false;
    return openRows(query);
  }

  private BatchSource openRows(BoundQuery query) {
    if (LiteralPlans.isLiteral(query.plan())) {
      return LiteralPlans.openPlan(query.plan(), context);
    }
    BoundQuery first = ErrorConfirmation.prepareQuery(query, context.evaluation());
    return openWithRetry(optimizeQuery(first), () -> query);
  }

  PlanningBasis getBasis() {
    if (basis == null) {
      basis = PlanningBasis.of(context.snapshot(), context.node());
      context.node().remotePlanning().setBasis(basis);
    }
    return basis;
  }

  /** Adds a request for a plan to the round trips of the query. */
  void countPlanningRequest() {
    planningRequestCount++;
  }

  private BatchSource openWithRetry(AdaptivePlan plan, Supplier<BoundQuery> query) {
    return confirmErrors(
        openPlan(plan, false), query, rewritten -> openPlan(optimizeQuery(rewritten), false));
  }

  private BatchSource confirmErrors(
      QueryRows rows, Supplier<BoundQuery> query, Function<BoundQuery, QueryRows> openQuery) {
    return new ErrorConfirmation(
        rows,
        query,
        context.evaluation(),
        openQuery,
        () -> context.node().resources().openQuery(Long.MAX_VALUE).createReservation());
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

  private List<String> explainPlan(
      AdaptivePlan plan, boolean listsAlternatives, List<OperatorProfile> profiles) {
    return PlanExplainer.explainPlan(
        plan.getCurrent(), listsAlternatives, profiles, context.trace().hidesPlanConstants());
  }

  /** Explains the last plan that runs, which has error columns if {@code first} fails. */
  private List<String> analyzeQuery(
      BoundQuery query, AdaptivePlan first, boolean listsAlternatives) {
    List<AdaptivePlan> plans = new ArrayList<>(List.of(first));
    Function<BoundQuery, QueryRows> openQuery =
        rewritten -> {
          plans.add(optimizeQuery(rewritten));
          return openPlan(plans.getLast(), true);
        };
    long startNanos = System.nanoTime();
    long rowCount = 0;
    try (BatchSource source = confirmErrors(openPlan(first, true), () -> query, openQuery)) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        rowCount += batch.getRowCount();
      }
    }
    long executionNanos = System.nanoTime() - startNanos;
    QueryStatistics statistics = context.trace().awaitStatistics();
    List<String> lines =
        new ArrayList<>(explainPlan(plans.getLast(), listsAlternatives, statistics.profiles()));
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
    return optimizeQuery(query, usesCaches ? this::planWithCache : this::searchAllPlans);
  }

  private AdaptivePlan optimizeQuery(
      BoundQuery bound, BiFunction<BoundQuery, PlanEnvironment, ExecutablePlan> planner) {
    BoundQuery query = RepeatedKeys.hideKeys(bound, context.snapshot());
    PlanEnvironment environment = getBasis().createEnvironment(context.settings());
    ExecutablePlan first =
        context
            .trace()
            .measurePhase(
                Phase.PLANNING,
                () ->
                    callHidingValues(
                        () -> context.callInSlices(() -> planner.apply(query, environment))));
    return createAdaptivePlan(first, () -> query, environment);
  }

  private <T extends @Nullable Object> T callHidingValues(Supplier<T> action) {
    try {
      return action.get();
    } catch (SqlException failure) {
      throw context.trace().hidesSourceValues() ? ErrorRedaction.removeRowValues(failure) : failure;
    }
  }

  private ExecutablePlan planWithCache(BoundQuery query, PlanEnvironment environment) {
    return BoundQueryLookup.getPlan(
        context.node().planCache(),
        query,
        environment.falseStatistics().applyTo(context.getCatalog()),
        environment,
        context.evaluation(),
        isExplained);
  }

  private ExecutablePlan searchAllPlans(BoundQuery query, PlanEnvironment environment) {
    return ExecutablePlan.search(createOptimizer(query, environment), environment);
  }

  private AdaptivePlan createAdaptivePlan(
      ExecutablePlan first, Supplier<BoundQuery> query, PlanEnvironment environment) {
    return new AdaptivePlan(
        first,
        Suppliers.memoize(() -> createOptimizer(query.get(), environment)),
        environment,
        context.trace());
  }

  private Optimizer createOptimizer(BoundQuery query, PlanEnvironment environment) {
    return new Optimizer(
        query.plan(),
        new IdAllocator(query.ids().getNextId()),
        environment.falseStatistics().applyTo(context.getCatalog()),
        environment.settings(),
        context.evaluation());
  }

  private @Nullable Batch readBatch(QueryExecution execution) {
    try {
      return context.session().getCanceller().readBatch(execution);
    } catch (SqlException failure) {
      NodeServices node = context.node();
      if (failure.getState() == SqlState.SNAPSHOT_TOO_OLD
          && !node.cluster().getKnownMembers().listNodeIds().contains(node.nodeId())) {
        throw new SqlException(
            SqlState.ADMIN_SHUTDOWN,
            "node " + node.nodeId() + " was removed from the cluster: connect to another node",
            failure);
      }
      throw failure;
    }
  }

  private QueryRows openPlan(AdaptivePlan plan, boolean isProfiled) {
    Snapshot snapshot = context.snapshot();
    OwnWriteBarrier.awaitWrites(context, plan.getCurrent().plan());
    context.sequences().startPlan(plan.getCurrent().plan().root());
    long memoryLimit = context.settings().getByteCount(Setting.QUERY_MEMORY_LIMIT);

    boolean isCacheEnabled = usesCaches && context.settings().isEnabled(Setting.ENABLE_CACHE);
    // A system table is computed once, so that all of its scans agree.
    Map<Long, Batch> systemTables = new ConcurrentHashMap<>();
    QueryExecution execution =
        context
            .node()
            .coordinator()
            .execute(
                new QueryRequest(
                    plan.getFirstPlan().executable(),
                    plan.getFirstPlan().instance(),
                    plan,
                    plan.getCurrent().cost(),
                    isCacheEnabled
                        && AggregatedScans.estimateMaxReadRowCount(
                                plan.getCurrent().plan().root(), context.getCatalog())
                            > LONG_SCAN_ROW_COUNT * snapshot.getShardMap().shardCount(),
                    snapshot.getShardMap().shardCount(),
                    snapshot::getReplicaNodeIds,
                    snapshot::getReadToken,
                    table ->
                        systemTables.computeIfAbsent(
                            table.tableId(),
                            _ ->
                                residentRows.contains(table.tableId())
                                    ? residentRows.readVirtualTable(table)
                                    : SystemCatalog.readTable(table, context.getSystemContext())),
                    context.evaluation(),
                    memoryLimit == 0 ? Long.MAX_VALUE : memoryLimit,
                    isCacheEnabled,
                    context.settings().isEnabled(Setting.ENABLE_SUMMARIES),
                    isProfiled,
                    context.session().isWarmUp(),
                    !isWrite,
                    StragglerPolicy.valueOf(
                        context
                            .settings()
                            .getValue(Setting.STRAGGLER_POLICY)
                            .toUpperCase(Locale.ROOT)),
                    context.settings().getForwardingPolicy()));
    context
        .trace()
        .setStatistics(
            getBasis().mayPlanRemotely(context.settings())
                ? execution
                    .getStatistics()
                    .thenApply(statistics -> statistics.addRoundTrips(planningRequestCount, 1))
                : execution.getStatistics());
    snapshot.addEndListener(execution::abort);
    context.trace().setWithheldBytes(execution::getWithheldBytes);
    return new QueryRows(
        execution::isStreaming,
        () -> callHidingValues(() -> readBatch(execution)),
        execution::close,
        context.node().resources().openQuery(0).createReservation());
  }
}
