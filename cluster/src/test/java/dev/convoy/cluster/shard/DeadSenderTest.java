package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.transport.Transport;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DeadSenderTest {
  private static final int DEAD_NODE_ID = 4;

  /** A leader sends nothing else to a gateway, so only a ping shows that it has died. */
  @Test
  void releasesTheReservationsOfASenderThatFailsItsPing(@TempDir Path directory) {
    Set<Object> probedIds = new HashSet<>();
    Transport transport =
        Reflection.newProxy(
            Transport.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getLocalNodeId" -> 1;
                  case "probe" -> probedIds.add(arguments[0]);
                  case "isReachable" ->
                      !arguments[0].equals(DEAD_NODE_ID) || !probedIds.contains(DEAD_NODE_ID);
                  default -> null;
                });
    ShardService service =
        new ShardService(
            transport,
            directory,
            Runnable::run,
            new MemoryPool(1 << 20),
            _ -> new CompletableFuture<>(),
            new AcceptedLosses(() -> 0),
            _ -> DEAD_NODE_ID);
    ByteWindow window = service.getWindow(0);
    assertThat(window.request(DEAD_NODE_ID, 1, 10)).isDone();

    service.checkReservations();

    assertThat(window.listUnusedOwnerIds()).isEmpty();
  }
}
