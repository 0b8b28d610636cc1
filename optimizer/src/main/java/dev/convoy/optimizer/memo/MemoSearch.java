package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.optimizer.memo.SearchDecisions.Derivation;
import dev.convoy.optimizer.memo.SearchDecisions.GroupDecision;
import dev.convoy.optimizer.physical.Candidate;
import dev.convoy.optimizer.physical.ChoicePlanner;
import dev.convoy.optimizer.physical.Distribution;
import dev.convoy.optimizer.physical.JoinMovement;
import dev.convoy.optimizer.physical.JoinPlanner;
import dev.convoy.optimizer.physical.KeyedPlanner;
import dev.convoy.optimizer.physical.LeafPlanner;
import dev.convoy.optimizer.physical.OrderPlanner;
import dev.convoy.optimizer.physical.PlanSet;
import dev.convoy.optimizer.physical.PlanningContext;
import dev.convoy.optimizer.physical.RecursionPlanner;
import dev.convoy.optimizer.physical.RowwisePlanner;
import dev.convoy.optimizer.physical.SlicedJoinPlanner;
import dev.convoy.optimizer.physical.SpoolPlanner;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Explores and costs groups top-down, each once per subquery strategy that affects it. */
public final class MemoSearch {
  private static final List<ExplorationRule> RULES =
      List.of(
          new RemoveRedundantDistinct(),
          new SplitDisjunctiveJoin(),
          new JoinByBuckets(),
          new JoinByPrefix(),
          new AggregateByRangeJoin(),
          new PropagateDomain(),
          new SplitOuterJoin(),
          new ExcludeKeysWithNulls(false),
          new ExcludeKeysWithNulls(true),
          new FindRepeatedKeysFirst(),
          new SplitDistinctAggregate(),
          new SplitAggregateAtSpreadKeys(),
          new SplitOrderedSetAggregate(),
          new PushAggregateBelowJoin(),
          new GroupByCaseSelectors(),
          new BypassJoin(),
          new PushLimitBelowJoin(),
          new ReplaceWindowByJoin(),
          new SplitFrequentRangeKeys(),
          new MergeRangeJoinInputs(),
          new CollapseRangeRows(),
          new SplitFrequentWindowKeys(),
          new SummarizeMarkNulls(),
          new DeduplicateExistenceInput());

  private final PlanNode root;
  private final Memo memo;
  private final PlanningContext context;
  private final SubqueryStrategy forcedStrategy;
  private final LeafPlanner.Storage storage;
  private final Map<Integer, SpoolPlanner> spoolPlanners = new HashMap<>();
  private DecisionTracker tracker = new DecisionTracker(GroupDecision.NONE);

  public MemoSearch(
      PlanNode root,
      PlanningContext context,
      CardinalityEstimator estimator,
      IndexMatcher indexes,
      OptimizerSettings settings) {
    this.root = root;
    this.context = context;
    memo = new Memo(root, context, estimator, indexes, settings);
    forcedStrategy = settings.strategy();
    storage =
        new LeafPlanner.Storage(settings.getShardReaderCount(), context.ids(), estimator, indexes);
  }

  /** Returns a hash that is equal for searches that are likely to make equal decisions. */
  public long hashShape() {
    memo.getGroup(root);
    return memo.hashShape();
  }

  /**
   * Returns the cheapest plan that delivers the rows of {@code root} on the coordinator. With
   * {@code replayed}, only the expressions that won that search are derived and costed.
   */
  public Candidate findBestPlan(@Nullable SearchDecisions replayed) {
    if (replayed != null) {
      tracker = new DecisionTracker(replayed.root());
    }
    return optimizeGroup(root, SubqueryStrategy.AUTO).enforceDistribution(Distribution.COORDINATOR);
  }

  /** Returns the decisions of a complete search that has found {@code best}. */
  public SearchDecisions collectDecisions(Candidate best) {
    return new SearchDecisions(
        tracker.collectDecisions(best), best.getCost(), getCounters().taskCount());
  }

  public OptimizedPlan.SearchCounters getCounters() {
    return memo.getCounters();
  }

