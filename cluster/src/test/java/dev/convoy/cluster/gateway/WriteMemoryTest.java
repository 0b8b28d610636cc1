package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.runtime.MemoryPool;
import dev.convoy.runtime.NodeResources;
import dev.convoy.types.MemoryReservation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class WriteMemoryTest {
  private static final long MEGABYTE = 1 << 20;

  private final MemoryPool pool = new MemoryPool(100 * MEGABYTE);
  private final WriteMemory memory = new WriteMemory(pool);
  private final MemoryReservation query =
      new NodeResources(1, pool, Path.of("unused"), 0)
          .openQuery(Long.MAX_VALUE)
          .createReservation();

  @Test
  void buffersShrinkWhileQueriesHoldThePool() {
    WriteMemory.Account account = memory.openAccount();
    long idleBytes = account.getBufferBytes();
    query.resize(51 * MEGABYTE);
    assertThat(account.getBufferBytes()).isEqualTo(idleBytes / 5);
  }

  @Test
  void closedAccountHoldsNothingDespiteLateEncoders() {
    long idleBytes = memory.openAccount().getBufferBytes();
    WriteMemory.Account account = memory.openAccount();
    account.addBufferedBytes(15 * MEGABYTE);
    account.addInFlightBytes(9 * MEGABYTE);
    assertThat(query.tryResize(30 * MEGABYTE)).isFalse();
    account.close();
    account.addBufferedBytes(15 * MEGABYTE);
    account.addInFlightBytes(-9 * MEGABYTE);
    assertThat(query.tryResize(40 * MEGABYTE)).isTrue();
    query.close();
    WriteMemory.Account next = memory.openAccount();
    next.addBufferedBytes(MEGABYTE);
    assertThat(next.getBufferBytes()).isEqualTo(idleBytes);
  }
}
