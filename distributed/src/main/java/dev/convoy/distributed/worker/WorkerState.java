package dev.convoy.distributed.worker;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.cache.CachedAggregation;
import dev.convoy.distributed.cache.NodeCache;
import dev.convoy.distributed.cache.PartitionDirective;
import dev.convoy.distributed.cache.SummarizedAggregation;
import dev.convoy.distributed.exchange.ExchangeMonitor;
import dev.convoy.distributed.exchange.NodeExchanges;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.AggregateOperator;
import dev.convoy.execution.aggregate.SingletonFilter;
import dev.convoy.execution.join.HashJoinOperator;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.ExpandOperator;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.operator.SingleRowOperator;
import dev.convoy.execution.operator.Spool;
import dev.convoy.execution.operator.ValuesOperator;
import dev.convoy.execution.range.CollapseOperator;
import dev.convoy.execution.range.DeviationsOperator;
import dev.convoy.execution.range.RangeJoins;
import dev.convoy.execution.range.SelfJoinOperator;
import dev.convoy.execution.range.SliceOperators;
import dev.convoy.execution.range.SliceOwners;
import dev.convoy.execution.sort.LimitOperator;
import dev.convoy.execution.sort.SortOperator;
import dev.convoy.execution.sort.TopKeyBound;
import dev.convoy.execution.sort.TopRowsOperator;
import dev.convoy.execution.window.WindowOperator;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SequencePipeline;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.Cancellation;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.KeyFilter;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the tasks of one worker share, and the translation of plan nodes into operators. */
final class WorkerState {
  /** What the workers of one attempt on one node share. */
  record NodeState(
      AttemptStart.Program program,
      NodeExchanges exchanges,
      Map<Integer, With> spoolDefinitions,
      ShardScans shards,
      Function<TableDescriptor, Batch> virtualTables,
      Map<Object, CompletableFuture<Object>> values,
      @Nullable NodeCache cache,
      @Nullable PlanProfiler profiler) {
    AttemptStart.Options getOptions() {
      return program.options();
    }

    NodeState withShards(ShardScans newShards) {
      return new NodeState(
          program, exchanges, spoolDefinitions, newShards, virtualTables, values, cache, profiler);
    }
  }

  private final NodeState node;
  private final int workerIndex;
  private final WorkerScans scans;
  private final Map<Integer, KeyFilter> runtimeFilters = new ConcurrentHashMap<>();
  // The rewritten aggregation that each of its nodes belongs to.
  private final Map<PlanNode, SummarizedAggregation> summarizedNodes =
      Collections.synchronizedMap(new IdentityHashMap<>());
  private final Map<Integer, Object> spoolKeys = new ConcurrentHashMap<>();
  private final Recursion.@Nullable Iteration iteration;
  // Only the coordinator's worker has one.
  private @Nullable BiFunction<Exchange, OperatorContext, BatchSource> fetcher;

  WorkerState(NodeState node, int workerIndex) {
    this(node, workerIndex, null);
  }

  private WorkerState(NodeState node, int workerIndex, Recursion.@Nullable Iteration iteration) {
    this.iteration = iteration;
    this.node = node;
    this.workerIndex = workerIndex;
    scans = new WorkerScans(node, workerIndex);
  }

  /** Returns the state in which the operators of {@code next} are created. */
  WorkerState enterIteration(Recursion.Iteration next) {
    return new WorkerState(node, workerIndex, next);
  }

  void setFetcher(BiFunction<Exchange, OperatorContext, BatchSource> fetcher) {
    this.fetcher = fetcher;
  }

  BatchSource createFragment(PlanNode root, TaskContext task) {
    return createOperator(root, createContext(task));
  }

  /**
   * Returns the rows that this worker sends to {@code exchange}, and passes what exceeds the
   * exchange's limits to {@code reporter}.
   */
  BatchSource createSenderInput(
      Exchange exchange, TaskContext task, Consumer<ExchangeObservation> reporter) {
    OperatorContext context = createContext(task);
    return monitorRows(
        createOperator(exchange.input(), context),
        exchange,
        node.getOptions().layout().getWorkerIndexes(exchange.source()).length,
        context,
        reporter);
  }

