package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class RaftLinkTest {
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
  private static final RaftProtocol.Call HEARTBEAT = createAppend(false, 10);
  private static final RaftProtocol.Call SMALL = createAppend(true, 10);
  private static final RaftProtocol.Call LARGE =
      createAppend(true, RaftProtocol.MAX_CONTROL_BYTES + 1);

  private final RaftLink link = new RaftLink(Runnable::run, Duration.ofSeconds(1), 0);

  private static RaftProtocol.Call createAppend(boolean hasEntries, int byteCount) {
    return new RaftProtocol.Call(
        0, RaftProtocol.Kind.APPEND_ENTRIES, 1, hasEntries, new byte[byteCount]);
  }

  @Test
  void keepsEntriesOnTheBulkConnectionDuringALoad() {
    assertThat(link.startCall(SMALL, 0)).isFalse();
    assertThat(link.startCall(LARGE, 0)).isTrue();
    assertThat(link.startCall(HEARTBEAT, 0)).isFalse();
    link.finishBulkCall();
    assertThat(link.startCall(SMALL, 1000 * MILLISECOND)).isTrue();
    assertThat(link.startCall(SMALL, 3000 * MILLISECOND)).as("behind a call in flight").isTrue();
    link.finishBulkCall();
    link.finishBulkCall();
    assertThat(link.startCall(SMALL, 3000 * MILLISECOND)).isFalse();
  }

  @Test
  void omitsHeartbeatOnlyAfterRecentEntriesOfItsTerm() {
    assertThat(link.isHeartbeatRedundant(1, 0)).isFalse();
    link.recordAcceptedEntries(1, 0);
    assertThat(link.isHeartbeatRedundant(1, 100 * MILLISECOND)).isTrue();
    assertThat(link.isHeartbeatRedundant(2, 100 * MILLISECOND)).isFalse();
    assertThat(link.isHeartbeatRedundant(1, 150 * MILLISECOND)).isFalse();
  }
}
