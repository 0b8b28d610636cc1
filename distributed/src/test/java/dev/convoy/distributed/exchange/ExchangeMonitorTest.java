package dev.convoy.distributed.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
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
    List<Object> values = IntStream.range(0, ROW_COUNT).<Object>mapToObj(keys).toList();
    List<Batch> batches =
        values.stream()
            .gather(Gatherers.windowFixed(1000))
            .map(
                window ->
                    new Batch(window.size(), new Vector[] {FlatVector.of(KEY.type(), window)}))
            .toList();
    BatchSource monitor =
        new ExchangeMonitor(
            BatchSource.of(batches),
            new Exchange(
                0, new Values(List.of(KEY), List.of()), new Placement.AllWorkers(), routing),
            limit,
            4,
            () -> false,
            observations::add);
    List<Object> returnedValues = new ArrayList<>();
    try (monitor) {
      for (Batch batch = monitor.readBatch(); batch != null; batch = monitor.readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          returnedValues.addAll(batch.getRow(row));
        }
      }
    }
    assertThat(returnedValues.equals(values)).isTrue();
    return observations;
  }
}