  /** {@code input} has the rows of one of the {@code senderCount} senders of {@code exchange}. */
  BatchSource monitorRows(
      BatchSource input,
      Exchange exchange,
      int senderCount,
      OperatorContext context,
      Consumer<ExchangeObservation> reporter) {
    for (ExchangeLimit limit : node.getOptions().limits()) {
      if (limit.exchangeId() == exchange.exchangeId()) {
        return new ExchangeMonitor(
            input, exchange, limit, senderCount, context::hasUniqueKeys, reporter);
      }
    }
    return input;
  }

  /** Returns this worker's spool, which the first caller fills. */
  Spool getSpool(With definition, TaskContext task) {
    OperatorContext context = createContext(task);
    return context.shareOnNode(
        spoolKeys.computeIfAbsent(definition.spoolId(), _ -> new Object()),
        Spool.class,
        () -> fillSpool(definition.producer(), context),
        () -> {});
  }

  Spool fillSpool(PlanNode producer, OperatorContext context) {
    try (BatchSource input = createOperator(producer, context)) {
      return new Spool(input, ColumnLayout.getTypes(producer.getOutputColumns()), context);
    }
  }

  private OperatorContext createContext(TaskContext task) {
    return new OperatorContext(
        task, node.getOptions().evaluationContext(), node.values(), runtimeFilters);
  }

  @SuppressWarnings("ReferenceEquality")
  BatchSource createOperator(PlanNode plan, OperatorContext context) {
    BatchSource stored = iteration == null ? null : iteration.findStoredRows(plan);
    if (stored != null) {
      return stored;
    }
    for (PartitionDirective directive : node.program().directives()) {
      if (directive.node() == plan) {
        return monitorOperator(
            plan,
            directive.openOperator(
                () -> translateNode(plan, context),
                workerIndex,
                node.getOptions().layout(),
                requireNonNull(node.cache()),
                context),
            context);
      }
    }
    return translateNode(plan, context);
  }

