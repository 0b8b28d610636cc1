package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.cost.RoundedBound;
import dev.convoy.optimizer.cost.ShiftedValue;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the input of a correlated {@code ORDER BY abs(p - s) LIMIT n} to the n rows before the
 * outer value s and the n rows after it, which as-of joins find, and to n of the rows whose
 * distance is NULL. Rounding can give more than n floating-point values on one side the same
 * distance. If further sort keys decide among those, the least distance is found first, and then
 * the first row within it.
 */
final class NearestRows {
  /**
   * A {@code limit} whose first sort key is a {@code distance} that {@code project} computes from
   * the inner and the outer one of {@code operands}.
   */
  private record Search(
      Limit limit,
      Project project,
      Distance distance,
      List<Expression> operands,
      boolean returnsNullDistances) {
    boolean hasRoundedTies() {
      return distance.isRounded() && limit.order().size() > 1;
    }
  }

  private final RewriteContext context;

  NearestRows(RewriteContext context) {
    this.context = context;
  }

  PlanNode rewrite(PlanNode node) {
    return switch (node) {
      case Apply apply when Plans.findScalarAggregate(apply) != null -> reduceMinimum(apply);
      case Apply apply -> reduceRoundedTies(apply);
      default -> {
        Search search = findSearch(node, true);
        yield search == null || search.hasRoundedTies() ? node : reduceLimit(search, null);
      }
    };
  }

  boolean isOrderedByDistance(Limit limit) {
    return findSearch(limit, true) != null;
  }

  private PlanNode reduceRoundedTies(Apply apply) {
    Search search = findSearch(Plans.skipProject(apply.right()), true);
    if (search == null
        || !search.hasRoundedTies()
        || Limits.findReadCount(search.limit()).orElse(0) != 1
        || search.limit().order().getFirst().isNullsFirst()
        || !context.isComputable(search.operands().getLast(), apply.left())) {
      return apply;
    }
    PlanCopier.Copy rows = PlanCopier.copy(search.project(), context.ids);
    AggregateCall minimum =
        context.createAggregate("min", rows.getColumn(search.limit().order().getFirst().column()));
    PlanNode outerRows =
        reduceMinimum(
            new Apply(
                JoinKind.LEFT,
                apply.left(),
                Plans.createAggregate(rows.plan(), List.of(), List.of(minimum)),
                Constant.TRUE,
                null,
                apply.guard()));
    PlanNode first = reduceLimit(search, minimum.output());
    return apply.withInputs(
        List.of(
            new FirstOfBranches(context).rewrite(outerRows),
            apply.right() instanceof Project top ? Plans.replaceFirstInput(top, first) : first));
  }

  /** {@code min(abs(p - s))} is the distance of the nearest row. */
  private PlanNode reduceMinimum(Apply apply) {
    if (!(Plans.findScalarAggregate(apply)
            instanceof Aggregate(PlanNode input, _, List<AggregateCall> calls, _))
        || calls.size() != 1
        || !calls.getFirst().name().equals("min")
        || calls.getFirst().filter() != null) {
      return apply;
    }
    Column value = calls.getFirst().arguments().getFirst();
    Limit first =
        new Limit(
            input,
            List.of(new SortKey(value, false, false)),
            Predicates.createBigint(1),
            Predicates.ZERO,
            false);
    Search search = findSearch(first, false);
    return search == null
        ? apply
        : new Apply(
            JoinKind.LEFT,
            apply.left(),
            new Project(
                reduceLimit(search, null),
                List.of(new Assignment(calls.getFirst().output(), value))),
            Constant.TRUE,
            null,
            apply.guard());
  }

