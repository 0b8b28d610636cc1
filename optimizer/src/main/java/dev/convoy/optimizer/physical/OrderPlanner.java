package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.Sort;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Plans Sort and Limit. Both deliver on the coordinator, so no later exchange disturbs the order of
 * a result.
 */
public final class OrderPlanner {
  private OrderPlanner() {}

  public static void planSort(Sort sort, PlanSet input, RelationEstimate estimate, PlanSet output) {
    CostModel model = output.model;
    UnaryOperator<Candidate> addSort =
        candidate ->
            candidate.addOperator(
                sort,
                candidate.distribution,
                estimate,
                CostModel.getSortWork(estimate, estimate.rowCount() * candidate.busiestFraction),
                model);
    output.addCandidate(addSort.apply(input.enforceDistribution(Distribution.COORDINATOR)));
    for (Candidate candidate : input.getCandidates()) {
      if (!candidate.distribution.isReplicated() && !candidate.distribution.isSingleton()) {
        output.addCandidate(
            addSort
                .apply(candidate)
                .addExchange(Distribution.COORDINATOR, new Routing.Merge(sort.order()), model));
      }
    }
  }

  public static void planLimit(
      Limit limit, PlanSet input, RelationEstimate estimate, PlanSet output) {
    CostModel model = output.model;
    if (limit.isBarrier()) {
      input.getCandidates().stream()
          .filter(candidate -> !candidate.distribution.isReplicated())
          .forEach(candidate -> output.addCandidate(addLimit(limit, candidate, estimate, model)));
    }
    Limit local = createPrefixLimit(limit, limit.input());
    Candidate gathered = input.enforceDistribution(Distribution.COORDINATOR);
    // Rows are limited before they are gathered, however few are expected.
    if (local == null || !(gathered.node instanceof Exchange)) {
      output.addCandidate(addLimit(limit, gathered, estimate, model));
    }
    if (local == null) {
      return;
    }
    double count = CardinalityEstimator.getLimitValue(local.count(), 0);
    for (Candidate candidate : input.getCandidates()) {
      if (!candidate.distribution.isReplicated()
          && !candidate.distribution.equals(Distribution.COORDINATOR)) {
        RelationEstimate kept =
            CardinalityEstimator.estimateTop(
                candidate.estimate,
                List.of(),
                count,
                model.getWidth(candidate.distribution.placement()));
        output.addCandidate(
            addLimit(
                limit,
                addLimit(local, candidate, kept, model)
                    .addExchange(Distribution.COORDINATOR, model),
                estimate,
                model));
      }
    }
  }

  /**
   * Returns a Limit over {@code input} that keeps all the rows that {@code limit} skips or returns,
   * or null if their number is not a valid constant.
   */
  public static @Nullable Limit createPrefixLimit(Limit limit, PlanNode input) {
    if (!(limit.count() instanceof Constant(_, Long count))
        || !(limit.offset() instanceof Constant(_, var offsetValue))) {
      return null;
    }
    long offset = offsetValue instanceof Long value ? value : 0;
    if (count < 0 || offset < 0 || count > Long.MAX_VALUE - offset) {
      return null;
    }
    return new Limit(
        input,
        limit.order(),
        new Constant(SqlType.BIGINT, count + offset),
        new Constant(SqlType.BIGINT, null),
        limit.withTies());
  }

  private static Candidate addLimit(
      Limit limit, Candidate input, RelationEstimate estimate, CostModel model) {
    return input.addOperator(
        limit,
        input.distribution,
        estimate,
        limit.order().isEmpty() ? 0 : CostModel.getTopWork(input.estimate, estimate),
        model);
  }
}