  private BatchSource translateNode(PlanNode plan, OperatorContext context) {
    Cancellation.checkCancellation();
    EvaluationContext evaluation = context.getEvaluationContext();
    BatchSource operator =
        switch (plan) {
          case Scan scan -> scans.createScan(scan, context);
          case Values runs when summarizedNodes.containsKey(runs) ->
              scans.createRunScan(requireNonNull(summarizedNodes.get(runs)), context);
          case Values values -> ValuesOperator.create(values, needsSingleRows(values), evaluation);
          case Filter filter -> createFilter(filter, filter.getOutputColumns(), context);
          case Project project -> createProjection(project, context);
          case Aggregate aggregate -> createAggregate(aggregate, context);
          case HashJoin join ->
              HashJoinOperator.create(
                  join,
                  createOperator(join.left(), context),
                  createOperator(join.right(), context),
                  context);
          case RangeGroupJoin join ->
              RangeJoins.createGroupJoin(
                  join,
                  createOperator(join.left(), context),
                  createOperator(join.right(), context),
                  context);
          case AsOfJoin join ->
              RangeJoins.createAsOfJoin(
                  join,
                  createOperator(join.left(), context),
                  createOperator(join.right(), context),
                  context);
          case RangeSelfJoin join ->
              SelfJoinOperator.create(join, createOperator(join.input(), context), context);
          case RangeCollapse collapse ->
              CollapseOperator.create(
                  collapse,
                  createOperator(collapse.rows(), context),
                  createOperator(collapse.ranges(), context),
                  context);
          case RangeDeviations deviations ->
              DeviationsOperator.create(
                  deviations, createOperator(deviations.input(), context), context);
          case RangeSlices slices ->
              SliceOperators.create(
                  slices,
                  createOperator(slices.input(), context),
                  new SliceOwners(
                      node.getOptions().layout().getBucketReceivers(new Placement.AllWorkers()),
                      node.getOptions().layout().shardCount()),
                  workerIndex,
                  context);
          case Window window ->
              WindowOperator.create(window, createOperator(window.input(), context), context);
          case Sort sort ->
              SortOperator.create(
                  createOperator(sort.input(), context),
                  sort.getOutputColumns(),
                  sort.order(),
                  context);
          case Limit limit ->
              LimitOperator.create(
                  limit,
                  createLimitInput(limit, context),
                  limit.input() instanceof Exchange exchange
                      && exchange.routing().equals(new Routing.Merge(limit.order())),
                  context);
          case TopNPerKey top ->
              TopRowsOperator.create(
                  createTopInput(top.input(), top.order(), context),
                  top.getOutputColumns(),
                  top.keys(),
                  top.order(),
                  top.count(),
                  context);
          case UnionAll union ->
              Concatenation.of(
                  IntStream.range(0, union.inputs().size())
                      .mapToObj(
                          i ->
                              MapOperator.selectColumns(
                                  createOperator(union.inputs().get(i), context),
                                  union.inputs().get(i).getOutputColumns(),
                                  union.inputColumns().get(i)))
                      .toList());
          case Expand expand ->
              new ExpandOperator(
                  expand, splitInput(expand, createOperator(expand.input(), context)), evaluation);
          case RecursiveUnion union -> new Recursion(union, this, node.spoolDefinitions(), context);
          case WorkTableScan scan ->
              throw new IllegalArgumentException(
                  "work table " + scan.workTableId() + " is read outside its RecursiveUnion");
          case With with -> createOperator(with.body(), context);
          case SpoolScan scan -> createSpoolScan(scan, context);
          case Exchange fetch when fetch.isFetch() -> requireNonNull(fetcher).apply(fetch, context);
          case Exchange exchange ->
              node.exchanges().openReceiver(exchange, workerIndex, context.getTask());
          case Join _, Apply _, Choice _ ->
              throw new IllegalArgumentException(
                  plan.getClass().getSimpleName() + " is not a physical operator");
        };
    return monitorOperator(plan, operator, context);
  }

  private BatchSource monitorOperator(
      PlanNode plan, BatchSource operator, OperatorContext context) {
    SummarizedAggregation summarized = summarizedNodes.get(plan);
    return new MonitoredOperator(
        summarized == null ? plan : requireNonNull(summarized.originals().get(plan)),
        operator,
        context.getTask(),
        node.profiler());
  }

  private BatchSource createAggregate(Aggregate aggregate, OperatorContext context) {
    SummarizedAggregation summarized =
        node.getOptions().usesSummaries() && TopKeyBound.tryCreate(aggregate) == null
            ? SummarizedAggregation.tryRewrite(aggregate, plan -> !isCached(plan))
            : null;
    return summarized == null
        ? createAggregate(aggregate, null, context)
        : Concatenation.defer(
            () -> createAggregate(aggregate, summarized, context),
            () -> discardExchanges(aggregate));
  }

  /**
   * Drops this worker's rows of the exchanges that {@code plan} reads, whose senders would stay
   * paused. An operator that creates its inputs late must call this when it is closed. A spool's
   * producer has its own task, and an iteration leaves the exchanges to later ones.
   */
  void discardExchanges(PlanNode plan) {
    if (iteration != null) {
      return;
    }
    switch (plan) {
      case Exchange fetch when fetch.isFetch() -> {}
      case Exchange exchange -> node.exchanges().discardRows(exchange, workerIndex);
      case With with -> discardExchanges(with.body());
      default -> plan.getInputs().forEach(this::discardExchanges);
    }
  }

