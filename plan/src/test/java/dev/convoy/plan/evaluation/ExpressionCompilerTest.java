package dev.convoy.plan.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.kernel.ComparisonPaths;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.Timestamps;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that the fast paths agree with exact row-by-row evaluation on every vector encoding. */
final class ExpressionCompilerTest {
  private static final EvaluationContext CONTEXT = EvaluationContext.DEFAULT;
  private static final ExpressionFactory FACTORY = new ExpressionFactory(CONTEXT);
  private static final Column COST = new Column(0, "cost", SqlType.createNumeric(12, 2));
  private static final Column TOTAL = new Column(1, "total", SqlType.NUMERIC);
  private static final Column COUNT = new Column(2, "count", SqlType.BIGINT);
  private static final Column NAME = new Column(3, "name", SqlType.TEXT);
  private static final Column MOMENT = new Column(4, "moment", SqlType.TIMESTAMP);
  private static final List<Column> INPUT = List.of(COST, TOTAL, COUNT, NAME);

  @Test
  void approximateComparisonEqualsExactComparisonNearTies() {
    Random random = new Random(1);
    BatchBuilder rows = new BatchBuilder(INPUT.stream().map(Column::type).toList());
    for (int i = 0; i < 20_000; i++) {
      BigDecimal cost =
          BigDecimal.valueOf(
              random.nextLong(-999_999_999_999L, 999_999_999_999L) >> random.nextInt(40), 2);
      long count = 1L + random.nextInt(1000);
      rows.appendValues(
          List.of(
              cost,
              cost.multiply(BigDecimal.valueOf(count))
                  .add(BigDecimal.valueOf(random.nextInt(3) - 1, random.nextInt(30))),
              count,
              ""));
    }
    Batch batch = rows.toBatch();
    for (ComparisonOperator operator :
        List.of(
            ComparisonOperator.LESS,
            ComparisonOperator.EQUAL,
            ComparisonOperator.GREATER_OR_EQUAL)) {
      Vector actual =
          ExpressionCompiler.compile(
                  FACTORY.createComparison(operator, COST, createCall("/", TOTAL, COUNT)),
                  INPUT,
                  CONTEXT)
              .evaluate(batch);
      for (int row = 0; row < batch.getRowCount(); row++) {
        List<Object> values = batch.getRow(row);
        int order =
            ((BigDecimal) values.get(0))
                .compareTo(
                    Decimals.divide(
                        (BigDecimal) values.get(1), BigDecimal.valueOf((Long) values.get(2))));
        assertThat(actual.getValue(row))
            .as("%s %s", operator, values)
            .isEqualTo(
                ComparisonPaths.testOrder(ComparisonEvaluator.getOrderMask(operator), order) == 1);
      }
    }
  }

  @Test
  void encodingsAndFiltersAgreeWithSingleRows() {
    Random random = new Random(2);
    for (int i = 0; i < 500; i++) {
      Expression predicate = createPredicate(random, 3);
      CompiledExpression value = ExpressionCompiler.compile(predicate, INPUT, CONTEXT);
      CompiledFilter filter = ExpressionCompiler.compileFilter(predicate, INPUT, CONTEXT);
      for (int j = 0; j < 4; j++) {
        int rowCount = 1 + random.nextInt(150);
        Batch batch =
            new Batch(
                rowCount,
                INPUT.stream()
                    .map(column -> createVector(column.type(), rowCount, random))
                    .toArray(Vector[]::new));
        List<Object> expected =
            IntStream.range(0, rowCount)
                .mapToObj(row -> evaluateRow(predicate, batch.getRow(row)))
                .toList();
        Vector actual = value.evaluate(batch);
        String sql = ExpressionFormatter.format(predicate);
        assertThat(IntStream.range(0, rowCount).mapToObj(actual::getValue).toList())
            .as(sql)
            .isEqualTo(expected);
        int[] rows = new int[rowCount];
        int count = filter.selectRows(batch, rows);
        assertThat(Arrays.copyOf(rows, count))
            .as(sql)
            .isEqualTo(
                IntStream.range(0, rowCount)
                    .filter(row -> Objects.equals(expected.get(row), true))
                    .toArray());
      }
    }
  }

  @Test
  void derivesBoundedTypesAndFailures() {
    Expression product = createCall("*", COST, createInteger(100));
    assertThat(product.type()).isEqualTo(SqlType.createNumeric(15, 2));
    assertThat(ExpressionFailures.canFail(product)).isFalse();
    assertThat(ExpressionFailures.canFail(createCall("/", COUNT, createInteger(2)))).isFalse();
    assertThat(ExpressionFailures.canFail(createCall("/", COUNT, createInteger(-1)))).isTrue();
    assertThat(ExpressionFailures.canFail(createCall("/", TOTAL, COUNT))).isTrue();
  }

  @Test
  void turnsMonotonicComparisonIntoRange() {
    Expression day = FACTORY.coerce(MOMENT, SqlType.DATE, CoercionContext.EXPLICIT);
    Expression predicate =
        FACTORY.createComparison(
            ComparisonOperator.EQUAL, day, new Constant(SqlType.UNKNOWN, "2026-03-04"));
    assertThat(ExpressionFormatter.format(ConstantEvaluator.foldConstants(predicate, CONTEXT)))
        .isEqualTo("moment >= '2026-03-04 00:00:00' AND moment < '2026-03-05 00:00:00'");
  }

