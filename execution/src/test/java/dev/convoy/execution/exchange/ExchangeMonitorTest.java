package dev.convoy.execution.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.execution.hash.TestRows;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.Routing;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExchangeMonitorTest {
  private static final Column KEY = new Column(1, "key", SqlType.BIGINT);
  private static final int ROW_COUNT = 200_000;

  @Test
  void reportsNothingWithinTheLimits() {
    assertThat(
            observeRows(
                new Routing.Hash(List.of(KEY)),
                new ExchangeLimit(0, 10 * ROW_COUNT, 40_000),
                row -> (long) row % 1000))
        .isEmpty();
  }

  @Test
  void reportsTheSendersShareAndEachDoubling() {
    assertThat(
            observeRows(
                new Routing.Broadcast(),
                new ExchangeLimit(0, 120_000, Long.MAX_VALUE),
                row -> (long) row))
        .hasSize(3)
        .first()
        .satisfies(
            first ->
                assertThat(first.rowCount()).isBetween(30_000L, 30_000L + Batch.MAX_ROW_COUNT));
  }

  @Test
  void findsFrequentKeysIncludingNullButNotThoseThatAreSpread() {
    List<ExchangeObservation> observations =
        observeRows(
            new Routing.SkewedHash(KEY, List.of(new Constant(SqlType.BIGINT, -1L)), false),
            new ExchangeLimit(0, 10 * ROW_COUNT, 40_000),
            row ->
                switch (row % 5) {
                  case 0 -> null;
                  case 1 -> -1L;
                  case 2 -> -2L;
                  default -> (long) row;
                });

    assertThat(observations.getFirst().frequentKeys())
        .allSatisfy(key -> assertThat(key.rowCount()).isBetween(8000L, 12_000L))
        .map(key -> key.values().getFirst().value())
        .containsExactlyInAnyOrder(null, -2L);
  }

  /** Returns the reports of one of four senders. */
  private static List<ExchangeObservation> observeRows(
      Routing routing, ExchangeLimit limit, IntFunction<Long> keys) {
    List<ExchangeObservation> observations = new ArrayList<>();
    List<List<Object>> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> Collections.<Object>singletonList(keys.apply(row)))
            .toList();
    BatchSource monitor =
        new ExchangeMonitor(
            TestRows.createSource(List.of(KEY), rows, new Random(1)),
            new Exchange(
                0, TestRows.createInput(List.of(KEY)), new Placement.AllWorkers(), routing),
            limit,
            4,
            () -> false,
            observations::add);
    assertThat(TestRows.readRows(monitor).equals(rows)).isTrue();
    return observations;
  }
}
