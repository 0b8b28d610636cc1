package dev.convoy.types.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected values are those of PostgreSQL 15. */
class AccumulatorTest {
  private static final Map<String, SqlType> TYPES =
      Map.of(
          "numeric(12,2)",
          SqlType.createNumeric(12, 2),
          "numeric",
          SqlType.NUMERIC,
          "bigint",
          SqlType.BIGINT,
          "integer",
          SqlType.INTEGER,
          "float8",
          SqlType.DOUBLE,
          "real",
          SqlType.REAL,
          "text",
          SqlType.TEXT,
          "boolean",
          SqlType.BOOLEAN,
          "interval",
          SqlType.INTERVAL);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "sum | numeric(12,2) | 10.50 NULL 3.25 -7.00 1234.56 | 1241.31",
        "sum | numeric | 1.5 2.250 NULL 100 123456789012345678901234.5 | 123456789012345678901338.250",
        "avg | numeric(12,2) | 10.50 NULL 3.25 -7.00 1234.56 | 310.3275000000000000",
        "avg | numeric | 1.5 2.250 NULL 100 123456789012345678901234.5 | 30864197253086419725334.563",
        "variance | numeric(12,2) | 10.50 NULL 3.25 -7.00 1234.56 | 379698.525691666667",
        "variance | numeric | 1.5 2.250 NULL 100 123456789012345678901234.5 | 3810394688309709187621698926250008195437074589.765625",
        "stddev | numeric(12,2) | 10.50 NULL 3.25 -7.00 1234.56 | 616.196823824715",
        "stddev | numeric | 1.5 2.250 NULL 100 123456789012345678901234.5 | 61728394506172839450599.958333",
        "var_pop | numeric(12,2) | 10.50 NULL 3.25 -7.00 1234.56 | 284773.894268750000",
        "var_pop | numeric | 1.5 2.250 NULL 100 123456789012345678901234.5 | 2857796016232281890716274194687506146577805942.324219",
        "stddev_pop | numeric(12,2) | 10.50 NULL 3.25 -7.00 1234.56 | 533.642103163487",
        "stddev_pop | numeric | 1.5 2.250 NULL 100 123456789012345678901234.5 | 53458357777173457526179.593506",
        "min | numeric(12,2) | 10.50 NULL 3.25 -7.00 1234.56 | -7.00",
        "min | numeric | 1.5 2.250 NULL 100 123456789012345678901234.5 | 1.5",
        "max | numeric(12,2) | 10.50 NULL 3.25 -7.00 1234.56 | 1234.56",
        "max | numeric | 1.5 2.250 NULL 100 123456789012345678901234.5 | 123456789012345678901234.5",
        "sum | bigint | 9223372036854775807 9223372036854775807 -5 9223372036854775806 | 27670116110564327415",
        "sum | integer | NULL NULL | NULL",
        "sum | integer | 7 | 7",
        "sum | float8 | 1.5 2.5 NULL 8 | 12",
        "avg | bigint | 9223372036854775807 9223372036854775807 -5 9223372036854775806 | 6917529027641081854",
        "avg | integer | NULL NULL | NULL",
        "avg | integer | 7 | 7.0000000000000000",
        "avg | float8 | 1.5 2.5 NULL 8 | 4",
        "stddev | bigint | 9223372036854775807 9223372036854775807 -5 9223372036854775806 | 4611686018427387906",
        "stddev | integer | NULL NULL | NULL",
        "stddev | integer | 7 | NULL",
        "stddev | float8 | 1.5 2.5 NULL 8 | 3.5",
        "variance | integer | 4 4 4 | 0",
        "var_pop | float8 | 1 Infinity | NaN",
        "max | float8 | 1 NaN Infinity | NaN",
        "min | float8 | 1 NaN -Infinity | -Infinity",
        "sum | real | 0.1 0.2 16777216 | 1.6777216e+07",
        "count | text | a NULL b | 2",
        "min | text | b NULL B ab | B",
        "bool_and | boolean | true NULL false | false",
        "bool_or | boolean | false NULL | false",
        "bit_and | integer | 7 -2 | 6",
        "bit_xor | integer | 7 5 NULL | 2",
        "avg | interval | P1M P1D PT1H NULL | 10 days 08:20:00",
        "sum | interval | P1M PT36H | 1 mon 36:00:00",
        "array_agg | integer | 3 NULL 1 | {3,NULL,1}",
        "min | bigint | 9223372036854775807 | 9223372036854775807",
      })
  void addsAndMergesAsPostgresDoes(
      String name, String typeName, String valueTexts, String expectedText) {
    SqlType type = TYPES.get(typeName);
    List<Object> values =
        Arrays.stream(valueTexts.split(" ")).map(text -> parseValue(type, text)).toList();
    AggregateSignature signature = AggregateRegistry.resolve(name, List.of(type), List.of());
    Batch batch = new Batch(values.size(), FlatVector.of(type, values));
    Accumulator perRow = AggregateRegistry.createAccumulator(signature);
    perRow.ensureGroupCount(values.size());
    perRow.addRows(batch, IntStream.range(0, values.size()).toArray());
    Accumulator accumulator = AggregateRegistry.createAccumulator(signature);
    accumulator.ensureGroupCount(3);
    GroupRuns runs = new GroupRuns();
    runs.setSingleRun(values.size());
    accumulator.addRuns(batch, runs);
    for (int row = 0; row < values.size(); row++) {
      accumulator.mergeGroup(1, perRow, row);
    }
    accumulator.mergeGroup(2, accumulator, 0);
    accumulator.resetGroup(2);

    FlatVector results = FlatVector.create(signature.resultType());
    accumulator.appendResults(0, 3, results);
    Object expected = parseValue(signature.resultType(), expectedText);
    assertThat(results.getValue(0)).isEqualTo(expected);
    assertThat(results.getValue(1)).isEqualTo(expected);
    assertThat(results.getValue(2)).isEqualTo(name.equals("count") ? 0L : null);
  }

  @ParameterizedTest
  @CsvSource({"70, 5", "70, 30", "126, 3", "140, 40"})
  void sumsWideNumericsOfMixedScales(int maxBitCount, int maxScale) {
    Random random = new Random(1);
    checkSumsOfRuns(
        SqlType.NUMERIC,
        () ->
            new BigDecimal(
                new BigInteger(maxBitCount - random.nextInt(20), random)
                    .multiply(BigInteger.valueOf(random.nextInt(4) == 0 ? -1 : 1)),
                random.nextInt(maxScale)),
        BigDecimal::add);
  }

  @ParameterizedTest
  @CsvSource({"1, 10, 37", "1, 19, 51", "1, 20, 52", "3, 10, 37"})
  void sumsRunsOfIntervals(int monthBound, int dayBitCount, int microsecondBitCount) {
    Random random = new Random(1);
    checkSumsOfRuns(
        SqlType.INTERVAL,
        () ->
            new Interval(
                random.nextInt(monthBound),
                random.nextInt(-1 << dayBitCount, 1 << dayBitCount),
                random.nextLong(-1L << microsecondBitCount, 1L << microsecondBitCount)),
        Intervals::add);
  }

  private static <T> void checkSumsOfRuns(
      SqlType type, Supplier<T> generator, BinaryOperator<T> addition) {
    int groupCount = 3;
    Random random = new Random(2);
    CountingAccumulator accumulator =
        (CountingAccumulator)
            AggregateRegistry.createAccumulator(
                AggregateRegistry.resolve("sum", List.of(type), List.of()));
    accumulator.ensureGroupCount(groupCount);
    Map<Integer, T> expectedSums = new HashMap<>();
    long[] expectedCounts = new long[groupCount];
    for (int maxRunLength : new int[] {1, 8, 300}) {
      FlatVector values = FlatVector.create(type);
      GroupRuns runs = new GroupRuns();
      while (values.getRowCount() + maxRunLength <= Batch.MAX_ROW_COUNT) {
        int groupId = random.nextInt(groupCount);
        int length = 1 + random.nextInt(maxRunLength);
        runs.appendRun(groupId, length);
        for (int i = 0; i < length; i++) {
          T value = generator.get();
          values.appendValue(value);
          if (random.nextInt(10) == 0) {
            values.setNull(values.getRowCount() - 1);
          } else {
            expectedSums.merge(groupId, value, addition);
            expectedCounts[groupId]++;
          }
        }
      }
      accumulator.addRuns(new Batch(values.getRowCount(), values).toImmutable(), runs);
    }
    FlatVector sums = FlatVector.create(type);
    LongVector counts = new LongVector(SqlType.BIGINT);
    accumulator.appendResults(0, groupCount, sums);
    accumulator.appendCounts(0, groupCount, counts);
    assertThat(counts.getValues()).startsWith(expectedCounts);
    expectedSums.forEach(
        (groupId, expected) -> assertThat(sums.getValue(groupId)).isEqualTo(expected));
  }

  @Test
  void computesOrderedSetAggregates() {
    FlatVector values = FlatVector.of(SqlType.DOUBLE, Arrays.asList(4.0, null, 1.0, 2.0, 4.0));
    Vector fraction = ConstantVector.of(SqlType.DOUBLE, 0.5, 5);
    assertThat(computeOrdered("percentile_cont", false, fraction, values)).isEqualTo(3.0);
    assertThat(computeOrdered("percentile_disc", false, fraction, values)).isEqualTo(2.0);
    assertThat(computeOrdered("percentile_disc", true, fraction, values)).isEqualTo(4.0);
    assertThat(computeOrdered("mode", false, values)).isEqualTo(4.0);
    assertThatThrownBy(
            () ->
                computeOrdered(
                    "percentile_cont", false, ConstantVector.of(SqlType.DOUBLE, 1.5, 5), values))
        .hasMessage("percentile value 1.5 is not between 0 and 1");
  }

  @Test
  void concatenatesInOrder() {
    FlatVector texts = FlatVector.of(SqlType.TEXT, Arrays.asList("a", null, "b", "c"));
    FlatVector keys = FlatVector.of(SqlType.INTEGER, List.of(2L, 9L, 3L, 1L));
    assertThat(
            computeOrdered(
                "string_agg", true, texts, ConstantVector.of(SqlType.TEXT, "-", 4), keys))
        .isEqualTo("b-a-c");
  }

  @Test
  void raisesOverflowOfABigintSum() {
    Accumulator accumulator =
        AggregateRegistry.createAccumulator(
            AggregateRegistry.resolve(
                AggregateRegistry.SUM_BIGINTS, List.of(SqlType.BIGINT), List.of()));
    accumulator.ensureGroupCount(1);
    accumulator.addRows(
        new Batch(2, FlatVector.of(SqlType.BIGINT, List.of(Long.MAX_VALUE, 1L))), new int[2]);
    assertThatThrownBy(() -> accumulator.appendResults(0, 1, new LongVector(SqlType.BIGINT)))
        .hasMessage("bigint out of range");
  }

  @Test
  void refusesAnUnknownOverload() {
    assertThatThrownBy(() -> AggregateRegistry.resolve("sum", List.of(SqlType.TEXT), List.of()))
        .hasMessage("function sum(text) does not exist");
  }

  /** Aggregates one group, ordered by the last of {@code columns}. */
  private static Object computeOrdered(String name, boolean isDescending, Vector... columns) {
    Batch batch = new Batch(columns[0].getRowCount(), columns);
    int keyIndex = columns.length - 1;
    AggregateSignature signature =
        AggregateRegistry.resolve(
            name, batch.getTypes().subList(0, keyIndex), List.of(columns[keyIndex].getType()));
    Accumulator accumulator =
        AggregateRegistry.createAccumulator(
            signature, List.of(new AggregateOrder(keyIndex, isDescending, isDescending)), false);
    accumulator.ensureGroupCount(1);
    accumulator.addRows(batch, new int[batch.getRowCount()]);
    FlatVector result = FlatVector.create(signature.resultType());
    accumulator.appendResults(0, 1, result);
    return result.getValue(0);
  }

  private static Object parseValue(SqlType type, String text) {
    return text.equals("NULL") ? null : TextFormat.parse(type, text, EvaluationContext.DEFAULT);
  }
}
