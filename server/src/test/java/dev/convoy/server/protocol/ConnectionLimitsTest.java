package dev.convoy.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionLimitsTest {
  @Test
  void reservesTheLastSessionsForSuperusers() {
    ConnectionLimits limits = new ConnectionLimits(10, 65_536);
    IntStream.range(0, 7).forEach(_ -> limits.acquireSession(false));
    assertThatThrownBy(() -> limits.acquireSession(false)).hasMessageContaining("3 are reserved");
    IntStream.range(0, 3).forEach(_ -> limits.acquireSession(true));
    assertThatThrownBy(() -> limits.acquireSession(true)).hasMessageContaining("too many clients");
    limits.releaseSession();
    limits.acquireSession(true);
  }

  @Test
  void leavesHalfOfTheDescriptorsToTheNode() {
    assertThat(new ConnectionLimits(1000, 1024).getMaxSocketCount()).isEqualTo(512);
  }
}
