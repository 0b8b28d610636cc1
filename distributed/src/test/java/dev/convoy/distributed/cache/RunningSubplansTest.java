package dev.convoy.distributed.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RunningSubplansTest {
  private static final List<Digest> FINGERPRINTS = List.of(new Digest(1, 2));

  @Test
  void waitsOnlyForFirstRecordingOfEqualSubplan() {
    RunningSubplans running = new RunningSubplans(Duration.ofHours(1));
    running.startRecordings(1, FINGERPRINTS);
    running.startRecordings(2, FINGERPRINTS);
    CompletableFuture<Void> wait = running.awaitRecordings(FINGERPRINTS);
    running.awaitRecordings(FINGERPRINTS).cancel(true);
    running.endRecordings(2, FINGERPRINTS);
    assertThat(wait).isNotDone();
    assertThat(running.awaitRecordings(List.of(Digest.EMPTY))).isCompleted();
    running.endRecordings(1, FINGERPRINTS);
    assertThat(wait).isCompleted();
  }

  @Test
  void endsWaitForLostQuery() {
    RunningSubplans running = new RunningSubplans(Duration.ofMillis(20));
    running.startRecordings(1, FINGERPRINTS);
    assertThat(running.awaitRecordings(FINGERPRINTS)).succeedsWithin(Duration.ofMinutes(1));
  }
}
