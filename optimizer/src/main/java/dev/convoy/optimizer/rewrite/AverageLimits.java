package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes, for each key, a lower and an upper limit of an average over the common rows and any
 * selection of edge rows ({@link RangeDeviations}).
 *
 * <p>Let the common rows have the count n and the sum c * n + r, for an integer c in the value's
 * stored unit. With k edge rows whose values exceed c by d in total, the average is c + (r + d) /
 * (n + k). Integer arithmetic gives limits of d and k. The quotient is computed in floating point
 * and rounded outward to {@link #EXTRA_DIGIT_COUNT} more digits than the value has. The SQL average
 * of such values keeps at least those digits, so its own rounding stays within the limits.
 */
final class AverageLimits {
  private static final int EXTRA_DIGIT_COUNT = 4;
  private static final long STEPS_PER_UNIT = 10_000;

  /** Far above the rounding error of a few floating-point operations. */
  private static final double RELATIVE_MARGIN = 1e-9;

  /** No two values differ by more steps. */
  private static final double MAX_STEP_COUNT = 2e17;

  /** {@code plan} has one row for each key with a common value. */
  record Result(PlanNode plan, List<Column> keys, Column low, Column high) {}

  private final RewriteContext context;
  private final int scale;
  private final List<Column> keys;
  private final Column count;
  private final Column center;
  private final Column remainder;
  private final PlanNode totals;

  /** {@code common} computes the sum and then the count of a supported value by key. */
  AverageLimits(Aggregate common, RewriteContext context) {
    this.context = context;
    scale =
        TypeCoercion.toNumeric(common.aggregates().getFirst().arguments().getFirst().type())
            .scale();
    keys = common.keys();
    count = common.aggregates().getLast().output();
    Projection units =
        context.createProjection(
            new Filter(
                common, Predicates.createIsNotNull(common.aggregates().getFirst().output())));
    Column sum =
        units.addColumn(
            "units",
            call(
                "*",
                convert(common.aggregates().getFirst().output(), SqlType.NUMERIC),
                new Constant(SqlType.NUMERIC, BigDecimal.TEN.pow(scale))));
    Projection centers = context.createProjection(units.build());
    center =
        centers.addColumn(
            "center", convert(call("/", toDouble(sum), toDouble(count)), SqlType.BIGINT));
    Projection remainders = context.createProjection(centers.build());
    remainder =
        remainders.addColumn(
            "remainder",
            call(
                "-",
                sum,
                call("*", convert(center, SqlType.NUMERIC), convert(count, SqlType.NUMERIC))));
    totals = remainders.build();
  }

  static boolean isSupported(SqlType type) {
    if (!type.isInteger() && type.kind() != TypeKind.NUMERIC) {
      return false;
    }
    SqlType numeric = TypeCoercion.toNumeric(type);
    return type.getPhysicalType() == PhysicalType.LONG
        && numeric.precision() <= RangeDeviations.MAX_PRECISION
        && numeric.scale() >= 0
        && numeric.scale() <= numeric.precision();
  }

  /**
   * Returns the rows of the common aggregate that have a value, with further columns. The caller
   * spools them.
   */
  PlanNode getTotals() {
    return totals;
  }

  /** Each call of {@code readTotals} returns a new reader of {@link #getTotals}. */
  Result computeLimits(
      RangeDeviations deviations, List<JoinKey> joinKeys, Supplier<PlanCopier.Copy> readTotals) {
    RangeDeviations.Results sets = deviations.results();
    PlanCopier.Copy centers = readTotals.get();
    Projection shifted =
        context.createProjection(
            Plans.createJoin(
                JoinKind.INNER,
                deviations,
                centers.plan(),
                matchKeys(joinKeys, deviations.keys(), centers)));
    Expression shift = call("*", call("-", sets.mean(), centers.getColumn(center)), sets.count());
    List<AggregateCall> sums =
        Stream.of(
                shifted.addColumn(
                    "low", call("+", sets.low(), call("least", shift, Predicates.ZERO))),
                shifted.addColumn(
                    "high", call("+", sets.high(), call("greatest", shift, Predicates.ZERO))),
                sets.count())
            .map(column -> context.createAggregate("sum", column))
            .toList();
    PlanCopier.Copy common = readTotals.get();
    Projection quotients =
        context.createProjection(
            Plans.createJoin(
                JoinKind.LEFT,
                common.plan(),
                Plans.createAggregate(shifted.build(), deviations.keys(), sums),
                matchKeys(joinKeys, deviations.keys(), common)));
    List<Expression> totalSums =
        sums.stream()
            .<Expression>map(
                sum ->
                    new Coalesce(
                        List.of(sum.output(), new Constant(SqlType.NUMERIC, BigDecimal.ZERO))))
            .toList();
    Expression minCount = toDouble(common.getColumn(count));
    Expression maxCount = call("+", minCount, toDouble(totalSums.get(2)));
    BiFunction<String, Expression, Column> divide =
        (extreme, deviation) -> {
          Expression steps =
              call(
                  "*",
                  toDouble(call("+", common.getColumn(remainder), deviation)),
                  createDouble(STEPS_PER_UNIT));
          return quotients.addColumn(
              "steps", call(extreme, call("/", steps, minCount), call("/", steps, maxCount)));
        };
    Column lowSteps = divide.apply("least", totalSums.get(0));
    Column highSteps = divide.apply("greatest", totalSums.get(1));
    Projection limits = context.createProjection(quotients.build());
    Column low = limits.addColumn("low", createLimit(common.getColumn(center), lowSteps, -1));
    Column high = limits.addColumn("high", createLimit(common.getColumn(center), highSteps, 1));
    return new Result(limits.build(), keys.stream().map(common::getColumn).toList(), low, high);
  }

  private List<Expression> matchKeys(
      List<JoinKey> joinKeys, List<Column> edgeKeys, PlanCopier.Copy reader) {
    return IntStream.range(0, keys.size())
        .mapToObj(
            index ->
                Predicates.createEquality(
                    new JoinKey(
                        edgeKeys.get(index),
                        reader.getColumn(keys.get(index)),
                        joinKeys.get(index).isNullSafe())))
        .toList();
  }

  /**
   * Returns the number that lies {@code steps} from {@code origin}, rounded in {@code direction}.
   */
  private Expression createLimit(Column origin, Column steps, int direction) {
    Expression widened =
        call("+", steps, call("*", call("abs", steps), createDouble(direction * RELATIVE_MARGIN)));
    Expression clamped =
        call(
            "least",
            call("greatest", widened, createDouble(-MAX_STEP_COUNT)),
            createDouble(MAX_STEP_COUNT));
    Expression total =
        call(
            "+",
            call("*", origin, Predicates.createBigint(STEPS_PER_UNIT)),
            convert(call(direction < 0 ? "floor" : "ceil", clamped), SqlType.BIGINT));
    return call(
        "*",
        convert(total, SqlType.NUMERIC),
        new Constant(SqlType.NUMERIC, BigDecimal.ONE.movePointLeft(scale + EXTRA_DIGIT_COUNT)));
  }

  private Expression call(String name, Expression... arguments) {
    return context.createTotalCall(name, arguments);
  }

  private Expression convert(Expression value, SqlType type) {
    return context.factory.coerce(value, type, CoercionContext.EXPLICIT);
  }

  private Expression toDouble(Expression value) {
    return convert(value, SqlType.DOUBLE);
  }

  private static Constant createDouble(double value) {
    return new Constant(SqlType.DOUBLE, value);
  }
}
