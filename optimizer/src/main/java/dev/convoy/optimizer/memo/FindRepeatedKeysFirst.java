package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import dev.convoy.plan.property.Determinism;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * For a join of two filters over one table T, on a nearly unique column k and an inequality of
 * another column:
 *
 * <pre>
 * Join[l.k = r.k AND l.c &lt;&gt; r.c](Filter[p](T), Filter[q](T)) = Join[the same](Filter[p](S), Filter[q](S))
 * S = the rows of U whose hash of k occurs twice in U, where U contains Filter[p OR q](T)
 * </pre>
 *
 * Holds because the inequality makes the rows of a pair two different rows of U. Only a short hash
 * per row is then partitioned, instead of both inputs. A join that preserves its left input reduces
 * only the right one. Invalid for {@code l.c <= r.c}: a row matches itself.
 */
final class FindRepeatedKeysFirst implements ExplorationRule {
  private static final double MIN_ROW_COUNT = 100_000;

  /** Above this, a distinct count equals the row count within its accuracy. */
  private static final double MIN_DISTINCT_FRACTION = 0.9;

  /** The hash has this many bits more than the row count, so that one row in 4,096 collides. */
  private static final int EXTRA_HASH_BITS = 12;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Join join)
        || join.kind() == JoinKind.FULL
        || !Determinism.isDeterministic(join)) {
      return List.of();
    }
    FilteredScan left = FilteredScan.find(join.left());
    FilteredScan right = FilteredScan.find(join.right());
    if (left == null
        || right == null
        || left.scan().table().tableId() != right.scan().table().tableId()
        || findComparedColumns(
                join,
                left,
                right,
                Set.of(
                    ComparisonOperator.NOT_EQUAL,
                    ComparisonOperator.LESS,
                    ComparisonOperator.GREATER))
            .isEmpty()) {
      return List.of();
    }
    RelationEstimate estimate = memo.getEstimate(join.right());
    for (Column key : findComparedColumns(join, left, right, Set.of(ComparisonOperator.EQUAL))) {
      if (memo.isPromising(
          estimate.rowCount() >= MIN_ROW_COUNT
              && estimate.getColumn(key).distinctCount()
                  >= MIN_DISTINCT_FRACTION * estimate.rowCount())) {
        return List.of(
            createJoin(
                join,
                left,
                right,
                right.getOrdinal(key),
                estimate.getColumn(key).getRepeatedFraction(),
                memo));
      }
    }
    return List.of();
  }

  /**
   * Returns the right columns that {@code join} compares, by one of {@code operators}, with the
   * same table column on the left.
   */
  private static List<Column> findComparedColumns(
      Join join, FilteredScan left, FilteredScan right, Set<ComparisonOperator> operators) {
    List<Column> columns = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(join.condition())) {
      if (conjunct instanceof Comparison(ComparisonOperator operator, Column first, Column second)
          && operators.contains(operator)) {
        boolean isFirstLeft = left.scan().columns().contains(first);
        Column leftColumn = isFirstLeft ? first : second;
        Column rightColumn = isFirstLeft ? second : first;
        if (left.scan().columns().contains(leftColumn)
            && right.scan().columns().contains(rightColumn)
            && left.getOrdinal(leftColumn) == right.getOrdinal(rightColumn)) {
          columns.add(rightColumn);
        }
      }
    }
    return columns;
  }

  private static PlanNode createJoin(
      Join join,
      FilteredScan left,
      FilteredScan right,
      int keyOrdinal,
      double repeatedFraction,
      Memo memo) {
    IdAllocator ids = memo.context.ids();
    FilteredScan keys = left.createUnion(right, ids);
    FilteredScan rows = left.createUnion(right, ids);
    double rowCount =
        memo.getEstimate(join.left()).rowCount() + memo.getEstimate(join.right()).rowCount();
    // Random plans use few bits, so that tests meet collisions.
    long bitCount =
        memo.context.model().isRandomized()
            ? 6
            : Math.min(Long.SIZE - 1, Math.getExponent(rowCount) + EXTRA_HASH_BITS);
    Assignment keyHash = createHash(keys.getColumn(keyOrdinal), bitCount, memo);
    Column count = ids.createColumn("count", SqlType.BIGINT);
    PlanNode repeatedHashes =
        new Filter(
            new Aggregate(
                new Project(keys.toPlan(), List.of(keyHash)),
                List.of(keyHash.column()),
                List.of(new AggregateCall(count, "count", List.of())),
                false),
            new Comparison(ComparisonOperator.GREATER, count, new Constant(SqlType.BIGINT, 1L)));
    memo.insertEstimatedNode(
        repeatedHashes,
        estimate ->
            estimate
                .selectColumns(keyHash.column()::equals)
                .withRowCount(rowCount * (repeatedFraction + 1.0 / (1 << EXTRA_HASH_BITS))));

    Assignment rowHash = createHash(rows.getColumn(keyOrdinal), bitCount, memo);
    List<Assignment> columns =
        rows.scan().columns().stream().map(column -> new Assignment(column, column)).toList();
    PlanNode candidates =
        new Project(
            new Join(
                JoinKind.SEMI,
                new Project(
                    rows.toPlan(), Stream.concat(columns.stream(), Stream.of(rowHash)).toList()),
                repeatedHashes,
                new Comparison(ComparisonOperator.EQUAL, rowHash.column(), keyHash.column()),
                null),
            columns);
    int spoolId = ids.allocateId();
    Function<FilteredScan, PlanNode> createReader =
        side ->
            side.applyFilter(
                new SpoolScan(
                    spoolId,
                    side.scan().columns(),
                    side.scan().ordinals().stream().map(rows::getColumn).toList()));
    boolean reducesLeft = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
    return new With(
        spoolId,
        candidates,
        join.withInputs(
            List.of(
                reducesLeft ? createReader.apply(left) : join.left(), createReader.apply(right))));
  }

  private static Assignment createHash(Column key, long bitCount, Memo memo) {
    return new Assignment(
        memo.context.ids().createColumn("key_hash", SqlType.BIGINT),
        memo.context
            .expressions()
            .createCall("key_hash", List.of(key, new Constant(SqlType.BIGINT, bitCount))));
  }
}