  /**
   * Returns the plans for the group of {@code node} in which joins with a domain follow {@code
   * enclosingStrategy}.
   */
  private PlanSet optimizeGroup(PlanNode node, SubqueryStrategy enclosingStrategy) {
    Group group = memo.getGroup(node);
    SubqueryStrategy strategy = group.containsDomain ? enclosingStrategy : SubqueryStrategy.AUTO;
    GroupDecision replayed = tracker.takeNextInput();
    PlanSet plans = group.plans.get(strategy);
    if (plans == null) {
      exploreGroup(group, replayed);
      plans = new PlanSet(context.model());
      for (int index : context.model().selectAlternatives(group.listExpressionIndexes(replayed))) {
        if (plans.isEmpty() || memo.getRemainingTaskCount() > 0) {
          memo.countTask();
          tracker.startExpression(plans, group.derivations.get(index), replayed);
          implementExpression(group.expressions.get(index), group.estimate, strategy, plans);
          tracker.finishExpression(plans);
        }
      }
      plans.pruneCandidates();
      group.plans.put(strategy, plans);
    }
    tracker.recordInput(plans);
    return plans;
  }

  private void exploreGroup(Group group, GroupDecision replayed) {
    if (!group.derivations.isEmpty()) {
      return;
    }
    for (int index = 0; index < group.expressions.size(); index++) {
      group.derivations.add(Derivation.ofOriginal(index));
    }
    // Many rules rely on an exchange, through which the rows of a work table cannot pass.
    if (group.readsWorkTable()) {
      return;
    }
    // Each rule runs once, on the original expressions and on those that earlier rules have added.
    for (int ruleIndex = 0; ruleIndex < RULES.size(); ruleIndex++) {
      for (int index = 0, count = group.expressions.size(); index < count; index++) {
        Derivation source = group.derivations.get(index);
        List<PlanNode> alternatives =
            memo.getRemainingTaskCount() > 0 && replayed.needsRule(source, ruleIndex)
                ? RULES.get(ruleIndex).deriveAlternatives(group.expressions.get(index), memo)
                : List.of();
        for (int ordinal = 0; ordinal < alternatives.size(); ordinal++) {
          memo.countTask();
          memo.addExpression(group, alternatives.get(ordinal));
          group.derivations.add(new Derivation(source, ruleIndex, ordinal));
        }
      }
    }
  }

  private void implementExpression(
      PlanNode expression, RelationEstimate estimate, SubqueryStrategy strategy, PlanSet output) {
    switch (expression) {
      case Scan scan ->
          LeafPlanner.planScan(
              scan, Constant.TRUE, memo.estimator.estimateTable(scan), estimate, storage, output);
      case Filter(Scan scan, Expression predicate) ->
          LeafPlanner.planScan(scan, predicate, memo.getEstimate(scan), estimate, storage, output);
      case Values values -> LeafPlanner.planValues(values, estimate, output);
      case Filter _, Project _, Expand _ ->
          RowwisePlanner.planOperator(
              expression,
              optimizeGroup(expression.getInputs().getFirst(), strategy),
              estimate,
              output);
      case UnionAll union ->
          RowwisePlanner.planUnion(
              union,
              union.inputs().stream().map(input -> optimizeGroup(input, strategy)).toList(),
              estimate,
              output);
      case RecursiveUnion _, WorkTableScan _ ->
          RecursionPlanner.planNode(
              expression,
              expression.getInputs().stream().map(input -> optimizeGroup(input, strategy)).toList(),
              estimate,
              output);
      case Aggregate aggregate ->
          KeyedPlanner.planAggregate(
              aggregate,
              optimizeGroup(aggregate.input(), strategy),
              estimate,
              context.ids(),
              output);
      case TopNPerKey top ->
          KeyedPlanner.planTopN(top, optimizeGroup(top.input(), strategy), estimate, output);
      case Window window ->
          KeyedPlanner.planWindow(
              window, optimizeGroup(window.input(), strategy), estimate, output);
      case Sort sort ->
          OrderPlanner.planSort(sort, optimizeGroup(sort.input(), strategy), estimate, output);
      case Limit limit ->
          OrderPlanner.planLimit(limit, optimizeGroup(limit.input(), strategy), estimate, output);
      case Join join ->
          JoinPlanner.planJoin(
              join,
              optimizeGroup(join.left(), strategy),
              optimizeGroup(join.right(), strategy),
              estimate,
              getMovement(join, strategy),
              context,
              output);
      case RangeGroupJoin join ->
          JoinPlanner.planRangeJoin(
              join,
              join.keys(),
              optimizeGroup(join.left(), strategy),
              optimizeGroup(join.right(), strategy),
              estimate,
              output);
      case AsOfJoin join ->
          JoinPlanner.planRangeJoin(
              join,
              join.keys(),
              optimizeGroup(join.left(), strategy),
              optimizeGroup(join.right(), strategy),
              estimate,
              output);
      case RangeSelfJoin join -> {
        PlanSet input = optimizeGroup(join.input(), strategy);
        KeyedPlanner.planSelfJoin(join, input, estimate, output);
        SlicedJoinPlanner.planSelfJoin(join, input, estimate, context, output);
      }
      case RangeCollapse collapse ->
          JoinPlanner.planCollapse(
              collapse,
              optimizeGroup(collapse.rows(), strategy),
              optimizeGroup(collapse.ranges(), strategy),
              estimate,
              output);
      case RangeDeviations deviations ->
          KeyedPlanner.planDeviations(
              deviations, optimizeGroup(deviations.input(), strategy), estimate, output);
      case Choice choice ->
          ChoicePlanner.planChoice(choice, optimizeForms(choice), estimate, output);
      case With with -> {
        memo.getGroup(with);
        output.addCandidates(optimizeGroup(with.body(), strategy));
      }
      case SpoolScan scan -> implementReader(scan, estimate, output);
      case Apply _, HashJoin _, RangeSlices _, Exchange _ ->
          throw new IllegalArgumentException(
              "not a node of an unnested logical plan: " + expression.getClass().getSimpleName());
    }
  }

