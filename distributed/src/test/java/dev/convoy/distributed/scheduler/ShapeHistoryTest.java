package dev.convoy.distributed.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.distributed.admission.CostClass;
import dev.convoy.distributed.schedule.QueryShape;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.runtime.QueryPriority;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShapeHistoryTest {
  private static final long MILLISECOND = 1_000_000;

  private final ShapeHistory history = new ShapeHistory(1, 1000 * MILLISECOND);

  @Test
  void boostsOnlyLightShapesAndMovesOnlyLongOnesToBackground() {
    for (int i = 0; i < 50; i++) {
      List.of(5, 5, 35, 35, 130, 2000).forEach(millis -> recordUsage(millis, millis, true));
    }
    assertThat(getPriority(5, 1).boostNanos()).isEqualTo(1000 * MILLISECOND);
    assertThat(getPriority(35, 1).boostNanos()).isZero();
    assertThat(getPriority(130, 1).boostNanos()).isZero();
    assertThat(getPriority(130, 1).startsInBackground()).isFalse();
    assertThat(getPriority(2000, 1).startsInBackground()).isTrue();
  }

  @Test
  void oneColdExecutionDoesNotMakeShapeLong() {
    recordUsage(1, 130, true);
    recordUsage(1, 5000, true);
    assertThat(history.classifyShape(createShape(1))).isEqualTo(CostClass.STANDARD);
  }

  @Test
  void cancelledExecutionShowsOnlyThatShapeIsLong() {
    recordUsage(1, 3, false);
    assertThat(history.classifyShape(createShape(1))).isEqualTo(CostClass.UNMEASURED);
    recordUsage(1, 900, false);
    assertThat(history.classifyShape(createShape(1))).isEqualTo(CostClass.LONG);
  }

  @Test
  void burstOfUnmeasuredShapeStartsInBackground() {
    assertThat(getPriority(1, 2).startsInBackground()).isFalse();
    assertThat(getPriority(1, 3).startsInBackground()).isTrue();
  }

  @Test
  void backlogOfShapeJustBelowLongThresholdRunsInBackground() {
    recordUsage(1, 450, true);
    assertThat(getPriority(1, 2).startsInBackground()).isFalse();
    assertThat(getPriority(1, 2).boostNanos()).isEqualTo(-2400 * MILLISECOND);
    assertThat(getPriority(1, 200).startsInBackground()).isTrue();
  }

  @Test
  void forgetsMisestimate() {
    ExchangeObservation observation = new ExchangeObservation(1, 100, false, List.of());
    history.recordMisestimate(createShape(1), observation, 0);
    assertThat(history.findMisestimate(createShape(1), 1)).isEqualTo(observation);
    assertThat(history.findMisestimate(createShape(1), ShapeHistory.MISESTIMATE_NANOS)).isNull();
  }

  private static QueryShape createShape(int hash) {
    return new QueryShape(hash, 3);
  }

  private void recordUsage(int hash, long millis, boolean isComplete) {
    history.recordUsage(
        createShape(hash), new QueryUsage(isComplete, false, 1, millis * MILLISECOND, Map.of()));
  }

  private QueryPriority getPriority(int hash, int outstandingCount) {
    QueryShape shape = createShape(hash);
    IntStream.range(0, outstandingCount).forEach(_ -> history.addOutstanding(shape, 1));
    QueryPriority priority = history.computePriority(shape, 0);
    IntStream.range(0, outstandingCount).forEach(_ -> history.addOutstanding(shape, -1));
    return priority;
  }
}