  private @Nullable Search findSearch(PlanNode node, boolean returnsNullDistances) {
    if (!(node instanceof Limit limit)
        || limit.order().isEmpty()
        || Limits.findReadCount(limit).orElse(0) == 0
        || !(limit.input() instanceof Project project)
        || !context.properties.isCorrelated(project)
        || !RangeJoins.isRepeatable(project)) {
      return null;
    }
    SortKey first = limit.order().getFirst();
    Distance distance =
        Distance.find(Plans.getDefinitions(project).getOrDefault(first.column(), first.column()));
    List<Expression> operands =
        distance == null || !distance.isAbsolute() || first.isDescending()
            ? null
            : distance.divideOperands(context.properties.getOutputColumns(project.input()));
    return distance == null || operands == null || operands.getLast() instanceof Constant
        ? null
        : new Search(limit, project, distance, operands, returnsNullDistances);
  }

  /** {@code minimum} is the outer column that holds the least distance, if there is one. */
  private PlanNode reduceLimit(Search search, @Nullable Column minimum) {
    Limit limit = search.limit();
    Project project = search.project();
    SortKey first = limit.order().getFirst();
    Expression sortValue = requireNonNull(Plans.getDefinitions(project).get(first.column()));
    Projection projection =
        context.createProjection(
            Plans.appendComputed(
                project.input(),
                new Project(
                    project.input(),
                    project.assignments().stream()
                        .filter(item -> !item.column().equals(first.column()))
                        .toList()),
                UnaryOperator.identity()));
    Expression inner = search.operands().getFirst();
    Expression outer = search.operands().getLast();
    Expression widened = search.distance().isRounded() ? widenToDouble(inner) : inner;
    Column position = projection.addColumn("position", widened);
    PlanNode rows = projection.build();
    List<PlanNode> branches = new ArrayList<>();
    if (minimum == null) {
      for (ComparisonOperator operator :
          List.of(ComparisonOperator.LESS_OR_EQUAL, ComparisonOperator.GREATER)) {
        Expression side =
            context.factory.createComparison(
                operator, widened, search.distance().isRounded() ? clampToFinite(outer) : outer);
        branches.add(
            selectLeading(
                limit,
                new Filter(
                    removeBounds(
                        rows,
                        bound ->
                            isLooser(bound, side)
                                || (isRoundedBound(bound, search)
                                    && bound.operator().isUpperBound() == operator.isUpperBound())),
                    side),
                List.of(new SortKey(position, operator.isUpperBound(), false))));
      }
      if (search.returnsNullDistances()) {
        addNullBranches(search, rows, branches);
      }
    } else {
      // The least distance is that of a row within the band, if there is one.
      PlanNode unbounded = removeBounds(rows, bound -> isRoundedBound(bound, search));
      branches.add(
          selectLeading(
              limit,
              new Filter(
                  unbounded,
                  DistanceBounds.createRoundedRange(search.operands(), minimum, context)),
              List.of()));
      branches.add(new Filter(selectLeading(limit, rows, List.of()), new IsNull(minimum)));
    }
    Expression rank =
        search.distance().isInSeconds() ? createMicrosecondDistance(inner, outer) : sortValue;
    SortKey key =
        new SortKey(context.ids.createColumn("distance", rank.type()), false, first.isNullsFirst());
    return new Limit(
        Plans.appendColumns(
            new RangeJoins(context).createUnion(rows.getOutputColumns(), branches),
            List.of(new Assignment(first.column(), sortValue), new Assignment(key.column(), rank))),
        ImmutableLists.concatenate(List.of(key), limit.order().subList(1, limit.order().size())),
        limit.count(),
        limit.offset(),
        false);
  }

  private void addNullBranches(Search search, PlanNode rows, List<PlanNode> branches) {
    Expression inner = search.operands().getFirst();
    Expression outer = search.operands().getLast();
    Set<Column> nonNullColumns =
        new HashSet<>(context.properties.getNonNullColumns(search.project().input()));
    if (search.project().input() instanceof Filter filter) {
      Nullability.addRejected(filter.predicate(), nonNullColumns);
    }
    if (!Nullability.isNonNull(inner, nonNullColumns)) {
      branches.add(
          new Filter(
              selectLeading(search.limit(), new Filter(rows, new IsNull(inner)), List.of()),
              Predicates.createIsNotNull(outer)));
    }
    if (!Nullability.isNonNull(outer, nonNullColumns)) {
      branches.add(new Filter(selectLeading(search.limit(), rows, List.of()), new IsNull(outer)));
    }
  }

