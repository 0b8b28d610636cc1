package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.ColumnEstimate;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.property.Determinism;
import dev.convoy.types.PhysicalType;
import java.util.ArrayList;
import java.util.List;

/** Plans joins: each placement of the inputs and, for a hash join, each build side. */
public final class JoinPlanner {
  private static final double MAX_BITMAP_BITS_PER_KEY = 512;

  private static final double MAX_NUMBERED_VALUE_COUNT = 1 << 14;

  private final Join join;
  private final JoinCondition condition;
  private final RelationEstimate estimate;
  private final CostModel model;
  private final List<JoinKey> commutedKeys;
  private final double matchWork;
  private final boolean testsKeysOnly;
  private final boolean canExcludeKeys;

  private JoinPlanner(
      Join join,
      JoinCondition condition,
      RelationEstimate left,
      RelationEstimate right,
      RelationEstimate estimate,
      PlanningContext context) {
    this.join = join;
    this.condition = condition;
    this.estimate = estimate;
    this.model = context.model();
    testsKeysOnly =
        (join.kind() == JoinKind.SEMI
                || join.kind() == JoinKind.ANTI
                || (condition.mark() != null && condition.mark().test().equals(Constant.TRUE)))
            && !condition.keys().isEmpty()
            && condition.residual().equals(Constant.TRUE);
    canExcludeKeys =
        testsKeysOnly
            && join.kind() == JoinKind.ANTI
            && condition.keys().size() == 1
            && condition.keys().getFirst().left().type().getPhysicalType() == PhysicalType.LONG
            && context
                .properties()
                .getNonNullColumns(join.left())
                .contains(condition.keys().getFirst().left());
    commutedKeys =
        condition.keys().stream()
            .map(key -> new JoinKey(key.right(), key.left(), key.isNullSafe()))
            .toList();
    matchWork = getMatchWork(left, right);
  }

  public static void planJoin(
      Join join,
      PlanSet left,
      PlanSet right,
      RelationEstimate estimate,
      JoinMovement movement,
      PlanningContext context,
      PlanSet output) {
    JoinCondition condition =
        JoinCondition.analyzeJoin(
            join, left.getCheapest().estimate, right.getCheapest().estimate, context);
    PlanSet keyedLeft = appendColumns(left, join.left(), condition.leftAssignments());
    PlanSet keyedRight = appendColumns(right, join.right(), condition.rightAssignments());
    JoinPlanner planner =
        new JoinPlanner(
            join,
            condition,
            keyedLeft.getCheapest().estimate,
            keyedRight.getCheapest().estimate,
            estimate,
            context);
    for (JoinPlacement placement :
        JoinPlacement.enumeratePlacements(
            join.kind(),
            keyedLeft,
            keyedRight,
            condition.keys(),
            Determinism.isDeterministic(join),
            movement)) {
      Distribution distribution = placement.getOutputDistribution(join.kind(), condition.keys());
      Candidate buildingRight = planner.createHashJoin(placement, distribution, false);
      Candidate buildingLeft = planner.createHashJoin(placement, distribution, true);
      output.addCandidate(
          buildingLeft.getCost() < buildingRight.getCost() ? buildingLeft : buildingRight);
    }
  }

  /** Plans a RangeGroupJoin or AsOfJoin, which sort the right input within each of {@code keys}. */
  public static void planRangeJoin(
      PlanNode join,
      List<JoinKey> keys,
      PlanSet left,
      PlanSet right,
      RelationEstimate estimate,
      PlanSet output) {
    CostModel model = output.model;
    for (JoinPlacement placement :
        JoinPlacement.enumeratePlacements(
            JoinKind.LEFT, left, right, keys, false, JoinMovement.ANY)) {
      RelationEstimate sorted = placement.right().estimate;
      double buildWork =
          CostModel.getRangeSortWork(sorted, keys.stream().map(JoinKey::right).toList());
      double probeWork =
          CostModel.getRangeSearchWork(estimate)
              + (sorted.rowCount() * placement.right().busiestFraction
                      < RangeGroupJoin.MIN_MERGED_ROW_COUNT
                  ? 0
                  : CostModel.getRangeSortWork(
                      placement.left().estimate, keys.stream().map(JoinKey::left).toList()));
      Candidate driver = placement.left();
      double cost =
          placement.right().getCostOfWork(buildWork, model)
              + driver.getCostOfWork(probeWork, model)
              + model.getOperatorCost(driver.distribution.placement());
      output.addCandidate(
          new Candidate(
              join,
              List.of(driver, placement.right()),
              driver.distribution,
              estimate,
              driver.busiestFraction,
              cost));
    }
  }

  /** The rows stay where they are, and the ranges go to them. */
  public static void planCollapse(
      RangeCollapse node, PlanSet rows, PlanSet ranges, RelationEstimate estimate, PlanSet output) {
    CostModel model = output.model;
    Candidate driver = rows.getCheapest();
    Candidate build =
        ranges.enforceReplication(
            driver.distribution.placement(), node.ranges().getOutputColumns());
    double rowCount = driver.estimate.rowCount();
    double rowWork =
        CostModel.getLookupWork(rowCount, build.estimate.rowCount(), node.keys().size() + 1)
            + CostModel.getAccumulateWork(rowCount, node.aggregates().size())
            + CostModel.getInsertWork(estimate);
    double cost =
        build.getCostOfWork(
                CostModel.getRangeSortWork(
                    build.estimate, node.keys().stream().map(JoinKey::left).toList()),
                model)
            + driver.getCostOfWork(rowWork, model)
            + model.getOperatorCost(driver.distribution.placement());
    output.addCandidate(
        new Candidate(
            node,
            List.of(driver, build),
            driver.distribution.renameColumns(node.getRowColumns(), node.getRowColumns()),
            estimate,
            driver.busiestFraction,
            cost));
  }

