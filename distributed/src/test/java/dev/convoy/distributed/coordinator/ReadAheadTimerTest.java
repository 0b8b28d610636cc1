package dev.convoy.distributed.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReadAheadTimerTest {
  @Test
  void expiresOnlyWhileWorkersComputeWithoutDeliveringRows() {
    ReadAheadTimer timer = new ReadAheadTimer();
    assertThat(IntStream.range(0, 1000)).noneMatch(_ -> timer.recordTick(true, 0));
    timer.restart(1000);
    assertThat(IntStream.range(0, 1000)).noneMatch(_ -> timer.recordTick(false, 0));
    assertThat(IntStream.range(0, 1000)).noneMatch(tick -> timer.recordTick(true, tick / 20));
    assertThat(IntStream.range(0, 100)).anyMatch(_ -> timer.recordTick(true, 50));
  }
}
