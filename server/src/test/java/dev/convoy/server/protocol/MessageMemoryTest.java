package dev.convoy.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryResources;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MessageMemoryTest {
  @Test
  void refusesOnlyLargeMessagesWhileOthersHoldTheBudget(@TempDir Path spillDirectory) {
    try (QueryResources pool = new NodeResources(1, 8 << 20, spillDirectory, 0).openQuery(0)) {
      MessageMemory first = new MessageMemory(pool.createReservation());
      MessageMemory second = new MessageMemory(pool.createReservation());
      first.reserveBody(11 << 17);
      assertThatThrownBy(() -> second.reserveBody(1 << 20)).hasMessageContaining("out of memory");
      second.reserveBody(10_000);
      first.releaseAll();
      assertThat(pool.getReservedBytes()).isZero();
      second.reserveBody(1 << 20);
    }
  }
}