  private static PlanSet appendColumns(PlanSet input, PlanNode node, List<Assignment> added) {
    if (added.isEmpty()) {
      return input;
    }
    RelationEstimate estimate = input.getCheapest().estimate;
    List<Assignment> assignments = new ArrayList<>(added);
    estimate.columns().keySet().forEach(column -> assignments.add(new Assignment(column, column)));
    PlanSet output = new PlanSet(input.model);
    RowwisePlanner.planOperator(
        new Project(node, assignments),
        input,
        CardinalityEstimator.estimateProject(estimate, assignments),
        output);
    return output;
  }

  /** Returns the work of visiting the pairs with equal keys and of producing the output. */
  private double getMatchWork(RelationEstimate left, RelationEstimate right) {
    List<Column> leftKeys = new ArrayList<>(condition.keys().stream().map(JoinKey::left).toList());
    List<Column> rightKeys =
        new ArrayList<>(condition.keys().stream().map(JoinKey::right).toList());
    for (Comparison test : condition.testKeys()) {
      leftKeys.addAll(Expressions.getColumns(test.left()));
      rightKeys.addAll(Expressions.getColumns(test.right()));
    }
    boolean testsPairs =
        !condition.residual().equals(Constant.TRUE)
            || (condition.mark() != null
                && Expressions.getConjuncts(condition.mark().test()).size()
                    > condition.testKeys().size());
    double pairCount =
        testsPairs
            ? JoinEstimator.estimatePairCount(left, leftKeys, right, rightKeys)
            : estimate.rowCount();
    return CostModel.getPairWork(pairCount)
        + CostModel.getExpressionWork(condition.residual(), pairCount)
        + CostModel.getCopyWork(estimate);
  }

  /** Returns the bits of a bitmap over the keys of one side; not finite if that is unknown. */
  private double estimateKeySpan(RelationEstimate side, boolean isLeft) {
    double span = 1;
    for (JoinKey key : condition.keys()) {
      ColumnEstimate column = side.getColumn(isLeft ? key.left() : key.right());
      span *=
          key.left().type().getPhysicalType() == PhysicalType.LONG
              ? column.getSpan() + 1
              : column.distinctCount() <= MAX_NUMBERED_VALUE_COUNT
                  ? column.distinctCount()
                  : Double.POSITIVE_INFINITY;
    }
    return span;
  }

  private Candidate createHashJoin(
      JoinPlacement placement, Distribution distribution, boolean buildsLeft) {
    Candidate build = buildsLeft ? placement.left() : placement.right();
    Candidate probe = buildsLeft ? placement.right() : placement.left();
    JoinKind kind = join.kind();

    RuntimeFilterEffect effect =
        canExcludeKeys && !buildsLeft
            ? RuntimeFilterEffect.estimateExclusion(probe, build, condition.keys().getFirst())
            : preservesProbe(kind, buildsLeft)
                ? RuntimeFilterEffect.NONE
                : RuntimeFilterEffect.estimateEffect(
                    probe, build, buildsLeft ? commutedKeys : condition.keys());

    int keyCount = condition.keys().size() + condition.testKeys().size();
    double entryCount = build.estimate.rowCount() * build.busiestFraction;
    boolean usesBitmap =
        testsKeysOnly
            && (!buildsLeft || build.estimate.rowCount() <= 2 * probe.estimate.rowCount())
            && estimateKeySpan(build.estimate, buildsLeft) <= MAX_BITMAP_BITS_PER_KEY * entryCount;
    double buildWork =
        usesBitmap
            ? CostModel.getLookupWork(build.estimate.rowCount(), 0, keyCount)
                + 2 * CostModel.getCopyWork(build.estimate)
            : CostModel.getLookupWork(build.estimate.rowCount(), entryCount, keyCount)
                + CostModel.getInsertWork(build.estimate);
    // The preserved rows of an outer join are chained by key, tracked and gathered, whereas as the
    // probe side they pass through.
    buildWork +=
        buildsLeft && (kind == JoinKind.LEFT || kind == JoinKind.SINGLE)
            ? CostModel.getInsertWork(build.estimate)
            : 0;
    double probeWork =
        CostModel.getLookupWork(
            probe.estimate.rowCount() * effect.passFraction(),
            usesBitmap ? 0 : entryCount,
            keyCount);
    Candidate driver = placement.getDriver();
    boolean isBuildShared = build.node instanceof Exchange && build.distribution.isReplicated();
    double cost =
        (isBuildShared
                ? model.getCost(buildWork, 1, model.getNodeCount(distribution.placement()))
                : build.getCostOfWork(buildWork, model))
            + probe.getCostOfWork(probeWork, model)
            + driver.getCostOfWork(matchWork, model)
            + model.getOperatorCost(distribution.placement());

    HashJoin node =
        new HashJoin(
            kind,
            placement.left().node,
            placement.right().node,
            condition.keys(),
            condition.residual(),
            condition.mark(),
            buildsLeft,
            isBuildShared,
            List.of(),
            List.of());
    return new Candidate(
        node,
        List.of(placement.left(), placement.right()),
        distribution,
        estimate,
        driver.busiestFraction,
        cost,
        effect,
        null,
        null);
  }

  /** Returns whether the probe rows without a match affect the result. */
  static boolean preservesProbe(JoinKind kind, boolean buildsLeft) {
    return kind == JoinKind.FULL
        || (!buildsLeft && kind != JoinKind.INNER && kind != JoinKind.SEMI);
  }
}