  private Expression widenToDouble(Expression value) {
    return context.factory.coerce(value, SqlType.DOUBLE, CoercionContext.IMPLICIT);
  }

  /**
   * An infinity is farthest from itself, at a distance of NaN, so the finite values must be on a
   * side of their own.
   */
  private Expression clampToFinite(Expression value) {
    return context.createCall(
        "clamp_magnitude", value, new Constant(SqlType.DOUBLE, Double.MAX_VALUE));
  }

  /**
   * Returns whether {@code bound} is an end of a floating-point band around the outer value of
   * {@code search}.
   */
  private boolean isRoundedBound(Comparison bound, Search search) {
    RoundedBound end = RoundedBound.find(bound);
    return end != null
        && search.distance().isRounded()
        && bound.left().equals(widenToDouble(search.operands().getFirst()))
        && end.center().equals(widenToDouble(search.operands().getLast()))
        && end.limitType().equals(search.distance().difference().type());
  }

  /** Returns a bigint that sorts like the seconds between two timestamps. */
  private Expression createMicrosecondDistance(Expression first, Expression second) {
    UnaryOperator<Expression> getMicroseconds =
        time ->
            context.createCall(
                "position_bucket",
                time,
                Predicates.createBigint(1),
                Predicates.createBigint(Long.MAX_VALUE));
    return Predicates.createGuarded(
        new And(
            List.of(
                context.createCall("require_finite", first),
                context.createCall("require_finite", second))),
        context.createCall(
            "abs",
            context.createCall("-", getMicroseconds.apply(first), getMicroseconds.apply(second))));
  }

  /**
   * Returns the rows that {@code limit} would read of {@code rows}, with {@code leadingKeys} in
   * place of the distance.
   */
  private static PlanNode selectLeading(Limit limit, PlanNode rows, List<SortKey> leadingKeys) {
    List<SortKey> order = new ArrayList<>(leadingKeys);
    limit.order().stream()
        .skip(1)
        .filter(
            key -> leadingKeys.stream().noneMatch(leading -> leading.column().equals(key.column())))
        .forEach(order::add);
    return new Limit(
        rows,
        List.copyOf(order),
        Predicates.createBigint(Limits.findReadCount(limit).orElseThrow()),
        Predicates.ZERO,
        false);
  }

  /**
   * Drops the ends of a band around the outer value that are {@code isImplied}, because an as-of
   * join has one bound in each direction.
   */
  private static PlanNode removeBounds(PlanNode rows, Predicate<Comparison> isImplied) {
    return switch (rows) {
      case Project project ->
          Plans.replaceFirstInput(rows, removeBounds(project.input(), isImplied));
      case Filter filter ->
          Plans.createFilter(
              filter.input(),
              Expressions.getConjuncts(filter.predicate()).stream()
                  .filter(
                      conjunct ->
                          !(conjunct instanceof Comparison bound
                              && (isImplied.test(bound)
                                  || isImplied.test(Predicates.commute(bound)))))
                  .toList());
      default -> rows;
    };
  }

  private static boolean isLooser(Comparison bound, Expression side) {
    ShiftedValue end = ShiftedValue.decompose(bound.right());
    return side
            instanceof Comparison(ComparisonOperator operator, Expression inner, Expression outer)
        && bound.left().equals(inner)
        && end.base().equals(outer)
        && (operator.isUpperBound()
            ? bound.operator().isUpperBound() && end.minShift() > 0
            : bound.operator().isLowerBound() && end.maxShift() < 0);
  }
}
