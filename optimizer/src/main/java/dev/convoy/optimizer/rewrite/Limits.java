package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.OptionalLong;

/** Rewrites LIMIT and OFFSET into forms that apply to each key separately. */
final class Limits {
  /** Above this count, sorting a whole partition is about as fast as keeping its leading rows. */
  private static final long MAX_TOP_COUNT = 1000;

  private Limits() {}

  static boolean isConstant(Limit limit) {
    return limit.count() instanceof Constant && limit.offset() instanceof Constant;
  }

  /** Returns the offset of a constant limit. */
  static long getOffset(Limit limit) {
    return limit.offset() instanceof Constant(_, Long offset) ? offset : 0;
  }

  /**
   * Returns the number of leading rows that a constant limit reads, unless it is unbounded or
   * depends on ties.
   */
  static OptionalLong findReadCount(Limit limit) {
    return !limit.withTies()
            && !PlanProperties.canNodeFail(limit)
            && limit.count() instanceof Constant(_, Long count)
            && count + getOffset(limit) >= 0
        ? OptionalLong.of(count + getOffset(limit))
        : OptionalLong.empty();
  }

  /**
   * Applies {@code limit} to each value of {@code keys} in {@code input}; its count and offset must
   * be valid.
   */
  static PlanNode applyPerKey(
      Limit limit, PlanNode input, List<Column> keys, RewriteContext context) {
    OptionalLong readCount = findReadCount(limit);
    if (readCount.isEmpty()) {
      return filterByPosition(limit, input, keys, context);
    }
    if (readCount.getAsLong() == getOffset(limit)) {
      return new Filter(input, Constant.FALSE);
    }
    PlanNode leading = new TopNPerKey(input, keys, limit.order(), readCount.getAsLong());
    return getOffset(limit) == 0 ? leading : filterByPosition(limit, leading, keys, context);
  }

  /** Replaces a limit that reads outer columns, or is negative, by a filter on row numbers. */
  static PlanNode lowerVariableLimit(Limit limit, RewriteContext context) {
    Projection arguments = context.createProjection(Plans.createSingleRow());
    Column count = arguments.addColumn("limit", context.createCall("check_limit", limit.count()));
    Column offset =
        arguments.addColumn("offset", context.createCall("check_offset", limit.offset()));
    Filter filter =
        filterByPosition(
            new Limit(limit.input(), limit.order(), count, offset, limit.withTies()),
            limit.input(),
            List.of(),
            context);
    Join join =
        new Join(JoinKind.INNER, filter.input(), arguments.build(), filter.predicate(), null);
    return Plans.selectColumns(join, limit.getOutputColumns());
  }

  private static Filter filterByPosition(
      Limit limit, PlanNode input, List<Column> keys, RewriteContext context) {
    WindowCall position = createRanking("row_number", context);
    WindowCall rank = limit.withTies() ? createRanking("rank", context) : position;
    Expression offset = new Coalesce(List.of(limit.offset(), Predicates.ZERO));
    // rank - offset cannot overflow, unlike offset + count.
    Expression isWithinCount =
        new And(
            List.of(
                new Comparison(ComparisonOperator.GREATER, limit.count(), Predicates.ZERO),
                new Comparison(
                    ComparisonOperator.LESS_OR_EQUAL,
                    context.createTotalCall("-", rank.output(), offset),
                    limit.count())));
    return new Filter(
        new Window(
            input,
            keys,
            limit.order(),
            limit.withTies() ? List.of(position, rank) : List.of(position)),
        new And(
            List.of(
                new Comparison(ComparisonOperator.GREATER, position.output(), offset),
                new Or(List.of(new IsNull(limit.count()), isWithinCount)))));
  }

  static WindowCall createRanking(String name, RewriteContext context) {
    return new WindowCall(
        context.ids.createColumn(name, SqlType.BIGINT), name, List.of(), null, WindowFrame.DEFAULT);
  }

  /**
   * Returns {@code window} over only the leading rows of each partition, if {@code conjuncts} bound
   * its row number.
   */
  static Window limitRowNumber(Window window, List<Expression> conjuncts) {
    WindowCall call = window.calls().getFirst();
    if (window.calls().size() > 1
        || !call.name().equals("row_number")
        || window.input() instanceof TopNPerKey) {
      return window;
    }
    for (Expression conjunct : conjuncts) {
      if (conjunct
              instanceof
              Comparison(ComparisonOperator operator, Column column, Constant(_, Long count))
          && column.equals(call.output())
          && (operator == ComparisonOperator.EQUAL || operator.isUpperBound())
          && count > 0
          && count <= MAX_TOP_COUNT) {
        return new Window(
            new TopNPerKey(window.input(), window.partitionKeys(), window.order(), count),
            window.partitionKeys(),
            window.order(),
            window.calls());
      }
    }
    return window;
  }
}