  // St. John's set its clocks back from 00:01 to 23:01 of the previous day, and Apia skipped a day.
  @ParameterizedTest
  @CsvSource({
    "Europe/Berlin, 2026-03-29",
    "Europe/Berlin, 2026-10-25",
    "America/St_Johns, 2006-10-29",
    "Pacific/Apia, 2011-12-30"
  })
  void keepsComparisonsOfLocalTimesAcrossOffsetChanges(String zone, LocalDate day) {
    EvaluationContext context = new EvaluationContext(zone, 0, 0);
    ExpressionFactory factory = new ExpressionFactory(context);
    Column instant = new Column(0, "instant", SqlType.TIMESTAMPTZ);
    long step = Timestamps.MICROSECONDS_PER_HOUR / 2;
    List<Long> times =
        LongStream.range(-96, 96)
            .map(index -> Timestamps.fromDate(day.toEpochDay()) + index * step)
            .boxed()
            .toList();
    for (Expression function :
        List.of(
            factory.coerce(MOMENT, SqlType.TIMESTAMPTZ, CoercionContext.EXPLICIT),
            factory.coerce(instant, SqlType.TIMESTAMP, CoercionContext.EXPLICIT),
            factory.coerce(instant, SqlType.DATE, CoercionContext.EXPLICIT),
            factory.createCall(
                "date_trunc", List.of(new Constant(SqlType.TEXT, "day"), instant)))) {
      List<Column> input = List.copyOf(Expressions.getColumns(function));
      Batch batch = new Batch(times.size(), FlatVector.of(input.getFirst().type(), times));
      Vector results = ExpressionCompiler.compile(function, input, context).evaluate(batch);
      int rewrittenCount = 0;
      for (int target = 0; target < times.size(); target++) {
        Object bound = results.getValue(target);
        Expression comparison =
            new Comparison(ComparisonOperator.LESS, function, new Constant(function.type(), bound));
        Expression folded = ConstantEvaluator.foldConstants(comparison, context);
        rewrittenCount += folded.equals(comparison) ? 0 : 1;
        Vector actual = ExpressionCompiler.compile(folded, input, context).evaluate(batch);
        for (int row = 0; row < times.size(); row++) {
          assertThat(actual.getValue(row))
              .as("%s at %d", comparison, times.get(row))
              .isEqualTo((Long) results.getValue(row) < (Long) bound);
        }
      }
      assertThat(rewrittenCount).isGreaterThan(times.size() / 3);
    }
  }

  private static Object evaluateRow(Expression expression, List<Object> values) {
    Map<Column, Constant> constants =
        INPUT.stream()
            .collect(
                Collectors.toMap(
                    column -> column,
                    column -> new Constant(column.type(), values.get(column.id()))));
    return ConstantEvaluator.evaluate(Expressions.substitute(expression, constants), CONTEXT);
  }

  private static Expression createPredicate(Random random, int depth) {
    ComparisonOperator operator = ComparisonOperator.values()[random.nextInt(7)];
    return switch (random.nextInt(depth == 0 ? 5 : 10)) {
      case 0, 1 ->
          FACTORY.createComparison(
              operator, createNumber(random, depth), createNumber(random, depth));
      case 2 -> new IsNull(createNumber(random, depth));
      case 3 ->
          random.nextBoolean()
              ? createCall("~~", NAME, new Constant(SqlType.TEXT, "%1"))
              : FACTORY.createComparison(operator, NAME, new Constant(SqlType.TEXT, "1"));
      case 4 ->
          FACTORY.createInList(
              createNumber(random, depth),
              List.of(createInteger(0), createInteger(2), createInteger(3)));
      case 5 -> new Not(createPredicate(random, depth - 1));
      case 6, 7 ->
          new And(List.of(createPredicate(random, depth - 1), createPredicate(random, depth - 1)));
      default ->
          new Or(List.of(createPredicate(random, depth - 1), createPredicate(random, depth - 1)));
    };
  }

  private static Expression createNumber(Random random, int depth) {
    return switch (random.nextInt(depth == 0 ? 5 : 8)) {
      case 0 -> createInteger(random.nextInt(4));
      case 1, 2, 3, 4 -> List.of(COST, TOTAL, COUNT, COUNT).get(random.nextInt(4));
      case 5 ->
          createCall(
              random.nextBoolean() ? "*" : "-",
              createNumber(random, depth - 1),
              createNumber(random, depth - 1));
      case 6 ->
          new Coalesce(
              FACTORY.unify(
                  "COALESCE",
                  List.of(createNumber(random, depth - 1), createNumber(random, depth - 1))));
      default ->
          new Case(
              Stream.concat(
                      Stream.of(createPredicate(random, depth - 1)),
                      FACTORY
                          .unify(
                              "CASE",
                              List.of(
                                  createNumber(random, depth - 1), createNumber(random, depth - 1)))
                          .stream())
                  .toList());
    };
  }

  private static Vector createVector(SqlType type, int rowCount, Random random) {
    boolean hasNulls = random.nextBoolean();
    FlatVector flat =
        FlatVector.of(
            type,
            Stream.generate(
                    () ->
                        hasNulls && random.nextInt(3) == 0
                            ? null
                            : TextFormat.parse(type, Integer.toString(random.nextInt(4)), CONTEXT))
                .limit(rowCount)
                .toList());
    return switch (random.nextInt(4)) {
      case 0 -> ConstantVector.of(type, flat.getValue(0), rowCount);
      case 1 -> new DictionaryVector(flat, random.ints(rowCount, 0, rowCount).toArray(), rowCount);
      default -> flat;
    };
  }

  private static Expression createCall(String name, Expression... arguments) {
    return FACTORY.createCall(name, List.of(arguments));
  }

  private static Constant createInteger(long value) {
    return new Constant(SqlType.INTEGER, value);
  }
}
