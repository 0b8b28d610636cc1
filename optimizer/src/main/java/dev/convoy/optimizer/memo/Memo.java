package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.optimizer.physical.PlanningContext;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeShapes;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import dev.convoy.types.Cancellation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups of one search, and its task budget. */
final class Memo {
  private record DistinctKey(Group input, List<Column> keys, boolean isPartial) {}

  static final String UNNESTED_FORM = "unnest";

  final PlanningContext context;
  final CardinalityEstimator estimator;
  final IndexMatcher indexes;
  private final Set<Integer> optionalKeySpoolIds = new HashSet<>();
  private final IdentityHashMap<PlanNode, Group> groups = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, Set<Scan>> scansByNode = new IdentityHashMap<>();
  private final Set<PlanNode> finalNodes = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<Integer, With> spools = new HashMap<>();
  private final Map<DistinctKey, PlanNode> distinctNodes = new HashMap<>();
  private final Set<Column> filterOnlyColumns;
  private final int taskBudget;
  private final SubqueryStrategy forcedStrategy;
  private final List<Group> insertedGroups = new ArrayList<>();
  private int expressionCount;
  private int taskCount;

  Memo(
      PlanNode root,
      PlanningContext context,
      CardinalityEstimator estimator,
      IndexMatcher indexes,
      OptimizerSettings settings) {
    this.indexes = indexes;
    forcedStrategy = settings.strategy();
    this.context = context;
    this.estimator = estimator;
    taskBudget = settings.taskBudget();
    filterOnlyColumns = FilterOnlyColumns.findColumns(root);
  }

  /** Returns the group of {@code node}, inserting the subtree if it is new. */
  Group getGroup(PlanNode node) {
    Group group = groups.get(node);
    if (group == null) {
      group = JoinEnumerator.enumerateOrders(node, this);
      if (group == null) {
        boolean isScanFilter = FilterOnlyColumns.isScanFilter(node);
        group = insertNode(node, column -> !(isScanFilter && filterOnlyColumns.contains(column)));
      }
      groups.put(node, group);
    }
    return group;
  }

  /**
   * Creates a group for {@code node} in its present join order. Its consumers read only columns
   * that are {@code isUsed}.
   */
  Group insertNode(PlanNode node, Predicate<Column> isUsed) {
    return insertEstimatedNode(node, estimate -> estimate.selectColumns(isUsed));
  }

  /** As {@link #insertNode}, for a rule that knows more than the estimator. */
  Group insertEstimatedNode(PlanNode node, UnaryOperator<RelationEstimate> adjustment) {
    Cancellation.checkCancellation();
    List<PlanNode> sources =
        switch (node) {
          case SpoolScan scan -> List.of(getSpool(scan.spoolId()).producer());

          case RangeSelfJoin join -> List.of(join.input(), join.input().getInputs().getLast());
          case With with -> {
            registerSpool(with);
            yield List.of(with.body());
          }
          default -> node.getInputs();
        };
    List<Group> inputs = new ArrayList<>();
    List<RelationEstimate> estimates = new ArrayList<>();
    for (PlanNode source : sources) {
      inputs.add(getGroup(source));
      estimates.add(inputs.getLast().estimate);
    }
    Group group =
        new Group(
            node,
            adjustment.apply(correctEstimate(node, estimateNode(node, estimates), inputs)),
            inputs);
    groups.put(node, group);
    insertedGroups.add(group);
    addExpression(group, node);
    return group;
  }