  private BatchSource createAggregate(
      Aggregate aggregate, @Nullable SummarizedAggregation summarized, OperatorContext context) {
    double rowsPerRun = summarized == null ? 0 : scans.estimateRowsPerRun(summarized, context);
    NodeCache cache = node.cache();
    BatchSource cached =
        cache == null || rowsPerRun >= SummarizedAggregation.MIN_ROWS_PER_UNCACHED_RUN
            ? null
            : CachedAggregation.tryCreate(
                aggregate, scan -> scans.getShardScans(scan, context), rowsPerRun, cache, context);
    if (cached != null) {
      return cached;
    }
    if (summarized != null && rowsPerRun >= SummarizedAggregation.MIN_ROWS_PER_RUN) {
      summarized.originals().keySet().forEach(plan -> summarizedNodes.put(plan, summarized));
      return AggregateOperator.create(
          summarized.aggregate(), createOperator(summarized.aggregate().input(), context), context);
    }
    return AggregateOperator.create(
        aggregate,
        createBoundedInput(aggregate.input(), TopKeyBound.tryCreate(aggregate), List.of(), context),
        context);
  }

  /** Returns whether the rows of {@code plan} are cached for other queries. */
  private boolean isCached(PlanNode plan) {
    return node.program().directives().stream()
        .anyMatch(directive -> directive.node().equals(plan));
  }

  private BatchSource createLimitInput(Limit limit, OperatorContext context) {
    return createBoundedInput(limit.input(), TopKeyBound.tryCreate(limit), limit.order(), context);
  }

  /**
   * Lets a scan skip the rows beyond {@code bound}, unless its rows are cached for other queries.
   */
  private BatchSource createBoundedInput(
      PlanNode input, @Nullable TopKeyBound bound, List<SortKey> order, OperatorContext context) {
    if (bound == null || isCached(input)) {
      return createTopInput(input, order, context);
    }
    scans.setBound(input, bound);
    return bound.observeRows(
        createTopInput(input, List.of(bound.getSortKey()), context), input.getOutputColumns());
  }

  private BatchSource createFilter(Filter filter, List<Column> columns, OperatorContext context) {
    BatchSource input =
        filter.input() instanceof Aggregate aggregate
                && SingletonFilter.isApplicable(aggregate, filter.predicate())
            ? monitorOperator(
                aggregate,
                AggregateOperator.create(
                    aggregate,
                    SingletonFilter.create(
                        aggregate, createOperator(aggregate.input(), context), context),
                    context),
                context)
            : createOperator(filter.input(), context);
    return MapOperator.createFilter(
        splitInput(filter, input),
        filter.getOutputColumns(),
        filter.predicate(),
        columns,
        context.getEvaluationContext());
  }

  private BatchSource createProjection(Project project, OperatorContext context) {
    if (!(project.input() instanceof Filter filter)) {
      return MapOperator.createProjection(
          splitInput(project, createOperator(project.input(), context)),
          project.input().getOutputColumns(),
          project.assignments(),
          context.getEvaluationContext());
    }
    // The filter copies only the columns that the projection reads.
    Set<Column> used = new LinkedHashSet<>();
    project
        .assignments()
        .forEach(assignment -> Expressions.collectColumns(assignment.expression(), used));
    List<Column> layout = List.copyOf(used);
    return MapOperator.createProjection(
        splitInput(
            project, monitorOperator(filter, createFilter(filter, layout, context), context)),
        layout,
        project.assignments(),
        context.getEvaluationContext());
  }

  private BatchSource splitInput(PlanNode reader, BatchSource input) {
    return needsSingleRows(reader) ? new SingleRowOperator(input) : input;
  }

  private boolean needsSingleRows(PlanNode plan) {
    return SequencePipeline.needsSingleRows(node.program().root(), plan);
  }

  private BatchSource createSpoolScan(SpoolScan scan, OperatorContext context) {
    With definition = requireNonNull(node.spoolDefinitions().get(scan.spoolId()));
    return MapOperator.selectColumns(
        Concatenation.defer(() -> getSpool(definition, context.getTask()).openReader(), () -> {}),
        definition.producer().getOutputColumns(),
        scan.producerColumns());
  }

  private BatchSource createTopInput(PlanNode input, List<SortKey> order, OperatorContext context) {
    scans.orderScan(input, order);
    return createOperator(input, context);
  }
}