  /** Batched apply sends the domain to the inner rows. A magic set partitions both. */
  private JoinMovement getMovement(Join join, SubqueryStrategy strategy) {
    if (memo.getGroup(join.left()).readsWorkTable()
        || memo.getGroup(join.right()).readsWorkTable()) {
      return JoinMovement.ANY;
    }
    if (join.kind() == JoinKind.ANTI
        && join.right() instanceof SpoolScan keys
        && memo.hasOptionalKeys(keys.spoolId())) {
      return JoinMovement.OPTIONAL;
    }
    boolean isRightDomain = memo.getGroup(join.right()).isDomain;
    boolean isLeftDomain = memo.getGroup(join.left()).isDomain;
    if (isLeftDomain == isRightDomain
        || !(join.kind() == JoinKind.INNER || (join.kind() == JoinKind.SEMI && isRightDomain))) {
      return JoinMovement.ANY;
    }
    return switch (strategy) {
      case BATCHED_APPLY -> isRightDomain ? JoinMovement.RIGHT_TO_LEFT : JoinMovement.LEFT_TO_RIGHT;
      case MAGIC_SET -> JoinMovement.PARTITIONED;
      case AUTO, UNNEST -> JoinMovement.ANY;
    };
  }

  /**
   * Costs the forms that the forced strategy allows, last first. Past the budget, that is the only
   * one.
   */
  private List<Map.Entry<String, PlanSet>> optimizeForms(Choice choice) {
    boolean isForced =
        choice.strategies().stream()
            .anyMatch(name -> SubqueryStrategy.classifyForm(name) == forcedStrategy);
    List<Map.Entry<String, PlanSet>> forms = new ArrayList<>();
    for (int index = choice.forms().size() - 1; index >= 0; index--) {
      String name = choice.strategies().get(index);
      SubqueryStrategy strategy = SubqueryStrategy.classifyForm(name);
      if ((!isForced || strategy == forcedStrategy)
          && (forms.isEmpty() || memo.getRemainingTaskCount() > 0)
          && !tracker.trySkipNextInput(!forms.isEmpty())) {
        forms.addFirst(
            Map.entry(
                name,
                optimizeGroup(
                    choice.forms().get(index),
                    strategy == SubqueryStrategy.UNNEST ? SubqueryStrategy.AUTO : strategy)));
      }
    }
    return forms;
  }

  private void implementReader(SpoolScan scan, RelationEstimate estimate, PlanSet output) {
    With spool = memo.getSpool(scan.spoolId());
    PlanSet producer = optimizeGroup(spool.producer(), SubqueryStrategy.AUTO);
    SpoolPlanner planner = spoolPlanners.get(scan.spoolId());
    if (planner == null) {
      int readerCount =
          Math.max(1, countReaders(spool.body(), spool.spoolId(), new IdentityHashMap<>()));
      planner =
          new SpoolPlanner(
              spool,
              producer,
              readerCount,
              memo.getGroup(spool.producer()).isDeterministic,
              context.ids());
      spoolPlanners.put(scan.spoolId(), planner);
    }
    planner.planReader(scan, estimate, output);
  }

  /** Returns the most readers of a spool that one plan for {@code node} can have. */
  private static int countReaders(
      PlanNode node, int spoolId, IdentityHashMap<PlanNode, Integer> counts) {
    Integer known = counts.get(node);
    if (known != null) {
      return known;
    }
    int count = node instanceof SpoolScan scan && scan.spoolId() == spoolId ? 1 : 0;
    for (PlanNode input : node.getInputs()) {
      int inputCount = countReaders(input, spoolId, counts);
      count = node instanceof Choice ? Math.max(count, inputCount) : count + inputCount;
    }
    counts.put(node, count);
    return count;
  }
}
