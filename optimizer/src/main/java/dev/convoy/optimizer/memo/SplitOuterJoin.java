package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.property.Determinism;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * <pre>
 * Left(L, R) = Inner(L, R) UNION ALL Anti(L, R)      Full(L, R) = Left(L, R) UNION ALL Anti(R, L)
 * </pre>
 *
 * with NULL in the columns that an anti join lacks. The rows of a frequent key can stay spread over
 * the workers only if their matches may be replicated, which the preserved rows of an outer join
 * may not. After the split they may, and the anti join needs only the distinct keys. Requires a
 * condition that can be evaluated twice. If the frequent keys are known, only their rows are split:
 * J(L, R) = J(L[other keys], R[other keys]) UNION ALL J(L[frequent keys], R[frequent keys]).
 */
final class SplitOuterJoin implements ExplorationRule {
  private static final double MIN_ROW_COUNT = 100_000;

  /** The load of one key, relative to a worker's mean load, from which the split is costed. */
  private static final double MIN_KEY_LOAD = 0.5;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Join join)
        || !(join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL)
        || !Determinism.isDeterministic(join)
        || PlanProperties.canNodeFail(join)
        || memo.isFinal(join)) {
      return List.of();
    }
    RelationEstimate left = memo.getEstimate(join.left());
    RelationEstimate right = memo.getEstimate(join.right());
    List<Comparison> keys =
        Expressions.getConjuncts(join.condition()).stream()
            .map(conjunct -> JoinEstimator.findEquality(conjunct, left, right))
            .filter(Objects::nonNull)
            .toList();
    boolean isFull = join.kind() == JoinKind.FULL;
    if (keys.isEmpty()
        || !memo.isPromising(
            isSkewed(right, keys.stream().map(Comparison::right), memo)
                || (isFull && isSkewed(left, keys.stream().map(Comparison::left), memo)))) {
      return List.of();
    }
    List<PlanNode> alternatives = new ArrayList<>(List.of(splitByMatch(join, memo)));
    if (keys.size() == 1
        && keys.getFirst().left() instanceof Column leftKey
        && keys.getFirst().right() instanceof Column rightKey) {
      double minFraction = MIN_KEY_LOAD / memo.context.model().getWorkerCount();
      List<Constant> values =
          Stream.concat(
                  right.getFrequentKeys(rightKey, minFraction).stream(),
                  left.getFrequentKeys(leftKey, minFraction).stream().filter(_ -> isFull))
              .map(Constant::value)
              .distinct()
              .map(value -> new Constant(rightKey.type(), value))
              .toList();
      if (!values.isEmpty() && leftKey.type().equals(rightKey.type())) {
        alternatives.add(splitByKey(join, leftKey, rightKey, values, memo));
      }
    }
    return alternatives;
  }

  private static PlanNode splitByKey(
      Join join, Column leftKey, Column rightKey, List<Constant> values, Memo memo) {
    SpooledInput leftRows = new SpooledInput(join.left(), memo);
    SpooledInput rightRows = new SpooledInput(join.right(), memo);
    // The inputs of the joins are estimated at once, which needs their spools.
    memo.getGroup(leftRows.defineFor(rightRows.defineFor(leftRows.readOriginal())));
    UnaryOperator<Column> getCopy = column -> leftRows.getCopy(rightRows.getCopy(column));
    PlanNode otherKeys =
        join.withInputs(
            List.of(
                removeKeys(leftRows.readOriginal(), leftKey, values, memo),
                removeKeys(rightRows.readOriginal(), rightKey, values, memo)));
    memo.markFinal(otherKeys);
    Join frequentKeys =
        (Join)
            NodeExpressions.mapColumns(join, getCopy)
                .withInputs(
                    List.of(
                        new Filter(
                            leftRows.readCopy(),
                            Expressions.createMembership(getCopy.apply(leftKey), values)),
                        new Filter(
                            rightRows.readCopy(),
                            Expressions.createMembership(getCopy.apply(rightKey), values))));
    List<Column> columns = otherKeys.getOutputColumns();
    return leftRows.defineFor(
        rightRows.defineFor(
            new UnionAll(
                List.of(otherKeys, splitByMatch(frequentKeys, memo)),
                columns,
                List.of(columns, columns.stream().map(getCopy).toList()))));
  }

  private static PlanNode removeKeys(PlanNode input, Column key, List<Constant> values, Memo memo) {
    RelationEstimate estimate = memo.getEstimate(input);
    PlanNode filter =
        new Filter(
            input,
            new Not(
                new Coalesce(List.of(Expressions.createMembership(key, values), Constant.FALSE))));
    memo.insertEstimatedNode(
        filter,
        _ ->
            estimate.removeFrequentKeys(
                List.of(key), estimate.rowCount() * (1 - estimate.getMaxFrequency(List.of(key)))));
    return filter;
  }

  private static PlanNode splitByMatch(Join join, Memo memo) {
    RelationEstimate left = memo.getEstimate(join.left());
    RelationEstimate right = memo.getEstimate(join.right());
    boolean isFull = join.kind() == JoinKind.FULL;
    SpooledInput leftRows = new SpooledInput(join.left(), memo);
    SpooledInput rightRows = new SpooledInput(join.right(), memo);
    List<Column> columns =
        ImmutableLists.concatenate(
            List.copyOf(left.columns().keySet()), List.copyOf(right.columns().keySet()));
    Map<Column, Column> copies = new HashMap<>();
    columns.forEach(column -> copies.put(column, leftRows.getCopy(rightRows.getCopy(column))));
    PlanNode preserved = (isFull ? rightRows : leftRows).readCopy();
    Project unmatched =
        new Project(
            new Join(
                JoinKind.ANTI,
                preserved,
                (isFull ? leftRows : rightRows).readCopy(),
                Expressions.substitute(join.condition(), copies),
                null),
            columns.stream()
                .map(copies::get)
                .map(
                    copy ->
                        preserved.getOutputColumns().contains(copy)
                            ? new Assignment(copy, copy)
                            : new Assignment(
                                memo.context.ids().createColumn(copy.name(), copy.type()),
                                new Constant(copy.type(), null)))
                .toList());
    Join matched =
        new Join(
            isFull ? JoinKind.LEFT : JoinKind.INNER,
            leftRows.readOriginal(),
            rightRows.readOriginal(),
            join.condition(),
            null);
    return leftRows.defineFor(
        rightRows.defineFor(
            new UnionAll(
                List.of(matched, unmatched),
                columns,
                List.of(columns, unmatched.getOutputColumns()))));
  }

  private static boolean isSkewed(RelationEstimate input, Stream<Expression> keys, Memo memo) {
    int workerCount = memo.context.model().getWorkerCount();
    return workerCount > 1
        && input.rowCount() >= MIN_ROW_COUNT
        && input.getMaxFrequency(keys.flatMap(key -> Expressions.getColumns(key).stream()).toList())
                * workerCount
            >= MIN_KEY_LOAD;
  }
}