  /**
   * Frequent values in each column of a composite key do not repeat a row if that key is unique.
   */
  private RelationEstimate estimateNode(PlanNode node, List<RelationEstimate> inputs) {
    RelationEstimate estimate = estimator.estimateNode(node, inputs);
    if (node instanceof Join join
        && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)) {
      for (int side = 0; side < (join.kind() == JoinKind.INNER ? 2 : 1); side++) {
        double rowCount = inputs.get(side).rowCount();
        if (estimate.rowCount() > 2 * rowCount
            && context
                .properties()
                .hasAtMostOneMatch(join.getInputs().get(1 - side), join.condition())) {
          estimate = estimate.withRowCount(rowCount);
        }
      }
    }
    return estimate;
  }

  /**
   * Applies the row counts that a running plan has observed. Filtered scans and joins are
   * recognized by their scans.
   */
  private RelationEstimate correctEstimate(
      PlanNode node, RelationEstimate estimate, List<Group> inputs) {
    if (!estimator.getCorrections().hasRowCounts()) {
      return estimate;
    }
    Set<Scan> scans = Collections.newSetFromMap(new IdentityHashMap<>());
    inputs.forEach(input -> scans.addAll(requireNonNull(scansByNode.get(input.node))));
    if (node instanceof Scan scan) {
      scans.add(scan);
    }
    scansByNode.put(node, scans);
    return node instanceof Scan || node instanceof Join || FilterOnlyColumns.isScanFilter(node)
        ? estimator.getCorrections().correctRelation(estimate, scans)
        : estimate;
  }

  RelationEstimate getEstimate(PlanNode node) {
    return getGroup(node).estimate;
  }

  /** Adds {@code expression}, which returns the rows of {@code group} and possibly more columns. */
  void addExpression(Group group, PlanNode expression) {
    group.expressions.add(expression);
    expressionCount++;
  }

  /**
   * Returns the removal of duplicate {@code keys} from {@code input}: one node for all join orders
   * that ask for it.
   */
  PlanNode getDistinct(PlanNode input, List<Column> keys, boolean isPartial) {
    return distinctNodes.computeIfAbsent(
        new DistinctKey(getGroup(input), keys, isPartial),
        _ -> new Aggregate(input, keys, List.of(), isPartial));
  }

  /** Returns the first node at or below {@code node} that does more than drop columns. */
  static PlanNode skipColumnSelections(PlanNode node) {
    return node instanceof Project project && project.isColumnSelection()
        ? skipColumnSelections(project.input())
        : node;
  }

  /**
   * Returns the form of {@code choice} that joins the inner side for all keys, or null if there is
   * none or another one is forced.
   */
  @Nullable PlanNode findUnnestedForm(Choice choice) {
    int index = choice.strategies().indexOf(UNNESTED_FORM);
    return index >= 0
            && (forcedStrategy == SubqueryStrategy.AUTO
                || forcedStrategy == SubqueryStrategy.UNNEST)
        ? choice.forms().get(index)
        : null;
  }

  void registerSpool(With with) {
    spools.putIfAbsent(with.spoolId(), with);
    context.properties().registerSpool(with.spoolId(), with.producer());
  }

  With getSpool(int spoolId) {
    return requireNonNull(
        spools.get(spoolId), () -> "spool " + spoolId + " is read outside its With node");
  }

  /**
   * Returns whether an alternative is worth costing, given whether the estimates predict a gain.
   */
  boolean isPromising(boolean predictsGain) {
    return predictsGain || context.model().isRandomized();
  }

  /** Keeps the rule that created {@code node} from applying to it again. */
  void markFinal(PlanNode node) {
    finalNodes.add(node);
  }

  boolean isFinal(PlanNode node) {
    return finalNodes.contains(node);
  }

  /** Says that an anti join with the keys in this spool may ignore any of them. */
  void markOptionalKeys(int spoolId) {
    optionalKeySpoolIds.add(spoolId);
  }

  boolean hasOptionalKeys(int spoolId) {
    return optionalKeySpoolIds.contains(spoolId);
  }

  void countTask() {
    Cancellation.checkCancellation();
    taskCount++;
  }

  int getRemainingTaskCount() {
    return taskBudget - taskCount;
  }

  /**
   * Returns a hash of the groups so far. Constants count only by the usable indexes, and by the
   * binary exponent of the rows that a filter or limit returns.
   */
  long hashShape() {
    long hash = 0;
    for (Group group : insertedGroups) {
      hash = 31 * hash + NodeShapes.hashNode(group.node);
      if (group.node instanceof Filter || group.node instanceof Limit) {
        hash = 31 * hash + Math.getExponent(group.estimate.rowCount());
      }
      if (group.node instanceof Filter(Scan scan, Expression predicate)) {
        hash = 31 * hash + indexes.listImpliedIndexIds(scan, predicate).hashCode();
      }
    }
    return hash;
  }

  OptimizedPlan.SearchCounters getCounters() {
    return new OptimizedPlan.SearchCounters(
        insertedGroups.size(), expressionCount, taskCount, getRemainingTaskCount() <= 0);
  }

  /** Returns the columns of the group of {@code input}, and {@code added}. */
  Project appendColumns(PlanNode input, Assignment... added) {
    return new Project(
        input,
        Stream.concat(
                getEstimate(input).columns().keySet().stream()
                    .map(column -> new Assignment(column, column)),
                Stream.of(added))
            .toList());
  }

  Assignment createAssignment(String name, Expression value) {
    return new Assignment(context.ids().createColumn(name, value.type()), value);
  }

  /** Creates a call that the caller knows not to fail. */
  Expression createTotalCall(String name, Expression... arguments) {
    return context.expressions().createTotalCall(name, List.of(arguments));
  }
}
