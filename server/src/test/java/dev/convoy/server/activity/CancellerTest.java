package dev.convoy.server.activity;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class CancellerTest {
  /** One thread fires all timeouts, in the order of their deadlines. */
  @Test
  @Timeout(30)
  void countsPreparationTowardsTheTimeout() throws InterruptedException {
    Canceller prepared = new Canceller();
    Canceller unprepared = new Canceller();
    var _ =
        prepared.callInCommand(
            0,
            () -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
              return true;
            });
    prepared.startCommand(1000);
    unprepared.startCommand(100);
    while (unprepared.getReason() == null) {
      Thread.sleep(5);
    }
    assertThat(prepared.getReason()).hasMessageContaining("statement timeout");
  }
}
